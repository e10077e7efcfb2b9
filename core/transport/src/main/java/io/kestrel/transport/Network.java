package io.kestrel.transport;

/** One thread's sockets, and the place where that thread sleeps. Only {@link #wake} may come from another thread. */
public interface Network extends AutoCloseable {
    /**
     * Binds a socket; address 0 means any interface and port. With a multicast address, the socket joins that group on the interface
     * that the host's routes give for it, and is only for receiving.
     *
     * @throws java.io.UncheckedIOException if the address is in use or is not this host's
     */
    Socket open(long address);

    /**
     * Lets a socket that is later opened on that port have the same address as those of other networks that share the port ({@code SO_REUSEPORT}).
     * A hash of the sender's address then decides which of them gets a datagram.
     */
    default void sharePort(int port) {
        throw new UnsupportedOperationException("this network cannot share a port");
    }

    /** The longest IP packet that this host would send to that address in one piece, or 0 if it does not say. It takes some microseconds. */
    default int routeMtu(long to) {
        return 0;
    }

    /**
     * For a thread with many sockets: asks once which of them have datagrams. After the first call, receiving from a
     * socket that neither this nor {@link #await} found ready costs nothing and yields nothing.
     */
    void select();

    /** Sleeps until a datagram is waiting, {@link #wake} has been called since the last sleep, or the time is up. */
    void await(long timeoutNs);

    /** For how long the owner has slept in all. At any other time, a datagram may have been kept waiting. */
    default long sleptNs() {
        return 0;
    }

    /**
     * For a thread that spins, or computes for long, to call many times a millisecond: lets whatever waits for this core run. The
     * kernel may otherwise leave a thread that has just woken, such as the disk's writer, behind it until its next tick.
     */
    default void giveWay() {}

    /** For a thread that will meet a sudden backlog, once it has a socket: takes the page faults of a full receive now. That costs 2 MiB. */
    default void prepareForBursts() {}

    /** A guard for a client of this network. The default suits only a network with no other threads, such as a simulated one. */
    default CloseGuard closeGuard(Runnable release) {
        return release::run;
    }

    /** Cheap unless the owner is asleep. */
    void wake();

    @Override
    void close();
}
