package io.kestrel.client.feed;

import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Ring;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ExtractDecoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps what a filtered reader has been sent. That is an image of the stream with the same positions, in which all that the reader does
 * not want is zeros. Only the <i>runs</i> of other bytes travel and are kept, so the work and the room follow what is wanted. The owner
 * reads one batch at a time, at positions that never go back.
 */
public final class ExtractReceiver {
    /** More than the runs of the longest batch. */
    private static final int NEAR_ROOM_BYTES = 2 << 20;

    private static final int FAR_ROOM_BYTES = 32 << 20;

    /** A kept run starts with its position and its length. */
    private static final int KEPT_HEADER_BYTES = Long.BYTES + Integer.BYTES;

    /** One datagram. */
    private static final class Extract {
        final UnsafeBuffer runs = new UnsafeBuffer(new byte[0]);
        int bytes;
        long from;
        long to;
        long boundary;
        long messagesBeforeBoundary;
    }

    final ExtractDecoder extract = new ExtractDecoder();

    /** Those that wait for a gap before them to be filled. */
    private final Queue<Extract> early = new PriorityQueue<>(Comparator.comparingLong(it -> it.from));

    private final ArrayDeque<Extract> spares = new ArrayDeque<>();
    /** From {@link #readAt} to {@link #writeAt}: the unread runs before {@link #joinedEnd}, in order. */
    private final UnsafeBuffer kept = new UnsafeBuffer(new byte[0]);

    private final UnsafeBuffer header = new UnsafeBuffer(new byte[Batch.HEADER_BYTES]);
    private final Batch batch = new Batch();

    private int readAt;
    private int writeAt;
    private int earlyBytes;
    private long joinedEnd;
    private long joinedBytes;
    private long wholeEnd;
    private long messagesBeforeWholeEnd;

    /** Every batch before this position has arrived whole, or is not wanted. */
    public long wholeEnd() {
        return wholeEnd;
    }

    /** How many messages the stream has before the position that {@link #nextBatch} has just returned. */
    public long messagesBefore(long position) {
        return position >= wholeEnd
                ? messagesBeforeWholeEnd
                : headerAt(position).messagesBefore();
    }

    /**
     * For a position before {@link #wholeEnd} that is not inside a batch which was sent. If a batch starts there, this puts it into the
     * ring, in place of the last. Each goes to the ring's start, which thus stays in the processor's cache.
     */
    public boolean hasBatchAt(Ring ring, long position) {
        if (nextBatch(position) != position) {
            return false;
        }
        int length = Math.clamp(headerAt(position).length(), Batch.HEADER_BYTES, ring.capacity());
        int filled = copy(position, length, ring.buffer());
        if (filled + Long.BYTES <= length) {
            ring.buffer().putLong(filled, 0); // No frame follows.
        }
        ring.rewindTo(position);
        return true;
    }

    /** The start of the first batch that was sent from that position on, or {@link #wholeEnd}. All before that position is forgotten. */
    public long nextBatch(long position) {
        while (readAt < writeAt && endOf(readAt) <= position) {
            readAt = after(readAt);
        }
        return Math.max(position, readAt < writeAt ? Math.min(kept.getLong(readAt), wholeEnd) : wholeEnd);
    }

    /** How many bytes have ever come in order. */
    long joinedBytes() {
        return joinedBytes;
    }

    /** How many bytes may be sent beyond those. */
    int roomBytes(boolean isFar) {
        return Math.max(0, (isFar ? FAR_ROOM_BYTES : NEAR_ROOM_BYTES) - (writeAt - readAt));
    }

    void restartAt(long position) {
        wholeEnd = position;
        readAt = writeAt;
        dropUnfinished();
    }

    /** Forgets all after {@link #wholeEnd}, and returns that. A source of an earlier version may send more of a batch, so two cannot share one. */
    long dropUnfinished() {
        int at = readAt;
        for (; at < writeAt && kept.getLong(at) < wholeEnd; at = after(at)) {
            kept.putInt(at + Long.BYTES, (int) (Math.min(endOf(at), wholeEnd) - kept.getLong(at)));
        }
        writeAt = at;
        early.clear();
        earlyBytes = 0;
        joinedEnd = wholeEnd;
        return wholeEnd;
    }

    /** Takes the runs that follow {@link #extract} in the wire. Returns whether the datagram had anything new. */
    boolean accept(Wire wire, ReceiveWindow window, long nowNs) {
        long from = extract.position();
        long to = from + extract.length();
        long boundary = extract.boundary();
        boolean hasRoom = (from <= joinedEnd ? writeAt - readAt : earlyBytes) < 2 * FAR_ROOM_BYTES;
        boolean isSound = from >= 0 && from < to && boundary <= to && boundary % Frame.ALIGNMENT == 0;
        if (!hasRoom || !isSound || !window.accept(from, to, nowNs)) {
            return false;
        }
        Extract next = spares.isEmpty() ? new Extract() : spares.pop();
        next.bytes = wire.restBytes();
        makeRoom(next.runs, next.bytes);
        next.runs.putBytes(0, wire.in(), wire.restOffset(), next.bytes);
        next.from = from;
        next.to = to;
        next.boundary = boundary;
        next.messagesBeforeBoundary = extract.messagesBefore();
        early.add(next);
        earlyBytes += Feeds.weightOfExtract(next.bytes);
        while (!early.isEmpty() && early.peek().from <= joinedEnd) {
            join(early.peek());
            spares.push(early.poll());
        }
        return true;
    }

    private void join(Extract next) {
        if (readAt >= writeAt - readAt) {
            kept.putBytes(0, kept, readAt, writeAt - readAt);
            writeAt -= readAt;
            readAt = 0;
        }
        // A run has at least one byte, and its header grows by half.
        makeRoom(kept, writeAt + 2 * next.bytes);
        UnsafeBuffer runs = next.runs;
        for (int at = 0, length; next.bytes - at > Feeds.RUN_HEADER_BYTES; at += length) {
            long run = next.from + runs.getInt(at);
            length = Math.clamp(runs.getInt(at + Integer.BYTES), 0, next.bytes - at - Feeds.RUN_HEADER_BYTES);
            at += Feeds.RUN_HEADER_BYTES;
            long start = Math.max(run, joinedEnd);
            int bytes = (int) (Math.min(run + length, next.to) - start);
            if (start < next.to && bytes > 0) {
                kept.putLong(writeAt, start);
                kept.putInt(writeAt + Long.BYTES, bytes);
                kept.putBytes(writeAt + KEPT_HEADER_BYTES, runs, at + (int) (start - run), bytes);
                writeAt = after(writeAt);
                joinedEnd = start + bytes;
            }
        }
        earlyBytes -= Feeds.weightOfExtract(next.bytes);
        joinedBytes += Feeds.weightOfExtract(next.bytes);
        joinedEnd = Math.max(joinedEnd, next.to);
        if (next.boundary > wholeEnd) {
            wholeEnd = next.boundary;
            messagesBeforeWholeEnd = next.messagesBeforeBoundary;
        }
    }

    private Batch headerAt(long position) {
        if (readAt < writeAt && kept.getLong(readAt) == position && endOf(readAt) >= position + Batch.HEADER_BYTES) {
            return batch.wrap(kept, readAt + KEPT_HEADER_BYTES);
        }
        copy(position, Batch.HEADER_BYTES, header);
        return batch.wrap(header, 0);
    }

    /** Copies the runs within that range, and leaves the rest of the buffer as it is. Returns where the last ends in the buffer. */
    private int copy(long position, int length, UnsafeBuffer into) {
        int filled = 0;
        for (int at = readAt; at < writeAt && kept.getLong(at) < position + length; at = after(at)) {
            long run = kept.getLong(at);
            int start = (int) Math.max(0, run - position);
            filled = (int) Math.min(length, endOf(at) - position);
            into.putBytes(start, kept, at + KEPT_HEADER_BYTES + (int) (position + start - run), filled - start);
        }
        return filled;
    }

    private static void makeRoom(UnsafeBuffer buffer, int bytes) {
        if (buffer.capacity() < bytes) {
            buffer.wrap(Arrays.copyOf(buffer.byteArray(), bytes + bytes / 2));
        }
    }

    private long endOf(int run) {
        return kept.getLong(run) + kept.getInt(run + Long.BYTES);
    }

    private int after(int run) {
        return run + KEPT_HEADER_BYTES + kept.getInt(run + Long.BYTES);
    }
}
