package io.kestrel.archive;

import java.util.concurrent.atomic.AtomicLong;

/**
 * How far this node knows the stream to have been let go on purpose: by itself, for age or under
 * {@code expire_by_size}, or as its log says. A node may have to delete before anything can be logged, so this is
 * saved first. It explains what is absent, and is never a reason to delete anything.
 */
public final class Expiry {
    public static final String FILE = "expired";
    public static final RecordType<Long> TYPE = RecordType.ofLong(FILE);

    private final TwoSlotFile<Long> file;
    private final AtomicLong end = new AtomicLong();
    private volatile long recordedEnd;
    private boolean hasFile;

    Expiry(SmallFiles files) {
        this.file = files.open(TYPE);
        Long found = file.readAndRepair();
        this.recordedEnd = found == null ? 0 : found;
        this.hasFile = found != null;
        end.set(recordedEnd);
    }

    public long end() {
        return end.get();
    }

    /** As much of {@link #end} as would survive a restart. */
    public long recordedEnd() {
        return recordedEnd;
    }

    /** For any thread. */
    public void extendTo(long position) {
        end.accumulateAndGet(position, Math::max);
    }

    /** For any thread, when an operator has undone an order. */
    public void takeBackTo(long position) {
        end.accumulateAndGet(position, Math::min);
    }

    /** False for a new folder, and for one from a build that kept this record only with a cold tier. */
    public boolean hasFile() {
        return hasFile;
    }

    /** For the housekeeping thread. On a disk with no space for the file, the record waits until a segment has gone. */
    void record() {
        long latest = end.get();
        if ((!hasFile || latest != recordedEnd) && file.writeIfRoom(latest)) {
            recordedEnd = latest;
            hasFile = true;
        }
    }
}
