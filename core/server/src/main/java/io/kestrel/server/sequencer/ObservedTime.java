package io.kestrel.server.sequencer;

import io.kestrel.server.ingress.SocketProgress;

/**
 * The time for which a leader could have heard a gateway at some sockets. It starts with the leader's epoch, and runs only while
 * each socket's thread is running and a majority is answering. So neither an election nor a pause of this node is blamed on a gateway.
 *
 * <p>While one of the sockets overflows, the time runs slowly. It does not stop, or an overload would hide a dead gateway for good.
 * And a stretch of it has <i>passed</i> only once all that arrived during it has been read, as a report may wait in a backlog.
 */
final class ObservedTime {
    /** A longer step between two sweeps was a stall, which is not observed time. */
    private static final long MAX_STEP_NS = 2 * SocketProgress.SWEEP_NS;

    /** With 1, as many of a live gateway's reports would get through as usual. But a dropped packet may hold many datagrams. */
    private static final int SLOWDOWN_PER_DROP = 16;

    private static final int MAX_SLOWDOWN = 32;

    private final SocketProgress[] sockets;

    /** The observed time, and the host's time at which it was reached. */
    private long observedNs;

    private long listenedUntilNs;

    /** An earlier value of those two, which waits for the sockets to be read that far. */
    private long markNs;

    private long markedAtNs;
    private long passedNs;

    ObservedTime(long nowNs, SocketProgress... sockets) {
        this.sockets = sockets;
        this.listenedUntilNs = nowNs;
        this.markedAtNs = nowNs;
    }

    /** Returns whether more time has passed. */
    boolean advance(long majorityHeardNs) {
        long untilNs = majorityHeardNs;
        long readUntilNs = Long.MAX_VALUE;
        double drops = 0;
        for (SocketProgress socket : sockets) {
            untilNs = Math.min(untilNs, socket.sweptNs());
            readUntilNs = Math.min(readUntilNs, socket.readUntilNs());
            drops = Math.max(drops, socket.dropsPerDatagram());
        }
        if (untilNs > listenedUntilNs) {
            int slowdown = 1 + (int) Math.min(MAX_SLOWDOWN - 1, SLOWDOWN_PER_DROP * drops);
            observedNs += Math.min(untilNs - listenedUntilNs, MAX_STEP_NS) / slowdown;
            listenedUntilNs = untilNs;
        }
        long beforeNs = passedNs;
        if (readUntilNs >= markedAtNs) {
            passedNs = readUntilNs >= listenedUntilNs ? observedNs : markNs;
            markNs = observedNs;
            markedAtNs = listenedUntilNs;
        }
        return passedNs > beforeNs;
    }

    /** The observed time at that moment, which may be a little after the last sweep. */
    long at(long nowNs) {
        return observedNs + Math.min(nowNs - listenedUntilNs, 2 * MAX_STEP_NS);
    }

    long passedSince(long observedThenNs) {
        return passedNs - observedThenNs;
    }
}
