package io.kestrel.server.audit;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.Membership;
import io.kestrel.log.MemberList;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;

/** The operator's side of {@code kestrel member remove}: asks the leader whether unexpired messages would go with that member. */
public final class RemovalCheck {
    private RemovalCheck() {}

    /**
     * Blocks until the leader finds that the others hold all that the member does, and throws if it has not in that time. Equal members
     * let a segment go at slightly different times, so one answer to the contrary is no reason to refuse.
     */
    public static void requireOthersToHoldAll(Host host, Cluster cluster, Key key, int id, long timeoutNs) {
        try (Inquiry nodes = new Inquiry(host, cluster, key, timeoutNs)) {
            boolean isSpare = nodes.await(
                    () -> nodes.answers.values().stream()
                            .anyMatch(node -> node.leads()
                                    && !Membership.contains(node.expiry().soleHolders(), MemberList.slotOf(id))),
                    () -> nodes.archives.ask(-1, -1));
            if (isSpare) {
                return;
            }
            if (nodes.answers.values().stream().noneMatch(ArchiveStatus::leads)) {
                throw new KestrelException(
                        "No leader answered; see `kestrel status`, and check that this key is still valid.");
            }
            throw new KestrelException(
                    "Node " + id + (nodes.answers.containsKey(id) ? " holds" : " is down, and may hold")
                            + " unexpired messages that no other running member has; let a member that keeps as much copy them"
                            + " from it, or pass --drop-oldest to give them up.");
        }
    }
}
