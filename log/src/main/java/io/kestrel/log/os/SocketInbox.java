package io.kestrel.log.os;

import io.kestrel.log.Memory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An inbox as a Unix socket. A sender connects, passes one {@link SealedFile} with a name, and hangs up. Senders are not trusted:
 * what they can make the owner hold or do is bounded, and nothing waits for them.
 */
final class SocketInbox implements Memory.Inbox {
    /** The bound on the connections and on the files that are held, and on the connections that one call accepts. */
    private static final int MAX_HELD = 256;

    private static final int MAX_CLOSING = 2048;
    /** A file that has not been asked for in this time has been given up by its sender. */
    private static final long HOLD_NS = TimeUnit.SECONDS.toNanos(10);

    private record Held(int descriptor, long sinceNs) {}

    private final int listener;
    private final Runnable freeName;
    /** Connections whose message had not come when they were last read, the oldest first. */
    private final List<Integer> connections = new ArrayList<>();

    private final SequencedMap<String, Held> files = new LinkedHashMap<>();

    /** A sender can make closing block, as by passing a socket that lingers. So another thread closes, and only that one waits. */
    private final Executor closer = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("inbox-closer").daemon().factory());

    private final AtomicInteger closing = new AtomicInteger();
    private boolean isClosed;

    SocketInbox(int listener, Runnable freeName) {
        this.listener = listener;
        this.freeName = freeName;
    }

    @Override
    public Memory.Region take(String name, int bytes) {
        connections.removeIf(this::read);
        for (int i = 0; i < MAX_HELD && !files.containsKey(name) && closing.get() < MAX_CLOSING; i++) {
            int connection = UnixSockets.accept(listener);
            if (connection < 0) {
                break;
            }
            if (!read(connection)) {
                connections.add(connection);
            }
            if (connections.size() > MAX_HELD) {
                closeLater(connections.removeFirst());
            }
        }
        Held file = files.remove(name);
        if (file == null) {
            return null;
        }
        try {
            boolean fits = Descriptors.length(file.descriptor) == bytes;
            return fits ? new Mapping(Pages.shared(file.descriptor, bytes, true, true)) : null;
        } finally {
            closeLater(file.descriptor);
        }
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            closeLater(listener);
            connections.forEach(this::closeLater);
            files.values().forEach(file -> closeLater(file.descriptor));
            freeName.run();
        }
    }

    /** Returns whether the connection is done with. */
    private boolean read(int connection) {
        List<Integer> passed = new ArrayList<>();
        String name = closing.get() < MAX_CLOSING ? UnixSockets.receive(connection, passed::add) : null;
        if (name == null) {
            return false;
        }
        if (passed.size() == 1 && !files.containsKey(name) && SealedFile.is(passed.getFirst())) {
            files.put(name, new Held(passed.getFirst(), System.nanoTime()));
        } else {
            passed.forEach(this::closeLater);
        }
        while (files.size() > MAX_HELD
                || (!files.isEmpty() && System.nanoTime() - files.firstEntry().getValue().sinceNs > HOLD_NS)) {
            closeLater(files.pollFirstEntry().getValue().descriptor);
        }
        closeLater(connection);
        return true;
    }

    private void closeLater(int descriptor) {
        closing.incrementAndGet();
        closer.execute(() -> {
            Descriptors.close(descriptor);
            closing.decrementAndGet();
        });
    }
}
