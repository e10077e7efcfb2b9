package io.kestrel.chost;

/** The Java client that a {@link Session} runs for its program. Only the session's thread calls it, and times are by the boot clock. */
sealed interface Role permits Publishing, Reading {
    int NO_CLIENT = -1;

    /** The client ID that the cluster has let it publish as, or else {@link #NO_CLIENT}. */
    default int openClient() {
        return NO_CLIENT;
    }

    /**
     * Returns 0 if it moved nothing.
     *
     * @param unpolledNs how long ago the program last polled
     */
    int poll(long nowNs, long unpolledNs);

    /** After a poll that moved nothing: sleeps until there may be work, and for that long at most. */
    void sleep(long limitNs);

    /** @param byProgram whether the program has closed its handle. Otherwise another session may go on in this one's place. */
    void close(boolean byProgram);
}
