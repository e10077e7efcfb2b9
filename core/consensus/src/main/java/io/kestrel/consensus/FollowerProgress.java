package io.kestrel.consensus;

/**
 * What a leader knows of one node in one epoch, like {@code StallDetector} in etcd/raft. The leader has such a record of itself too.
 * {@link Quorum} draws the conclusions that need several nodes' records.
 *
 * <p>Within one incarnation of a follower, its state and {@link #durable} only advance. A later incarnation starts again as
 * {@link State#RECOVERING}, with nothing synced.
 */
public final class FollowerProgress {
    /** As {@link #roomEnd}, until the first report. */
    public static final long ROOM_UNKNOWN = -1;

    /** Whether the node counts toward a majority. */
    public enum State {
        /** No report has come in this epoch. */
        UNHEARD,
        /** The node answers, but may have lost what it once acknowledged. It counts for nothing until it is admitted. */
        RECOVERING,
        /** The node is in good standing: what it has synced counts toward a commit. */
        IN_STANDING
    }

    private State state;
    private long incarnation;
    private long durable;
    private long durableAtLastCheck;
    private long roomEnd = ROOM_UNKNOWN;
    private int peersHeard;

    /** The leader's time on the latest heartbeat that the node has seen. It orders the node's incarnations. */
    long echoNs = Long.MIN_VALUE;
    /** When a report last brought news. */
    long heardNs;

    long firstHeardNs;
    /** For how long after {@link #firstHeardNs} some node had yet to save this one's number. */
    long savingNs;
    /** The end of the marker that was appended for this incarnation's admission. */
    long rejoinAt = Quorum.UNSET;
    /** The number of the admission that the node waits for; 0 if it has none. */
    long number;
    /** The node has its standing already, and waits only for the number to be saved. */
    boolean isVouchedFor;
    /** The node has not yet heard that its number is saved. */
    boolean isUnconfirmed;
    /** The node has saved this leader's admission numbers up to this one. */
    long saved;
    /** As {@link #saved}, but as reported by the incarnation that voted in a unanimous election. */
    long savedAsVoter;

    FollowerProgress(State state, long firstDeadlineNs) {
        this.state = state;
        this.heardNs = firstDeadlineNs;
        this.firstHeardNs = firstDeadlineNs;
    }

    public State state() {
        return state;
    }

    /** 0 for the leader itself, and for a node that is unheard. */
    public long incarnation() {
        return incarnation;
    }

    /** How far the node has synced the leader's log; 0 until the two logs are known to match. */
    public long durable() {
        return durable;
    }

    /** The leader's time on the latest heartbeat that the node has seen. */
    public long echoNs() {
        return echoNs;
    }

    /** The time from this incarnation's first report to the latest heartbeat that it has seen. */
    public long reportedForNs() {
        return Math.max(echoNs, firstHeardNs) - firstHeardNs;
    }

    /** How far the node's archive has room for the log. */
    public long roomEnd() {
        return roomEnd;
    }

    /** The {@linkplain Membership#setOf set} of peers in good standing that the node hears. */
    public int peersHeard() {
        return peersHeard;
    }

    /** Returns whether that is a change. */
    public boolean setRoomEnd(long end) {
        boolean isChange = end != roomEnd;
        roomEnd = end;
        return isChange;
    }

    public void setPeersHeard(int nodeSet) {
        peersHeard = nodeSet;
    }

    /** Whether {@link #durable} is as it was at the previous call. */
    public boolean checkStalled() {
        boolean isStalled = durable == durableAtLastCheck;
        durableAtLastCheck = durable;
        return isStalled;
    }

    boolean hasStanding() {
        return state == State.IN_STANDING;
    }

    /** Forgets what the node's earlier incarnation had reached. */
    void restart(long newIncarnation, long nowNs) {
        state = State.RECOVERING;
        incarnation = newIncarnation;
        durable = 0;
        firstHeardNs = nowNs;
        savingNs = 0;
        rejoinAt = Quorum.UNSET;
        number = 0;
        isVouchedFor = false;
        saved = 0;
    }

    /** Takes a report of the present incarnation. Reports may come out of order. */
    void advance(boolean hasStanding, long newDurable, long newEchoNs, long nowNs) {
        if (newEchoNs > echoNs || newDurable > durable) {
            heardNs = nowNs;
        }
        state = hasStanding ? State.IN_STANDING : state;
        durable = Math.max(durable, newDurable);
        echoNs = Math.max(echoNs, newEchoNs);
    }

    /** For the leader's own record. */
    void set(boolean hasStanding, long newDurable) {
        state = hasStanding ? State.IN_STANDING : State.RECOVERING;
        durable = newDurable;
    }
}
