package io.kestrel.server.retention;

import io.kestrel.archive.RecordType;
import java.util.stream.IntStream;

/**
 * The file {@code size-limits}: how many bytes each node was last known to keep under {@code expire_by_size}. This node's own limit is
 * <i>unreached</i> if it has been raised, or the folder made, since the node last let a segment go. The limit then says nothing of what
 * the node holds, so the file also has where each member's disk started. Earlier releases recorded only the voters' limits, so their
 * files read as unreached.
 */
public final class SizeLimits {
    public static final RecordType<SizeLimits> TYPE = new RecordType<>(
            "size-limits",
            in -> new SizeLimits(in.nextLongs(), in.nextBoolean(), in.nextLongs()),
            (limits, out) -> out.putLongs(limits.bytesBySlot)
                    .putBoolean(limits.isOwnReached)
                    .putLongs(limits.oldestBySlot));

    private final long[] bytesBySlot;
    private final boolean isOwnReached;
    private final long[] oldestBySlot;

    SizeLimits(long[] bytesBySlot, boolean isOwnReached, long[] oldestBySlot) {
        this.bytesBySlot = bytesBySlot;
        this.isOwnReached = isOwnReached;
        this.oldestBySlot = oldestBySlot;
    }

    /** 0 if it is not known. */
    public long ofSlot(int slot) {
        return slot < bytesBySlot.length ? bytesBySlot[slot] : 0;
    }

    boolean isOwnReached() {
        return isOwnReached;
    }

    boolean isOfEarlierRelease() {
        return bytesBySlot.length > 0 && !isOwnReached && oldestBySlot.length == 0;
    }

    /** That member had nothing before this. */
    long oldestOfSlot(int slot) {
        return slot < oldestBySlot.length ? oldestBySlot[slot] : 0;
    }

    boolean isSameAs(SizeLimits other) {
        return isOwnReached == other.isOwnReached
                && IntStream.range(0, bytesBySlot.length)
                        .allMatch(slot ->
                                ofSlot(slot) == other.ofSlot(slot) && oldestOfSlot(slot) == other.oldestOfSlot(slot));
    }
}
