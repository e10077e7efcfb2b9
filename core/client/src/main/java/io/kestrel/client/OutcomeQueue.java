package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Tells a publisher's listener its outcomes, in the order of the offers.
 *
 * <p>A refusal frees its number for a new message, which would then precede any later message that is kept for resending. So a refusal is
 * held until all messages behind it are answered. If one of those is kept, or time runs out first, the refused message is kept too, and
 * is reported as {@link Failure#UNSETTLED}.
 */
final class OutcomeQueue {
    private static final long AT_ONCE = Long.MIN_VALUE;

    private static final class Entry {
        long seq;
        long position;
        boolean duplicate;

        /** Null if the message is in the stream. */
        Failure failure;

        /** Null unless this is a refusal that is still held. */
        Content content;

        long dueNs = AT_ONCE;
    }

    private final Publisher publisher;
    private final Publisher.Listener listener;
    private final Queue<Entry> waiting = new ArrayDeque<>(0);

    OutcomeQueue(Publisher publisher, Publisher.Listener listener) {
        this.publisher = publisher;
        this.listener = listener;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** When the oldest outcome must be reported, or {@link Long#MAX_VALUE} if none waits. */
    long dueNs() {
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().dueNs;
    }

    void holdRefusal(long seq, Failure refusal, Content content, long deadlineNs) {
        Entry entry = add(seq, refusal);
        entry.content = content;
        entry.dueNs = deadlineNs;
    }

    /** Reports the outcome now, unless an earlier one waits. {@code failure} is null for a message that is in the stream. */
    void report(long seq, Failure failure, long position, boolean duplicate) {
        if (waiting.isEmpty()) {
            tell(seq, failure, position, duplicate);
        } else {
            Entry entry = add(seq, failure);
            entry.position = position;
            entry.duplicate = duplicate;
        }
    }

    /** All held refusals are decided before any is reported, because the listener may offer a new message. */
    void onAllAnswered() {
        waiting.forEach(this::decide);
    }

    /** Reports the outcomes that wait for nothing any more. */
    void reportDecided() {
        reportDue(AT_ONCE);
    }

    /** Reports also the held refusals whose time has run out, and returns how many outcomes it has reported. */
    int reportDue(long nowNs) {
        int count = 0;
        for (; dueNs() <= nowNs; count++) {
            reportOldest();
        }
        return count;
    }

    /** A refusal that is still held is kept, as the unanswered messages behind it may be. */
    void reportOldest() {
        Entry entry = waiting.remove();
        if (entry.content != null && publisher.state() == Publisher.State.OPEN) {
            publisher.keep(entry.seq, entry.content);
        }
        decide(entry);
        tell(entry.seq, entry.failure, entry.position, entry.duplicate);
    }

    private void decide(Entry entry) {
        if (entry.content != null
                && publisher.state() == Publisher.State.OPEN
                && publisher.resends.needs(entry.seq, entry.content)) {
            publisher.keep(entry.seq, entry.content);
            entry.failure = Failure.UNSETTLED;
        }
        entry.content = null;
        entry.dueNs = AT_ONCE;
    }

    private Entry add(long seq, Failure failure) {
        Entry entry = new Entry();
        entry.seq = seq;
        entry.failure = failure;
        waiting.add(entry);
        return entry;
    }

    private void tell(long seq, Failure failure, long position, boolean duplicate) {
        if (failure == null) {
            listener.onSequenced(seq, position, duplicate);
        } else {
            listener.onFailed(seq, failure);
        }
    }
}
