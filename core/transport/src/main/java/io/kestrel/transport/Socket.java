package io.kestrel.transport;

import org.agrona.DirectBuffer;

/** A UDP socket that never blocks. It belongs to the thread of the {@link Network} that opened it. */
public interface Socket extends AutoCloseable {
    /** Hands over a bounded number of waiting datagrams and returns how many. The listener may send. */
    int receive(Listener listener);

    /** Copies a datagram into the next {@link #flush}. Like the network, it may drop it silently. */
    void send(long to, DirectBuffer buffer, int offset, int length);

    void flush();

    /** How many packets the host has dropped for want of room in this socket, or 0 if that is unknown. The count may wrap. */
    default int drops() {
        return 0;
    }

    /** No less than the bytes that wait to be received, and 0 if none do or if that is unknown. */
    default int backlogBytes() {
        return 0;
    }

    /** The address that this socket is bound to. */
    long address();

    @Override
    void close();

    /** Takes datagrams, whose bytes are valid only during the call. */
    @FunctionalInterface
    interface Listener {
        void onDatagram(long from, DirectBuffer buffer, int offset, int length);
    }
}
