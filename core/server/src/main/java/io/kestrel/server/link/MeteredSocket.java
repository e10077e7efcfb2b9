package io.kestrel.server.link;

import io.kestrel.transport.Address;
import io.kestrel.transport.Socket;
import org.agrona.DirectBuffer;

/** A socket that tells the {@link LinkScheduler} of all that it sends to other hosts. */
public final class MeteredSocket implements Socket {
    private final Socket socket;
    private final LinkScheduler link;
    private int datagrams;
    private long bytes;

    public MeteredSocket(Socket socket, LinkScheduler link) {
        this.socket = socket;
        this.link = link;
    }

    /** Whether what that socket sends to that address takes the link. */
    public static boolean leavesHost(Socket socket, long to) {
        return Address.ip(to) != Address.ip(socket.address());
    }

    @Override
    public int receive(Listener listener) {
        return socket.receive(listener);
    }

    @Override
    public void send(long to, DirectBuffer buffer, int offset, int length) {
        socket.send(to, buffer, offset, length);
        if (leavesHost(socket, to)) {
            datagrams++;
            bytes += length;
        }
    }

    @Override
    public void flush() {
        socket.flush();
        if (datagrams > 0) {
            link.onSent(datagrams, bytes);
            datagrams = 0;
            bytes = 0;
        }
    }

    @Override
    public int backlogBytes() {
        return socket.backlogBytes();
    }

    @Override
    public int drops() {
        return socket.drops();
    }

    @Override
    public long address() {
        return socket.address();
    }

    @Override
    public void close() {
        socket.close();
    }
}
