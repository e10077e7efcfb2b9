package io.kestrel.log.os;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * A Unix socket to which other processes pass files. A sender connects and passes one descriptor with a name, and the listener hangs up
 * once it has dealt with that. Senders are not trusted, and can make nearly any call on their descriptors block. So a thread of the
 * listener's own makes those calls.
 */
final class DescriptorListener implements AutoCloseable {
    /** The bound on connections whose message has not come. The oldest gives way. */
    private static final int MAX_CONNECTIONS = 256;

    private static final int LOOK_MS = 200;

    /** Called on the listener's thread. */
    interface Receiver {
        /** Returns true if the receiver keeps the descriptor. Otherwise the listener closes it. */
        boolean onFile(String name, int descriptor);

        /** Called several times a second, and for the last time after the listener has been closed. */
        void dropUnused(boolean isClosed);
    }

    private final IntSupplier listen;
    private final BooleanSupplier nameIsGone;
    private final Runnable freeName;

    /** Keeps the name from being made again once it has been freed. */
    private final Object naming = new Object();

    private final List<Integer> connections = new ArrayList<>();

    private volatile boolean isClosed;
    private volatile String failure;
    private int listener;
    private long lookDueNs = System.nanoTime();

    /** @param listen gives a new socket the listener's name, and returns its descriptor */
    DescriptorListener(IntSupplier listen, BooleanSupplier nameIsGone, Runnable freeName) {
        this.listen = listen;
        this.nameIsGone = nameIsGone;
        this.freeName = freeName;
        this.listener = listen.getAsInt();
    }

    void start(String threadName, Receiver receiver) {
        Thread.ofPlatform().name(threadName).daemon().start(() -> serve(receiver));
    }

    /** Why the name could not be made again after something removed it, or null. */
    String failure() {
        return failure;
    }

    @Override
    public void close() {
        synchronized (naming) {
            if (!isClosed) {
                isClosed = true;
                freeName.run();
            }
        }
    }

    private void serve(Receiver receiver) {
        while (!isClosed) {
            UnixSockets.awaitInput(listener, connections, LOOK_MS);
            connections.removeIf(waiting -> read(waiting, receiver));
            int connection = UnixSockets.accept(listener);
            if (connection < 0 && connection != -Descriptors.EAGAIN) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
            } else if (connection >= 0 && !read(connection, receiver)) {
                connections.add(connection);
            }
            if (connections.size() > MAX_CONNECTIONS) {
                Descriptors.close(connections.removeFirst());
            }
            receiver.dropUnused(false);
            keepName();
        }
        Descriptors.close(listener);
        connections.forEach(Descriptors::close);
        receiver.dropUnused(true);
    }

    /** Cleaners of /dev/shm remove sockets too, as systemd's RemoveIPC does. */
    private void keepName() {
        if (System.nanoTime() - lookDueNs < 0) {
            return;
        }
        lookDueNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LOOK_MS);
        synchronized (naming) {
            try {
                if (!isClosed && nameIsGone.getAsBoolean()) {
                    int old = listener;
                    listener = listen.getAsInt();
                    Descriptors.close(old);
                }
                failure = null;
            } catch (UncheckedIOException e) {
                // Each try names another draft, so the first one's words stand.
                failure = failure != null ? failure : e.getMessage();
            }
        }
    }

    /** Returns whether the connection is done with. */
    private static boolean read(int connection, Receiver receiver) {
        List<Integer> passed = new ArrayList<>();
        String name = UnixSockets.receive(connection, passed::add);
        if (name == null) {
            return false;
        }
        boolean isKept = passed.size() == 1 && receiver.onFile(name, passed.getFirst());
        Descriptors.close(connection);
        if (!isKept) {
            passed.forEach(Descriptors::close);
        }
        return true;
    }
}
