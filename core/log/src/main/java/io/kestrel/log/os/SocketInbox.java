package io.kestrel.log.os;

import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * An inbox as a {@link DescriptorListener}, to which each sender passes one {@link SealedFile}. The listener's thread maps the file, so the
 * owner only picks up mappings that their senders can no longer interfere with.
 */
final class SocketInbox implements Memory.Inbox, DescriptorListener.Receiver {
    /** The bound on the mappings that are held. The oldest gives way. */
    private static final int MAX_HELD = 256;
    /** A region that has not been asked for in this time has been given up by its sender. */
    private static final long HOLD_NS = TimeUnit.SECONDS.toNanos(5);

    private record Held(Mapping mapping, long sinceNs) {}

    private final DescriptorListener listener;
    private final Supplier<String> folderTrouble;
    private final int bytes;

    /** Guarded by this object, under which no system call is made. */
    private final SequencedMap<String, Held> held = new LinkedHashMap<>();

    SocketInbox(DescriptorListener listener, Supplier<String> folderTrouble, int bytes) {
        this.listener = listener;
        this.folderTrouble = folderTrouble;
        this.bytes = bytes;
        listener.start("inbox", this);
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
    public Memory.Region takeNext() {
        String oldest;
        synchronized (this) {
            oldest = held.isEmpty() ? null : held.firstEntry().getKey();
        }
        return oldest == null ? null : take(oldest);
    }

    @Override
    public String trouble() {
        String own = listener.failure();
        return own != null ? "New publishers get no shared memory: " + own : folderTrouble.get();
    }

    @Override
    public void close() {
        listener.close();
    }

    @Override
    public boolean onFile(String name, int descriptor) {
        Mapping mapping = map(descriptor);
        if (mapping != null && !hold(name, mapping)) {
            mapping.close();
        }
        return false;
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

    @Override
    public void dropUnused(boolean isClosed) {
        for (Held expired = nextExpired(isClosed); expired != null; expired = nextExpired(isClosed)) {
            expired.mapping.close();
        }
    }

    private synchronized Held nextExpired(boolean isClosed) {
        boolean isDue = !held.isEmpty()
                && (isClosed
                        || held.size() > MAX_HELD
                        || System.nanoTime() - held.firstEntry().getValue().sinceNs > HOLD_NS);
        return isDue ? held.pollFirstEntry().getValue() : null;
    }
}
