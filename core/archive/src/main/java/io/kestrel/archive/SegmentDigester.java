package io.kestrel.archive;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.Invariant;
import io.kestrel.log.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Extends the chain of imprints. It hashes each stride soon after it is committed and durable, while it is still in
 * memory, so no message waits for it and it costs the disk one small write a segment. One thread drives it.
 */
public final class SegmentDigester {
    private static final int MAX_DOUBTS = 256;
    private static final long REVIEW_REST_NS = TimeUnit.HOURS.toNanos(1);

    private final Segments segments;
    private final Geometry geometry;
    private final StreamReader reader;
    private final DigestCatalog catalog;
    private final Counters counters;
    private final UnsafeBuffer stride;
    private final Hasher hasher;
    private final MissedHashes missed;
    private final SealRebuilder rebuilder;
    private final NavigableSet<Long> doubts = new ConcurrentSkipListSet<>();

    /** In the order in which they were computed. */
    private final Map<Long, Hash> recentDigests = Collections.synchronizedMap(new LinkedHashMap<>());

    private volatile DigestOffers offers = new DigestOffers();
    private volatile long sealedEnd;
    private volatile long missingAnchor = -1;
    private volatile SegmentDigest storedAnchor;
    private SegmentDigest last;
    /** The segment being hashed; negative until the catalog has been looked at. */
    private long segment = -1;

    private long hashedEnd;
    private Hash digest;

    private long reviewAt;
    private long reviewDueNs = Long.MIN_VALUE;
    private boolean reviewFoundDamage;

    public SegmentDigester(Segments segments, StreamReader reader, Memory memory, Counters counters, Runnable giveWay) {
        this.hasher = new Hasher(giveWay);
        this.segments = segments;
        this.geometry = segments.geometry();
        this.reader = reader;
        this.catalog = new DigestCatalog(segments.disk(), memory, geometry);
        this.counters = counters;
        this.missed = new MissedHashes(segments);
        this.stride = memory.allocate(geometry.strideBytes());
        this.rebuilder = new SealRebuilder(this, segments, reader, stride, giveWay);
    }

    /** For any thread: the chain reaches this far. */
    public long sealedEnd() {
        return sealedEnd;
    }

    /** For any thread: asks that this segment's imprint be compared with the peers', or fetched if it is missing. */
    public void doubt(long doubted) {
        if (doubted < sealedEnd && doubts.size() < MAX_DOUBTS) {
            doubts.add(doubted);
        }
    }

    /** For any thread: where to offer hashes of the present history's bytes. */
    DigestOffers offers() {
        return offers;
    }

    /**
     * Doubts the damaged imprints in the next block of the catalog. The scrub comes only to those whose segments are
     * still here. Damage beyond the chain's end has hit no imprint, and is made blank. A round that finds nothing is followed by a rest.
     */
    public void review(long nowNs) {
        rebuilder.onTime(nowNs);
        if (nowNs < reviewDueNs || sealedEnd == 0) {
            return;
        }
        List<Long> damaged = new ArrayList<>();
        reviewAt = catalog.review(reviewAt, damaged::add);
        reviewFoundDamage |= !damaged.isEmpty();
        for (long each : damaged) {
            if (each < sealedEnd) {
                doubt(each);
            } else {
                catalog.blankIfDamaged(each, sealedEnd);
            }
        }
        if (reviewAt >= catalog.fileEnd(sealedEnd)) {
            reviewDueNs = reviewFoundDamage ? nowNs : nowNs + REVIEW_REST_NS;
            reviewAt = 0;
            reviewFoundDamage = false;
        }
    }

    /** For any thread: the segment whose imprint the chain must have before it can go on; negative if it is anchored. */
    public long missingAnchor() {
        return missingAnchor;
    }

    /** For any thread: that imprint, from the cold tier. */
    public void offerAnchor(SegmentDigest stored) {
        storedAnchor = stored;
    }

    /** Null if there is none. */
    public Long nextDoubt() {
        return doubts.pollFirst();
    }

    /** The segment that the next imprint is chained to; negative if there is none yet. */
    public long frontier() {
        return segment - geometry.segmentBytes();
    }

    /** False on a node that joined late or lost its catalog, until it has adopted a peer's imprint. */
    public boolean isAnchored() {
        return segment == 0 || last != null;
    }

    /** Null if the chain is empty or not anchored. */
    public SegmentDigest last() {
        return last;
    }

    public SegmentDigest get(long wanted) {
        return last != null && last.segment() == wanted ? last : catalog.get(wanted);
    }

    /** As {@link #get}, for a caller that acts on an absence: an error that may pass is thrown. */
    public SegmentDigest read(long wanted) {
        return last != null && last.segment() == wanted ? last : catalog.read(wanted);
    }

    /** Takes a step, and returns whether there was one. If it throws, it may be called again. */
    public boolean advance(long durable) {
        if (segment < segments.oldest()) {
            resume(durable);
        }
        SegmentDigest stored = storedAnchor;
        if (!isAnchored() && stored != null && stored.segment() == frontier()) {
            record(stored);
        }
        missingAnchor = isAnchored() ? rebuilder.missingAnchor() : frontier();
        if (missingAnchor < 0) {
            storedAnchor = null;
        }
        return extend(durable) || rebuilder.advance(stored);
    }

    private boolean extend(long durable) {
        if (digest != null) {
            SegmentDigest own = new SegmentDigest(segment, hashedEnd, last == null ? Hash.ORIGIN : last.head(), digest);
            Invariant.requireEqual(last == null ? 0 : last.end(), segment, "each seal is chained to the one before it");
            onHashed(segment, digest);
            record(own);
            return true;
        }
        long readyEnd = isAnchored() ? Math.min(durable, reader.commit()) : 0;
        long end = segment + geometry.segmentBytes();
        digest = end <= readyEnd ? offers.digestOf(segment) : null;
        if (digest != null) {
            counters.increment(Counter.SEGMENTS_HASHED_AHEAD);
            hashedEnd = end;
            return true;
        }
        DigestOffers.PartialDigest part = hashedEnd == segment && end <= readyEnd ? offers.takePart() : null;
        if (part != null && geometry.segmentStart(part.end()) == segment) {
            hasher.resume(part.state());
            hashedEnd = part.end();
            missed.skipSegment();
        }
        if (hashedEnd + stride.capacity() > readyEnd || reader.read(hashedEnd, stride) != stride.capacity()) {
            return false;
        }
        hasher.add(stride, stride.capacity());
        missed.onStride(hashedEnd, stride, end <= readyEnd);
        hashedEnd += stride.capacity();
        digest = hashedEnd == end ? hasher.finish() : null;
        return true;
    }

    /** A majority has the second imprint. Bytes that are known to have another digest are condemned, and any others are proven again. */
    public void overrule(SegmentDigest own, SegmentDigest agreed) {
        int resets = segments.resets();
        if (!own.digest().equals(agreed.digest())) {
            if (own.digest().equals(recentDigests.get(own.segment()))) {
                segments.forgeries().condemnInMemoryToo(own.segment(), resets);
            } else {
                segments.strideHashes().forget(own.segment());
            }
        }
        record(agreed);
    }

    /** For any thread: this node's bytes of the segment have that digest. */
    void onHashed(long hashed, Hash itsDigest) {
        synchronized (recentDigests) {
            recentDigests.put(hashed, itsDigest);
            if (recentDigests.size() > MAX_DOUBTS) {
                recentDigests.remove(recentDigests.keySet().iterator().next());
            }
        }
    }

    /** Takes an imprint for true, in the place of any other for its segment. */
    public void record(SegmentDigest imprint) {
        try {
            if (!catalog.put(imprint, sealedEnd)) {
                reviewDueNs = Long.MIN_VALUE;
                reviewFoundDamage = true;
            }
        } catch (Disk.NoRoom e) {
            // For the next try. A file of imprints is as long as a stride.
            stride.setMemory(0, stride.capacity(), (byte) 0);
            segments.files().handOver(catalog.name(imprint.segment()), stride);
            throw e;
        }
        if (imprint.end() >= segment) {
            moveTo(imprint.end(), imprint);
        }
    }

    /** A majority lacks that imprint, so it is computed again if its segment is here. */
    public void rebuild(long wanted) {
        if (wanted >= segments.oldest() && wanted < sealedEnd) {
            rebuilder.want(wanted);
        }
    }

    /** No peer has that imprint. If its segment has left the disk too, a damaged record of it is made blank. */
    public void giveUp(long wanted) {
        if (wanted < segments.oldest()) {
            catalog.blankIfDamaged(wanted, sealedEnd);
        }
    }

    /** A new history has other bytes from that segment on, so the chain goes on from the imprint before it. */
    public void forgetFrom(long changed) {
        catalog.eraseFrom(changed);
        recentDigests.clear();
        offers = new DigestOffers();
        doubts.clear();
        rebuilder.forget();
        storedAnchor = null;
        sealedEnd = Math.min(sealedEnd, changed);
        counters.set(Counter.SEALED_END, sealedEnd);
        moveTo(-1, null);
    }

    /** The catalog may be ahead of a log that was cut short, and what it says is never computed anew. */
    private void resume(long durable) {
        long oldest = segments.oldest();
        int segmentBytes = geometry.segmentBytes();
        catalog.mendBefore(oldest);
        SegmentDigest found = null;
        for (long at = geometry.segmentStart(Math.max(durable, oldest));
                found == null && at >= oldest - segmentBytes;
                at -= segmentBytes) {
            found = catalog.read(at);
        }
        SegmentDigest newest = null;
        for (; found != null; found = catalog.read(found.end())) {
            newest = found;
        }
        if (newest != null) {
            catalog.settle(newest.segment());
        }
        moveTo(newest == null ? oldest : newest.end(), newest);
    }

    private void moveTo(long start, SegmentDigest before) {
        segment = start;
        hashedEnd = start;
        last = before;
        digest = null;
        hasher.reset();
        offers.dropBefore(start);
        if (before != null) {
            sealedEnd = start;
            counters.set(Counter.SEALED_END, start);
        }
    }
}
