package io.kestrel.log;

import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A power-of-two buffer addressed by ever-growing positions. Who may touch which part is its owner's business. */
public final class Ring {
    private final UnsafeBuffer buffer;
    private final int mask;
    private long origin;

    public Ring(UnsafeBuffer buffer) {
        if (!BitUtil.isPowerOfTwo(buffer.capacity())) {
            throw new IllegalArgumentException("a ring's size must be a power of two: " + buffer.capacity());
        }
        this.buffer = buffer;
        this.mask = buffer.capacity() - 1;
    }

    public int capacity() {
        return mask + 1;
    }

    public UnsafeBuffer buffer() {
        return buffer;
    }

    public int offset(long position) {
        return (int) (position - origin) & mask;
    }

    /**
     * For a ring that holds nothing and that one thread owns: that position, a multiple of 8, moves to the start. A ring
     * that is mostly empty then keeps to a few cache lines instead of walking through all of its memory.
     */
    public void rewindTo(long position) {
        origin = position;
    }

    public int getInt(long position) {
        return buffer.getInt(offset(position));
    }

    public long getLong(long position) {
        return buffer.getLong(offset(position));
    }

    public void putInt(long position, int value) {
        buffer.putInt(offset(position), value);
    }

    public void putLong(long position, long value) {
        buffer.putLong(offset(position), value);
    }

    public void put(long position, DirectBuffer from, int at, int length) {
        int first = beforeWrap(position, length);
        buffer.putBytes(offset(position), from, at, first);
        if (first < length) {
            buffer.putBytes(0, from, at + first, length - first);
        }
    }

    public void put(long position, Ring from, long fromPosition, int length) {
        int first = from.beforeWrap(fromPosition, length);
        put(position, from.buffer, from.offset(fromPosition), first);
        if (first < length) {
            put(position + first, from.buffer, 0, length - first);
        }
    }

    public void get(long position, MutableDirectBuffer into, int at, int length) {
        int first = beforeWrap(position, length);
        into.putBytes(at, buffer, offset(position), first);
        if (first < length) {
            into.putBytes(at + first, buffer, 0, length - first);
        }
    }

    /**
     * Touches each cache line of a range that another core wrote. These loads overlap, whereas walking records, each of
     * which says where the next is, would wait for one line at a time. The caller keeps the result, so that they stay.
     */
    public int prefetch(long position, int length) {
        int sum = 0;
        for (int at = 0; at < length; at += BitUtil.CACHE_LINE_LENGTH) {
            sum += buffer.getByte(offset(position + at));
        }
        return sum;
    }

    private int beforeWrap(long position, int length) {
        return Math.min(length, capacity() - offset(position));
    }
}
