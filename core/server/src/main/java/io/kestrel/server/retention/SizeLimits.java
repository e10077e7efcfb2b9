package io.kestrel.server.retention;

import io.kestrel.archive.RecordType;

/** The file {@code size-limits}: how many bytes each node was last known to keep under {@code expire_by_size}. */
public final class SizeLimits {
    public static final RecordType<SizeLimits> TYPE = new RecordType<>(
            "size-limits", in -> new SizeLimits(in.nextLongs()), (limits, out) -> out.putLongs(limits.bytesBySlot));

    private final long[] bytesBySlot;

    SizeLimits(long[] bytesBySlot) {
        this.bytesBySlot = bytesBySlot;
    }

    /** 0 if it is not known. */
    public long ofSlot(int slot) {
        return slot < bytesBySlot.length ? bytesBySlot[slot] : 0;
    }
}
