package io.kestrel.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Computes again a run of imprints that the nodes have lost. The result counts only if it leads from the imprint before the run to the one
 * after it, so no changed segment gets a seal this way. It belongs to the thread of the {@link SegmentDigester}.
 */
final class SealRebuilder {
    private static final long REST_AFTER_FAILURE_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long NONE = -1;

    private final SegmentDigester digester;
    private final Segments segments;
    private final StreamReader reader;
    private final UnsafeBuffer stride;
    private final Hasher hasher;
    private final int segmentBytes;
    private final List<SegmentDigest> run = new ArrayList<>();

    /** The segment that is being hashed; or, while {@link #previous} is null, the earliest that is known to lack its imprint. */
    private long segment = NONE;

    private Hash previous;
    private long hashedEnd;
    private boolean isProven;
    private long nowNs;
    private long wantedNs;
    private long dueNs = Long.MIN_VALUE;

    SealRebuilder(
            SegmentDigester digester, Segments segments, StreamReader reader, UnsafeBuffer stride, Runnable giveWay) {
        this.digester = digester;
        this.segments = segments;
        this.reader = reader;
        this.stride = stride;
        this.hasher = new Hasher(giveWay);
        this.segmentBytes = segments.geometry().segmentBytes();
    }

    void onTime(long timeNs) {
        nowNs = timeNs;
    }

    void want(long lost) {
        if (segment == NONE && nowNs >= dueNs && digester.read(lost) == null) {
            segment = lost;
            wantedNs = nowNs;
        }
    }

    /** The segment whose imprint only the cold tier can supply, or a negative. */
    long missingAnchor() {
        return previous == null && segment == segments.oldest() ? segment - segmentBytes : NONE;
    }

    /** Takes a step, and returns whether there was one. The cold tier's imprint may be null. */
    boolean advance(SegmentDigest stored) {
        if (segment < segments.oldest()) {
            forget();
            return false;
        }
        if (previous == null) {
            return seekStart(stored);
        }
        if (!isProven) {
            hashStride();
        } else if (run.isEmpty()) {
            forget();
        } else {
            digester.record(run.getFirst());
            run.removeFirst();
        }
        return true;
    }

    void forget() {
        segment = NONE;
        previous = null;
        isProven = false;
        run.clear();
    }

    private boolean seekStart(SegmentDigest stored) {
        SegmentDigest before =
                stored != null && stored.end() == segment ? stored : digester.read(segment - segmentBytes);
        if (before != null || segment == 0) {
            begin(segment, before == null ? Hash.ORIGIN : before.head());
        } else if (segment > segments.oldest()) {
            segment -= segmentBytes;
        } else if (nowNs - wantedNs > REST_AFTER_FAILURE_NS) {
            fail();
        } else {
            return false;
        }
        return true;
    }

    private void begin(long start, Hash head) {
        segment = start;
        hashedEnd = start;
        previous = head;
        hasher.reset();
    }

    private void hashStride() {
        if (segment >= digester.sealedEnd() || reader.read(hashedEnd, stride) != stride.capacity()) {
            fail();
            return;
        }
        long end = segment + segmentBytes;
        // Read first, so that an error leaves this step to be taken again.
        SegmentDigest next = hashedEnd + stride.capacity() == end ? digester.read(end) : null;
        hasher.add(stride, stride.capacity());
        hashedEnd += stride.capacity();
        if (hashedEnd < end) {
            return;
        }
        run.add(new SegmentDigest(segment, end, previous, hasher.finish()));
        if (next == null) {
            begin(end, run.getLast().head());
        } else if (next.previous().equals(run.getLast().head())) {
            isProven = true;
        } else {
            fail();
        }
    }

    private void fail() {
        forget();
        dueNs = nowNs + REST_AFTER_FAILURE_NS;
    }
}
