package io.kestrel.archive;

import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.Ring;
import io.kestrel.log.StreamId;
import io.kestrel.log.TermBuffers;
import java.lang.invoke.VarHandle;

/**
 * Follows the committed log through memory, and hashes each byte once. The same pass gives the {@link TailHash} of the unfinished
 * segment and, once that is full, its {@link StrideHashes}. It belongs to one thread, which no message waits for.
 */
public final class LogHasher {
    private final Segments segments;
    private final StrideHashes known;
    private final TermBuffers terms;
    private final Geometry geometry;
    private final StrideMac mac;
    private final Chain chain;
    private final long[] hashes;
    private final TailHash tail = new TailHash();

    private long history = -1;
    private int resets;

    public LogHasher(Segments segments, TermBuffers terms) {
        this.segments = segments;
        this.known = segments.strideHashes();
        this.terms = terms;
        this.geometry = segments.geometry();
        this.mac = known.newMac();
        this.chain = new Chain(geometry);
        this.hashes = known.newHashes();
    }

    /** Hashes the log up to that position, which is committed and durable. The result holds until the next call. */
    public TailHash advance(long presentHistory, long position) {
        long first = Math.max(Math.max(terms.floor(), segments.oldest()), segments.forgedInMemoryEnd());
        if (presentHistory != history || segments.resets() != resets || chain.position() < first) {
            history = presentHistory;
            resets = segments.resets();
            restartAt(first);
        }
        while (chain.position() < position && hashBatches(position)) {
            if (chain.position() == geometry.segmentStart(chain.position())) {
                onSegmentFull(chain.position() - geometry.segmentBytes());
            }
        }
        return tail;
    }

    /** For a start: whether this key has made that hash. */
    boolean recognises(TailHash recorded) {
        return recorded.signedEnd == mac.signEnd(recorded.end);
    }

    /** For a start: whether memory holds the bytes that the hash stands for. */
    boolean matches(TailHash recorded) {
        Ring ring = terms.ring();
        for (long at = geometry.segmentStart(recorded.end - 1); at < recorded.end; at += geometry.strideBytes()) {
            int bytes = (int) Math.min(geometry.strideBytes(), recorded.end - at);
            hashes[known.index(at)] = mac.of(at, ring.buffer(), ring.offset(at), bytes);
        }
        return tailValue(recorded.end) == recorded.value;
    }

    private void restartAt(long position) {
        long segment = geometry.segmentStart(position);
        chain.startAt(segment == position ? position : segment + geometry.segmentBytes());
        mac.reset();
        tail.signedEnd = 0;
    }

    /**
     * Hashes the batches up to that position or the stride's end, and returns whether there were any. They are checked as well, so that
     * a bit which has flipped in memory cannot make the sound copy on the disk look forged.
     */
    private boolean hashBatches(long position) {
        long from = chain.position();
        long stride = geometry.strideStart(from);
        long limit = Math.min(position, geometry.strideEnd(from));
        Ring ring = terms.ring();
        for (long at = from;
                chain.extendWithCopy(ring.buffer(), ring.offset(at), limit - at) == Chain.Link.JOINED;
                at = chain.position()) {
            mac.add(ring.buffer(), ring.offset(at), (int) (chain.position() - at));
        }
        VarHandle.loadLoadFence();
        if (from < terms.floor()) {
            history = -1;
            tail.signedEnd = 0;
            return false;
        }
        if (chain.position() == from) {
            return false;
        }
        hashes[known.index(stride)] = mac.value(stride);
        if (chain.position() == geometry.strideEnd(from)) {
            mac.reset();
        }
        tail.end = chain.position();
        tail.signedEnd = mac.signEnd(tail.end);
        tail.value = tailValue(tail.end);
        return true;
    }

    private long tailValue(long end) {
        return mac.ofList(hashes, known.index(end - 1) + 1, end, -1, StreamId.UNKNOWN);
    }

    /** The version is read first, as a condemnation marks memory before it gives up the hashes. */
    private void onSegmentFull(long segment) {
        int version = known.version();
        if (segment >= segments.forgedInMemoryEnd()) {
            known.put(segment, hashes, version);
        }
    }
}
