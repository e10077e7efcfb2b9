package io.kestrel.log;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Strides of the archive in a shared region, which a feed lends to readers on its host so that a replay need not cross
 * the network stack. Each slot has a stamp that changes before the slot does. As with {@link TermBuffers}, readers are
 * never waited for: they copy, and then check that the stamp is still the one that they were given.
 */
public final class SharedReplayBuffer {
    public static final int SLOTS = 32;
    private static final int HEADER_BYTES = 4096;

    private final UnsafeBuffer region;
    private final UnsafeBuffer[] slots = new UnsafeBuffer[SLOTS];

    public SharedReplayBuffer(UnsafeBuffer region, Geometry geometry) {
        this.region = region;
        int strideBytes = geometry.strideBytes();
        Arrays.setAll(slots, slot -> new UnsafeBuffer(region, HEADER_BYTES + slot * strideBytes, strideBytes));
    }

    /** For a region whose writer has stopped, as {@link TermBuffers#giveUp}. No loan's stamp is there afterwards. */
    public static void giveUp(Memory.Region region) {
        if (region.buffer().capacity() > HEADER_BYTES) {
            region.buffer().setMemory(0, HEADER_BYTES, (byte) 0);
            VarHandle.storeStoreFence();
            region.discardFrom(HEADER_BYTES);
        }
    }

    public static int regionBytes(Geometry geometry) {
        return HEADER_BYTES + SLOTS * geometry.strideBytes();
    }

    public UnsafeBuffer slot(int slot) {
        return slots[slot];
    }

    /** After a copy, this says whose bytes they were. */
    public long stamp(int slot) {
        VarHandle.loadLoadFence();
        return region.getLongVolatile(slot * Long.BYTES);
    }

    /** The writer calls this before it refills the slot, with a stamp that no region of that name has had. */
    public void restamp(int slot, long stamp) {
        region.putLongVolatile(slot * Long.BYTES, stamp);
        VarHandle.storeStoreFence();
    }
}
