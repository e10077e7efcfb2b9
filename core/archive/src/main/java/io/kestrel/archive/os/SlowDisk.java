package io.kestrel.archive.os;

import io.kestrel.archive.Disk;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Another disk, whose syncs return late when a test says so. The real sync always comes first, so the delay can make a
 * node slower but never less safe.
 */
public final class SlowDisk implements Disk {
    private final Disk disk;
    private final LongSupplier delayNs;
    private final long bytesPerSecond;
    private final AtomicLong busyUntilNs = new AtomicLong(System.nanoTime());

    /** @param bytesPerSecond unless 0, reads and writes queue for a device of that speed, first come, first served */
    public SlowDisk(Disk disk, LongSupplier delayNs, long bytesPerSecond) {
        this.disk = disk;
        this.delayNs = delayNs;
        this.bytesPerSecond = bytesPerSecond;
    }

    @Override
    public int blockBytes() {
        return disk.blockBytes();
    }

    @Override
    public void forEachName(Predicate<String> isWanted, Consumer<String> action) {
        disk.forEachName(isWanted, action);
    }

    @Override
    public boolean has(String name) {
        return disk.has(name);
    }

    @Override
    public File open(String name) {
        File file = disk.open(name);
        return file == null ? null : new SlowFile(file, this);
    }

    @Override
    public File create(String name, long bytes) {
        return new SlowFile(disk.create(name, bytes), this);
    }

    @Override
    public void rename(String from, String to) {
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) {
        disk.delete(name);
    }

    @Override
    public void syncFolder() {
        disk.syncFolder();
        linger(delayNs.getAsLong());
    }

    @Override
    public boolean canCreate(long bytes) {
        return disk.canCreate(bytes);
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    private static void linger(long forNs) {
        long endNs = System.nanoTime() + forNs;
        for (long leftNs = forNs; leftNs > 0; leftNs = endNs - System.nanoTime()) {
            LockSupport.parkNanos(leftNs);
        }
    }

    private void queue(int bytes) {
        if (bytesPerSecond > 0) {
            long nowNs = System.nanoTime();
            long serviceNs = TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
            linger(busyUntilNs.updateAndGet(untilNs -> Math.max(untilNs, nowNs) + serviceNs) - nowNs);
        }
    }

    private record SlowFile(File file, SlowDisk device) implements File {
        @Override
        public int read(long offset, UnsafeBuffer into, int at, int length) {
            device.queue(length);
            return file.read(offset, into, at, length);
        }

        @Override
        public void write(long offset, UnsafeBuffer from, int at, int length) {
            device.queue(length);
            file.write(offset, from, at, length);
        }

        @Override
        public void sync() {
            file.sync();
            linger(device.delayNs.getAsLong());
        }

        @Override
        public boolean hasItsName() {
            return file.hasItsName();
        }

        @Override
        public long id() {
            return file.id();
        }

        @Override
        public boolean predatesItsBirth() {
            return file.predatesItsBirth();
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
