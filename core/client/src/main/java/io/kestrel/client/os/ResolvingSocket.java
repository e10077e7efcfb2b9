package io.kestrel.client.os;

import io.kestrel.transport.Address;
import io.kestrel.transport.Socket;
import io.kestrel.transport.os.ForwardingSocket;
import org.agrona.DirectBuffer;

/**
 * Sends to wherever an address's host name points now, and drops what is for a name that has never resolved, as the
 * network would for a host that is down. An answer to a datagram's sender has no name, so it is never redirected.
 */
final class ResolvingSocket extends ForwardingSocket {
    private final HostNames names;

    ResolvingSocket(Socket socket, HostNames names) {
        super(socket);
        this.names = names;
    }

    @Override
    public void send(long to, DirectBuffer buffer, int offset, int length) {
        long current = names.current(to);
        if (Address.isResolved(current)) {
            super.send(current, buffer, offset, length);
        }
    }
}
