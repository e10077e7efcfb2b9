package io.kestrel.server;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** The strides that a feed is replaying, read ahead by the librarian. It belongs to the feed's thread. */
final class StrideCache {
    private static final int SLOTS = 32;
    private static final int READ_AHEAD = 2;
    private static final long IDLE_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** One stride, loading or loaded. */
    static final class Slot {
        final UnsafeBuffer bytes;
        private long stride;
        private Errand<Integer> result;
        private long usedNs;
        /** A reader has been through it, so it may go before others have had their turn. */
        boolean spent;

        private Slot(UnsafeBuffer bytes) {
            this.bytes = bytes;
        }

        boolean hasFailed() {
            return result.result() != bytes.capacity();
        }
    }

    private final Librarian librarian;
    private final Network network;
    private final Memory memory;
    private final TermBuffers terms;
    private final int strideBytes;
    private final List<Slot> slots = new ArrayList<>();

    StrideCache(Librarian librarian, Network network, Memory memory, TermBuffers terms, Geometry geometry) {
        this.librarian = librarian;
        this.network = network;
        this.memory = memory;
        this.terms = terms;
        this.strideBytes = geometry.strideBytes();
    }

    /** Null until the stride has been read, or has failed to be. */
    Slot get(long stride, long nowNs) {
        Slot slot = request(stride, nowNs);
        for (int ahead = 1; ahead <= READ_AHEAD && stride + (long) ahead * strideBytes < terms.floor(); ahead++) {
            request(stride + (long) ahead * strideBytes, nowNs);
        }
        // Reading ahead may have taken that very slot.
        return slot != null && slot.stride == stride && slot.result.isDone() ? slot : null;
    }

    private Slot request(long stride, long nowNs) {
        Slot victim = null;
        for (int i = 0; i < slots.size(); i++) {
            Slot slot = slots.get(i);
            boolean idle = slot.result.isDone() && nowNs - slot.usedNs >= IDLE_NS;
            if (slot.stride == stride) {
                if (slot.result.isDone() && slot.hasFailed()) {
                    return idle ? load(slot, stride, nowNs) : slot;
                }
                slot.usedNs = nowNs;
                return slot;
            }
            if ((idle || slot.spent) && (victim == null || slot.usedNs < victim.usedNs)) {
                victim = slot;
            }
        }
        if (slots.size() < SLOTS && (victim == null || nowNs - victim.usedNs < IDLE_NS)) {
            victim = new Slot(memory.allocate(strideBytes));
            slots.add(victim);
        }
        return victim == null ? null : load(victim, stride, nowNs);
    }

    private Slot load(Slot slot, long stride, long nowNs) {
        slot.stride = stride;
        slot.usedNs = nowNs;
        slot.spent = false;
        slot.result = librarian.read(stride, slot.bytes, network);
        return slot;
    }
}
