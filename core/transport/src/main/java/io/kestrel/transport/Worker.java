package io.kestrel.transport;

/** A duty cycle with a thread of its own, or a share of the simulator's. */
public interface Worker {
    String name();

    /** Does a bounded amount of what is due. Returns 0 if it moved no messages, so that the thread may sleep. */
    int doWork();

    /** Where the thread sleeps. */
    Network network();

    /** After a cycle without work: the longest that the thread may sleep unless a datagram or a wake-up comes. */
    long patienceNs();

    /** Whether messages wait on this worker, so that it is worth spinning briefly before sleeping. */
    default boolean latencyMatters() {
        return !worksInBulk();
    }

    /** Whether it computes for milliseconds at a time, as hashing does. Its thread then lets any other that wakes have the core at once. */
    default boolean worksInBulk() {
        return false;
    }

    /**
     * Whether a thread of another worker of the same class may run this one's cycles while both are lightly loaded. Such a
     * worker's cycle must never block, and must keep nothing in its thread.
     */
    default boolean mayShareThread() {
        return false;
    }

    /**
     * What a cycle with work costs however little it does, for a worker that does more in each cycle when it runs less often. That time
     * is no reason to keep a thread to itself.
     */
    default long fixedCycleNs() {
        return 0;
    }
}
