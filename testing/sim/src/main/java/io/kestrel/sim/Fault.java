package io.kestrel.sim;

/** The kinds of trouble from which a seed draws. {@link Strikes} carries them out. */
enum Fault {
    KILL,
    KILL_MAJORITY,
    TERMINATE,
    POWER_LOSS,
    POWER_LOSS_ON_ALL,
    CRASH_IN_DISK_CALL,
    PAUSE,
    HOLD_WORKER,
    STEP_DOWN,
    CLOCK_JUMP,
    /** The leader's wall clock runs up to 40 days ahead for a while. Only a minority's clocks ever do. */
    CLOCK_LEAP,
    UNLINK_WITNESS,
    ISOLATE,
    /** Several leaders in a row lose their voice just after they win, which leaves layers of uncommitted tails. */
    CHURN,
    /** A candidate is stopped with some of its votes in hand, and goes on once the others have elected a leader. */
    FREEZE_CANDIDATE,
    SPLIT,
    ONE_WAY,
    CUT_ONE_LINK,
    FLAP,
    SLOW_LINK,
    STORM,
    ECHO,
    SLOW_DISK,
    FULL_DISK,
    FAILING_DISK,
    TROUBLED_STORE,
    WIPE,
    RESTORE,
    /** The node moves to a new host, or back to one that still has its old disk and the witness for that. */
    SWAP_HOST,
    /** One file is replaced by an older copy of itself. */
    OLDER_FILE,
    LOST_WRITES,
    MISDIRECTED_WRITES,
    FLIP_BIT,
    FLIP_MEMORY_BIT,
    CUT_SEGMENT,
    SPOIL_FILE,
    /** One of those from {@link #WIPE} on, timed so that it takes the last spare copy of the newest messages. */
    AMBUSH,
    /** Likewise one of those, after which the node is killed again at several steps of its recovery. */
    RELAPSE,
    KILL_RELAY,
    RESTART_GATEWAY,
    PAUSE_GATEWAY,
    RECONNECT_ALL,
    SCRIBBLE,
    INTRUDE,
    RESTART_READER,
    STALL_READER;

    boolean hasSeveralSteps() {
        return this == CHURN || this == FREEZE_CANDIDATE || this == AMBUSH || this == RELAPSE;
    }

    /** Those that leave a node faulty, which only a minority may be at a time. */
    boolean leavesNodeFaulty() {
        return compareTo(WIPE) >= 0 && compareTo(SPOIL_FILE) <= 0;
    }
}
