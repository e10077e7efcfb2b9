package io.kestrel.transport;

import io.kestrel.log.Ring;
import io.kestrel.transport.wire.PieceDecoder;
import io.kestrel.transport.wire.PieceEncoder;
import java.util.concurrent.TimeUnit;

/**
 * A pipe over UDP. Every datagram carries its sender's progress in both directions, so no separate acknowledgments are
 * needed. Only the asking end keeps timers: when it waits too long it probes, and the reply reveals losses either way.
 */
public final class UdpPipe extends Pipe implements SendWindow.Source {
    /** What a window grows to. It carries 1.5 million messages of 120 bytes a second over a round trip of 9 ms. */
    public static final int WIDE_WINDOW_BYTES = 2 << 20;

    private static final int FROM_ASKER = 1;
    private static final int PROBE = 2;
    /** The sender has heard nothing since its last probe. */
    private static final int UNANSWERED = 4;
    /** The piece answers a probe. */
    private static final int ANSWER = 8;

    private static final int BURST_BYTES = 64 << 10;
    /** A run of datagrams crosses the kernel as one. So the longer the pace, the longer the run that need not wait for it: by a datagram for each of these. */
    private static final long PACE_NS_PER_DATAGRAM = TimeUnit.MICROSECONDS.toNanos(500);
    /** A run is at most one part in this many of the window, so that gathering it never leaves the path idle. */
    private static final int RUNS_PER_WINDOW = 8;

    private final Session session;
    private final Wire wire;
    private final Socket socket;
    private final int direction;
    private final int fullBytes;
    private final SendWindow sendWindow = new SendWindow();
    private final ReceiveWindow receiveWindow = new ReceiveWindow();
    private final PieceEncoder encoder = new PieceEncoder();
    private final PieceDecoder decoder = new PieceDecoder();

    private boolean windowOwed;
    private boolean isProbed;
    private boolean probeOwed;
    private boolean isUnanswered;
    private long inTouchNs = Long.MIN_VALUE;
    private long toldConsumed;
    private int offeredBytes;
    /** The position whose round trip is being timed, or a negative. */
    private long timedPosition = -1;

    private long timedSinceNs;
    private long leastRoundTripNs = Long.MAX_VALUE;
    private int paceToAskUs;
    private long paceNs;
    private long nextSendNs = Long.MIN_VALUE;
    private long nowNs;

    public UdpPipe(Session session, Wire wire, Socket socket, Ring out, Ring in, boolean asks) {
        super(out, in);
        this.session = session;
        this.wire = wire;
        this.socket = socket;
        this.direction = asks ? FROM_ASKER : 0;
        wire.begin(encoder);
        this.fullBytes = wire.roomWithin(session.datagramBytes());
        sendWindow.probeUpTo(fullBytes);
        sendWindow.onStatus(0, out.capacity());
    }

    @Override
    public int writable() {
        return (int) (sendWindow.acknowledged() + out().capacity() - written());
    }

    @Override
    public int readable() {
        return (int) (receiveWindow.received() - consumed());
    }

    /** Takes the open datagram, which is authentic. Returns false if it is malformed. */
    public boolean onPiece(long atNs) {
        if (!wire.read(decoder)
                || (decoder.flags() & FROM_ASKER) == direction
                || decoder.received() > sendWindow.sent()) {
            return false;
        }
        sendWindow.onStatus(decoder.received(), decoder.window());
        if (decoder.received() == sendWindow.sent()) {
            sendWindow.onDrained(decoder.window());
        }
        sendWindow.onGaps(wire, decoder.gaps());
        if (timedPosition >= 0 && decoder.received() > timedPosition) {
            timedPosition = -1;
            leastRoundTripNs = Math.min(leastRoundTripNs, atNs - timedSinceNs);
        }
        if (sendWindow.acknowledged() == written()) {
            out().rewindTo(written());
        }
        if (readable() == 0 && !receiveWindow.hasGaps()) {
            in().rewindTo(consumed());
        }
        long limit = consumed() + in().capacity();
        long before = receiveWindow.received();
        offeredBytes = decoder.window();
        if (wire.restBytes() > 0) {
            receiveWindow.accept(decoder.position(), wire.in(), wire.restOffset(), wire.restBytes(), in(), limit, atNs);
        } else {
            receiveWindow.onSent(Math.min(decoder.position(), limit), atNs);
        }
        if ((decoder.flags() & UNANSWERED) == 0 && (!receiveWindow.hasGaps() || receiveWindow.received() > before)) {
            inTouchNs = atNs;
        }
        isUnanswered = false;
        isProbed |= (decoder.flags() & PROBE) != 0;
        paceNs = TimeUnit.MICROSECONDS.toNanos(decoder.paceUs());
        return true;
    }

    /** Just after {@link #onPiece}: whether a probe caused that piece. Any other may have been on its way already, or follow a lost probe. */
    public boolean wasAnswerToProbe() {
        return (decoder.flags() & ANSWER) != 0;
    }

    /** When the other end last showed that it hears this one, and that what it sends gets through. */
    public long inTouchNs() {
        return inTouchNs;
    }

    /** From now on it receives into that ring, and offers the other end a window to match. */
    public void widenIn(Ring wide) {
        replaceRings(out(), wide);
        windowOwed = true;
    }

    /**
     * Goes back to a smaller ring, unless bytes are waiting in the present one. That takes back room which was offered. A sender that
     * does not hear of it in time sends too far ahead, and repairs that like a loss.
     */
    public boolean tryNarrowIn(Ring narrow) {
        if (readable() > 0 || receiveWindow.hasGaps()) {
            return false;
        }
        replaceRings(out(), narrow);
        windowOwed = true;
        return true;
    }

    /** Whether the other end offers a wider window than this end's ring could fill. */
    public boolean isOutTooNarrow() {
        return out().capacity() < Math.min(offeredBytes, WIDE_WINDOW_BYTES);
    }

    public void widenOut(Ring wide) {
        replaceRings(wide, in());
    }

    /** Asks the other end to answer at once. */
    public void probe() {
        probeOwed = true;
    }

    /** Asks the other end to gather its bytes for this long, unless they fill a run of datagrams. */
    public void askForPace(int paceUs) {
        paceToAskUs = paceUs;
    }

    /** How long the other end has asked this one to gather its bytes. */
    public long paceNs() {
        return paceNs;
    }

    /** It is {@link Long#MAX_VALUE} until one has been timed. */
    public long leastRoundTripNs() {
        return leastRoundTripNs;
    }

    /** For an owner that has kept the pace itself: the next {@link #flush} sends all that is written. */
    public void skipPace() {
        nextSendNs = Long.MIN_VALUE;
    }

    /** When {@link #flush} next has something to do without further input. */
    public long dueNs() {
        long dueNs = sendWindow.sendable(written()) > 0 ? nextSendNs : Long.MAX_VALUE;
        return sendWindow.needsRepair() ? Long.MIN_VALUE : Math.min(dueNs, receiveWindow.nakDueNs());
    }

    /** Whether one {@link #flush} was not enough. */
    public boolean hasBacklog() {
        return sendWindow.needsRepair() || sendWindow.sendable(written()) > 0;
    }

    @Override
    public boolean flush(long atNs) {
        nowNs = atNs;
        int bytes = sendWindow.needsRepair() ? sendWindow.repair(BURST_BYTES, this) : 0;
        int waiting = sendWindow.sendable(written());
        if (waiting > 0 && (atNs >= nextSendNs || waiting >= runBytes())) {
            int whole = atNs >= nextSendNs ? waiting : waiting - waiting % fullBytes;
            bytes += sendWindow.advance(written(), Math.min(whole, BURST_BYTES), this);
            nextSendNs = waiting > BURST_BYTES ? atNs : atNs + paceNs;
        }
        boolean windowOpened = consumed() - toldConsumed >= in().capacity() / 4;
        if (windowOwed || isProbed || probeOwed || windowOpened || atNs >= receiveWindow.nakDueNs()) {
            begin(sendWindow.sent(), direction | (probeOwed ? PROBE : 0) | (isProbed ? ANSWER : 0))
                    .gaps((byte) receiveWindow.writeGaps(wire, atNs));
            isUnanswered |= probeOwed;
            windowOwed = false;
            isProbed = false;
            probeOwed = false;
            session.send(wire, socket);
            return true;
        }
        return bytes > 0;
    }

    @Override
    public int send(long position, int maxBytes) {
        if (timedPosition < 0 && position == sendWindow.sent()) {
            timedPosition = position;
            timedSinceNs = nowNs;
        }
        begin(position, direction).gaps((byte) receiveWindow.writeGaps(wire, nowNs));
        int bytes = Math.min(maxBytes, wire.roomWithin(session.datagramBytes()));
        out().get(position, wire.out(), wire.extend(bytes), bytes);
        session.send(wire, socket);
        return bytes;
    }

    /** So much is sent without waiting for the pace. */
    private int runBytes() {
        long bytes = Math.min(
                fullBytes * paceNs / PACE_NS_PER_DATAGRAM, Math.min(out().capacity() / RUNS_PER_WINDOW, BURST_BYTES));
        return (int) Math.max(fullBytes, bytes);
    }

    private PieceEncoder begin(long position, int flags) {
        toldConsumed = consumed();
        return wire.begin(encoder)
                .session(session.id())
                .position(position)
                .received(receiveWindow.received())
                .window(in().capacity() - readable())
                .paceUs((short) paceToAskUs)
                .flags((byte) (flags | (isUnanswered ? UNANSWERED : 0)));
    }
}
