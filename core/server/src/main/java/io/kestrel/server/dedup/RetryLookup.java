package io.kestrel.server.dedup;

import io.kestrel.archive.StreamReader;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What an archive holds for a run of one client's numbers: copies of their frames, or that they are older than all that it
 * has. The frames have consecutive numbers, so one is found by its distance from the first.
 *
 * <p>It is filled by a search that asks for one stride after another, so that those may come from this node or a peer. The
 * search bisects over the checkpoints, then reads on from the segment that holds the number. It may find nothing. A probe that
 * lands in a hole in the cold tier gallops on, so that only the numbers inside the hole are out of reach.
 */
public final class RetryLookup {
    /** From {@link #wanted}. */
    static final long DONE = -1;

    static final RetryLookup NOTHING = new RetryLookup(null, -1, 0, 0, 0);

    /** For each frame, the index has its position, its distance from the first frame, and {@link #twinOf}. */
    static final int ENTRY_BYTES = 16;

    private static final int DISTANCE = 8;
    private static final int TWIN = 12;

    /** The last message of a run, from which a search for the next can read on. */
    record Last(long position, long twin) {}

    private enum Step {
        FIRST_CHECKPOINT,
        BISECT,
        COLLECT
    }

    private final LookupBufferPool pool;
    private final int client;
    private final long firstSeq;

    /** Where the searched archive started, and the client's last number before that. */
    private final long oldest;

    private long lastSeqBefore;

    /** Null until a frame has been found. It is the pool's until {@link #moveTo}. */
    private UnsafeBuffer buffer;

    private int indexAt;
    private int framesAt;
    private int count;
    private int bytes;

    /** For {@link RetryLookups}: until when it is kept for a client that has not had it yet. */
    long unclaimedUntilNs = Long.MIN_VALUE;
    /** For {@link RetryLookups}: the next run has been asked for. */
    boolean isFollowed;
    /** For {@link RetryLookups}: that the peers lack a number too is believed only until then. */
    long staleNs = Long.MAX_VALUE;

    private Step step = Step.FIRST_CHECKPOINT;
    private long wanted;
    /** The first and last segments that may hold the number. */
    private long low;

    private long high;
    private long middle;
    /** The token of the twin whose copies are being collected, or 0. */
    private long twin;
    /** An earlier search has dealt with the frames up to this position. */
    private long seenThrough = -1;

    /** Begins a search from the segment at {@code oldest} to that position. */
    RetryLookup(LookupBufferPool pool, int client, long firstSeq, long oldest, long end) {
        this.pool = pool;
        this.client = client;
        this.firstSeq = firstSeq;
        this.oldest = oldest;
        this.wanted = oldest;
        this.low = oldest;
        this.high = end - 1;
    }

    /** @param before the client's previous message, or null if that is not known */
    static RetryLookup search(
            LookupBufferPool pool, StreamReader reader, UnsafeBuffer stride, int client, long seq, Last before) {
        if (before != null) {
            RetryLookup retryLookup = after(pool, client, seq, before);
            if (retryLookup.readFrom(reader, stride).count > 0) {
                return retryLookup;
            }
        }
        return new RetryLookup(pool, client, seq, reader.oldest(), reader.commit()).readFrom(reader, stride);
    }

    /** Begins a search that reads on from that message, to the end of its segment at most. */
    static RetryLookup after(LookupBufferPool pool, int client, long seq, Last before) {
        RetryLookup retryLookup = new RetryLookup(pool, client, seq, 0, 0);
        retryLookup.step = Step.COLLECT;
        retryLookup.low = pool.geometry.segmentStart(before.position);
        retryLookup.wanted = pool.geometry.strideStart(before.position);
        retryLookup.seenThrough = before.position;
        retryLookup.twin = before.twin;
        return retryLookup;
    }

    /** The stride that the search needs next, or {@link #DONE}. */
    long wanted() {
        return wanted;
    }

    /** @param strideBytes as {@link StreamReader#read} returns */
    void onStride(DirectBuffer stride, int strideBytes) {
        Geometry geometry = pool.geometry;
        if (step == Step.COLLECT) {
            // A short stride ended at the commit position, which may have moved on by the time that the next is read.
            boolean more = collect(stride, strideBytes) && strideBytes == geometry.strideBytes();
            wanted += geometry.strideBytes();
            wanted = more && wanted < low + geometry.segmentBytes() ? wanted : DONE;
            return;
        }
        long before = strideBytes < 0 ? strideBytes : lastSeqAt(stride);
        if (step == Step.FIRST_CHECKPOINT) {
            lastSeqBefore = before;
            high = geometry.segmentStart(high);
        } else if (before == StreamReader.MISSING && wanted < high) {
            wanted = Math.min(high, wanted + (wanted - middle) + geometry.segmentBytes());
            return;
        } else if (before >= 0 && before < firstSeq) {
            low = wanted;
        } else {
            high = (before < 0 ? middle : wanted) - geometry.segmentBytes();
        }
        middle = geometry.segmentStart(low + (high - low - 1) / 2) + geometry.segmentBytes();
        step = low < high ? Step.BISECT : Step.COLLECT;
        boolean mayGoOn = (before >= 0 || before == StreamReader.MISSING) && !lacks(firstSeq);
        wanted = !mayGoOn ? DONE : low < high ? middle : low;
    }

    /** That a number is too old holds only until the archive reaches further back, as when its store returns. */
    boolean covers(int id, long seq, long oldestNow) {
        return id == client && (lacks(seq) ? oldest <= oldestNow : seq >= firstSeq && seq < firstSeq + count);
    }

    /** Whether the number's message lies before {@link #oldest}. */
    public boolean lacks(long seq) {
        return seq <= lastSeqBefore;
    }

    /** Whether it went on from an earlier one, and so may have been read ahead in vain. */
    boolean readOn() {
        return seenThrough >= 0;
    }

    /** Whether it has that number, and the one before. */
    boolean hasRunUpTo(long seq) {
        return seq > firstSeq && seq < nextSeq();
    }

    /** The number after its last. */
    long nextSeq() {
        return firstSeq + count;
    }

    /** Null unless its last message is the one before that. */
    Last lastBefore(int id, long seq) {
        return id == client && count > 0 && seq == nextSeq() ? new Last(positionOf(seq - 1), twinOf(seq - 1)) : null;
    }

    long lastSeqBefore() {
        return lastSeqBefore;
    }

    public long oldest() {
        return oldest;
    }

    public DirectBuffer frames() {
        return buffer;
    }

    public int offsetOf(long seq) {
        return framesAt + buffer.getInt(entryOf(seq) + DISTANCE);
    }

    public long positionOf(long seq) {
        return buffer.getLong(entryOf(seq));
    }

    /** The token of the twin whose copy it is, or 0. */
    public long twinOf(long seq) {
        return buffer.getInt(entryOf(seq) + TWIN);
    }

    /** How much {@link #moveTo} takes. */
    int keptBytes() {
        return count * ENTRY_BYTES + bytes;
    }

    /** Once the search is done: copies what it found to that place, and gives its buffer back. */
    void moveTo(UnsafeBuffer to, int at) {
        if (buffer != null) {
            to.putBytes(at, buffer, 0, count * ENTRY_BYTES);
            to.putBytes(at + count * ENTRY_BYTES, buffer, framesAt, bytes);
            pool.giveBack(buffer);
            buffer = to;
            indexAt = at;
            framesAt = at + count * ENTRY_BYTES;
        }
    }

    /** Whether it has been moved to somewhere in that range. */
    boolean liesIn(int from, int to) {
        return buffer != null && indexAt < to && indexAt + keptBytes() > from;
    }

    private RetryLookup readFrom(StreamReader reader, UnsafeBuffer stride) {
        while (wanted != DONE) {
            onStride(stride, reader.read(wanted, stride));
        }
        return this;
    }

    private int entryOf(long seq) {
        return indexAt + (int) (seq - firstSeq) * ENTRY_BYTES;
    }

    private long lastSeqAt(DirectBuffer stride) {
        Batch batch = new Batch().wrap(stride, 0);
        return batch.nextFrame() ? ReplicatedState.lastSeqAt(batch, client) : StreamReader.UNREADABLE;
    }

    /** Returns whether the run may go on in the next stride. */
    private boolean collect(DirectBuffer stride, int strideBytes) {
        Batch batch = new Batch();
        for (int offset = 0; offset < strideBytes; offset += batch.length()) {
            batch.wrap(stride, offset);
            while (batch.nextFrame() && bytes < pool.runBytes) {
                if (batch.client() != client || batch.framePosition() <= seenThrough) {
                    continue;
                }
                if (batch.type() == Frame.TWIN || batch.type() == Frame.FENCE) {
                    twin = batch.type() == Frame.TWIN ? batch.seq() : 0;
                } else if (batch.isMessage() && batch.seq() >= firstSeq) {
                    if (batch.seq() != firstSeq + count) {
                        return false;
                    }
                    add(batch);
                }
            }
        }
        return bytes < pool.runBytes;
    }

    private void add(Batch message) {
        if (buffer == null) {
            buffer = pool.take();
            framesAt = pool.framesAt;
        }
        int entry = count++ * ENTRY_BYTES;
        int frameBytes = Frame.bytes(message.payloadBytes());
        buffer.putLong(entry, message.framePosition());
        buffer.putInt(entry + DISTANCE, bytes);
        buffer.putInt(entry + TWIN, (int) twin);
        buffer.putBytes(framesAt + bytes, message.buffer(), message.payloadOffset() - Frame.HEADER_BYTES, frameBytes);
        bytes += frameBytes;
    }
}
