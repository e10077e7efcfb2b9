package io.kestrel.sim.world;

import io.kestrel.archive.Disk;
import java.io.IOException;

/** The device under a {@link Folder}: how slow, how full and how broken it is. It outlives processes. */
public final class Drive {
    private static final long ROOMY_BYTES = 1L << 40;

    final World world;
    final long latencyNs;

    /** The share of calls during which the rest of the world goes on. */
    final double interleaving;

    Folder folder;
    long readSlownessNs;
    long writeSlownessNs;
    long capacityBytes = ROOMY_BYTES;
    double syncFailures;
    double otherFailures;

    private int stepsUntilCrash;
    private Runnable crash;

    /** The cause of every failure that a drive reports. */
    static final class Failure extends IOException {
        private static final long serialVersionUID = 1;

        Failure(String message) {
            super(message);
        }
    }

    public Drive(World world, long latencyNs, double interleaving) {
        this.world = world;
        this.latencyNs = latencyNs;
        this.interleaving = interleaving;
        this.folder = new Folder(world);
    }

    public static boolean caused(Throwable failure) {
        return failure != null && (failure instanceof Failure || caused(failure.getCause()));
    }

    public Disk mount(Program program) {
        return new SimDisk(this, program);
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

    public void slowReadsBy(long extraNs) {
        readSlownessNs = extraNs;
    }

    /** Something else takes all the free space but this much. */
    public void fill(long leftBytes) {
        capacityBytes = folder.usedBytes() + leftBytes;
    }

    public void makeRoom() {
        capacityBytes = ROOMY_BYTES;
    }

    /** Sets the shares of syncs, and of all other calls, that fail. */
    public void fail(double syncs, double others) {
        syncFailures = syncs;
        otherFailures = others;
    }

    /** Runs the crash just before or just after the effect of a coming call. A null crash disarms. */
    public void crashAfter(int steps, Runnable newCrash) {
        stepsUntilCrash = steps;
        crash = newCrash;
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
