package io.kestrel.client;

import io.kestrel.client.subscribe.StalenessTracker;
import io.kestrel.log.BatchRun;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.Invariant;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A committed and verified stretch of the stream as the log holds it, with its headers and records. A member's blocks follow each other without
 * a gap. Where they are cut depends on timing, but the bytes at a position are the same for every reader. A block is read-only, and valid only
 * during the handler's call.
 */
public final class Block {
    /** Its last message, if it has any. */
    final LastEntry lastEntry = new LastEntry();

    private final StalenessTracker ages;
    private final BatchRun frames = new BatchRun();
    private final Cursor cursor = new Cursor(From.START, Filter.ALL, null);
    /** The batches. They are in an array, because the JDK checksums one in place. */
    private final UnsafeBuffer run = new UnsafeBuffer();

    private ByteBuffer view;
    private History history;
    /** The log's offsets of the run's start and end, of the block's start, and of its first message. */
    private long runStart;

    private long runEnd;
    private long start;
    private long firstMessage;

    private long position;
    private long nextPosition;
    private int messages;

    Block(StalenessTracker ages) {
        this.ages = ages;
    }

    public long position() {
        return position;
    }

    /** Where the next block starts. Across an accepted loss that is further on than {@link #length}. */
    public long nextPosition() {
        return nextPosition;
    }

    public int length() {
        return (int) (runEnd - start);
    }

    /** How many messages it holds, which may be none. */
    public int messages() {
        return messages;
    }

    /** As {@link Subscriber#entryAgeNs}, of its oldest message; 0 if it has none. */
    public long ageNs() {
        return messages == 0 ? 0 : ages.ageNs(firstMessage);
    }

    /** Hands over each of its messages in turn. */
    public void forEach(Subscriber.Handler handler) {
        cursor.repeat(run, start, history, handler);
    }

    /** Its bytes, from the buffer's position to its limit. */
    public ByteBuffer bytes() {
        view = view == null ? ByteBuffer.wrap(run.byteArray()).asReadOnlyBuffer() : view;
        return view.order(ByteOrder.BIG_ENDIAN).limit(index() + length()).position(index());
    }

    /** Adds its bytes to a checksum, without the copy that a read-only buffer would cost. */
    public void addTo(CRC32C checksum) {
        addTo(checksum, length());
    }

    /** Adds only its first so many bytes. */
    public void addTo(CRC32C checksum, int bytes) {
        checksum.update(run.byteArray(), index(), Objects.checkIndex(bytes, length() + 1));
    }

    /** Looks at verified batches in an array, as far as their end. {@link #startAt} must follow. */
    void wrap(DirectBuffer buffer, int offset, int length, History ofStream) {
        byte[] before = run.byteArray();
        run.wrap(buffer, offset, length);
        view = run.byteArray() == before ? view : null;
        history = ofStream;
        frames.wrap(run, 0, length);
        runStart = frames.batchPosition();
        runEnd = runStart + length;
        nextPosition = history.positionOf(runEnd);
        position = MemberPlace.UNPLACED;
    }

    /** Members nearly always start at the same position, so the messages are counted once. */
    void startAt(long first) {
        if (first == position) {
            return;
        }
        position = first;
        start = history.offsetOf(first);
        Invariant.requireAtLeast(start, runStart, "a member's blocks have no gap");
        messages = 0;
        for (frames.wrap(run, 0, run.capacity()); frames.nextBatch(); ) {
            long shift = history.shiftAt(frames.batchPosition());
            while (frames.nextFrame()) {
                if (Frame.isMessage(frames.type()) && frames.framePosition() >= start) {
                    firstMessage = messages++ == 0 ? frames.framePosition() : firstMessage;
                    lastEntry.note(frames, shift);
                }
            }
        }
    }

    /** The log's offset of its oldest message, if it has any. */
    long firstMessage() {
        return firstMessage;
    }

    private int index() {
        return run.wrapAdjustment() + (int) (start - runStart);
    }
}
