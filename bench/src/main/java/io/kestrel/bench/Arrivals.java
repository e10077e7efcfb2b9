package io.kestrel.bench;

/**
 * A cursor over one gateway's messages, in the order in which they are due. It moves on only when a message has been
 * taken, so a backlog of any length keeps its due times and needs no memory.
 */
interface Arrivals {
    long NEVER = Long.MAX_VALUE;

    /** When the present message is due, or {@link #NEVER} after the last. */
    long dueNs();

    int bytes();

    void advance();
}
