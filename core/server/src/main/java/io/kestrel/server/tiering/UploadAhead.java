package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.Packer;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreReader;
import io.kestrel.log.Counter;
import io.kestrel.transport.Network;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one store of a list up to date while another store's outage or slowness holds the {@link Uploader}s up. Otherwise adding a store
 * would put more of the stream at risk, not less. It frees no room, and belongs to one thread.
 *
 * <p>Failed uploads keep the lease moving, so the voters take turns by watching the store. Each uploads a segment that has stayed missing
 * for its own patience, which grows with its ID, and goes on until it finds that another node was quicker.
 */
final class UploadAhead extends ColdJob {
    /** Added to the node's ID in the object's name, as one of its uploaders may be writing the same segment. */
    private static final int OWN_NAMES = 200;

    private static final long STANDSTILL_NS = TimeUnit.SECONDS.toNanos(3);

    /** A store that hangs or is slow fails no call, so the uploaders also count as held up once a segment has waited this long. */
    private static final long OVERDUE_NS = TimeUnit.SECONDS.toNanos(25);

    private static final long TURN_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_PATIENCE_NS = TimeUnit.SECONDS.toNanos(20);

    private final TailSchedule.OfStore tail;
    private final StoreReader store;
    private final Packer ownPacker;

    /** Where the uploaders stand, when they got there, and how many calls had failed by then. */
    private long storedEnd = -1;

    private long storedNs;
    private long failuresBefore;

    /** The oldest end of the agreed segments that the uploaders have yet to reach, and when it was noted. */
    private long awaitedEnd;

    private long awaitedNs;
    private boolean wasLate;
    private StoreIdentity identity;
    /** The first segment that has not been found in this store, and since when it has been found missing. */
    private long next;

    private long missingSinceNs = Long.MAX_VALUE;
    /** How long this node leaves a missing segment to the others. */
    private long patienceNs;

    /** @param tail names the store, and is told how far that reaches */
    UploadAhead(ColdServices parts, Network network, TailSchedule.OfStore tail) {
        super(parts, network);
        this.tail = tail;
        this.store = cold.copies().get(tail.number);
        this.ownPacker = parts.access.newPacker(node.slot() + OWN_NAMES, network::giveWay);
    }

    @Override
    boolean step() {
        return isNeeded() && uploadNext();
    }

    private boolean isNeeded() {
        StoreIdentity earlier = identity;
        identity = guard.identity(tail.number);
        boolean isNeeded =
                areUploadersHeldUp() && node.isVoter() && guard.mayWrite() && Objects.equals(earlier, identity);
        if (!isNeeded) {
            moveTo(0);
            patienceNs = turnNs();
        }
        return isNeeded;
    }

    private boolean areUploadersHeldUp() {
        long nowNs = node.nowNs();
        long agreedEnd = parts.agreedEnd();
        long end = Math.max(0, parts.storedEnd());
        long failures = node.counters().get(Counter.COLD_FAILURES);
        if (end != storedEnd || end >= agreedEnd) {
            storedEnd = end;
            storedNs = nowNs;
            failuresBefore = failures;
        }
        boolean isOverdue = end < agreedEnd && awaitedEnd > 0 && nowNs - awaitedNs >= OVERDUE_NS;
        if (end >= Math.min(awaitedEnd, agreedEnd)) {
            wasLate = isOverdue;
            awaitedEnd = agreedEnd;
            awaitedNs = nowNs;
        }
        return isOverdue || wasLate || (failures > failuresBefore && nowNs - storedNs >= STANDSTILL_NS);
    }

    private boolean uploadNext() {
        long segment = Math.max(Math.max(next, storedEnd), segments.oldest());
        if (segment != next) {
            moveTo(segment);
        }
        SegmentDigest seal = segment < parts.agreedEnd() ? catalog.get(segment) : null;
        if (seal == null) {
            return false;
        }
        if (segment < parts.keptFrom() || store.index(segment) != null) {
            patienceNs = Math.max(patienceNs, turnNs());
        } else {
            missingSinceNs = Math.min(missingSinceNs, node.nowNs());
            if (node.nowNs() - missingSinceNs < patienceNs) {
                backOff();
                return false;
            }
            ownPacker.pack(seal, disk);
            node.counters().add(Counter.COLD_BYTES_WRITTEN, ownPacker.store(store.store(), null, this::onWritten));
        }
        moveTo(seal.end());
        return true;
    }

    /** Exponential backoff while others are quicker, so that a store which is itself slow is not given everything twice. */
    private void onWritten() {
        patienceNs = store.index(next) == null ? 0 : Math.min(2 * patienceNs + TURN_NS + turnNs(), MAX_PATIENCE_NS);
    }

    private void moveTo(long segment) {
        next = segment;
        tail.setAheadEnd(segment);
        missingSinceNs = Long.MAX_VALUE;
    }

    private long turnNs() {
        return node.members().rankOf(node.slot()) * TURN_NS;
    }
}
