package io.kestrel.transport.os;

import io.kestrel.log.os.Pages;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Datagrams in a bounded ring, each until its time and until those before it have left. */
final class DelayLine {
    private static final int DUE_NS = 0;
    private static final int TO = 8;
    private static final int SOCKET = 16;
    private static final int LENGTH = 20;
    private static final int HEADER_BYTES = 24;

    private final int capacityBytes;
    /** A record may run on past the capacity, so none is ever split; the next one then starts at zero. */
    private UnsafeBuffer ring;

    private int head;
    private int tail;
    private int usedBytes;

    /** Takes a datagram whose time has come. */
    interface Exit {
        void leave(int socket, long to, DirectBuffer buffer, int offset, int length);
    }

    DelayLine(int capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Drops the datagram if the ring is full, as a router would. */
    void add(long dueNs, int socket, long to, DirectBuffer buffer, int offset, int length) {
        if (usedBytes + recordBytes(length) > capacityBytes) {
            return;
        }
        if (ring == null) {
            ring = Pages.sparse(capacityBytes + recordBytes(Structs.MAX_DATAGRAM_BYTES));
        }
        ring.putLong(tail + DUE_NS, dueNs);
        ring.putLong(tail + TO, to);
        ring.putInt(tail + SOCKET, socket);
        ring.putInt(tail + LENGTH, length);
        ring.putBytes(tail + HEADER_BYTES, buffer, offset, length);
        usedBytes += recordBytes(length);
        tail = after(tail, length);
    }

    void release(long nowNs, Exit exit) {
        while (waitNs(nowNs) <= 0) {
            int length = ring.getInt(head + LENGTH);
            exit.leave(ring.getInt(head + SOCKET), ring.getLong(head + TO), ring, head + HEADER_BYTES, length);
            usedBytes -= recordBytes(length);
            head = after(head, length);
        }
        if (isEmpty()) {
            // Light traffic then touches only the first pages.
            head = 0;
            tail = 0;
        }
    }

    long waitNs(long nowNs) {
        return isEmpty() ? Long.MAX_VALUE : ring.getLong(head + DUE_NS) - nowNs;
    }

    boolean isEmpty() {
        return usedBytes == 0;
    }

    private int after(int at, int length) {
        int next = at + recordBytes(length);
        return next >= capacityBytes ? 0 : next;
    }

    private static int recordBytes(int length) {
        return BitUtil.align(HEADER_BYTES + length, Long.BYTES);
    }
}
