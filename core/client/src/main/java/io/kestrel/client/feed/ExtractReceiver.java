package io.kestrel.client.feed;

import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Ring;
import io.kestrel.transport.Extracts;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ExtractDecoder;

/** Lays a filtered reader's {@link Extracts} out in its ring, and knows the last boundary between batches up to which the ring is whole. */
public final class ExtractReceiver {
    final ExtractDecoder extract = new ExtractDecoder();
    private final Batch batch = new Batch();

    private long wholeEnd;
    private long messagesBeforeWholeEnd;
    /** The furthest boundary that is known. It is beyond {@link #wholeEnd} only while there is a gap. */
    private long furthest;

    private long messagesBeforeFurthest;

    /** Every batch before this position has arrived whole, or is not wanted. */
    public long wholeEnd() {
        return wholeEnd;
    }

    /** How many messages the stream has before a position that {@link #nextBatch} has returned. */
    public long messagesBefore(Ring ring, long position) {
        if (position >= wholeEnd) {
            return messagesBeforeWholeEnd;
        }
        batch.wrap(ring.buffer(), ring.offset(position));
        return batch.messagesBefore();
    }

    /** For a position before {@link #wholeEnd} that is not inside a batch which was sent. What the source has left out reads as zeros. */
    public boolean hasBatchAt(Ring ring, long position) {
        return ring.getLong(position) != 0;
    }

    /** The start of the first batch in the ring from that position on, or {@link #wholeEnd}. */
    public long nextBatch(Ring ring, long position) {
        long at = position;
        while (at < wholeEnd && !hasBatchAt(ring, at)) {
            at += Long.BYTES;
        }
        return at;
    }

    void restartAt(long position) {
        wholeEnd = position;
        furthest = position;
    }

    /** Takes the runs that follow {@link #extract} in the wire. Returns whether the datagram had anything new. */
    boolean accept(Wire wire, ReceiveWindow window, Ring ring, long limit, long nowNs) {
        long position = extract.position();
        long from = Math.max(position, window.received());
        long to = position + extract.length();
        boolean isInRing = position >= 0
                && position < to
                && to <= limit
                && ring.offset(position) + (long) extract.length() <= ring.capacity();
        if (!isInRing
                || extract.boundary() > to
                || extract.boundary() % Frame.ALIGNMENT != 0
                || !window.accept(position, to, nowNs)) {
            return false;
        }
        ring.buffer().setMemory(ring.offset(from), (int) (to - from), (byte) 0);
        while (wire.restBytes() > Extracts.RUN_HEADER_BYTES) {
            long run = position + wire.in().getInt(wire.restOffset());
            int length = wire.in().getInt(wire.restOffset() + Integer.BYTES);
            wire.skip(Extracts.RUN_HEADER_BYTES);
            length = Math.clamp(length, 0, wire.restBytes());
            long first = Math.max(run, from);
            long end = Math.min(run + length, to);
            if (first < end) {
                ring.put(first, wire.in(), wire.restOffset() + (int) (first - run), (int) (end - first));
            }
            wire.skip(length);
        }
        noteBoundary(window.received());
        return true;
    }

    private void noteBoundary(long received) {
        if (extract.boundary() > furthest) {
            furthest = extract.boundary();
            messagesBeforeFurthest = extract.messagesBefore();
        }
        if (furthest <= received) {
            wholeEnd = furthest;
            messagesBeforeWholeEnd = messagesBeforeFurthest;
        } else if (extract.boundary() > wholeEnd && extract.boundary() <= received) {
            wholeEnd = extract.boundary();
            messagesBeforeWholeEnd = extract.messagesBefore();
        }
    }
}
