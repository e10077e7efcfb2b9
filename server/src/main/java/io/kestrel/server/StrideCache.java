package io.kestrel.server;

import io.kestrel.archive.StreamReader;
import io.kestrel.log.Geometry;
import io.kestrel.log.Loans;
import io.kestrel.log.TermBuffers;
import io.kestrel.transport.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The strides that a feed is replaying, read by the librarian. It belongs to the feed's thread.
 *
 * <p>There may be far more readers than slots, so slots go first come, first served. While anyone waits, nothing is
 * read ahead and a slot is held for one turn at most. So each reader gets its stride, whatever the others do.
 */
final class StrideCache {
    /** A disk is shared out by the reads that each has outstanding, and a hurried peer has this many. */
    static final int HURRIED_READS = 16;

    private static final int SLOTS = Loans.SLOTS;
    private static final int READ_AHEAD = 4;
    /** Time enough to hear that some of its last bytes were lost. */
    private static final long SPENT_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final long IDLE_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long TURN_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** How long a slot is kept for the reader that waited for it, which may have left. */
    private static final long RESERVED_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long NONE = Long.MAX_VALUE;

    /** Where the slots' bytes are. */
    @FunctionalInterface
    interface Space {
        /** Called before each load. {@code earlier} is what it returned for that slot last time, or null. */
        UnsafeBuffer prepare(int slot, UnsafeBuffer earlier);
    }

    /** One stride, loading or loaded. */
    static final class Slot {
        final int index;
        UnsafeBuffer bytes;
        /** A reader has been through it. */
        boolean spent;

        private long stride;
        private Errand<Integer> errand;
        private boolean reserved;
        private long askedNs;
        private long firstUsedNs;

        private Slot(int index) {
            this.index = index;
        }

        boolean hasFailed() {
            return errand.result() != bytes.capacity();
        }

        boolean isMissing() {
            return errand.result() == StreamReader.MISSING;
        }

        private boolean covers(long position) {
            return position >= stride && position - stride < bytes.capacity();
        }

        private boolean isFree(boolean anyWaits, long nowNs) {
            boolean hadItsTurn = anyWaits && firstUsedNs != NONE && nowNs - firstUsedNs >= TURN_NS;
            return errand.isDone()
                    && (hadItsTurn || nowNs - askedNs >= (reserved ? RESERVED_NS : spent ? SPENT_NS : IDLE_NS));
        }
    }

    /** One reader's place in the queue. */
    final class Ticket {
        /** Null unless the reader is a peer. */
        private final Haste haste;

        private long wanted = NONE;
        private boolean queued;
        private boolean hasAsked;
        private Slot last;

        private Ticket(Haste haste) {
            this.haste = haste;
        }

        /** Null until the stride has been read, or has failed to be. */
        Slot get(long stride, long nowNs) {
            if (!hasAsked) {
                hasAsked = true;
                forgetIdle(nowNs);
            }
            Slot slot = last != null && last.stride == stride ? last : find(stride);
            last = slot;
            if (haste != null && (slot == null || !slot.errand.isDone())) {
                haste.onWait(terms.commit());
            }
            if (slot == null) {
                // What is to be repaired comes before what is new.
                wanted = Math.min(wanted, stride);
                queued = queued || queue.add(this);
                return null;
            }
            if (!slot.errand.isDone()) {
                slot.askedNs = nowNs;
                return null;
            }
            if (slot.firstUsedNs == NONE) {
                slot.firstUsedNs = nowNs;
                slot.askedNs = nowNs;
                slot.reserved = false;
                if (haste != null) {
                    haste.onStride(stride, terms.commit());
                }
                readAhead(slot, haste != null && haste.isOn(), nowNs);
            } else if (slot.hasFailed() && nowNs - slot.firstUsedNs >= IDLE_NS) {
                slot.stride = NONE;
                return null;
            }
            slot.askedNs = nowNs;
            return slot;
        }

        /** The reader would have taken more at that position, but was held back: that wait is not part of its turn. */
        void keep(long position, long nowNs) {
            if (last != null && last.firstUsedNs != NONE && last.covers(position) && !last.hasFailed()) {
                last.askedNs = nowNs;
                last.firstUsedNs = nowNs;
            }
        }

        /** The reader no longer wants what it asked for. */
        void cancel() {
            wanted = NONE;
        }
    }

    private final Librarian librarian;
    private final Network network;
    private final Space space;
    private final TermBuffers terms;
    private final int strideBytes;
    private final List<Slot> slots = new ArrayList<>();
    private final Queue<Ticket> queue = new ArrayDeque<>();

    StrideCache(Librarian librarian, Network network, Space space, TermBuffers terms, Geometry geometry) {
        this.librarian = librarian;
        this.network = network;
        this.space = space;
        this.terms = terms;
        this.strideBytes = geometry.strideBytes();
    }

    Ticket ticket(Haste haste) {
        return new Ticket(haste);
    }

    /** Gives free slots to those that have waited longest. */
    void serve(long nowNs) {
        for (Ticket first = queue.peek(); first != null; first = queue.peek()) {
            if (first.wanted != NONE && find(first.wanted) == null && !load(first.wanted, librarian, nowNs)) {
                return;
            }
            first.wanted = NONE;
            first.queued = false;
            queue.remove();
        }
    }

    /** An audit is a reader like any other, and must be shown the disk as it is, not as an earlier reader left it here. */
    private void forgetIdle(long nowNs) {
        for (int i = 0; i < slots.size(); i++) {
            Slot slot = slots.get(i);
            if (slot.isFree(false, nowNs) && nowNs - slot.askedNs >= TURN_NS) {
                slot.stride = NONE;
            }
        }
    }

    private void readAhead(Slot slot, boolean hurries, long nowNs) {
        long end = Math.min(terms.floor(), slot.stride + ((hurries ? HURRIED_READS : READ_AHEAD) + 1L) * strideBytes);
        for (long stride = slot.stride + strideBytes; stride < end && queue.isEmpty(); stride += strideBytes) {
            Slot ahead = find(stride);
            if (ahead != null) {
                ahead.askedNs = nowNs;
            } else if (!load(stride, hurries ? librarian.reserve() : librarian, nowNs)) {
                return;
            }
        }
    }

    private Slot find(long stride) {
        for (int i = 0; i < slots.size(); i++) {
            if (slots.get(i).stride == stride) {
                return slots.get(i);
            }
        }
        return null;
    }

    /** Returns false if no slot is free. */
    private boolean load(long stride, Librarian reader, long nowNs) {
        Slot slot = null;
        for (int i = 0; i < slots.size(); i++) {
            Slot other = slots.get(i);
            if (other.isFree(!queue.isEmpty(), nowNs) && (slot == null || other.askedNs < slot.askedNs)) {
                slot = other;
            }
        }
        if (slots.size() < SLOTS && (slot == null || !slot.spent || nowNs - slot.askedNs < IDLE_NS)) {
            slot = new Slot(slots.size());
            slots.add(slot);
        }
        if (slot == null) {
            return false;
        }
        slot.stride = stride;
        slot.askedNs = nowNs;
        slot.firstUsedNs = NONE;
        slot.reserved = !queue.isEmpty();
        slot.spent = false;
        slot.bytes = space.prepare(slot.index, slot.bytes);
        slot.errand = reader.read(stride, slot.bytes, network);
        return true;
    }
}
