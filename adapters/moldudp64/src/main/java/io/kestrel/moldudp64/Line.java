package io.kestrel.moldudp64;

import io.kestrel.feeds.FeedReader;
import io.kestrel.transport.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What all receivers are sent. A packet ends where a batch of the log does, or where the next message would not fit, and never
 * by the clock. So every relay makes the same packets, and no message waits for the next. A message that no packet can carry ends
 * the session, and the line goes on in {@linkplain Sessions the next}.
 */
final class Line implements FeedReader.Handler {
    /** Only a heartbeat reveals that a burst's last packet was lost, so the first comes soon, and the gaps then double. */
    static final long FIRST_HEARTBEAT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    static final long LONGEST_HEARTBEAT_NS = TimeUnit.SECONDS.toNanos(1);

    private static final Logger LOG = LoggerFactory.getLogger(Line.class);

    final PacketRing ring;
    final Sessions sessions;

    private final Socket socket;
    private final long destination;
    private final UnsafeBuffer heartbeat = new UnsafeBuffer(new byte[Packet.HEADER_BYTES]);
    /** The present session's first number, and the first packet that was sent under its name. */
    private long start;

    private long firstPacket;
    private long flushed;
    private long heartbeatGapNs = FIRST_HEARTBEAT_NS;
    private long heartbeatDueNs;
    private boolean hasEnded;

    /** The ring has the name of the session that starts at {@code start}. */
    Line(PacketRing ring, Sessions sessions, long start, Socket socket, long destination, long nowNs) {
        this.ring = ring;
        this.sessions = sessions;
        this.start = start;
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

    @Override
    public boolean onUnsendable(long number, String why) {
        sendOpenPacket();
        ring.appendEnd(number);
        ring.send(ring.end() - 1, socket, destination);
        goOnAfter(number, why);
        return true;
    }

    /** Between cycles: that message, from before this line's start, could not be sent. If that is news, the line has had an ended session's name. */
    void onEarlierEnd(long number, String why) {
        if (number >= start && number < ring.endNumber() && !hasEnded) {
            Packet.putHeader(heartbeat, 0, ring.session(), number, Packet.END_OF_SESSION);
            socket.send(destination, heartbeat, 0, Packet.HEADER_BYTES);
            socket.flush();
            goOnAfter(number, why);
        }
    }

    long start() {
        return start;
    }

    /** Whether a receiver in the session that starts at that number would take that packet, and all later ones, as they were sent. */
    boolean mayRewind(long packet, long sessionStart) {
        return sessionStart == start && packet >= firstPacket;
    }

    String session() {
        return new String(ring.session(), StandardCharsets.US_ASCII);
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
            Packet.putHeader(heartbeat, 0, ring.session(), ring.endNumber(), count);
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

    private void goOnAfter(long number, String why) {
        String ended = session();
        start = number + 1;
        firstPacket = ring.end();
        ring.rename(sessions.name(start));
        LOG.error("MoldUDP64 session {} has ended, and the line goes on as session {}: {}", ended, session(), why);
    }

    private void sendOpenPacket() {
        if (ring.closePacket()) {
            ring.send(ring.end() - 1, socket, destination);
        }
    }
}
