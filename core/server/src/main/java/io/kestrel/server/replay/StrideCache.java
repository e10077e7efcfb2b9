package io.kestrel.server.replay;

import io.kestrel.archive.StreamReader;
import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.disk.ReadClass;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.LongPath;
import io.kestrel.transport.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The strides that a feed is replaying: a buffer pool that evicts the least recently used. It takes them from a {@link Sweep} where it can. It belongs to the feed's thread.
 *
 * <p>A slot is pinned until its reader has acknowledged the stride. There may be far more readers than slots, so slots go
 * first come, first served; while anyone waits, nothing is read ahead and a pin lasts for one time slice. So each reader
 * gets its stride, whatever the others do.
 */
public final class StrideCache {
    public static final int SLOTS = 32;

    private static final int READ_AHEAD = 4;
    /** More than the largest window, so that a catch-up which is limited by the disk always has reads waiting. */
    private static final int CATCH_UP_READ_AHEAD = 2 * DiskScheduler.MAX_READS;

    /** A distant relay or standby pins a whole window of strides, which have 1 MiB. Slots are made only as they are needed. */
    private static final int LONG_PATH_SLOTS = (LongPath.WINDOW_BYTES >> 20) + 2 * READ_AHEAD;

    private static final long SLICE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** Among thousands of readers, one may not get to the stride that it waited for within a slice. */
    private static final long FIRST_USE_NS = 5 * SLICE_NS;

    /** A reader that the link holds back may keep its slot so long, or less if the queue would take too long to go round. */
    private static final long MAX_KEPT_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long QUEUE_ROUND_NS = TimeUnit.SECONDS.toNanos(4);

    /** Each stride that a feed replays takes its time too. If that is short, a reader that gives way to a sweep gets one this often. */
    private static final long REST_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long NONE = Long.MAX_VALUE;

    /** One stride, loading or loaded. */
    public static final class Slot {
        public final UnsafeBuffer bytes;

        private long stride;
        private long history;
        private ReadRequest<Integer> request;
        private Ticket reader;
        private boolean isAwaited;
        private boolean wasUsed;
        private boolean wasReadAhead;
        private long touchedNs;
        private long sliceEndsNs;
        private long firstUsedNs;

        private Slot(UnsafeBuffer bytes) {
            this.bytes = bytes;
        }

        public boolean hasFailed() {
            return request.result() != bytes.capacity();
        }

        public boolean isMissing() {
            return request.result() == StreamReader.MISSING;
        }

        private boolean isFree(boolean anyWaits, long nowNs) {
            if (!request.isDone()) {
                return false;
            }
            sliceEndsNs = sliceEndsNs == NONE ? nowNs + FIRST_USE_NS : sliceEndsNs;
            return stride == NONE
                    || reader.received - stride >= bytes.capacity()
                    || (!isAwaited && nowNs - reader.askedNs >= SLICE_NS)
                    || (anyWaits && nowNs >= sliceEndsNs);
        }
    }

    /** One reader's place in the queue. */
    public final class Ticket {
        public final Rider rider;

        private final Partition home;
        private final boolean mayRide;
        private final boolean isMember;

        /** The ring of the sweep that has what it last asked for, or null. */
        private TermBuffers sweep;

        private Partition queuedAt;
        private long wanted;
        private long received;
        private long askedNs = NONE;
        private long restsUntilNs = Long.MIN_VALUE;
        private long servedStride;

        private Slot last;
        private Partition lastPartition;

        private Ticket(Partition home, boolean mayRide, boolean isMember) {
            this.rider = archive.sweeper.newRider(home == ofRelays);
            this.home = home;
            this.mayRide = mayRide;
            this.isMember = isMember;
        }

        /** Null until the stride has been read, or has failed to be. */
        public Slot get(long stride, boolean isCold, long nowNs) {
            rider.waitsForFeed = idleNs < nowNs - SLICE_NS;
            sweep = mayRide ? rider.ringFor(stride, terms.historyId(), nowNs) : null;
            boolean isNext = stride > servedStride;
            boolean rests =
                    home == ofSubscribers && rider.waitsForFeed && rider.givesWay && isNext && nowNs < restsUntilNs;
            if (rests || (sweep != null && sweep.commit() < stride + geometry.strideBytes())) {
                leaveQueue();
                return null;
            }
            Partition partition = partitionFor(stride, isCold);
            if (askedNs == NONE) {
                partition.forgetIdle(nowNs);
            }
            askedNs = nowNs;
            Slot slot = partition.find(stride);
            if (slot != null && slot.wasReadAhead && slot.request.isDone() && slot.hasFailed()) {
                // Its segment may have been proven or repaired since, and each failure costs the reader a time slice.
                slot.stride = NONE;
                slot = null;
            }
            last = slot;
            lastPartition = partition;
            if (slot == null) {
                awaitSlot(partition, stride);
                return null;
            }
            slot.reader = this;
            slot.touchedNs = nowNs;
            if (!slot.request.isDone()) {
                return null;
            }
            servedStride = stride;
            restsUntilNs = isNext ? nowNs + REST_NS : restsUntilNs;
            if (!slot.wasUsed) {
                slot.wasUsed = true;
                slot.firstUsedNs = nowNs;
                slot.isAwaited = false;
                slot.sliceEndsNs = nowNs + SLICE_NS;

                partition.readAhead(stride, this, nowNs);
            } else if (slot.hasFailed() && nowNs >= slot.sliceEndsNs) {
                slot.stride = NONE;
                return null;
            }
            return slot;
        }

        /** The reader has everything before that position. */
        public void onReceived(long position) {
            received = position;
        }

        /** The reader would have taken more at that position, but was held back: that wait is not part of its slice, up to a point. */
        public void keep(long position, long nowNs) {
            if (last != null && last.stride == geometry.strideStart(position) && last.wasUsed && !last.hasFailed()) {
                askedNs = nowNs;
                last.sliceEndsNs = Math.min(nowNs + SLICE_NS, last.firstUsedNs + lastPartition.keptNs());
            }
        }

        /** The reader no longer wants what it asked for. */
        public void cancel() {
            received = NONE;
            leaveQueue();
        }

        /** A member must copy even what is withheld from readers, so it reads that into slots which no reader shares. */
        private Partition partitionFor(long stride, boolean isCold) {
            if (isMember && archive.withholds(stride)) {
                return ofPeers;
            }
            return sweep != null ? ofRiders : isCold ? cold : home;
        }

        /** What is to be repaired comes before what is new. */
        private void awaitSlot(Partition partition, long stride) {
            if (queuedAt == partition && stride >= wanted && wanted >= geometry.strideStart(received)) {
                return;
            }
            wanted = stride;
            if (queuedAt != partition) {
                leaveQueue();
                queuedAt = partition;
                partition.queue.add(this);
            }
        }

        private void leaveQueue() {
            if (queuedAt != null) {
                queuedAt.queue.remove(this);
                queuedAt = null;
            }
        }
    }

    private final Host host;
    private final ArchiveReader archive;
    private final Network network;
    private final TermBuffers terms;
    private final Geometry geometry;
    private final Chain chain;

    // Peers and relays must not queue behind a crowd, nor may reads that wait for the store take every slot.
    private final Partition ofPeers = new Partition();
    private final Partition ofRelays = new Partition();
    private final Partition ofSubscribers = new Partition();
    private final Partition ofRiders = new Partition();
    private final Partition cold = new Partition();

    private final Partition[] partitions = {ofPeers, ofRelays, ofRiders, ofSubscribers, cold};

    private long idleNs;

    public StrideCache(Host host, ArchiveReader archive, Network network, TermBuffers terms, Geometry geometry) {
        this.host = host;
        this.archive = archive;
        this.network = network;
        this.terms = terms;
        this.geometry = geometry;
        this.chain = new Chain(geometry);
    }

    /** An operator's key takes nothing from a sweep, since an audit must be shown the disk as it is. */
    public Ticket ticket(Grant grant) {
        return new Ticket(
                grant.role() == Grant.Role.NODE ? ofPeers : grant.keepsCopy() ? ofRelays : ofSubscribers,
                grant.role() != Grant.Role.NODE && grant.role() != Grant.Role.ADMIN,
                grant.role() == Grant.Role.NODE);
    }

    /** No commit waits for a standby, so it reads as a relay does, with what the log's writes leave. */
    public Ticket ticketOfStandby() {
        return new Ticket(ofRelays, false, true);
    }

    /** Gives free slots to those that have waited longest. It is called after each of the feed's cycles. */
    public void serve(boolean wasIdle, long nowNs) {
        idleNs = wasIdle ? nowNs : idleNs;
        for (Partition partition : partitions) {
            for (Ticket first; (first = partition.queue.peek()) != null; first.leaveQueue()) {
                if (partition.find(first.wanted) == null && !partition.load(first.wanted, first, false, nowNs)) {
                    break;
                }
            }
        }
    }

    /** Returns false if the sweep has gone on meanwhile, or its memory is damaged. */
    private boolean copyFromSweep(TermBuffers sweep, long stride, UnsafeBuffer into) {
        chain.startAt(stride);
        long restarts = sweep == null ? 0 : sweep.restarts();
        return sweep != null
                && sweep.commit() >= stride + into.capacity()
                && sweep.copy(stride, into, 0, into.capacity())
                && sweep.historyId() == terms.historyId()
                && sweep.restarts() == restarts
                && chain.extendThrough(into, 0, into.capacity());
    }

    private final class Partition {
        private final List<Slot> slots = new ArrayList<>();
        private final Queue<Ticket> queue = new ArrayDeque<>();

        long keptNs() {
            return Math.clamp(QUEUE_ROUND_NS * SLOTS / Math.max(1, queue.size()), SLICE_NS, MAX_KEPT_NS);
        }

        Slot find(long stride) {
            for (int i = 0; i < slots.size(); i++) {
                if (slots.get(i).stride == stride && slots.get(i).history == terms.historyId()) {
                    return slots.get(i);
                }
            }
            return null;
        }

        /** An audit is a reader like any other, and must be shown the disk as it is, not as an earlier reader left it here. */
        void forgetIdle(long nowNs) {
            for (int i = 0; i < slots.size(); i++) {
                Slot slot = slots.get(i);
                if (slot.isFree(false, nowNs) && nowNs - slot.touchedNs >= SLICE_NS) {
                    slot.stride = NONE;
                }
            }
        }

        void readAhead(long from, Ticket reader, long nowNs) {
            for (int ahead = 1; ahead <= (this == ofPeers ? CATCH_UP_READ_AHEAD : READ_AHEAD); ahead++) {
                long stride = from + (long) ahead * geometry.strideBytes();
                if (stride >= terms.floor()
                        || this == ofRiders
                        || (this != ofRelays && reader.rider.givesWay)
                        || !queue.isEmpty()
                        || (find(stride) == null && !load(stride, reader, true, nowNs))) {
                    return;
                }
            }
        }

        /** Returns false if no slot is free. The cache grows rather than evict what another reader may be about to use. */
        boolean load(long stride, Ticket reader, boolean isReadAhead, long nowNs) {
            Slot slot = null;
            for (int i = 0; i < slots.size(); i++) {
                Slot other = slots.get(i);
                if (other.isFree(!queue.isEmpty(), nowNs) && (slot == null || other.touchedNs < slot.touchedNs)) {
                    slot = other;
                }
            }
            if (slots.size() < (this == ofRelays ? LONG_PATH_SLOTS : SLOTS)
                    && (slot == null || nowNs - slot.touchedNs < SLICE_NS || slot.reader.received <= slot.stride)) {
                slot = new Slot(host.memory().allocate(geometry.strideBytes()));
                slots.add(slot);
            }
            if (slot == null) {
                return false;
            }

            slot.stride = stride;
            slot.history = terms.historyId();
            slot.reader = reader;
            slot.isAwaited = !queue.isEmpty();
            slot.wasUsed = false;
            slot.wasReadAhead = isReadAhead;
            slot.touchedNs = nowNs;
            slot.sliceEndsNs = NONE;
            slot.request = this == ofRiders && copyFromSweep(reader.sweep, stride, slot.bytes)
                    ? ReadRequest.done(geometry.strideBytes())
                    : archive.read(
                            this == ofPeers ? ReadClass.CATCH_UP : ReadClass.REPLAY,
                            reader,
                            stride,
                            slot.bytes,
                            network);
            return true;
        }
    }
}
