package io.kestrel.log.os;

import io.kestrel.log.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A roster as a {@link DescriptorListener}, to which each member passes one {@link SealedFile}. The files are read with system calls and never
 * mapped, because unmapping one would interrupt every thread of this process.
 */
final class SocketRoster implements Memory.Roster, DescriptorListener.Receiver {
    private static final int MAX_MEMBERS = 1 << 14;

    /** Members get at most a quarter of the descriptors, so that the server keeps enough for its files. */
    private static final int DESCRIPTORS_PER_MEMBER = 4;

    private static final long SWEEP_NS = TimeUnit.SECONDS.toNanos(1);

    private final DescriptorListener listener;
    private final int bytes;

    /** The members' descriptors. Only the listener's thread changes the set, under this object's lock. */
    private final Set<Integer> files = new LinkedHashSet<>();

    private long sweptNs = System.nanoTime();

    SocketRoster(DescriptorListener listener, int bytes) {
        this.listener = listener;
        this.bytes = bytes;
        listener.start("roster", this);
    }

    @Override
    public synchronized void forEach(Consumer<DirectBuffer> action) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment copy = arena.allocate(bytes, Long.BYTES);
            DirectBuffer view = new UnsafeBuffer(copy.address(), bytes);
            for (int file : files) {
                if (Descriptors.readFromStart(file, copy) == bytes) {
                    action.accept(view);
                }
            }
        }
    }

    @Override
    public void close() {
        listener.close();
    }

    @Override
    public boolean onFile(String name, int descriptor) {
        if (files.size() >= Math.min(MAX_MEMBERS, Descriptors.limit() / DESCRIPTORS_PER_MEMBER)
                || !SealedFile.is(descriptor, bytes)) {
            return false;
        }
        synchronized (this) {
            return files.add(descriptor);
        }
    }

    @Override
    public void dropUnused(boolean isClosed) {
        if (!isClosed && System.nanoTime() - sweptNs < SWEEP_NS) {
            return;
        }
        sweptNs = System.nanoTime();
        for (Integer file : List.copyOf(files)) {
            if (isClosed || !SealedFile.hasWriter(file)) {
                synchronized (this) {
                    files.remove(file);
                }
                Descriptors.close(file);
            }
        }
    }
}
