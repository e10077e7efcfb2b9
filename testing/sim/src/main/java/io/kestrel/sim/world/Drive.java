package io.kestrel.sim.world;

import io.kestrel.archive.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The device under a {@link Folder}: how slow, how full and how broken it is. It outlives processes. */
public final class Drive {
    public static final int SECTOR_BYTES = 512;

    private static final long ROOMY_BYTES = 1L << 40;

    final World world;
    /** Decides which calls fail, and what a loss of power leaves. */
    final RandomStream random;

    /** Decides which urgent writes sync themselves. */
    final RandomStream urgentWrites;

    final long latencyNs;

    /** The share of calls during which the rest of the world goes on. */
    final double interleaving;

    Folder folder;
    long readSlownessNs;
    long writeSlownessNs;
    long writeDelayNs;
    long capacityBytes = ROOMY_BYTES;
    boolean copiesOnWrite;
    double syncFailures;
    double otherFailures;
    double readFailures;
    double garbledReads;
    boolean failsLists;
    String refusedName;
    boolean lacksInodes;
    boolean isOverQuota;
    boolean isFolderFull;
    long failedNs = Long.MIN_VALUE;

    private final List<Watcher> watchers = new ArrayList<>();
    private Drive device = this;
    private long bytesPerSecond;
    private long busyUntilNs;
    private int stepsUntilCrash;
    private Runnable crash;
    private Inode badFile;
    private int badOffset;
    private String outageFile = "";
    private int readsBeforeOutage;
    private int readsInOutage;
    private String garbledFile = "";
    private int readsBeforeGarbling = -1;

    /** A write that has just been made, and is not synced yet, with the bytes that were there before. */
    public record Write(String file, int offset, byte[] bytes, byte[] replaced) {}

    /** Sees each write, and may then damage the folder. */
    public interface Watcher {
        /** Returns whether it wants to see the next one too. */
        boolean onWrite(Write write);
    }

    /** The cause of every failure that a drive reports. */
    static final class Failure extends IOException {
        private static final long serialVersionUID = 1;

        Failure(String message) {
            super(message);
        }
    }

    public Drive(World world, long latencyNs, double interleaving) {
        this.world = world;
        this.random = world.stream("drive");
        this.urgentWrites = world.stream("urgent writes");
        this.latencyNs = latencyNs;
        this.interleaving = interleaving;
        this.folder = new Folder(world);
    }

    public static boolean caused(Throwable failure) {
        return failure != null && (failure instanceof Failure || caused(failure.getCause()));
    }

    /** Whether any call has failed at that time or later. */
    public boolean hasFailedSince(long timeNs) {
        return failedNs >= timeNs;
    }

    public Disk mount(Program program) {
        return new SimDisk(this, program);
    }

    /** From now on the file of that name cannot be opened. Null names none. */
    public void refuseToOpen(String name) {
        refusedName = name;
    }

    public Folder folder() {
        return folder;
    }

    /** Only while no process has it mounted. */
    public void replace(Folder newFolder) {
        folder = newFolder;
    }

    /** Every read and write takes up to this much longer. */
    public void slowBy(long extraNs) {
        readSlownessNs = extraNs;
        writeSlownessNs = extraNs;
    }

    /** Every write takes just this much longer. */
    public void delayWritesBy(long extraNs) {
        writeDelayNs = extraNs;
    }

    public void slowReadsBy(long extraNs) {
        readSlownessNs = extraNs;
    }

    /** Reads and writes then queue for the device, first come, first served. 0 lifts the limit. */
    public void limitTo(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    /** Its transfers then wait in that drive's queue, as for several folders on one disk. */
    public void shareDeviceOf(Drive other) {
        device = other;
    }

    /** Queues a transfer, and returns how long it is until the device has finished it. */
    long queue(int bytes) {
        if (device != this) {
            return device.queue(bytes);
        }
        if (bytesPerSecond == 0) {
            return 0;
        }
        busyUntilNs = Math.max(busyUntilNs, world.nowNs()) + bytes * World.SECOND / bytesPerSecond;
        return busyUntilNs - world.nowNs();
    }

    /** Something else takes all the free space but this much. */
    public void fill(long leftBytes) {
        capacityBytes = folder.usedBytes() + leftBytes;
    }

    /** From now on even a write within a file needs free space. */
    public void copyOnWrite() {
        copiesOnWrite = true;
    }

    /** From now on no file can be made, though the free space says otherwise. */
    public void exhaustQuota() {
        isOverQuota = true;
    }

    /** From now on no file can be renamed, as the folder would need another block. */
    public void fillFolder() {
        isFolderFull = true;
    }

    /** Gives back the space, the inodes and the quota. */
    public void makeRoom() {
        lacksInodes = false;
        isOverQuota = false;
        isFolderFull = false;
        capacityBytes = ROOMY_BYTES;
    }

    /** Sets the shares of syncs, and of all other calls, that fail. */
    public void fail(double syncs, double others) {
        syncFailures = syncs;
        otherFailures = others;
    }

    /** From now on other files take every inode that is or comes free. */
    public void takeInodes() {
        lacksInodes = true;
    }

    /** From now on its folder cannot be listed, and nothing else fails. */
    public void failLists() {
        failsLists = true;
    }

    /** That share of the reads fails, and nothing else does. */
    public void failReads(double share) {
        readFailures = share;
    }

    /** After that many reads of files whose names end so, the next one begins an outage in which that many reads of any file fail. */
    public void interruptReads(String suffix, int after, int count) {
        outageFile = suffix;
        readsBeforeOutage = after;
        readsInOutage = count;
    }

    /** Counts a read of that file. */
    boolean isInterrupted(String file) {
        if (readsInOutage == 0) {
            return false;
        }
        readsBeforeOutage -= file.endsWith(outageFile) ? 1 : 0;
        readsInOutage -= readsBeforeOutage < 0 ? 1 : 0;
        return readsBeforeOutage < 0;
    }

    /** That share of the reads comes back with a flipped bit, though the file is sound. */
    public void garbleReads(double share) {
        garbledReads = share;
    }

    /** After that many reads of files whose names end so, the next one comes back with a flipped bit. */
    public void garbleOneRead(String suffix, int after) {
        garbledFile = suffix;
        readsBeforeGarbling = after;
    }

    /** Counts a read of that file. */
    boolean isGarbled(String file) {
        return readsBeforeGarbling >= 0 && file.endsWith(garbledFile) && readsBeforeGarbling-- == 0;
    }

    /** Runs the crash just before or just after the effect of a coming call. A null crash disarms. */
    public void crashAfter(int steps, Runnable newCrash) {
        stepsUntilCrash = steps;
        crash = newCrash;
    }

    public void watchFirst(Watcher watcher) {
        watchers.addFirst(watcher);
    }

    public void watchLast(Watcher watcher) {
        watchers.addLast(watcher);
    }

    /** One sector of that file cannot be read until it is written again. */
    public void spoilSector(String file, int offset) {
        badFile = folder.find(file);
        badOffset = offset;
    }

    /** No sector of that file can be read, until any is written. */
    public void spoilFile(String file) {
        spoilSector(file, -1);
    }

    /** What was spoilt can be read again, with the bytes that it had. */
    public void healSector() {
        badFile = null;
    }

    boolean isBad(Inode file, long offset, int length) {
        return file == badFile && (badOffset < 0 || (offset <= badOffset && badOffset < offset + length));
    }

    void write(Inode file, int offset, byte[] bytes) {
        badFile = isBad(file, offset, bytes.length) ? null : badFile;
        String name = watchers.isEmpty() ? null : folder.nameOf(file);
        if (name == null) {
            file.write(offset, bytes);
            return;
        }
        Write write = new Write(name, offset, bytes.clone(), file.read(offset, bytes.length));
        file.write(offset, bytes);
        watchers.removeIf(watcher -> !watcher.onWrite(write));
    }

    void step() {
        if (crash != null && --stepsUntilCrash <= 0) {
            Runnable due = crash;
            crash = null;
            world.mark(Mark.CRASHED_IN_DISK_CALL);
            due.run();
        }
    }
}
