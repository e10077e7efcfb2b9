package io.kestrel.server;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.Quorum;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How far a leader's followers have room for the log. Clients' messages are taken only into room that a majority has, as
 * they could not be committed otherwise. The majority may shrink afterwards, and the leader's own records must always fit,
 * so a follower that the majority needs is told to go past its budget. It belongs to the core's thread.
 */
final class MajorityRoom {
    /** Followers free room a little later than the leader may, so a shortage is waited out for this long. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);

    /** While the leader finds the store up, the followers' calls to it may only be slow. */
    private static final long COLD_PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);

    private static final int TIMEOUTS_UNTIL_SILENT = 4;
    private static final long NONE = -1;

    private final int id;
    private final Retention retention;
    private final Quorum quorum;
    private final long silenceNs;
    private final long[] roomEnds;
    private final long[] sorted;

    private boolean hasFitMajority;
    private long end = NONE;
    private long movedNs;
    private boolean isExhausted;

    MajorityRoom(Context node, Retention retention, Quorum quorum) {
        this.retention = retention;
        this.id = node.id();
        this.quorum = quorum;
        this.silenceNs = TIMEOUTS_UNTIL_SILENT * node.settings().electionTimeoutNs();
        this.roomEnds = new long[node.cluster().size()];
        this.sorted = new long[roomEnds.length];
        Arrays.fill(roomEnds, NONE);
        roomEnds[id] = Long.MAX_VALUE;
        review(0, node.nowNs());
    }

    void onReport(int follower, long roomEnd, long logEnd, long nowNs) {
        if (roomEnd != roomEnds[follower] || !hasFitMajority) {
            roomEnds[follower] = roomEnd;
            review(logEnd, nowNs);
        }
    }

    /** With each heartbeat, as a follower's silence changes the majority too. */
    void review(long logEnd, long nowNs) {
        int fit = 0;
        for (int node = 0; node < roomEnds.length; node++) {
            boolean counts = node == id || quorum.isFit(node, nowNs - silenceNs);
            sorted[node] = counts ? roomEnds[node] : NONE;
            fit += counts ? 1 : 0;
        }
        hasFitMajority = fit > roomEnds.length / 2;
        if (!hasFitMajority) {
            System.arraycopy(roomEnds, 0, sorted, 0, sorted.length);
        }
        Arrays.sort(sorted);
        long latest = sorted[(sorted.length - 1) / 2];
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
    boolean mustOverdraw(int follower, long logEnd) {
        return roomEnds[follower] != NONE
                && logEnd > roomEnds[follower]
                && (!hasFitMajority || roomEnds[follower] >= end);
    }
}
