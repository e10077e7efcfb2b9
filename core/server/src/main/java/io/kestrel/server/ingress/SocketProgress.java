package io.kestrel.server.ingress;

import io.kestrel.transport.Socket;
import java.util.concurrent.TimeUnit;

/** How well a thread keeps up with a socket to which gateways report. That thread writes it, and the consensus thread reads it. */
public final class SocketProgress {
    /** How often the owner calls {@link #sweep}. */
    public static final long SWEEP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long NO_MARK = Long.MAX_VALUE;

    private volatile long sweptNs = Long.MIN_VALUE;
    private volatile long readUntilNs = Long.MIN_VALUE;
    private volatile double dropsPerDatagram;

    private int dropsAtSweep;
    private long datagramsSinceSweep;

    /** A time at which the socket had a backlog, and at most how many bytes of that backlog are still unread. */
    private long markNs = NO_MARK;

    private long unreadBytes;

    /** A time at which the owner was running. */
    public long sweptNs() {
        return sweptNs;
    }

    /** The owner has read all that the socket had taken by then. */
    public long readUntilNs() {
        return readUntilNs;
    }

    /** How many packets the socket has lately dropped for each datagram that it took. */
    public double dropsPerDatagram() {
        return dropsPerDatagram;
    }

    void onDatagram(int length) {
        datagramsSinceSweep++;
        unreadBytes -= length;
    }

    /** After the datagrams have been acted on. An overloaded socket is never empty, so the bytes are counted too. */
    void onReceived(boolean wasEmpty) {
        if (markNs != NO_MARK && (wasEmpty || unreadBytes <= 0)) {
            readUntilNs = markNs;
            markNs = NO_MARK;
        }
    }

    void sweep(Socket socket, long nowNs) {
        int drops = socket.drops();
        dropsPerDatagram = (double) (drops - dropsAtSweep) / Math.max(1, datagramsSinceSweep);
        dropsAtSweep = drops;
        datagramsSinceSweep = 0;
        int backlogBytes = socket.backlogBytes();
        if (markNs == NO_MARK || backlogBytes == 0) {
            markNs = nowNs;
            unreadBytes = backlogBytes;
        }
        onReceived(false);
        sweptNs = nowNs;
    }
}
