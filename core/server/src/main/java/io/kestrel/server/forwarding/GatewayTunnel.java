package io.kestrel.server.forwarding;

import io.kestrel.log.Ring;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Trunk;
import io.kestrel.transport.TunnelRegion;

/**
 * Copies between one gateway's shared memory and its tunnel. The relay never interprets the bytes, so whatever a gateway writes
 * there reaches only its own session, where the lane checks it against the gateway's key.
 */
final class GatewayTunnel implements Trunk.Receiver {
    private final TunnelRegion region;
    private final MemoryPipe pipe;
    private final Trunk.Tunnel tunnel;
    private boolean isShortOfRoom = true;
    private boolean isNamed;
    private boolean isClosed;

    GatewayTunnel(TunnelRegion region, Trunk trunk, int number) {
        this.region = region;
        this.pipe = region.relayEnd(region.sessionId());
        this.tunnel = trunk.open(number, region.sessionId(), this);
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isNamed() {
        return isNamed;
    }

    void onNamed(long name) {
        isNamed = true;
        region.setName(name);
    }

    void beat(long nowNs) {
        region.setHeartbeat(nowNs);
    }

    /** Moves up to that many bytes of the gateway's requests into the trunk, and returns how many it moved. */
    int forward(int maxBytes, long nowNs) {
        if (isClosed) {
            return 0;
        }
        // Reading how far the gateway has got costs a cache miss, so it waits until the lane's window runs low.
        if (isShortOfRoom) {
            tunnel.offerRoom(pipe.writable());
            noteRoom();
        }
        int waitingBytes = pipe.readable();
        if (waitingBytes == 0) {
            return 0;
        }
        int bytes = tunnel.send(pipe.in(), pipe.consumed(), Math.min(waitingBytes, maxBytes));
        pipe.consume(bytes);
        pipe.flush(nowNs);
        return bytes;
    }

    @Override
    public void onBytes(Ring from, long position, int bytes) {
        pipe.out().put(pipe.written(), from, position, bytes);
        pipe.write(bytes);
        pipe.flush(0);
        noteRoom();
    }

    @Override
    public void onClosed() {
        isClosed = true;
        region.close();
    }

    private void noteRoom() {
        isShortOfRoom = tunnel.receiveRoom() <= pipe.out().capacity() / 2;
    }
}
