package io.kestrel.examples.venue;

import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.mina.core.session.IoSession;

/** One TCP connection, with the messages that its session has yet to take. They end with it, so none is ever taken for a later connection's. */
final class FixConnection {
    private static final int MAX_WAITING_MESSAGES = 10_000;

    /** A message, and when it came. */
    record Arrival(String text, long timeNs) {}

    final IoSession socket;
    final Queue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private volatile boolean hasEnded;
    private volatile boolean wasFull;

    FixConnection(IoSession socket) {
        this.socket = socket;
    }

    /** For the socket's thread, which serves other connections too and so must not wait. A full queue stops this socket's reads. */
    void add(String text) {
        if (!hasEnded) {
            arrivals.add(new Arrival(text, System.nanoTime()));
        }
        if (arrivals.size() >= MAX_WAITING_MESSAGES) {
            wasFull = true;
            socket.suspendRead();
        }
    }

    /** This is repeated in every cycle, as MINA changes a socket's interests without a lock, and the socket's thread may overwrite one change. */
    void readOnIfEmpty() {
        if (wasFull && arrivals.isEmpty()) {
            socket.resumeRead();
        }
    }

    /** Drops what has not been taken, and closes the socket once all that was written to it has left. */
    void end() {
        hasEnded = true;
        arrivals.clear();
        socket.closeOnFlush();
    }
}
