package io.kestrel.examples.venue;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.mina.core.session.IoSession;

/** One TCP connection, with the messages that its session has yet to take. They end with it, so none is ever taken for a later connection's. */
final class FixConnection {
    private static final int MAX_WAITING_MESSAGES = 10_000;

    /** A message, and when it came. */
    record Arrival(String text, long timeNs) {}

    final IoSession socket;
    final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>(MAX_WAITING_MESSAGES);
    private volatile boolean hasEnded;

    FixConnection(IoSession socket) {
        this.socket = socket;
    }

    /** For the socket's thread. Waits while the queue is full. */
    void add(String text) throws InterruptedException {
        if (!hasEnded) {
            arrivals.put(new Arrival(text, System.nanoTime()));
        }
    }

    /** Drops what has not been taken, and closes the socket once all that was written to it has left. */
    void end() {
        hasEnded = true;
        arrivals.clear();
        socket.closeOnFlush();
    }
}
