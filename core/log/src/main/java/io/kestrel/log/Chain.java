package io.kestrel.log;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;

/** The end of a run of verified batches, and the only way to extend it. It belongs to one thread. */
public final class Chain {
    /** What {@link #extend} found. */
    public enum Link {
        JOINED,
        INCOMPLETE,
        BROKEN
    }

    private static final int SCRATCH_BYTES = 4096;
    /** The four bytes whose checksum is zero. Fed a checksum XOR this, CRC32C is back where it starts. */
    private static final int RESTART = 0x9BE09BAB;

    private final Geometry geometry;
    private final CRC32C crc32c = new CRC32C();
    private final byte[] scratch = new byte[SCRATCH_BYTES];
    private final Batch batch = new Batch();

    /** The first direct buffer that it met, which is nearly always the only one, is summed in place through a private view. */
    private ByteBuffer viewed;

    private ByteBuffer view;
    private long position;
    private boolean anchored;
    private int crc;
    private long timeNs;
    private long messages;

    public Chain(Geometry geometry) {
        this.geometry = geometry;
    }

    /** Starts at a batch whose predecessor is not known. */
    public void startAt(long start) {
        position = start;
        anchored = false;
        crc = 0;
        messages = 0;
    }

    /** Moves past batches that another chain has verified, of which the last had that checksum. */
    void skipTo(long end, int lastCrc) {
        position = end;
        crc = lastCrc;
    }

    /** Whether it has passed a batch, and the last had that checksum. */
    boolean endsWith(int lastCrc) {
        return anchored && crc == lastCrc;
    }

    /** Goes back to just before a batch that this chain has passed. Time stays, as it must never go back. */
    public void rewindTo(Batch first) {
        position = first.position();
        crc = first.previousCrc();
        messages = first.messagesBefore();
    }

    /** Verifies the batch that should be at {@link #position}, and moves past it. It is then in {@link #batch}. */
    public Link extend(DirectBuffer buffer, int offset, long availableBytes) {
        Link link = check(buffer, offset, availableBytes);
        if (link == Link.JOINED) {
            int count = countMessages(buffer, offset);
            if (count < 0) {
                return Link.BROKEN;
            }
            pass(buffer, offset, count);
        }
        return link;
    }

    /** Extends the chain through the buffer between those offsets. Returns whether all of that is whole, sound batches. */
    public boolean extendThrough(DirectBuffer buffer, int from, int to) {
        int offset = from;
        while (offset < to && extend(buffer, offset, to - offset) == Link.JOINED) {
            offset += batch.length();
        }
        return offset == to;
    }

    /**
     * Like {@link #extend}, for a copy of what another chain has passed. The checksum shows that it is unchanged, so
     * its frames are not walked again, and {@link #messages} leaves them out.
     */
    public Link extendWithCopy(DirectBuffer buffer, int offset, long availableBytes) {
        Link link = check(buffer, offset, availableBytes);
        if (link == Link.JOINED) {
            pass(buffer, offset, 0);
        }
        return link;
    }

    /**
     * Moves past as many whole batches as follow this chain's last, in a private copy of what another chain has passed. The copy
     * must be on the heap. Returns their length; or 0, without moving, if any fails its checksum.
     *
     * <p>Starting a checksum costs more than a small batch's bytes do, so one runs through them all. Meanwhile each
     * batch's own is replaced by the word that restarts the sum if, and only if, all before it was sound.
     */
    public int extendWithCopies(MutableDirectBuffer copy, int offset, int availableBytes) {
        Objects.checkFromIndexSize(offset, availableBytes, copy.capacity());
        byte[] array = Objects.requireNonNull(copy.byteArray());
        long start = copy.addressOffset() + offset;
        int bytes = 0;
        int lastBytes = 0;
        int lastCrc = crc;
        while (anchored && availableBytes - bytes >= Batch.HEADER_BYTES) {
            long at = start + bytes;
            int length = UnsafeApi.getInt(array, at + Batch.LENGTH);
            if (length > availableBytes - bytes
                    || !fits(UnsafeApi.getLong(array, at + Batch.POSITION), position + bytes, length)
                    || UnsafeApi.getInt(array, at + Batch.PREVIOUS_CRC) != lastCrc) {
                break;
            }
            int ownCrc = UnsafeApi.getInt(array, at + Batch.CRC);
            UnsafeApi.putInt(array, at + Batch.CRC, lastCrc ^ RESTART);
            lastCrc = ownCrc;
            lastBytes = length;
            bytes += length;
        }
        boolean sound = bytes > 0 && checksum(copy, offset, bytes) == lastCrc;
        for (long at = start, end = start + bytes, next; at < end; at = next) {
            next = at + UnsafeApi.getInt(array, at + Batch.LENGTH);
            UnsafeApi.putInt(
                    array, at + Batch.CRC, next < end ? UnsafeApi.getInt(array, next + Batch.PREVIOUS_CRC) : lastCrc);
        }
        if (!sound) {
            return 0;
        }
        pass(copy, offset + bytes - lastBytes, 0);
        return bytes;
    }

    /** Like {@link #extend}, for a filtered copy of a batch. That has no checksums, as its source has verified it, so only its form is checked. */
    public Link extendWithExtract(DirectBuffer buffer, int offset, long availableBytes) {
        int length = buffer.getInt(offset + Batch.LENGTH);
        int count = length <= availableBytes && fits(buffer.getLong(offset + Batch.POSITION), position, length)
                ? countMessages(buffer, offset)
                : -1;
        if (count < 0) {
            return Link.BROKEN;
        }
        startAt(batch.wrap(buffer, offset).end());
        return Link.JOINED;
    }

    /** Completes the header of a batch that this process has just filled, and moves past it. */
    void seal(MutableDirectBuffer buffer, int offset, int length, int epoch, long nowNs, int count) {
        buffer.putInt(offset + Batch.LENGTH, length);
        buffer.putLong(offset + Batch.POSITION, position);
        buffer.putInt(offset + Batch.PREVIOUS_CRC, crc);
        buffer.putInt(offset + Batch.EPOCH, epoch);
        buffer.putLong(offset + Batch.TIME, Math.max(timeNs, nowNs));
        buffer.putLong(offset + Batch.MESSAGES_BEFORE, messages);
        buffer.putInt(offset + Batch.CRC, checksum(buffer, offset, length));
        pass(buffer, offset, count);
    }

    public long position() {
        return position;
    }

    /** How many messages the stream holds before {@link #position}. */
    public long messages() {
        return messages;
    }

    /** The latest timestamp that it has passed. */
    public long timeNs() {
        return timeNs;
    }

    /** The batch that was passed last, before its first frame. */
    public Batch batch() {
        return batch;
    }

    private Link check(DirectBuffer buffer, int offset, long availableBytes) {
        if (availableBytes < Batch.HEADER_BYTES) {
            return Link.INCOMPLETE;
        }
        int length = buffer.getInt(offset + Batch.LENGTH);
        if (!fits(buffer.getLong(offset + Batch.POSITION), position, length)
                || (anchored && buffer.getInt(offset + Batch.PREVIOUS_CRC) != crc)) {
            return Link.BROKEN;
        }
        if (availableBytes < length) {
            return Link.INCOMPLETE;
        }
        return checksum(buffer, offset, length) == buffer.getInt(offset + Batch.CRC) ? Link.JOINED : Link.BROKEN;
    }

    /** Whether a batch whose header has that position and length could be at {@code start}. */
    private boolean fits(long ownPosition, long start, int length) {
        long left = geometry.strideEnd(start) - start - length;
        return length >= Batch.HEADER_BYTES
                && length % Frame.ALIGNMENT == 0
                && (left == 0 || left >= Batch.HEADER_BYTES)
                && ownPosition == start;
    }

    private void pass(DirectBuffer buffer, int offset, int count) {
        batch.wrap(buffer, offset);
        position = batch.end();
        anchored = true;
        crc = batch.crc();
        timeNs = Math.max(timeNs, batch.timeNs());
        messages = batch.messagesBefore() + count;
    }

    /** Negative if a frame runs past the end of the batch. */
    private int countMessages(DirectBuffer buffer, int offset) {
        int count = 0;
        int end = offset + buffer.getInt(offset + Batch.LENGTH);
        int at = offset + Batch.HEADER_BYTES;
        for (int word; at < end && (word = buffer.getInt(at)) != 0; ) {
            int bytes = Frame.bytes(Frame.payloadBytesOf(word));
            int each = Frame.isMessage(Frame.typeOf(word)) ? 1 : 0;
            // In a run of equal headers the next address does not depend on the last load, so the loads overlap.
            do {
                count += each;
                at += bytes;
            } while (at < end && buffer.getInt(at) == word);
        }
        return at <= end ? count : -1;
    }

    @SuppressWarnings("ReferenceEquality")
    private int checksum(DirectBuffer buffer, int offset, int length) {
        crc32c.reset();
        byte[] array = buffer.byteArray();
        if (array != null) {
            buffer.boundsCheck(offset, length);
            crc32c.update(array, buffer.wrapAdjustment() + offset + Batch.LENGTH, length - Batch.LENGTH);
            return (int) crc32c.getValue();
        }
        ByteBuffer direct = buffer.byteBuffer();
        if (direct != null && (direct == viewed || viewed == null)) {
            view = viewed == null ? direct.duplicate() : view;
            viewed = direct;
            buffer.boundsCheck(offset, length);
            int start = buffer.wrapAdjustment() + offset;
            crc32c.update(view.limit(start + length).position(start + Batch.LENGTH));
            return (int) crc32c.getValue();
        }
        for (int at = Batch.LENGTH; at < length; at += SCRATCH_BYTES) {
            int bytes = Math.min(SCRATCH_BYTES, length - at);
            buffer.getBytes(offset + at, scratch, 0, bytes);
            crc32c.update(scratch, 0, bytes);
        }
        return (int) crc32c.getValue();
    }
}
