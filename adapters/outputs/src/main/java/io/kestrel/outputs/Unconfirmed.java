package io.kestrel.outputs;

import io.kestrel.client.Message;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.checksum.Crc32c;

/**
 * The early outputs that a gateway has taken and the log has not shown yet, oldest first. Their checksum is a sum with one term for each, so that it
 * follows both ends of the queue.
 */
final class Unconfirmed {
    /** No more are taken early beyond this, which bounds both memory and what a mismatch can undo. */
    private static final int FULL_BYTES = 8 << 20;

    /** The multiplier of Fibonacci hashing. Users store the checksum, so it must never change. */
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    private final ExpandableRingBuffer entries = new ExpandableRingBuffer();
    private final ExpandableRingBuffer.MessageConsumer remover = this::removeIfSame;
    private final ExpandableRingBuffer.MessageConsumer timeReader = this::readTime;

    private long checksum;
    /** What {@link #confirm} looks for, and null once it is found. */
    private Message logged;

    private long oldestNs;

    /** What that message added to the checksum, if it was taken early. */
    static long termOf(Message message) {
        CRC32C crc = new CRC32C();
        crc.update(message.bytes());
        return term(message.seq(), message.topic(), (int) crc.getValue());
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    boolean isFull() {
        return entries.size() >= FULL_BYTES;
    }

    long checksum() {
        return checksum;
    }

    /** When the oldest was taken. There must be one. */
    long oldestNs() {
        entries.forEach(timeReader, 1);
        return oldestNs;
    }

    /** Takes an {@link Entry} in a buffer off the heap. */
    void add(long number, MutableDirectBuffer buffer, int entry, long nowNs) {
        int length = buffer.getInt(entry + Entry.LENGTH);
        int crc = Crc32c.INSTANCE.compute(buffer.addressOffset(), entry + Entry.MESSAGE, length);
        buffer.putInt(entry + Entry.CRC, crc);
        buffer.putLong(entry + Entry.TAKEN_NS, nowNs);
        entries.append(buffer, entry, Entry.MESSAGE + length);
        checksum += term(number, buffer.getLong(entry + Entry.TOPIC), crc);
    }

    /** Removes the oldest if it has that message's topic and bytes, and returns whether it had. */
    boolean confirm(Message message) {
        logged = message;
        entries.consume(remover, 1);
        return logged == null;
    }

    private boolean removeIfSame(MutableDirectBuffer buffer, int entry, int bytes, int headOffset) {
        long topic = buffer.getLong(entry + Entry.TOPIC);
        if (topic != logged.topic()
                || bytes - Entry.MESSAGE != logged.length()
                || !areEqual(buffer, entry + Entry.MESSAGE, logged.buffer(), logged.offset(), logged.length())) {
            return false;
        }
        checksum -= term(logged.seq(), topic, buffer.getInt(entry + Entry.CRC));
        logged = null;
        return true;
    }

    private boolean readTime(MutableDirectBuffer buffer, int entry, int bytes, int headOffset) {
        oldestNs = buffer.getLong(entry + Entry.TAKEN_NS);
        return true;
    }

    /** An output has a trailer, so it is at least one word long. */
    private static boolean areEqual(DirectBuffer one, int offset, DirectBuffer other, int otherOffset, int length) {
        int last = length - Long.BYTES;
        long difference = one.getLong(offset + last) ^ other.getLong(otherOffset + last);
        for (int i = 0; i < last; i += Long.BYTES) {
            difference |= one.getLong(offset + i) ^ other.getLong(otherOffset + i);
        }
        return difference == 0;
    }

    private static long term(long number, long topic, int crc) {
        return (topic * GOLDEN_RATIO + Integer.toUnsignedLong(crc) + 1) * (number * GOLDEN_RATIO | 1);
    }
}
