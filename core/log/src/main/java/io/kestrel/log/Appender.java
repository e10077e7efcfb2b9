package io.kestrel.log;

import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** Lays frames out in the term buffers, closes them into batches, and starts each segment with a checkpoint. */
public final class Appender {
    /** Supplies the checkpoints. */
    public interface Checkpoints {
        int checkpointBytes();

        void writeCheckpoint(MutableDirectBuffer buffer, int offset);
    }

    /** Supplies the {@link Frame#TIME} records. */
    public interface Readings {
        /** The reading with which the batch at that position must begin, or a negative if it needs none. */
        long dueAt(long batchPosition);
    }

    private final Geometry geometry;
    private final TermBuffers terms;
    private final UnsafeBuffer buffer;
    private final Chain chain;
    private final Checkpoints checkpoints;
    private final EpochNanoClock wallClock;
    private final NanoClock logClock;
    private final int epoch;

    /** The end of the open batch; the chain's own position if none is open. */
    private long next;

    private int messages;
    private boolean areTimestampsUncertain;
    private Readings readings = _ -> -1;

    /** For a writer that has only one clock. */
    public Appender(
            Geometry geometry,
            TermBuffers terms,
            Chain chain,
            Checkpoints checkpoints,
            EpochNanoClock wallClock,
            int epoch) {
        this(geometry, terms, chain, checkpoints, wallClock, wallClock::nanoTime, epoch);
    }

    /** @param logClock gives each checkpoint its reading, by which the segments before it expire */
    public Appender(
            Geometry geometry,
            TermBuffers terms,
            Chain chain,
            Checkpoints checkpoints,
            EpochNanoClock wallClock,
            NanoClock logClock,
            int epoch) {
        this.geometry = geometry;
        this.terms = terms;
        this.buffer = terms.ring().buffer();
        this.chain = chain;
        this.checkpoints = checkpoints;
        this.wallClock = wallClock;
        this.logClock = logClock;
        this.epoch = epoch;
        this.next = chain.position();
    }

    public void setReadings(Readings newReadings) {
        readings = newReadings;
    }

    /** Applies to the batches that are opened from now on. */
    public void setTimestampsUncertain(boolean areUncertain) {
        areTimestampsUncertain = areUncertain;
    }

    /** Writes a frame's header and returns its position. The caller then fills in {@link #payloadOffset}. */
    public long claim(int type, int client, long seq, int payloadBytes) {
        reserve(Frame.bytes(payloadBytes), type != Frame.MARKER);
        messages += Frame.isMessage(type) ? 1 : 0;
        return place(type, client, seq, payloadBytes);
    }

    /** Sees to it that the next frames, of that many bytes together, lie in one batch from {@link #position} on. */
    public void reserve(int bytes) {
        reserve(bytes, true);
    }

    private void reserve(int bytes, boolean mayNeedReading) {
        if (next == chain.position() || next + bytes > geometry.strideEnd(chain.position())) {
            makeRoom(bytes, mayNeedReading);
        }
    }

    /** How many more bytes of frames the open batch can take; 0 if none is open. */
    public int roomInBatch() {
        return next == chain.position() ? 0 : (int) (geometry.strideEnd(chain.position()) - next);
    }

    /** The caller has itself written that many messages' frames from {@link #position} on, within {@link #roomInBatch}. */
    public void onMessagesPlaced(int count, int bytes) {
        messages += count;
        next += bytes;
    }

    public UnsafeBuffer buffer() {
        return buffer;
    }

    public int payloadOffset(long framePosition) {
        return terms.ring().offset(framePosition) + Frame.HEADER_BYTES;
    }

    /** The end of the last frame claimed. */
    public long position() {
        return next;
    }

    /** Closes the open batch, if there is one. */
    public void flush() {
        if (next != chain.position()) {
            close(geometry.strideEnd(chain.position()) - next < Batch.HEADER_BYTES);
        }
    }

    private void makeRoom(int frameBytes, boolean mayNeedReading) {
        while (true) {
            if (next == chain.position()) {
                open();
                if (mayNeedReading) {
                    placeReading();
                    if (areTimestampsUncertain && hasRoomForHeader()) {
                        place(Frame.UNCERTAIN_TIMESTAMP, 0, 0, 0);
                    }
                }
            }
            if (next + frameBytes <= geometry.strideEnd(chain.position())) {
                return;
            }
            close(true);
        }
    }

    private void open() {
        terms.reserve(geometry.strideEnd(next));
        boolean startsSegment = next == geometry.segmentStart(next);
        next += Batch.HEADER_BYTES;
        if (startsSegment) {
            long position = place(Frame.CHECKPOINT, 0, logClock.nanoTime(), checkpoints.checkpointBytes());
            checkpoints.writeCheckpoint(buffer, payloadOffset(position));
        }
    }

    private boolean hasRoomForHeader() {
        return next + Frame.HEADER_BYTES <= geometry.strideEnd(chain.position());
    }

    private void placeReading() {
        long readingNs = hasRoomForHeader() ? readings.dueAt(chain.position()) : -1;
        if (readingNs >= 0) {
            place(Frame.TIME, 0, readingNs, 0);
        }
    }

    private long place(int type, int client, long seq, int payloadBytes) {
        long position = next;
        Frame.putHeader(buffer, terms.ring().offset(position), type, client, seq, payloadBytes);
        next += Frame.bytes(payloadBytes);
        return position;
    }

    private void close(boolean padToStrideEnd) {
        long start = chain.position();
        int padding = padToStrideEnd ? (int) (geometry.strideEnd(start) - next) : 0;
        if (padding > 0) {
            buffer.setMemory(terms.ring().offset(next), padding, (byte) 0);
            next += padding;
        }
        chain.seal(buffer, terms.ring().offset(start), (int) (next - start), epoch, wallClock.nanoTime(), messages);
        messages = 0;
    }
}
