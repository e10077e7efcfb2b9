package io.kestrel.bench;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares what the subscribers were given with what the publishers were told, and with each other. */
final class Verdict {
    private Verdict() {}

    /**
     * Returns the subscribers that got everything, and got it right. One that is only late breaks no promise.
     *
     * @param audits the itemized ones first
     */
    static Set<Audit> completeAudits(List<Ledger> ledgers, List<Audit> audits, Findings violations) {
        Map<Long, Audit> byLastPosition = new HashMap<>();
        Set<Audit> complete = new HashSet<>();
        for (Audit audit : audits) {
            Audit peer = byLastPosition.computeIfAbsent(audit.lastPosition(), _ -> audit);
            boolean isAlike = peer.runningHash() == audit.runningHash();
            if (!isAlike) {
                violations.add("subscribers " + peer.subscriber + " and " + audit.subscriber
                        + " saw different streams up to position " + audit.lastPosition());
            }
            boolean hasAll = audit.isItemized() ? hasAll(ledgers, audit, violations) : complete.contains(peer);
            if (isAlike && hasAll) {
                complete.add(audit);
            }
        }
        return complete;
    }

    /**
     * Returns how many readers of topics and of blocks got exactly their part of what the {@link Reference} did.
     *
     * @param lastPosition that of the last message; a subscriber that has not passed it is only late
     */
    static int completeReceipts(List<Receipt> receipts, Digests digests, long lastPosition, Findings violations) {
        int complete = 0;
        for (Receipt receipt : receipts) {
            if (receipt.audit() != null || receipt.position() <= lastPosition || !digests.covers(receipt)) {
                continue;
            }
            if (digests.agreeWith(receipt)) {
                complete++;
            } else {
                violations.add("subscriber " + receipt.place().subscriber() + " got " + receipt.count()
                        + " messages, which are not those that it asked for");
            }
        }
        return complete;
    }

    private static boolean hasAll(List<Ledger> ledgers, Audit audit, Findings violations) {
        boolean hasAll = audit.wasInOrder();
        for (Ledger ledger : ledgers) {
            hasAll &= audit.lastPosition() >= ledger.lastPosition() && agrees(ledger, audit, violations);
        }
        return hasAll;
    }

    /** A message whose outcome is unknown may be delivered too, at a position that its publisher cannot vouch for. */
    private static boolean agrees(Ledger ledger, Audit audit, Findings violations) {
        long extra = audit.count(ledger.client) - ledger.sequenced();
        boolean agrees = extra == 0 ? audit.sum(ledger.client) == ledger.sum() : extra > 0 && extra <= ledger.unknown();
        if (!agrees) {
            violations.add("subscriber " + audit.subscriber + " got " + audit.count(ledger.client)
                    + " messages of client " + ledger.client + ", which are not the " + ledger.sequenced()
                    + " that were acknowledged");
        }
        return agrees;
    }
}
