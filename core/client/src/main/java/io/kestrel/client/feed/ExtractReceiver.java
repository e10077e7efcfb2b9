package io.kestrel.client.feed;

import io.kestrel.log.Batch;
import io.kestrel.log.Budget;
import io.kestrel.log.Frame;
import io.kestrel.log.Ring;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ExtractDecoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps what a filtered reader has been sent. That is an image of the stream with the same positions, in which all that the reader does
 * not want is zeros. Only the <i>runs</i> of other bytes travel and are kept, so the work and the room follow what is wanted. The owner
 * reads one batch at a time, at positions that never go back.
 *
 * <p>Its room is what its {@link ExtractRoom} allows, and counts the heap that the datagrams really take. It drops a datagram for which it has none,
 * whatever it has offered, and so asks for it again later.
 */
public final class ExtractReceiver {
    /** More than the runs of the longest batch. A batch is read only once it is whole, so that much is taken in any case. */
    private static final int LONGEST_BATCH_BYTES = 2 << 20;

    /** The heap that an extract takes besides its runs. */
    private static final int OVERHEAD_BYTES = 160;

    /** Spares are kept by size, with four sizes for each doubling, so that none is more than a quarter too large. */
    private static final int SIZE_BITS = 2;

    private static final int LEAST_SIZE_BYTES = 64;

    /** One datagram. Its runs are named by their offsets in it. Two datagrams may overlap, and then agree. */
    private static final class Extract {
        final UnsafeBuffer runs;
        int bytes;
        long from;
        long to;
        long boundary;
        long messagesBeforeBoundary;
        int unreadRun;
        Extract next;

        Extract(int capacity) {
            this.runs = new UnsafeBuffer(new byte[capacity]);
        }

        int heapBytes() {
            return runs.capacity() + OVERHEAD_BYTES;
        }

        boolean hasRun(int run) {
            return bytes - run > Feeds.RUN_HEADER_BYTES;
        }

        long startOf(int run) {
            return from + runs.getInt(run);
        }

        long endOf(int run) {
            return Math.min(to, startOf(run) + after(run) - run - Feeds.RUN_HEADER_BYTES);
        }

        int after(int run) {
            int data = run + Feeds.RUN_HEADER_BYTES;
            return data + Math.clamp(runs.getInt(run + Integer.BYTES), 0, bytes - data);
        }
    }

    final ExtractDecoder extract = new ExtractDecoder();

    /** Those that wait for a gap before them to be filled. */
    private final Queue<Extract> early = new PriorityQueue<>(Comparator.comparingLong(it -> it.from));

    private final ExtractRoom room;

    /** A list for each {@link #sizeClass}, up to that of the longest datagram. */
    private final Extract[] spares = new Extract[sizeClass(Character.MAX_VALUE) + 1];

    private final UnsafeBuffer header = new UnsafeBuffer(new byte[Batch.HEADER_BYTES]);
    private final Batch batch = new Batch();

    /** The list of the unread extracts before {@link #joinedEnd}, in order. The first is null if it is empty. */
    private Extract first;

    private Extract last;

    // The heap that the unread, the early and the spare extracts take.
    private int unreadBytes;
    private int earlyBytes;
    private int spareBytes;

    /** What the unread extracts count for in the source's window. */
    private int unreadWeight;

    /** The owner has read all before this position. */
    private long readEnd;

    private long joinedEnd;
    private long joinedBytes;
    private long wholeEnd;
    private long messagesBeforeWholeEnd;

    ExtractReceiver(Budget budget) {
        this.room = new ExtractRoom(budget);
    }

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
        while (first != null) {
            for (; first.hasRun(first.unreadRun); first.unreadRun = first.after(first.unreadRun)) {
                if (first.endOf(first.unreadRun) > Math.max(position, first.startOf(first.unreadRun))) {
                    return readTo(Math.max(position, Math.min(first.startOf(first.unreadRun), wholeEnd)));
                }
            }
            Extract read = first;
            first = read.next;
            unreadBytes -= read.heapBytes();
            unreadWeight -= Feeds.weightOfExtract(read.bytes);
            room.onRead(read.heapBytes());
            spareBytes += read.heapBytes();
            read.next = spares[sizeClass(read.bytes)];
            spares[sizeClass(read.bytes)] = read;
        }
        return readTo(Math.max(position, wholeEnd));
    }

    private long readTo(long position) {
        readEnd = position;
        if (readEnd >= wholeEnd) {
            room.onRunOut();
        }
        return position;
    }

    /** How many bytes have ever come in order. */
    long joinedBytes() {
        return joinedBytes;
    }

    /** How many bytes may be sent beyond those. */
    int roomBytes() {
        return ExtractRoom.offerFor(
                Math.max(room.openBytes() - unreadBytes, isStarved() ? ExtractRoom.LEAST_BYTES : 0));
    }

    /** The source has said what it has, as it does several times a second. */
    void onOffer(boolean isFar, long nowNs) {
        readTo(readEnd);
        room.review(isFar, unreadBytes + earlyBytes, nowNs);
        dropSparesUnlessRoomFor(0);
    }

    /** No more will come for now. It keeps only what is unread. */
    void pause() {
        room.shrinkTo(unreadBytes + earlyBytes);
        dropSparesUnlessRoomFor(0);
    }

    /** Gives back all that it has borrowed. */
    void close() {
        room.shrinkTo(0);
    }

    void restartAt(long position) {
        wholeEnd = position;
        readEnd = position;
        first = null;
        last = null;
        unreadBytes = 0;
        unreadWeight = 0;
        room.restart();
        dropUnfinished();
    }

    /** Forgets all after {@link #wholeEnd}, and returns that. A source of an earlier version may send more of a batch, so two cannot share one. */
    long dropUnfinished() {
        for (Extract each = first; each != null; each = each.next) {
            each.to = Math.min(each.to, wholeEnd);
        }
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
        boolean hasRoom = unreadBytes + earlyBytes < room.mostBytes() || (from <= joinedEnd && isStarved());
        boolean isSound = from >= 0 && from < to && boundary <= to && boundary % Frame.ALIGNMENT == 0;
        if (!hasRoom || !isSound || !window.accept(from, to, nowNs)) {
            return false;
        }
        Extract next = take(wire.restBytes());
        next.bytes = wire.restBytes();
        next.runs.putBytes(0, wire.in(), wire.restOffset(), next.bytes);
        next.from = from;
        next.to = to;
        next.boundary = boundary;
        next.messagesBeforeBoundary = extract.messagesBefore();
        next.unreadRun = 0;
        next.next = null;
        early.add(next);
        earlyBytes += next.heapBytes();
        while (!early.isEmpty() && early.peek().from <= joinedEnd) {
            join(early.poll());
        }
        return true;
    }

    /** Whether the owner can read nothing, and so free nothing, until more has come. */
    private boolean isStarved() {
        return readEnd >= wholeEnd && unreadWeight < LONGEST_BATCH_BYTES;
    }

    private Extract take(int bytes) {
        Extract spare = spares[sizeClass(bytes)];
        if (spare == null) {
            int last = Math.max(LEAST_SIZE_BYTES, bytes) - 1;
            int capacity = (last | (Integer.highestOneBit(last) >> SIZE_BITS) - 1) + 1;
            dropSparesUnlessRoomFor(capacity);
            return new Extract(capacity);
        }
        spares[sizeClass(bytes)] = spare.next;
        spareBytes -= spare.heapBytes();
        return spare;
    }

    private void dropSparesUnlessRoomFor(int bytes) {
        if (unreadBytes + earlyBytes + spareBytes + bytes > room.mostBytes()) {
            Arrays.fill(spares, null);
            spareBytes = 0;
        }
    }

    /** The exponent and the first bits of the mantissa, as in a floating-point number. */
    private static int sizeClass(int bytes) {
        int last = Math.max(LEAST_SIZE_BYTES, bytes) - 1;
        int shift = Integer.SIZE - 1 - SIZE_BITS - Integer.numberOfLeadingZeros(last);
        return (shift << SIZE_BITS) + (last >> shift);
    }

    private void join(Extract next) {
        if (first == null) {
            first = next;
        } else {
            last.next = next;
        }
        last = next;
        unreadBytes += next.heapBytes();
        earlyBytes -= next.heapBytes();
        unreadWeight += Feeds.weightOfExtract(next.bytes);
        joinedBytes += Feeds.weightOfExtract(next.bytes);
        joinedEnd = Math.max(joinedEnd, next.to);
        if (next.boundary > wholeEnd) {
            wholeEnd = next.boundary;
            messagesBeforeWholeEnd = next.messagesBeforeBoundary;
        }
    }

    private Batch headerAt(long position) {
        int run = first.unreadRun;
        if (first.startOf(run) == position && first.endOf(run) >= position + Batch.HEADER_BYTES) {
            return batch.wrap(first.runs, run + Feeds.RUN_HEADER_BYTES);
        }
        copy(position, Batch.HEADER_BYTES, header);
        return batch.wrap(header, 0);
    }

    /** Copies the runs within that range, and leaves the rest of the buffer as it is. Returns where the last ends in the buffer. */
    private int copy(long position, int length, UnsafeBuffer into) {
        int filled = 0;
        long end = position + length;
        // An extract that has been dropped ends before it starts, and may precede those that replace it.
        for (Extract each = first; each != null && (each.from < end || each.to <= each.from); each = each.next) {
            for (int run = each.unreadRun; each.hasRun(run); ) {
                long runStart = each.startOf(run);
                if (runStart >= end) {
                    break;
                }
                int data = run + Feeds.RUN_HEADER_BYTES;
                run = each.after(run);
                long runEnd = Math.min(each.to, runStart + run - data);
                long start = Math.max(position, runStart);
                int bytes = (int) (Math.min(end, runEnd) - start);
                if (bytes > 0) {
                    into.putBytes((int) (start - position), each.runs, data + (int) (start - runStart), bytes);
                    filled = Math.max(filled, (int) (start - position) + bytes);
                }
                each.unreadRun = into != header && runEnd <= end ? run : each.unreadRun;
            }
        }
        return filled;
    }
}
