package io.kestrel.moldudp64;

import io.kestrel.transport.Address;
import io.kestrel.transport.Socket;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Answers re-requests, on the line's thread. The first request for a recent packet rewinds the line, as in Go-Back-N, since a stock receiver
 * drops what follows a gap and could not fetch that as fast as it comes. The next two get one packet by unicast, and the rest are suppressed.
 * A receiver may not hear this line at all, so one that asks again is always answered by unicast.
 * What is too old to rewind, or over that budget, goes by unicast. {@link Reminders} cover the loss of an answer. See journal/moldudp64.md.
 */
final class RequestServer implements Socket.Listener {
    /** New packets wait during a rewind, and a receiver's socket must hold it. */
    static final int MAX_REWIND_PACKETS = 1024;

    static final int REWOUND_PER_SECOND = 2048;
    static final int NEW_PACKETS_PER_REWOUND = 4;
    static final int REPLIES_PER_SECOND = 25_000;
    static final int REPLY_BURST = 256;
    static final int MAX_RESENDS = 3;

    /** Longer than a crowd takes to ask, and shorter than the second after which Nassau's client asks again. */
    static final long HOLD_OFF_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Line line;
    private final PacketRing ring;
    private final Socket socket;
    private final Subnet[] allowed;
    private final Backfill backfill;
    private final Backfill.Replier replier = this::reply;
    private final Reminders reminders;
    private final Reminders.Sender reminder = this::remind;
    private final Counts counts;
    private final TokenBucket rewinds;
    private final TokenBucket replies;
    private final UnsafeBuffer reply;

    // By slot: the last packet there that was rewound, until when that holds others off, and how often it has been
    // resent meanwhile.
    private final long[] rewoundPackets;
    private final long[] heldUntilNs;
    private final int[] resends;

    private long countedPackets;
    private long nowNs;

    RequestServer(Line line, Socket socket, List<Subnet> allowed, Backfill backfill, Counts counts, long nowNs) {
        this.line = line;
        this.ring = line.ring;
        this.socket = socket;
        this.allowed = allowed.toArray(Subnet[]::new);
        this.backfill = backfill;
        this.reminders = new Reminders(nowNs);
        this.counts = counts;
        this.rewinds = new TokenBucket(2 * MAX_REWIND_PACKETS, REWOUND_PER_SECOND, nowNs);
        this.replies = new TokenBucket(REPLY_BURST, REPLIES_PER_SECOND, nowNs);
        this.reply = new UnsafeBuffer(new byte[Packet.MAX_BYTES]);
        this.rewoundPackets = new long[ring.slots()];
        this.heldUntilNs = new long[ring.slots()];
        this.resends = new int[ring.slots()];
    }

    /** Between the line's cycles. Returns how many requests it took. */
    int poll(long timeNs) {
        nowNs = timeNs;
        long sent = ring.end() - countedPackets;
        countedPackets = ring.end();
        counts.add(MoldCounter.PACKETS_SENT, sent);
        rewinds.fill(nowNs, (double) sent / NEW_PACKETS_PER_REWOUND);
        replies.fill(nowNs, 0);
        if (isOverBudget()) {
            return 0;
        }
        backfill.poll(replier);
        int requests = socket.receive(this);
        if (requests == 0) {
            // Only now is it known who has fallen silent.
            reminders.poll(nowNs, reminder);
        }
        socket.flush();
        return requests;
    }

    /** Requests then wait in the socket. One that was dropped would cost its receiver a timeout. */
    boolean isOverBudget() {
        return !replies.has(1);
    }

    @Override
    public void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        long start = isAllowed(from) && length == Packet.HEADER_BYTES ? line.sessions.startOf(buffer, offset) : 0;
        if (start < 1 || start > ring.endNumber()) {
            counts.add(MoldCounter.REQUESTS_REFUSED, 1);
            return;
        }
        long first = Packet.number(buffer, offset);
        int wanted = Packet.count(buffer, offset);
        if (first < 1 || first >= ring.endNumber() || wanted == 0) {
            counts.add(MoldCounter.REQUESTS_REFUSED, 1);
        } else if (!reminders.admit(from, start, first, wanted, nowNs)) {
            counts.add(MoldCounter.REQUESTS_SUPPRESSED, 1);
        } else if (ring.holds(first)) {
            resend(from, start, first, wanted);
        } else {
            backfill.ask(from, start, first, wanted, ring.oldestNumber(), replier);
        }
    }

    private void resend(long from, long sessionStart, long first, int wanted) {
        long packet = ring.packetOf(first);
        long behind = ring.slotsFrom(packet);
        if (!line.mayRewind(packet, sessionStart)) {
            reply(from, sessionStart, ring, first, wanted);
        } else if (isHeldOff(packet)) {
            int slot = ring.indexOf(packet);
            if (resends[slot] < MAX_RESENDS || reminders.asksAgain(from)) {
                resends[slot] = Math.min(MAX_RESENDS, resends[slot] + 1);
                reply(from, sessionStart, ring, first, wanted);
            } else {
                counts.add(MoldCounter.REQUESTS_SUPPRESSED, 1);
            }
        } else if (behind <= MAX_REWIND_PACKETS && rewinds.has(behind)) {
            // A receiver is remembered only for seconds, so any request for a packet that has been rewound may be a
            // repeat.
            boolean mayAskAgain = wasRewound(packet);
            rewind(packet);
            if (mayAskAgain) {
                reply(from, sessionStart, ring, first, wanted);
            } else {
                reminders.onAnswer(from, first, nowNs);
            }
        } else {
            reply(from, sessionStart, ring, first, wanted);
        }
    }

    private void rewind(long first) {
        for (long packet = first; packet < ring.end(); packet++) {
            int slot = ring.indexOf(packet);
            rewoundPackets[slot] = packet;
            heldUntilNs[slot] = nowNs + HOLD_OFF_NS;
            resends[slot] = 1;
        }
        rewinds.take(ring.slotsFrom(first));
        counts.add(MoldCounter.PACKETS_REWOUND, ring.end() - first);
        line.rewind(first);
    }

    private boolean isHeldOff(long packet) {
        return wasRewound(packet) && nowNs - heldUntilNs[ring.indexOf(packet)] < 0;
    }

    private boolean wasRewound(long packet) {
        int slot = ring.indexOf(packet);
        return resends[slot] > 0 && rewoundPackets[slot] == packet;
    }

    /** A reply has the name that was asked for, as a receiver may still be in a session that the line has left. */
    private void reply(long to, long sessionStart, PacketRing source, long first, int wanted) {
        if (source.endsSessionAt(first) && !reminders.mayTellEnd(to, nowNs)) {
            counts.add(MoldCounter.REQUESTS_SUPPRESSED, 1);
            return;
        }
        int bytes = source.copy(nameOf(sessionStart), first, wanted, reply);
        socket.send(to, reply, 0, bytes);
        replies.take(ring.slotsFor(bytes));
        counts.add(MoldCounter.REPLIES, 1);
        reminders.onAnswer(to, first, nowNs);
    }

    private boolean remind(long to, long sessionStart, long number) {
        if (isOverBudget()) {
            return false;
        }
        Packet.putHeader(reply, 0, nameOf(sessionStart), number, Packet.HEARTBEAT);
        socket.send(to, reply, 0, Packet.HEADER_BYTES);
        replies.take(1);
        counts.add(MoldCounter.REMINDERS, 1);
        return true;
    }

    private byte[] nameOf(long sessionStart) {
        return sessionStart == line.start() ? ring.session() : line.sessions.name(sessionStart);
    }

    /** A reply can be many times as long as its request, whose source address anyone can forge. */
    private boolean isAllowed(long from) {
        for (Subnet subnet : allowed) {
            if (subnet.contains(Address.ip(from))) {
                return true;
            }
        }
        return false;
    }
}
