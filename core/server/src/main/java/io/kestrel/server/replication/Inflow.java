package io.kestrel.server.replication;

import io.kestrel.log.Ring;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReplicateDecoder;

/**
 * One leader's log on its way into a follower's term buffers. The consensus thread owns it, and a {@link SecondReceiver} may add to it.
 *
 * <p>The buffers still have one writer at a time. Bytes are stored under a lock, only beyond what has been received, and only in
 * room that the consensus thread has reserved. Once {@link #close} returns, nothing more is stored, whatever the second receiver was doing.
 */
final class Inflow {
    private final Ring ring;
    /** Also the lock, which guards the next three fields too. It is never held during a call to the kernel or the cipher. */
    private final ReceiveWindow window = new ReceiveWindow();

    private boolean isOpen;
    private long reservedEnd;
    private long highestCommit;

    // As of the last publish, so that the consensus thread can poll without the lock.
    private volatile long received;
    private volatile long nakDueNs = Long.MAX_VALUE;
    private volatile long commit;

    Inflow(Ring ring) {
        this.ring = ring;
    }

    /** Forgets what has come, and takes bytes from that position on. */
    void openAt(long position) {
        synchronized (window) {
            isOpen = true;
            reservedEnd = position;
            window.restartAt(position);
            publish();
        }
    }

    /** Before anything else may write to the term buffers. */
    void close() {
        synchronized (window) {
            openAt(window.received());
            isOpen = false;
        }
    }

    /** The term buffers are reserved that far, so the second receiver may store bytes up to there. */
    void onReserved(long end) {
        synchronized (window) {
            reservedEnd = Math.max(reservedEnd, end);
        }
    }

    void setRoundTrip(long roundTripNs) {
        synchronized (window) {
            window.setRoundTrip(roundTripNs);
        }
    }

    /** For the second receiver: as the other {@code accept}, within what is reserved. */
    void accept(ReplicateDecoder data, Wire wire, long nowNs) {
        synchronized (window) {
            accept(data, wire, reservedEnd, nowNs);
        }
    }

    /** Takes an authentic datagram of this leader and epoch, whose bytes are next in the wire. Those before the limit must be reserved. */
    void accept(ReplicateDecoder data, Wire wire, long limit, long nowNs) {
        synchronized (window) {
            highestCommit = Math.max(highestCommit, data.commit());
            if (isOpen && wire.restBytes() == 0) {
                window.onSent(Math.min(data.position(), limit), nowNs);
            } else if (isOpen) {
                window.accept(data.position(), wire.in(), wire.restOffset(), wire.restBytes(), ring, limit, nowNs);
            }
        }
    }

    void writeGaps(Wire wire, long nowNs) {
        if (nowNs >= nakDueNs) {
            synchronized (window) {
                window.writeGaps(wire, nowNs);
                publish();
            }
        }
    }

    /** Shows the consensus thread what has been accepted. */
    void publish() {
        synchronized (window) {
            received = window.received();
            nakDueNs = window.nakDueNs();
            commit = highestCommit;
        }
    }

    /** Everything before this is in the term buffers. */
    long received() {
        return received;
    }

    long nakDueNs() {
        return nakDueNs;
    }

    /** The highest commit position that a datagram has brought. */
    long commit() {
        return commit;
    }
}
