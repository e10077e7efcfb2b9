package io.kestrel.client.feed;

import io.kestrel.transport.Socket;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Copies of a relay's datagrams that must not be believed yet. What does not fit is dropped, and is asked for again as if it had been lost. */
final class HeldDatagrams {
    private static final int MAX_BYTES = 1 << 20;

    private record Held(long from, byte[] bytes) {}

    private final Queue<Held> held = new ArrayDeque<>(0);
    private int heldBytes;
    private boolean isReleasing;

    boolean isEmpty() {
        return held.isEmpty();
    }

    /** Returns false for a datagram that is being released, which must now be judged. */
    boolean hold(long from, DirectBuffer buffer, int offset, int length) {
        if (!isReleasing && heldBytes + length <= MAX_BYTES) {
            byte[] bytes = new byte[length];
            buffer.getBytes(offset, bytes);
            held.add(new Held(from, bytes));
            heldBytes += length;
        }
        return !isReleasing;
    }

    void releaseTo(Socket.Listener listener) {
        isReleasing = true;
        try {
            for (Held next; (next = held.poll()) != null; ) {
                heldBytes -= next.bytes.length;
                listener.onDatagram(next.from, new UnsafeBuffer(next.bytes), 0, next.bytes.length);
            }
        } finally {
            isReleasing = false;
        }
    }
}
