package io.kestrel.sim.world;

import io.kestrel.archive.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One process's handle on a {@link Drive}. Before and after the effect of any call, the process may die or the rest of
 * the world may run.
 */
final class SimDisk implements Disk {
    private final Drive drive;
    private final Folder folder;
    private final Program program;
    private final World world;

    SimDisk(Drive drive, Program program) {
        this.drive = drive;
        this.folder = drive.folder;
        this.program = program;
        this.world = drive.world;
    }

    @Override
    public int blockBytes() {
        return Drive.SECTOR_BYTES;
    }

    @Override
    public void forEachName(Predicate<String> isWanted, Consumer<String> action) {
        begin("list");
        if (drive.failsLists) {
            throw failure("Too many open files");
        }
        folder.names().stream().filter(isWanted).forEach(action);
    }

    @Override
    public File open(String name) {
        step();
        if (drive.random.chance(drive.otherFailures) || name.equals(drive.refusedName)) {
            throw new CannotOpen(failure("open failed: Input/output error"));
        }
        Inode inode = folder.find(name);
        step();
        return inode == null ? null : new OpenFile(name, inode);
    }

    @Override
    public File create(String name, long bytes) {
        delete(name);
        if (!canCreate(bytes) || drive.isOverQuota) {
            // A node may stop for a failure of its drive, but a drive that has no space for a segment has not failed.
            throw new NoRoom(
                    name.endsWith(".segment")
                            ? new UncheckedIOException(new IOException("No space left on device"))
                            : failure("No space left on device"));
        }
        Inode inode = new Inode(new byte[Math.toIntExact(bytes)]);
        folder.name(inode, name);
        world.note("creates %s", name);
        step();
        return new OpenFile(name, inode);
    }

    @Override
    public void rename(String from, String to) {
        begin("rename");
        if (folder.find(from) == null) {
            throw new UncheckedIOException(new IOException("cannot rename " + from + ", which is missing"));
        }
        if (drive.isFolderFull) {
            throw new NoRoom(failure("No space left on device"));
        }
        folder.name(folder.find(from), to);
        world.note("renames %s to %s", from, to);
        step();
    }

    @Override
    public void delete(String name) {
        begin("delete");
        if (folder.find(name) != null) {
            folder.name(folder.find(name), null);
            world.note("deletes %s", name);
        }
        step();
    }

    @Override
    public void syncFolder() {
        begin("folder sync");
        folder.sync();
        step();
    }

    @Override
    public long freeBytes() {
        return Math.max(0, drive.capacityBytes - folder.usedBytes());
    }

    @Override
    public boolean canCreate(long bytes) {
        return !drive.lacksInodes && Disk.super.canCreate(bytes);
    }

    private void begin(String call) {
        step();
        mayFail(call);
    }

    private void mayFail(String call) {
        if (drive.random.chance(drive.otherFailures)) {
            throw failure(call + " failed: Input/output error");
        }
    }

    /** Any call but a read may be made under a lock that the process's other disk threads need. */
    private void step() {
        program.lockedCalls++;
        stepUnlocked();
        program.lockedCalls--;
    }

    private void stepUnlocked() {
        requireAlive();
        drive.step();
        if (world.running != null && program.isAlive() && world.running.timing.chance(drive.interleaving)) {
            world.mark(Mark.RAN_DURING_DISK_CALL);
            world.interleave();
        }
        requireAlive();
    }

    private void requireAlive() {
        if (!program.isAlive()) {
            throw new Killed();
        }
    }

    /** The call returns at once, and its thread pays before its next cycle. */
    private void takeTime(long delayNs, long slownessNs, int bytes) {
        if (world.running != null) {
            world.running.hold(
                    delayNs + drive.queue(bytes) + world.running.timing.nextLong(2 * drive.latencyNs + slownessNs));
        }
    }

    private UncheckedIOException failure(String message) {
        drive.failedNs = world.nowNs();
        world.mark(Mark.DISK_CALL_FAILED);
        world.note("%s", message);
        return new UncheckedIOException(message, new Drive.Failure(message));
    }

    private final class OpenFile implements File {
        private final String name;
        private final Inode inode;
        private boolean closed;

        OpenFile(String name, Inode inode) {
            this.name = name;
            this.inode = inode;
        }

        @Override
        public int read(long offset, UnsafeBuffer into, int at, int length) {
            requireUsable(offset | at | length);
            stepUnlocked();
            mayFail("read");
            if (drive.random.chance(drive.readFailures)
                    || drive.isBad(inode, offset, length)
                    || drive.isInterrupted(name)) {
                throw failure("read failed: Input/output error");
            }
            int bytes = Math.clamp(inode.live.length - offset, 0, length);
            if (bytes > 0) {
                into.putBytes(at, inode.live, (int) offset, bytes);
            }
            takeTime(0, drive.readSlownessNs, bytes);
            stepUnlocked();
            if (bytes > 0 && drive.random.chance(drive.garbledReads)) {
                into.putByte(at + bytes / 2, (byte) (into.getByte(at + bytes / 2) ^ 1));
            }
            if (bytes > 0 && drive.isGarbled(name)) {
                into.putByte(at, (byte) (into.getByte(at) ^ 1));
            }
            return bytes;
        }

        @Override
        public void write(long offset, UnsafeBuffer from, int at, int length) {
            requireUsable(offset | at | length);
            begin("write");
            if (drive.copiesOnWrite && length > freeBytes()) {
                throw new NoRoom(failure("No space left on device"));
            }
            inode.isUnwrittenCopy = false;
            byte[] bytes = new byte[length];
            from.getBytes(at, bytes);
            drive.write(inode, Math.toIntExact(offset), bytes);
            takeTime(drive.writeDelayNs, drive.writeSlownessNs, length);
            step();
        }

        /** A real disk syncs such a write at once if the host has a core to spare, which may change at any time. */
        @Override
        public void writeUrgently(long offset, UnsafeBuffer from, int at, int length) {
            write(offset, from, at, length);
            if (drive.urgentWrites.chance(0.5)) {
                world.mark(Mark.WRITE_SYNCED_ITSELF);
                sync();
            }
        }

        @Override
        public void sync() {
            requireUsable(0);
            step();
            if (drive.random.chance(drive.syncFailures)) {
                // A later sync would succeed, and would not bring these back.
                inode.loseUnsynced(world, drive.random);
                throw failure("sync failed: Input/output error");
            }
            inode.sync();
            step();
        }

        @Override
        public boolean hasItsName() {
            return folder.find(name) == inode;
        }

        @Override
        public long id() {
            inode.id = inode.id != 0 ? inode.id : world.stream("file IDs").nextLong() | 1;
            return inode.id;
        }

        @Override
        public boolean predatesItsBirth() {
            return inode.isUnwrittenCopy;
        }

        @Override
        public void close() {
            closed = true;
        }

        private void requireUsable(long offsetsAndLength) {
            if (closed || offsetsAndLength % Drive.SECTOR_BYTES != 0) {
                throw new Violation("%s used a closed file, or made an unaligned call", program);
            }
        }
    }
}
