package io.kestrel.log;

import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/** A power-of-two buffer addressed by ever-growing positions. Who may touch which part is its owner's business. */
public final class Ring {
    private final UnsafeBuffer buffer;
    private final int mask;

    // Where the buffer's bytes are. Going there directly saves each word a dependent load and most of its checks.
    private final byte[] array;
    private final long address;
    private long origin;

    public Ring(UnsafeBuffer buffer) {
        if (!BitUtil.isPowerOfTwo(buffer.capacity())) {
            throw new IllegalArgumentException("a ring's size must be a power of two: " + buffer.capacity());
        }
        this.buffer = buffer;
        this.mask = buffer.capacity() - 1;
        this.array = buffer.byteArray();
        this.address = buffer.addressOffset();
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
        return UnsafeApi.getInt(array, addressOf(position, Integer.BYTES));
    }

    public long getLong(long position) {
        return UnsafeApi.getLong(array, addressOf(position, Long.BYTES));
    }

    public void putInt(long position, int value) {
        UnsafeApi.putInt(array, addressOf(position, Integer.BYTES), value);
    }

    public void putLong(long position, long value) {
        UnsafeApi.putLong(array, addressOf(position, Long.BYTES), value);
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
        byte[] base = array;
        long start = address;
        int last = mask;
        // The fewer instructions a load takes, the more of them the processor has in flight.
        for (long at = offset(position), end = at + length; at < end; at += BitUtil.CACHE_LINE_LENGTH) {
            sum += UnsafeApi.getByte(base, start + (at & last));
        }
        return sum;
    }

    private long addressOf(long position, int bytes) {
        int offset = offset(position);
        if (offset + bytes - 1 > mask) {
            throw new IndexOutOfBoundsException(position);
        }
        return address + offset;
    }

    private int beforeWrap(long position, int length) {
        return Math.min(length, capacity() - offset(position));
    }
}
