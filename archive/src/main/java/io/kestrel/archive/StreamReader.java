package io.kestrel.archive;

import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads the committed stream a stride at a time: from memory if it is there, and otherwise from the shelf. Nothing
 * comes out that has not verified. It blocks, and belongs to one thread.
 */
public final class StreamReader {
    /** The stride is no longer kept. */
    public static final int EXPIRED = -1;
    /** The stride cannot be read now. If it is damaged, the shelf has been told. */
    public static final int UNREADABLE = -2;
    /** The cold tier should have the stride, and answers, but has no sound copy. */
    public static final int MISSING = -3;

    private final TermBuffers terms;
    private final Shelf shelf;
    private final Geometry geometry;
    private final Chain chain;
    private final ReadSize readSize;

    public StreamReader(TermBuffers terms, Shelf shelf, Geometry geometry) {
        this(terms, shelf, geometry, 1);
    }

    /** For one of that many threads that keep up with the stream between them. */
    public StreamReader(TermBuffers terms, Shelf shelf, Geometry geometry, int threads) {
        this.terms = terms;
        this.shelf = shelf;
        this.geometry = geometry;
        this.chain = new Chain(geometry);
        this.readSize = new ReadSize(geometry.strideBytes(), threads);
    }

    public Geometry geometry() {
        return geometry;
    }

    public long oldest() {
        return Math.min(shelf.oldest(), terms.floor());
    }

    public long commit() {
        return terms.commit();
    }

    /** False while this node catches up, or has no leader. */
    public boolean isCurrent(long nowNs) {
        return terms.isCurrent(nowNs);
    }

    /** Returns how many of the stride's bytes are committed and now in the buffer, or a negative constant. */
    public int read(long stride, UnsafeBuffer into) {
        int bytes = (int) Math.min(geometry.strideBytes(), terms.commit() - stride);
        if (bytes <= 0) {
            return UNREADABLE;
        }
        if (terms.copy(stride, into, 0, bytes)) {
            chain.startAt(stride);
            if (extendChain(into, 0, bytes)) {
                return bytes;
            }
            shelf.onDamageInMemory(stride);
            return UNREADABLE;
        }
        if (!knowsEpochsOf(stride)) {
            return stride < shelf.oldest() ? EXPIRED : UNREADABLE;
        }
        if (readShelf(stride, into, readSize.bytes()) && verifies(stride, into, geometry.strideBytes())) {
            return geometry.strideBytes();
        }
        // It may have been recycled, or the whole log dropped, while it was being read.
        if (stride < shelf.oldest()) {
            return EXPIRED;
        }
        if (stride < terms.floor() && stride < terms.commit()) {
            shelf.onDamage(stride);
        }
        return shelf.isMissing(stride) ? MISSING : UNREADABLE;
    }

    /**
     * For a reader that goes through everything in order: takes several strides of one segment from the shelf at once, if
     * it is too busy for single ones to gain on the stream. Returns how many bytes, or 0 if {@link #read} is to be used.
     */
    int readRun(long stride, UnsafeBuffer into) {
        long onShelfEnd = Math.min(terms.floor(), geometry.strideStart(terms.commit()));
        long end = Math.min(onShelfEnd, geometry.segmentStart(stride) + geometry.segmentBytes());
        int bytes = Math.clamp(end - stride, 0, readSize.strides() * geometry.strideBytes());
        if (bytes <= geometry.strideBytes() || !knowsEpochsOf(stride)) {
            return 0;
        }
        UnsafeBuffer run = new UnsafeBuffer(into, 0, bytes);
        return readShelf(stride, run, bytes) && verifies(stride, run, bytes) ? bytes : 0;
    }

    /**
     * Whether the buffer holds that many bytes of whole, chained batches from that stride's start, and none is known to be
     * the remains of a truncated tail. Each stride's last batch tells: if its epoch is right, so is all that it is chained to.
     */
    public boolean verifies(long position, DirectBuffer buffer, int bytes) {
        chain.startAt(position);
        for (int from = 0; from < bytes; from += geometry.strideBytes()) {
            int to = Math.min(bytes, from + geometry.strideBytes());
            if (!extendChain(buffer, from, to)) {
                return false;
            }
            int epoch = position + to <= terms.commit() ? shelf.epochAt(position + to - 1) : Shelf.ANY_EPOCH;
            if (epoch > 0 && epoch != chain.batch().epoch()) {
                return false;
            }
        }
        return true;
    }

    private boolean knowsEpochsOf(long stride) {
        return stride >= shelf.oldest() && shelf.epochAt(stride + geometry.strideBytes() - 1) != Shelf.UNKNOWN_EPOCH;
    }

    private boolean extendChain(DirectBuffer buffer, int from, int to) {
        int offset = from;
        while (offset < to && chain.extend(buffer, offset, to - offset) == Chain.Link.JOINED) {
            offset += chain.batch().length();
        }
        return offset == to;
    }

    private boolean readShelf(long stride, UnsafeBuffer into, int pieceBytes) {
        long commit = terms.commit();
        boolean whole = shelf.read(stride, into, pieceBytes);
        readSize.onStrideRead((terms.commit() - commit) * geometry.strideBytes() / into.capacity());
        return whole;
    }
}
