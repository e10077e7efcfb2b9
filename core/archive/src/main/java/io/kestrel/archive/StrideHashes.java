package io.kestrel.archive;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.StreamId;
import java.io.UncheckedIOException;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A keyed hash of each stride of this node's full segments. A seal covers a whole segment, and these let one stride be checked by
 * itself. The key is not in the data folder, so whoever changes a segment can destroy its hashes, but cannot make new ones.
 *
 * <p>Hashes that are missing or damaged, or are of another key, history or stream, are simply unknown. They condemn nothing: their
 * segment waits in {@link Unproven}. Any thread may use this, and may be blocked by the disk.
 */
public final class StrideHashes {
    /**
     * Whose hashes they are.
     *
     * @param historyAt the ID of the history in which the byte at a position was written
     */
    public record Owner(Hash secret, LongUnaryOperator historyAt, LongSupplier streamId) {}

    private static final Logger LOG = LoggerFactory.getLogger(StrideHashes.class);

    /** A quarter of a terabyte of segments of the usual size, in under 3 MB. */
    private static final int MAX_CACHED = 1 << 12;

    /** What one thread needs for one call. */
    private record Tools(StrideMac mac, UnsafeBuffer record) {}

    private final Geometry geometry;
    private final Memory memory;
    private final HashFiles files;
    private final LongSupplier oldest;
    private final Deque<Tools> idleTools = new ConcurrentLinkedDeque<>();
    /** The least recently used comes first. Its lock is never held during a call to the disk. */
    private final SequencedMap<Long, SegmentHashes> cache = new LinkedHashMap<>(16, 0.75f, true);

    private Owner owner = new Owner(Hash.ORIGIN, _ -> 0, () -> StreamId.UNKNOWN);
    private volatile int version;
    private volatile long freshFrom;

    StrideHashes(Disk disk, Memory memory, Geometry geometry, LongSupplier oldest) {
        this.geometry = geometry;
        this.memory = memory;
        this.files = new HashFiles(disk, geometry);
        this.oldest = oldest;
    }

    /** Before anything is hashed. */
    public void setOwner(Owner newOwner) {
        owner = newOwner;
    }

    public boolean has(long segment) {
        return get(segment) != null;
    }

    /** As {@link #has}, but it does not look on the disk. */
    boolean isCached(long segment) {
        return cached(segment) != null && has(segment);
    }

    /** Whether this process has written the segment, and nothing has cast doubt on it since. It then needs no proof. */
    boolean isFresh(long segment) {
        return segment >= freshFrom;
    }

    void setFreshFrom(long position) {
        freshFrom = position;
    }

    /** Whether the stride at that offset is known not to be the one that was committed. */
    boolean contradicts(long stride, DirectBuffer buffer, int offset) {
        SegmentHashes known = get(geometry.segmentStart(stride));
        return known != null && !matches(known, stride, buffer, offset);
    }

    /** Whether that stride is known to be the one that was committed. */
    boolean vouchesFor(long stride, DirectBuffer buffer) {
        SegmentHashes known = get(geometry.segmentStart(stride));
        return known != null && matches(known, stride, buffer, 0);
    }

    private boolean matches(SegmentHashes known, long stride, DirectBuffer buffer, int offset) {
        Tools tools = takeTools();
        long hash = tools.mac.of(stride, buffer, offset, geometry.strideBytes());
        idleTools.push(tools);
        return hash == known.of(index(stride));
    }

    /** How often hashes have been given up. What was computed before the last time is not taken. */
    public int version() {
        return version;
    }

    /** Takes those for the hashes of the segment's true bytes, unless the {@link #version} has changed since the first was read. */
    synchronized void put(long segment, long[] hashes, int versionAtStart) {
        SegmentHashes known = new SegmentHashes(historyOf(segment), owner.streamId.getAsLong(), hashes);
        if (version == versionAtStart && !known.isSameAs(cached(segment))) {
            remember(segment, known, versionAtStart);
            save(segment, known);
        }
    }

    /** The segment or its seal has turned out wrong, so its hashes may be wrong too. */
    synchronized void forget(long segment) {
        freshFrom = Math.max(freshFrom, segment + geometry.segmentBytes());
        // Once for a reader that finds the record erased, and again for one that is about to cache it.
        version = version + 1;
        save(segment, null);
        synchronized (cache) {
            version = version + 1;
            cache.remove(segment);
        }
    }

    /** Before the log is set aside. The caller syncs the folder. */
    synchronized void forgetAll() {
        files.deleteBefore(Long.MAX_VALUE);
        synchronized (cache) {
            version = version + 1;
            cache.clear();
        }
    }

    void onListed(String name) {
        files.onListed(name);
    }

    StrideMac newMac() {
        return new StrideMac(owner.secret, geometry.strideBytes());
    }

    /** Room for one segment's hashes. */
    long[] newHashes() {
        return new long[strides()];
    }

    /** The place in {@link #newHashes} of the stride that holds that position. */
    int index(long position) {
        return (int) (position - geometry.segmentStart(position)) / geometry.strideBytes();
    }

    long historyAt(long position) {
        return owner.historyAt.applyAsLong(position);
    }

    private SegmentHashes get(long segment) {
        SegmentHashes known = cached(segment);
        if (known == null) {
            int versionAtStart = version;
            known = load(segment);
            remember(segment, known, versionAtStart);
        }
        boolean isOfThisLog = known != null
                && known.history == historyOf(segment)
                && !StreamId.differ(known.streamId, owner.streamId.getAsLong());
        return isOfThisLog ? known : null;
    }

    private SegmentHashes cached(long segment) {
        synchronized (cache) {
            return cache.get(segment);
        }
    }

    private void remember(long segment, SegmentHashes known, int versionAtStart) {
        synchronized (cache) {
            if (known != null && version == versionAtStart) {
                cache.put(segment, known);
            }
            if (cache.size() > MAX_CACHED) {
                cache.pollFirstEntry();
            }
        }
    }

    private SegmentHashes load(long segment) {
        Tools tools = takeTools();
        try {
            return files.read(segment, tools.record)
                    ? SegmentHashes.read(tools.record, segment + geometry.segmentBytes(), strides(), tools.mac)
                    : null;
        } catch (UncheckedIOException e) {
            LOG.debug("The hashes of the segment at position {} cannot be read: {}", segment, e.getMessage());
            return null;
        } finally {
            idleTools.push(tools);
        }
    }

    /** Null erases the record. After a failure the next process only has to prove the segment again. */
    private void save(long segment, SegmentHashes known) {
        Tools tools = takeTools();
        try {
            tools.record.setMemory(0, files.recordBytes, (byte) 0);
            if (known != null) {
                known.write(tools.record, segment + geometry.segmentBytes(), tools.mac);
                files.prepare(segment, oldest.getAsLong());
            }
            files.write(segment, tools.record);
        } catch (UncheckedIOException e) {
            LOG.debug("The hashes of the segment at position {} cannot be saved: {}", segment, e.getMessage());
        } finally {
            idleTools.push(tools);
        }
    }

    private Tools takeTools() {
        Tools idle = idleTools.poll();
        return idle != null ? idle : new Tools(newMac(), memory.allocate(files.recordBytes));
    }

    private long historyOf(long segment) {
        return historyAt(segment + geometry.segmentBytes() - 1);
    }

    private int strides() {
        return geometry.segmentBytes() / geometry.strideBytes();
    }
}
