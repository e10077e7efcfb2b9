package io.kestrel.server.ingress;

import io.kestrel.log.Ring;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Holds what arrives while the commit window is full, until the backlog has stood long enough to count as overload. Envelopes
 * leave oldest first, which makes the longest wait as short as it can be. As with the sparse flows of fq_codel, a session that
 * has sent very little goes ahead of the others, and may use the window's reserve. It belongs to the sequencer's thread.
 */
final class BurstQueue implements EnvelopeQueue {
    private static final long LIGHT = Long.MIN_VALUE;

    private final Queue<SessionQueue> sessions = new PriorityQueue<>(Comparator.comparingLong(it -> it.burstRank));

    @Override
    public boolean isEmpty() {
        return sessions.isEmpty();
    }

    @Override
    public void add(SessionQueue session, Ring from, long envelope, long nowNs) {
        if (session.isEmpty()) {
            boolean isLight = session.tryOvertake(Envelope.bytes(from, envelope), nowNs);
            session.burstRank = isLight ? LIGHT : Envelope.forwardedNs(from, envelope);
            session.isInBurst = true;
            sessions.add(session);
        }
        session.add(from, envelope);
    }

    @Override
    public SessionQueue next(double reserveUsed) {
        SessionQueue session = sessions.peek();
        return session != null && reserveUsed < (session.burstRank == LIGHT ? 1 : 0) ? session : null;
    }

    @Override
    public void onServed(long nowNs) {
        SessionQueue session = sessions.remove();
        session.dropOldest();
        session.isInBurst = !session.isEmpty();
        if (session.isInBurst) {
            session.burstRank = Envelope.forwardedNs(session.ring(), session.head());
            sessions.add(session);
        }
    }

    /** Hands every waiting session over. Their envelopes stay where they are. */
    void moveTo(FairQueue fairQueue, long nowNs) {
        while (!sessions.isEmpty()) {
            SessionQueue session = sessions.remove();
            session.isInBurst = false;
            fairQueue.adopt(session, nowNs);
        }
    }

    @Override
    public void evict(SessionQueue session) {
        if (sessions.remove(session)) {
            session.dropAll();
        }
    }

    @Override
    public void close() {
        sessions.forEach(SessionQueue::dropAll);
    }
}
