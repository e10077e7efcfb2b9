package io.kestrel.server.ingress;

import java.util.ArrayDeque;
import java.util.function.Predicate;

/**
 * The sessions of one lane that may have something to send, and the order in which they do. Sending is the dearest thing that a lane
 * does, and a datagram costs the same however many requests it answers. So sessions that owe several answers go first, as in Smith's
 * rule, and the lane receives again after a few datagrams. The others are served oldest first, and always get a share of a round.
 * journal/order-of-answers.md has the measurements.
 */
final class FlushQueue<S extends FlushQueue.Entry> {
    static final int MIN_DATAGRAMS_PER_ROUND = 6;
    /**
     * Under overload, receiving comes first. Answers that wait merge, and so get cheaper, whereas datagrams that wait overflow the socket.
     */
    static final int RECEIVED_PER_SENT = 16;

    static final int ANSWERS_TO_GO_FIRST = 3;
    /** A session that owes this many goes before those too. Otherwise its window would fill while a busy lane goes round all the others. */
    static final int URGENT_ANSWERS = 100;
    /** One datagram in this many is kept for the session that has waited longest. */
    private static final int DATAGRAMS_PER_RESERVED = 4;

    /** What the queue notes in each session. */
    static class Entry {
        private boolean isInOrder;
        private boolean isPreferred;
        private boolean isUrgent;
        private int owedAnswers;
    }

    private final Predicate<S> flush;
    private final ArrayDeque<S> inOrder = new ArrayDeque<>();
    /** These are in {@link #inOrder} too. Flushing a session that has nothing to send costs next to nothing. */
    private final ArrayDeque<S> preferred = new ArrayDeque<>();
    /** And so are these. */
    private final ArrayDeque<S> urgent = new ArrayDeque<>();

    /** @param flush sends what a session has, and returns whether that took a datagram. It may add the session again. */
    FlushQueue(Predicate<S> flush) {
        this.flush = flush;
    }

    boolean isEmpty() {
        return inOrder.isEmpty() && preferred.isEmpty() && urgent.isEmpty();
    }

    void add(S session) {
        Entry entry = session;
        if (!entry.isInOrder) {
            entry.isInOrder = true;
            inOrder.add(session);
        }
    }

    /** For a session that has been given the answers to that many more requests. */
    void addWithAnswers(S session, int requests) {
        add(session);
        Entry entry = session;
        entry.owedAnswers += requests;
        if (entry.owedAnswers >= ANSWERS_TO_GO_FIRST && !entry.isPreferred) {
            entry.isPreferred = true;
            preferred.add(session);
        }
        if (entry.owedAnswers >= URGENT_ANSWERS && !entry.isUrgent) {
            entry.isUrgent = true;
            urgent.add(session);
        }
    }

    /**
     * Flushes sessions until a round's datagrams are used up, and returns true if others must wait for the next round.
     *
     * @param received how many datagrams the lane has just taken in; a round grows a little with that
     */
    boolean flushRound(int received) {
        int left = Math.max(MIN_DATAGRAMS_PER_ROUND, received / RECEIVED_PER_SENT);
        int reserved = left / DATAGRAMS_PER_RESERVED;
        while (left > reserved && !urgent.isEmpty()) {
            S session = urgent.remove();
            ((Entry) session).isUrgent = false;
            left -= flushOne(session);
        }
        while (left > reserved && !preferred.isEmpty()) {
            S session = preferred.remove();
            ((Entry) session).isPreferred = false;
            left -= flushOne(session);
        }
        int turns = inOrder.size();
        for (; turns > 0 && left > 0; turns--) {
            S session = inOrder.remove();
            ((Entry) session).isInOrder = false;
            left -= flushOne(session);
        }
        return turns > 0;
    }

    /** Gives every session one flush. */
    void flushAll() {
        flushRound(Integer.MAX_VALUE);
    }

    private int flushOne(S session) {
        ((Entry) session).owedAnswers = 0;
        return flush.test(session) ? 1 : 0;
    }
}
