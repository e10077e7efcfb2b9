package io.kestrel.moldudp64;

import io.kestrel.feeds.FeedReader;
import io.kestrel.transport.Socket;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What all receivers are sent. A packet ends where a batch of the log does, or where the next message would not fit, and never
 * by the clock. So every relay makes the same packets, and no message waits for the next.
 */
final class Line implements FeedReader.Handler {
    /** Only a heartbeat reveals that a burst's last packet was lost, so the first comes soon, and the gaps then double. */
    static final long FIRST_HEARTBEAT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    static final long LONGEST_HEARTBEAT_NS = TimeUnit.SECONDS.toNanos(1);

    final PacketRing ring;

    private final Socket socket;
    private final long destination;
    private final UnsafeBuffer heartbeat = new UnsafeBuffer(new byte[Packet.HEADER_BYTES]);
    private long flushed;
    private long heartbeatGapNs = FIRST_HEARTBEAT_NS;
    private long heartbeatDueNs;
    private boolean hasEnded;

    Line(PacketRing ring, Socket socket, long destination, long nowNs) {
        this.ring = ring;
        this.socket = socket;
        this.destination = destination;
        this.heartbeatDueNs = nowNs;
    }

    @Override
    public void onMessage(long number, boolean startsBatch, DirectBuffer buffer, int offset, int length) {
        if (startsBatch || !ring.hasRoomFor(length)) {
            sendOpenPacket();
        }
        ring.append(number, buffer, offset, length);
    }

    /**
     * After each poll of the feed. A heartbeat says that there is nothing newer, so a line that cannot know that falls silent.
     *
     * @param isCurrent whether the feed's source is in touch with a leader
     */
    void endCycle(boolean isCurrent, long nowNs) {
        sendOpenPacket();
        if (flushed != ring.end()) {
            flushed = ring.end();
            heartbeatGapNs = FIRST_HEARTBEAT_NS;
            heartbeatDueNs = nowNs + heartbeatGapNs;
        } else if (nowNs - heartbeatDueNs >= 0 && (isCurrent || hasEnded)) {
            int count = hasEnded ? Packet.END_OF_SESSION : Packet.HEARTBEAT;
            Packet.putHeader(heartbeat, 0, ring.session, ring.endNumber(), count);
            socket.send(destination, heartbeat, 0, Packet.HEADER_BYTES);
            heartbeatGapNs = Math.min(LONGEST_HEARTBEAT_NS, 2 * heartbeatGapNs);
            heartbeatDueNs = nowNs + heartbeatGapNs;
        }
        socket.flush();
    }

    /** From now on, End of Session takes the place of each heartbeat. */
    void endSession(long nowNs) {
        hasEnded = true;
        heartbeatGapNs = FIRST_HEARTBEAT_NS;
        heartbeatDueNs = nowNs;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Sends that packet and all later ones again, as they were. */
    void rewind(long packet) {
        for (long next = packet; next < ring.end(); next++) {
            ring.send(next, socket, destination);
        }
        socket.flush();
    }

    private void sendOpenPacket() {
        if (ring.closePacket()) {
            ring.send(ring.end() - 1, socket, destination);
        }
    }
}
