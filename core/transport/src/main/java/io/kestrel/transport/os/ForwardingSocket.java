package io.kestrel.transport.os;

import io.kestrel.transport.Socket;
import org.agrona.DirectBuffer;

/** Another socket, for a subclass that tampers with some of its traffic. */
public abstract class ForwardingSocket implements Socket {
    private final Socket socket;

    protected ForwardingSocket(Socket socket) {
        this.socket = socket;
    }

    @Override
    public int receive(Listener listener) {
        return socket.receive(listener);
    }

    @Override
    public void send(long to, DirectBuffer buffer, int offset, int length) {
        socket.send(to, buffer, offset, length);
    }

    @Override
    public void flush() {
        socket.flush();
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
    public final long address() {
        return socket.address();
    }

    @Override
    public void close() {
        socket.close();
    }
}
