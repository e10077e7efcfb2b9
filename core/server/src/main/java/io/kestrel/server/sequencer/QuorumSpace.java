package io.kestrel.server.sequencer;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.FollowerProgress;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Quorum;
import io.kestrel.server.runtime.NodeContext;
import java.util.concurrent.TimeUnit;

/**
 * How far a leader's followers have room for the log. Clients' messages are taken only into room that a majority has, as
 * they could not be committed otherwise. The majority may shrink afterwards, and the leader's own records must always fit,
 * so a follower that the majority needs is told to go past its budget. It belongs to the consensus thread.
 */
public final class QuorumSpace {
    /** Followers free room a little later than the leader may, so a shortage is waited out for this long. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);

    /** While the leader finds the store up, the followers' calls to it may only be slow. */
    private static final long COLD_PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);

    private static final int TIMEOUTS_UNTIL_SILENT = 4;
    private static final long NONE = FollowerProgress.ROOM_UNKNOWN;

    private final int id;
    private final Retention retention;
    private final Quorum quorum;
    private final long silenceNs;
    private final Membership members;
    /** Scratch space for {@link #review}. */
    private final long[] countedEnds;

    private boolean hasFitMajority;
    private long end = NONE;
    private long movedNs;
    private boolean isExhausted;

    public QuorumSpace(NodeContext node, Retention retention, Quorum quorum) {
        this.retention = retention;
        this.id = node.slot();
        this.quorum = quorum;
        this.silenceNs = TIMEOUTS_UNTIL_SILENT * node.settings().electionTimeoutNs();
        this.members = node.members();
        this.countedEnds = new long[Membership.SLOTS];
        review(0, node.nowNs());
    }

    public void onReport(int follower, long roomEnd, long logEnd, long nowNs) {
        if (quorum.progress(follower).setRoomEnd(roomEnd) || !hasFitMajority) {
            review(logEnd, nowNs);
        }
    }

    /** With each heartbeat, as a follower's silence changes the majority too. */
    public void review(long logEnd, long nowNs) {
        int fit = Membership.setOf(id);
        for (int node = 0; node < Membership.SLOTS; node++) {
            fit |= quorum.isFit(node, nowNs - silenceNs) ? Membership.setOf(node) : 0;
        }
        hasFitMajority = members.hasMajorityIn(fit);
        for (int node = 0; node < Membership.SLOTS; node++) {
            boolean counts = !hasFitMajority || (fit & Membership.setOf(node)) != 0;
            countedEnds[node] = counts ? quorum.progress(node).roomEnd() : NONE;
        }
        countedEnds[id] = Long.MAX_VALUE;
        long latest = members.majorityAtLeast(countedEnds);
        Retention.Room own = retention.room();
        movedNs = latest != end || logEnd < latest || own.end() <= latest || !hasFitMajority ? nowNs : movedNs;
        end = latest;
        isExhausted = nowNs - movedNs >= (own.isBeingFreed() ? COLD_PATIENCE_NS : PATIENCE_NS);
    }

    /** No message may start here or later. It is negative until a majority has reported. */
    long end() {
        return end;
    }

    /** The log has stood at {@link #end}, though the leader has room, for so long that messages should be refused rather than wait. */
    boolean isExhausted() {
        return isExhausted;
    }

    /** Whether the log, which ends there, can be committed only if that follower goes past its budget. */
    public boolean mustOverdraw(int follower, long logEnd) {
        long roomEnd = quorum.progress(follower).roomEnd();
        return members.isVoter(follower) && roomEnd != NONE && logEnd > roomEnd && (!hasFitMajority || roomEnd >= end);
    }
}
