package io.kestrel.log.os;

import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/** A region that has been sent to a {@link SocketInbox}, and the connection on which that hangs up when it has dealt with it. */
final class SocketOffer implements Memory.Offer {
    private final Mapping mapping;
    private int socket;

    SocketOffer(Mapping mapping, int socket) {
        this.mapping = mapping;
        this.socket = socket;
    }

    @Override
    public UnsafeBuffer buffer() {
        return mapping.buffer();
    }

    @Override
    public boolean hasArrived() {
        if (socket >= 0 && UnixSockets.receive(socket, Descriptors::close) != null) {
            stopWaiting();
        }
        return socket < 0;
    }

    @Override
    public void close() {
        stopWaiting();
        mapping.close();
    }

    @Override
    public void stopWaiting() {
        if (socket >= 0) {
            Descriptors.close(socket);
            socket = -1;
        }
    }
}
