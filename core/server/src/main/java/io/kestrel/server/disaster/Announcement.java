package io.kestrel.server.disaster;

import io.kestrel.archive.LogBreak;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.server.replica.Founding;

/**
 * What a node tells its peers of itself, whether or not there is a leader.
 *
 * @param nonce drawn when the node starts, and again whenever it has had a leader
 * @param knownEnd how far it has evidence that the stream once reached
 * @param logBreak where its log breaks off, if its disk says that more was committed
 * @param acceptsLoss it was started with {@code --accept-loss}, and that is not settled yet
 * @param founding how its history began, if it was there
 * @param stored where the cold tier ends, if it has the flag and its own log lacks some of that; otherwise empty
 * @param owesForkCheck it has yet to compare its committed log with the cold tier: see {@link io.kestrel.server.replica.ForkCheck}
 * @param highestHistory if it has the flag, the highest ID of any history that the cold tier or the operator has a record of
 * @param namedVoters the set of nodes that the operator has named as the voters of the next history; otherwise 0
 * @param provenEnd if positive, how far a reader has proven that stream to be committed: see {@link RollbackCheck}
 */
record Announcement(
        int node,
        long nonce,
        LogEnd log,
        LogEnd commit,
        long knownEnd,
        LogBreak logBreak,
        long wallTimeNs,
        DiskState disk,
        boolean standing,
        boolean hasLeader,
        boolean acceptsLoss,
        History history,
        Founding founding,
        LogEnd stored,
        boolean owesForkCheck,
        long highestHistory,
        int namedVoters,
        long streamId,
        long provenEnd,
        UndoneOrder expiry) {
    long committedEnd() {
        return Math.min(commit.position(), log.position());
    }

    int slot() {
        return MemberList.slotOf(node);
    }
}
