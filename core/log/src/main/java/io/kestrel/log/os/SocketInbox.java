package io.kestrel.log.os;

import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * An inbox as a Unix socket. A sender connects and passes one {@link SealedFile} with a name, and the inbox hangs up once it has
 * mapped that. Senders are not trusted, and can make nearly any call on their descriptors block. So a thread of the inbox's own makes
 * them all, and the owner only picks up mappings that their senders can no longer interfere with.
 */
final class SocketInbox implements Memory.Inbox {
    /** The bound on the connections, and on the mappings, that are held. The oldest gives way. */
    private static final int MAX_HELD = 256;
    /** A region that has not been asked for in this time has been given up by its sender. */
    private static final long HOLD_NS = TimeUnit.SECONDS.toNanos(5);

    private static final int LOOK_MS = 200;

    private record Held(Mapping mapping, long sinceNs) {}

    private final IntSupplier listen;
    private final BooleanSupplier nameIsGone;
    private final Runnable freeName;
    private final Supplier<String> folderTrouble;
    private final int bytes;
    /** Keeps the name from being made again once it has been freed. */
    private final Object naming = new Object();
    /** The inbox thread's: connections whose message has not come, the oldest first. */
    private final List<Integer> connections = new ArrayList<>();

    /** Guarded by this object, under which no system call is made. */
    private final SequencedMap<String, Held> held = new LinkedHashMap<>();

    private volatile boolean isClosed;
    /** Why the name could not be made again, or null. */
    private volatile String failure;

    private int listener;
    private long lookDueNs = System.nanoTime();

    /** @param listen gives a new socket the inbox's name, and returns its descriptor */
    SocketInbox(
            IntSupplier listen,
            BooleanSupplier nameIsGone,
            Runnable freeName,
            Supplier<String> folderTrouble,
            int bytes) {
        this.folderTrouble = folderTrouble;
        this.listen = listen;
        this.nameIsGone = nameIsGone;
        this.listener = listen.getAsInt();
        this.bytes = bytes;
        this.freeName = freeName;
        Thread.ofPlatform().name("inbox").daemon().start(this::serve);
    }

    @Override
    public Memory.Region take(String name) {
        Held taken;
        synchronized (this) {
            taken = held.remove(name);
        }
        if (taken == null) {
            return null;
        }
        Pages.populate(taken.mapping.buffer());
        return taken.mapping;
    }

    @Override
    public String trouble() {
        String own = failure;
        return own != null ? own : folderTrouble.get();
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

    private void serve() {
        while (!isClosed) {
            UnixSockets.awaitInput(listener, connections, LOOK_MS);
            connections.removeIf(this::read);
            int connection = UnixSockets.accept(listener);
            if (connection < 0 && connection != -Descriptors.EAGAIN) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
            } else if (connection >= 0 && !read(connection)) {
                connections.add(connection);
            }
            if (connections.size() > MAX_HELD) {
                Descriptors.close(connections.removeFirst());
            }
            dropExpired();
            keepName();
        }
        Descriptors.close(listener);
        connections.forEach(Descriptors::close);
        dropExpired();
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
                failure = failure != null ? failure : "New publishers get no shared memory: " + e.getMessage();
            }
        }
    }

    /** Returns whether the connection is done with. */
    private boolean read(int connection) {
        List<Integer> passed = new ArrayList<>();
        String name = UnixSockets.receive(connection, passed::add);
        if (name == null) {
            return false;
        }
        Mapping mapping = passed.size() == 1 ? map(passed.getFirst()) : null;
        if (mapping != null && !hold(name, mapping)) {
            mapping.close();
        }
        Descriptors.close(connection);
        passed.forEach(Descriptors::close);
        return true;
    }

    private Mapping map(int file) {
        try {
            return SealedFile.adopt(file, bytes);
        } catch (UncheckedIOException e) {
            // The sender chooses what it offers, and is left with UDP.
            return null;
        }
    }

    private synchronized boolean hold(String name, Mapping mapping) {
        return held.putIfAbsent(name, new Held(mapping, System.nanoTime())) == null;
    }

    private void dropExpired() {
        for (Held expired = nextExpired(); expired != null; expired = nextExpired()) {
            expired.mapping.close();
        }
    }

    private synchronized Held nextExpired() {
        boolean isDue = !held.isEmpty()
                && (isClosed
                        || held.size() > MAX_HELD
                        || System.nanoTime() - held.firstEntry().getValue().sinceNs > HOLD_NS);
        return isDue ? held.pollFirstEntry().getValue() : null;
    }
}
