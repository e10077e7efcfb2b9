package io.kestrel.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares what the subscribers were given with what the publishers were told, and with each other. */
final class Verdict {
    private Verdict() {}

    /** Returns how many subscribers got everything, and got it right. One that is only late breaks no promise. */
    static int completeSubscribers(List<Ledger> ledgers, List<Audit> audits, Findings violations) {
        Map<Long, Audit> byLastPosition = new HashMap<>();
        int complete = 0;
        for (Audit audit : audits) {
            Audit peer = byLastPosition.computeIfAbsent(audit.lastPosition(), _ -> audit);
            boolean sound = peer.runningHash() == audit.runningHash();
            if (!sound) {
                violations.add("subscribers " + peer.subscriber + " and " + audit.subscriber
                        + " saw different streams up to position " + audit.lastPosition());
            }
            boolean reachedEnd = true;
            for (Ledger ledger : ledgers) {
                boolean passed = audit.lastPosition() >= ledger.lastPosition();
                reachedEnd &= passed;
                sound &= !passed || agrees(ledger, audit, violations);
            }
            complete += sound && reachedEnd && audit.wasInOrder() ? 1 : 0;
        }
        return complete;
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
