package io.kestrel.service;

import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** A queue of outputs in one growing array, so that it allocates nothing in the steady state. An entry is named by an address that never changes. */
final class OutputQueue {
    /** Whatever fills a queue stops once it is this long. */
    private static final long FULL_BYTES = 4 << 20;

    private static final int LENGTH = 0;
    private static final int TOPIC = 8;
    private static final int POSITION = 16;
    private static final int HEADER_BYTES = 24;

    final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();

    /** The address of the buffer's first byte. */
    private long base;

    private long head;
    private long tail;

    boolean isEmpty() {
        return head == tail;
    }

    boolean isFull() {
        return tail - head >= FULL_BYTES;
    }

    long head() {
        return head;
    }

    /** The address that the next entry will have. */
    long tail() {
        return tail;
    }

    /** Returns the new entry, which has those bytes and then room for so many more. */
    long add(long topic, long position, DirectBuffer bytes, int at, int length, int moreBytes) {
        if (head - base > tail - head) {
            System.arraycopy(buffer.byteArray(), index(head), buffer.byteArray(), 0, (int) (tail - head));
            base = head;
        }
        long entry = tail;
        buffer.checkLimit(offset(entry) + BitUtil.align(length + moreBytes, Long.BYTES));
        bytes.getBytes(at, buffer.byteArray(), offset(entry), length);
        buffer.putInt(index(entry) + LENGTH, length + moreBytes);
        buffer.putLong(index(entry) + TOPIC, topic);
        buffer.putLong(index(entry) + POSITION, position);
        tail = next(entry);
        return entry;
    }

    /** Becomes a copy of that queue's entries between those addresses, which they keep. */
    void copy(OutputQueue other, long first, long end) {
        base = first;
        head = first;
        tail = end;
        buffer.putBytes(0, other.buffer.byteArray(), other.index(first), (int) (end - first));
    }

    void removeFirst() {
        head = next(head);
    }

    /** Removes that entry and all later ones. */
    void removeFrom(long entry) {
        tail = entry;
    }

    long next(long entry) {
        return entry + HEADER_BYTES + BitUtil.align(length(entry), Long.BYTES);
    }

    long topic(long entry) {
        return buffer.getLong(index(entry) + TOPIC);
    }

    long position(long entry) {
        return buffer.getLong(index(entry) + POSITION);
    }

    int offset(long entry) {
        return index(entry) + HEADER_BYTES;
    }

    /** With the trailer. */
    int length(long entry) {
        return buffer.getInt(index(entry) + LENGTH);
    }

    long trailer(long entry) {
        return buffer.getLong(offset(entry) + length(entry) - Output.TRAILER_BYTES);
    }

    void setTrailer(long entry, long trailer) {
        buffer.putLong(offset(entry) + length(entry) - Output.TRAILER_BYTES, trailer);
    }

    /** Whether there is a first entry with that topic and those bytes. An entry has a trailer, so its last word may overlap the one before. */
    boolean startsWith(long topic, DirectBuffer other, int at, int length) {
        if (isEmpty() || topic(head) != topic || length(head) != length) {
            return false;
        }
        int last = length - Long.BYTES;
        long difference = trailer(head) ^ other.getLong(at + last);
        for (int i = 0, own = offset(head); i < last; i += Long.BYTES) {
            difference |= buffer.getLong(own + i) ^ other.getLong(at + i);
        }
        return difference == 0;
    }

    private int index(long entry) {
        return (int) (entry - base);
    }
}
