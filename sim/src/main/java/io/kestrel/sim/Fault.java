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
    ISOLATE,
    /** Several leaders in a row lose their voice just after they win, which leaves layers of uncommitted tails. */
    CHURN,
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
    FLIP_BIT,
    CUT_SEGMENT,
    SPOIL_FILE,
    /** One of the five before, timed so that it takes the last spare copy of the newest messages. */
    AMBUSH,
    KILL_RELAY,
    RESTART_GATEWAY,
    PAUSE_GATEWAY,
    RECONNECT_ALL,
    SCRIBBLE,
    INTRUDE,
    RESTART_READER,
    STALL_READER;

    /** Those that leave a node faulty, which only a minority may be at a time. */
    boolean damagesStorage() {
        return compareTo(WIPE) >= 0 && compareTo(SPOIL_FILE) <= 0;
    }
}
