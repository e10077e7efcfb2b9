package io.kestrel.archive.os;

import io.kestrel.archive.Disk;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Another disk, whose syncs return late when a test says so. The real sync always comes first, so the delay can make a
 * node slower but never less safe.
 */
public record SlowDisk(Disk disk, LongSupplier delayNs) implements Disk {
    @Override
    public int blockBytes() {
        return disk.blockBytes();
    }

    @Override
    public List<String> list() {
        return disk.list();
    }

    @Override
    public File open(String name) {
        File file = disk.open(name);
        return file == null ? null : new SlowFile(file, delayNs);
    }

    @Override
    public File create(String name, long bytes) {
        return new SlowFile(disk.create(name, bytes), delayNs);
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
    public long freeBytes() {
        return disk.freeBytes();
    }

    private static void linger(long forNs) {
        long endNs = System.nanoTime() + forNs;
        for (long leftNs = forNs; leftNs > 0; leftNs = endNs - System.nanoTime()) {
            LockSupport.parkNanos(leftNs);
        }
    }

    private record SlowFile(File file, LongSupplier delayNs) implements File {
        @Override
        public int read(long offset, UnsafeBuffer into, int at, int length) {
            return file.read(offset, into, at, length);
        }

        @Override
        public void write(long offset, UnsafeBuffer from, int at, int length) {
            file.write(offset, from, at, length);
        }

        @Override
        public void sync() {
            file.sync();
            linger(delayNs.getAsLong());
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
