package io.kestrel.log;

import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A cursor over consecutive verified batches and their frames. It does the job of {@link Batch} for subscribers, of which one host
 * may run enough to take 200 million messages a second. So it checks the buffer's bounds once for the whole run, and not for each
 * field. Whatever the bytes say, it reads nothing outside the run. See journal/cost-of-a-delivery.md.
 */
public final class BatchRun {
    private final Batch view = new Batch();

    private DirectBuffer buffer;
    private byte[] array;
    private long address;
    private int runEnd;
    /** The position of the buffer's offset 0. */
    private long origin;

    private int batch;
    private int batchEnd;
    private int frame;
    private int nextFrame;
    private int word;

    /** A cursor that stands at one made-up message. Its batch has no checksum. */
    public static BatchRun atMessage(long position, long timeNs, int client, long seq, long topic, byte[] bytes) {
        int payloadBytes = Topic.bytes(topic) + bytes.length;
        UnsafeBuffer batch = new UnsafeBuffer(new byte[Batch.HEADER_BYTES + Frame.bytes(payloadBytes)]);
        batch.putInt(Batch.LENGTH, batch.capacity());
        batch.putLong(Batch.POSITION, position - Batch.HEADER_BYTES);
        batch.putLong(Batch.TIME, timeNs);
        int type = topic == Topic.NONE ? Frame.MESSAGE : Frame.TOPIC_MESSAGE;
        Frame.putHeader(batch, Batch.HEADER_BYTES, type, client, seq, payloadBytes);
        BatchRun run = new BatchRun();
        run.wrap(batch, 0, batch.capacity());
        run.nextBatch();
        run.nextFrame();
        if (topic != Topic.NONE) {
            batch.putLong(run.payloadOffset(), topic);
        }
        batch.putBytes(run.payloadOffset() + run.topicBytes(), bytes);
        return run;
    }

    /** Moves to just before the batches that fill {@code length} bytes from that offset. */
    public void wrap(DirectBuffer newBuffer, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, newBuffer.capacity());
        buffer = newBuffer;
        array = newBuffer.byteArray();
        address = newBuffer.addressOffset();
        runEnd = offset + length;
        origin = newBuffer.getLong(offset + Batch.POSITION) - offset;
        batch = offset;
        batchEnd = offset;
        frame = offset;
        nextFrame = offset;
    }

    /** Moves to just before the next batch's first frame, and returns whether there is such a batch. */
    public boolean nextBatch() {
        int start = batchEnd;
        if (runEnd - start < Batch.HEADER_BYTES) {
            return false;
        }
        int length = intAt(start + Batch.LENGTH);
        if (length < Batch.HEADER_BYTES || length > runEnd - start) {
            throw new IllegalStateException(
                    "A batch changed after it was verified; do not write to a message's buffer.");
        }
        batch = start;
        batchEnd = start + length;
        nextFrame = start + Batch.HEADER_BYTES;
        return true;
    }

    /** Moves to the present batch's next frame, and returns whether there is one. */
    public boolean nextFrame() {
        int start = nextFrame;
        if (batchEnd - start < Frame.HEADER_BYTES) {
            return false;
        }
        int found = intAt(start);
        if (found == 0) {
            return false;
        }
        word = found;
        frame = start;
        nextFrame = start + Frame.bytes(Frame.payloadBytesOf(found));
        return true;
    }

    /** The present batch at the present frame, for code that reads records. */
    public Batch asBatch() {
        return view.wrap(buffer, batch).moveToFrame(frame);
    }

    public long batchPosition() {
        return origin + batch;
    }

    public long batchEnd() {
        return origin + batchEnd;
    }

    public long timeNs() {
        return longAt(batch + Batch.TIME);
    }

    /** The present batch's checksum, or 0 if a source has {@linkplain Batch#eraseChecksums erased} it. */
    public int crc() {
        return intAt(batch + Batch.CRC);
    }

    public long messagesBefore() {
        return longAt(batch + Batch.MESSAGES_BEFORE);
    }

    public int type() {
        return Frame.typeOf(word);
    }

    public int client() {
        return intAt(frame + Frame.CLIENT);
    }

    public long seq() {
        return longAt(frame + Frame.SEQ);
    }

    /** The present frame's topic, or {@link Topic#NONE}. */
    public long topic() {
        return type() == Frame.TOPIC_MESSAGE ? buffer.getLong(payloadOffset()) : Topic.NONE;
    }

    /** How much of the present frame's payload is its topic. */
    public int topicBytes() {
        return type() == Frame.TOPIC_MESSAGE ? Topic.BYTES : 0;
    }

    public long framePosition() {
        return origin + frame;
    }

    public long frameEnd() {
        return origin + nextFrame;
    }

    public DirectBuffer buffer() {
        return buffer;
    }

    public int payloadOffset() {
        return frame + Frame.HEADER_BYTES;
    }

    public int payloadBytes() {
        return Frame.payloadBytesOf(word);
    }

    private int intAt(int offset) {
        return array == null ? UnsafeApi.getInt(address + offset) : UnsafeApi.getInt(array, address + offset);
    }

    private long longAt(int offset) {
        return array == null ? UnsafeApi.getLong(address + offset) : UnsafeApi.getLong(array, address + offset);
    }
}
