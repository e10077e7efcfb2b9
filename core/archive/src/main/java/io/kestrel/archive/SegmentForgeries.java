package io.kestrel.archive;

import io.kestrel.log.Geometry;

/**
 * Condemns those of a node's {@link Segments} that pass their checksums but are not what was committed, and tracks how much of
 * memory may hold such bytes. A verdict must not outlive the log that it is about, so the monitor of the {@link Segments} guards this class too.
 */
public final class SegmentForgeries {
    private final Segments segments;
    private final Geometry geometry;

    private volatile LoadedLog loaded = LoadedLog.NONE;
    private volatile long forgedInMemoryEnd;

    SegmentForgeries(Segments segments) {
        this.segments = segments;
        this.geometry = segments.geometry();
    }

    /** The segment is not the one that was sealed, so none of it is read until it has been replaced. */
    void condemn(long segment, int expectedResets) {
        synchronized (segments) {
            if (segments.resets() == expectedResets
                    && segment >= segments.oldest()
                    && !segments.damage().isWhollyForged(segment)) {
                if (segment < loaded.end()) {
                    forgedInMemoryEnd = Math.max(forgedInMemoryEnd, segment + geometry.segmentBytes());
                }
                segments.damage().onForgedSegment(segment);
                segments.strideHashes().forget(segment);
            }
        }
    }

    /** The peers have disproved that stride, so it is not read until it has been replaced. */
    public void condemnStride(long stride, int expectedResets) {
        synchronized (segments) {
            if (segments.resets() == expectedResets && stride >= segments.oldest()) {
                segments.damage().onForgedStride(stride);
            }
        }
    }

    /** As {@link #condemn}, for bytes that may have been wrong in memory too, wherever they came from. */
    void condemnInMemoryToo(long segment, int expectedResets) {
        synchronized (segments) {
            if (segments.resets() == expectedResets) {
                forgedInMemoryEnd = Math.max(forgedInMemoryEnd, segment + geometry.segmentBytes());
            }
            condemn(segment, expectedResets);
        }
    }

    /** The peers have disproved the stride at that position, which the start loaded. The caller must stop the node. */
    public void rejectAtNextStart(long history, long position) {
        TailHash unmatchable = new TailHash();
        unmatchable.end = position + Long.BYTES;
        unmatchable.signedEnd = segments.strideHashes().newMac().signEnd(unmatchable.end);
        segments.commitRecord().pinTailHash(history, unmatchable);
        condemnInMemoryToo(geometry.segmentStart(position), segments.resets());
    }

    /** What memory has of that came from this disk, and is no better than it. */
    void setLoaded(LoadedLog log) {
        loaded = log;
        segments.strideHashes()
                .setFreshFrom(log.provenEnd() >= log.end() ? geometry.segmentStart(log.end()) : log.end());
    }

    public LoadedLog loaded() {
        return loaded;
    }

    long forgedInMemoryEnd() {
        return forgedInMemoryEnd;
    }

    /** The log has been thrown away. */
    void onReset() {
        setLoaded(LoadedLog.NONE);
        forgedInMemoryEnd = 0;
    }
}
