package io.kestrel.transport;

import io.kestrel.log.Ring;

/** A lane's end of a pipe that runs through a relay's {@link Trunk}. The trunk is reliable, so this only buffers. */
public final class TunnelPipe extends Pipe {
    private final Trunk.Tunnel tunnel;
    private long received;
    private long sent;

    public TunnelPipe(Trunk.Tunnel tunnel, Ring out, Ring in) {
        super(out, in);
        this.tunnel = tunnel;
    }

    /** Takes bytes from the tunnel. */
    public void accept(Ring from, long position, int bytes) {
        if (readable() == 0) {
            in().rewindTo(received);
        }
        in().put(received, from, position, bytes);
        received += bytes;
    }

    /** Whether the last {@link #flush} left bytes behind. */
    public boolean hasBacklog() {
        return sent < written();
    }

    @Override
    public int writable() {
        return (int) (sent + out().capacity() - written());
    }

    @Override
    public int readable() {
        return (int) (received - consumed());
    }

    @Override
    public boolean flush(long nowNs) {
        int roomBefore = tunnel.receiveRoom();
        tunnel.offerRoom(in().capacity() - readable());
        int bytes = hasBacklog() ? tunnel.send(out(), sent, (int) (written() - sent)) : 0;
        sent += bytes;
        if (bytes > 0 && !hasBacklog()) {
            out().rewindTo(sent);
        }
        return bytes > 0 || tunnel.receiveRoom() != roomBefore;
    }
}
