package io.kestrel.server.integrity;

import io.kestrel.consensus.Ballot;
import io.kestrel.server.runtime.NodeContext;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;

/**
 * Says when a comparison may pass over the members that are silent. A node cannot tell a peer that is down from one that is slow or
 * beyond its own broken link. But a cluster that works has a leader and a majority, so their answers can always be waited for.
 *
 * @param leader the ID of the node that leads as far as this one hears, or {@link Ballot#NOBODY}
 */
record SilenceRule(NodeContext node, IntSupplier leader) {
    /** Whether the wait for silent peers runs. A node that has every voter's answer is not cut off, so it needs no leader to pass over a standby. */
    boolean countsSilence(IntPredicate hasAnswered) {
        return leader.getAsInt() != Ballot.NOBODY || node.members().allVoters(hasAnswered);
    }

    /** Whether this node and the peers in those slots include the leader and a majority. */
    boolean areEnough(IntPredicate hasReplied) {
        int id = leader.getAsInt();
        IntPredicate isHeard = slot -> slot == node.slot() || (slot >= 0 && hasReplied.test(slot));
        return id != Ballot.NOBODY
                && isHeard.test(node.members().slotOfId(id))
                && node.members().hasMajorityThat(isHeard);
    }
}
