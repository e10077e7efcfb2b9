package io.kestrel.archive;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers which strides of a node's {@link Segments} are damaged, and which of those nobody can repair. For any thread. */
public final class SegmentDamage {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentDamage.class);

    private final Geometry geometry;
    private final Counters counters;
    private final LongSupplier oldest;
    private final StrideSet damaged;
    /** Those of the damaged strides that no peer could read either. */
    private final StrideSet damagedEverywhere;
    /** Those of the damaged strides that would pass their checksums. */
    private final NavigableSet<Long> forged = new ConcurrentSkipListSet<>();

    private volatile long lastDamaged = -1;
    private volatile long damagedInMemory = -1;
    private volatile long lastCopyEnd = -1;

    SegmentDamage(Geometry geometry, Counters counters, LongSupplier oldest) {
        this.geometry = geometry;
        this.counters = counters;
        this.oldest = oldest;
        this.damaged = new StrideSet(geometry.strideBytes());
        this.damagedEverywhere = new StrideSet(geometry.strideBytes());
    }

    StrideSet strides() {
        return damaged;
    }

    void onDamage(long stride) {
        if (damaged.add(stride)) {
            damagedEverywhere.remove(stride);
            lastDamaged = stride;
            counters.increment(Counter.DAMAGED_STRIDES);
            if (!damaged.contains(stride - geometry.strideBytes())) {
                LOG.warn("The archive is damaged at or after position {}; it will be repaired", stride);
            }
        }
    }

    /** The unfinished stride is only reported, as the log's writer repairs it from memory. */
    public void onDamagedTail(long stride) {
        lastDamaged = stride;
        counters.increment(Counter.DAMAGED_STRIDES);
        LOG.warn("The archive is damaged at or after position {}; it will be written again", stride);
    }

    boolean isMissing(long stride) {
        // Asking the peers takes seconds a stride, so one answer stands for the whole run of damage.
        StrideSet.Run run = damaged.runOf(stride);
        return run != null && (stride < lastCopyEnd || damagedEverywhere.hasAnyIn(run.start(), run.end()));
    }

    void onDamageInMemory(long stride) {
        damagedInMemory = stride;
    }

    /** The stride that a reader has found damaged in memory since the last call, or -1. */
    public long takeDamagedInMemory() {
        long stride = damagedInMemory;
        if (stride >= 0) {
            damagedInMemory = -1;
        }
        return stride;
    }

    /** Nothing within reach has a copy of what is before that position, so damage there cannot be repaired for now. */
    void setLastCopyEnd(long position) {
        lastCopyEnd = position;
    }

    /** Every peer that answers and claims that damaged stride has said that it cannot read it. */
    public void onDamageEverywhere(long stride) {
        damagedEverywhere.removeBefore(oldest.getAsLong());
        damagedEverywhere.add(stride);
    }

    /** The stride that last failed its checksums, repaired or not; -1 if none has. */
    public long lastDamaged() {
        return lastDamaged;
    }

    boolean hasForgedIn(long start, long end) {
        return !forged.isEmpty() && !forged.subSet(start, end).isEmpty();
    }

    boolean isWhollyForged(long segment) {
        return forged.contains(segment) && forged.contains(segment + geometry.segmentBytes() - geometry.strideBytes());
    }

    void onForgedSegment(long segment) {
        countForged();
        counters.increment(Counter.DAMAGED_STRIDES);
        lastDamaged = segment;
        LOG.warn("The segment at position {} is not the one that was sealed; it will be replaced", segment);
        for (long stride = segment; stride < segment + geometry.segmentBytes(); stride += geometry.strideBytes()) {
            forged.add(stride);
            damaged.add(stride);
        }
    }

    void onForgedStride(long stride) {
        if (forged.add(stride)) {
            countForged();
            onDamage(stride);
        }
    }

    void countForged() {
        counters.increment(Counter.FORGED_SEGMENTS);
    }

    void onRepaired(long stride) {
        forged.remove(stride);
        counters.increment(Counter.REPAIRED_STRIDES);
        LOG.info("Repaired the archive at position {}", stride);
    }

    void forgetBefore(long segment) {
        damaged.removeBefore(segment);
        forged.headSet(segment).clear();
    }

    void clear() {
        damaged.clear();
        forged.clear();
    }
}
