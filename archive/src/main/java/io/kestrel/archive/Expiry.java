package io.kestrel.archive;

import io.kestrel.log.Memory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How far some node has let the stream go for its age. It explains a gap in the cold tier even after the clocks have gone
 * back. One node's word is enough for that, so it is never a reason to delete anything.
 */
public final class Expiry {
    public static final String FILE = "expired";

    private final Slots file;
    private final AtomicLong end = new AtomicLong();
    private volatile long recordedEnd;

    Expiry(Disk disk, Memory memory) {
        this.file = slots(disk, memory);
        long[] found = file.readAndRepair();
        this.recordedEnd = found == null ? 0 : found[0];
        end.set(recordedEnd);
    }

    public static Slots slots(Disk disk, Memory memory) {
        return new Slots(disk, memory, FILE, 1);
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

    /** For the housekeeping thread. */
    void record() {
        long latest = end.get();
        if (latest > recordedEnd) {
            file.write(latest);
            recordedEnd = latest;
        }
    }
}
