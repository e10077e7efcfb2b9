package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Tells a publisher's listener its outcomes, in the order of the offers. The queue is empty, and nothing is allocated,
 * unless a message has left the outbox undecided. That happens in two ways, and ends by the message's deadline.
 *
 * <p>A kept message waits for the answer to its resend.
 *
 * <p>A refusal frees its number for a new message, which would then precede any later message that is kept. So a
 * refusal is held until the window has drained. If a later message is kept then, or time runs out first, the refused
 * message is kept too, and is reported as {@link Failure#UNSETTLED}.
 */
final class OutcomeQueue {
    private static final long AT_ONCE = Long.MIN_VALUE;

    /** So many outcomes may wait behind an undecided one before offers are pushed back. */
    private static final int MAX_ENTRIES = 1 << 18;

    /** One offer's outcome. */
    static final class Entry {
        /** Whether no message had been offered under that number before. */
        final boolean isNew;

        private final long seq;
        private long dueNs;
        private long position;
        private boolean duplicate;

        /** Null if the message is in the stream. */
        private Failure failure;

        /** Null unless this is a refusal that is still held. */
        private MessageCopy refused;

        private Entry(long seq, boolean isNew, long deadlineNs) {
            this.seq = seq;
            this.isNew = isNew;
            this.dueNs = deadlineNs;
        }

        boolean isDecided() {
            return dueNs == AT_ONCE;
        }

        /** The first decision stands. */
        void decide(Failure newFailure, long newPosition, boolean isDuplicate) {
            if (!isDecided()) {
                failure = newFailure;
                position = newPosition;
                duplicate = isDuplicate;
                refused = null;
                dueNs = AT_ONCE;
            }
        }
    }

    private final SequenceWindow window;
    private final Publisher.Listener listener;
    private final Queue<Entry> waiting = new ArrayDeque<>(0);
    private boolean hasRefusal;

    /** How many of the publisher's next requests in the outbox have been reported before their deadlines there. */
    private int reportedEarly;

    OutcomeQueue(SequenceWindow window, Publisher.Listener listener) {
        this.window = window;
        this.listener = listener;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** No new message may take a refused one's number while that refusal is stuck behind an undecided outcome. */
    boolean holdsOffersBack() {
        return !waiting.isEmpty() && !waiting.element().isDecided() && (hasRefusal || waiting.size() >= MAX_ENTRIES);
    }

    /** When the oldest outcome must be reported, or {@link Long#MAX_VALUE} if none waits. */
    long dueNs() {
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().dueNs;
    }

    /** Called once for each offer, as it is answered or times out. Returns false if it has had its outcome. */
    boolean claimTurn() {
        boolean isOwed = reportedEarly == 0;
        reportedEarly -= isOwed ? 0 : 1;
        return isOwed;
    }

    /** Reports the outcome now, unless an earlier one waits. {@code failure} is null for a message that is in the stream. */
    void report(long seq, Failure failure, long position, boolean duplicate) {
        if (waiting.isEmpty()) {
            tell(seq, failure, position, duplicate);
        } else {
            add(seq, false, Long.MAX_VALUE).decide(failure, position, duplicate);
        }
    }

    void awaitResend(MessageCopy copy, boolean isNew, long deadlineNs) {
        copy.awaitedBy.removeIf(Entry::isDecided);
        copy.awaitedBy.add(add(copy.seq, isNew, deadlineNs));
    }

    void holdRefusal(MessageCopy copy, Failure refusal, long deadlineNs) {
        Entry entry = add(copy.seq, true, deadlineNs);
        entry.failure = refusal;
        entry.refused = copy;
        hasRefusal = true;
    }

    /** All held refusals are decided before any is reported, because the listener may offer a new message. */
    void onDrained() {
        for (Entry entry : waiting) {
            if (entry.refused != null) {
                decideRefusal(entry, window.needs(entry.refused));
            }
        }
    }

    /** Reports the outcomes that wait for nothing any more. */
    void reportDecided() {
        reportDue(AT_ONCE, null);
    }

    /** Reports also those whose time has run out, with that failure. Returns how many it has reported. */
    int reportDue(long nowNs, Failure timeout) {
        int count = 0;
        for (; dueNs() <= nowNs; count++) {
            reportOldest(timeout);
        }
        return count;
    }

    /** Reports the oldest offer that has had no outcome, and has that number, as if its time had run out. */
    void timeOutOldest(long seq) {
        if (waiting.isEmpty()) {
            reportedEarly++;
            tell(seq, Failure.TIMED_OUT, 0, false);
        } else {
            reportOldest(Failure.TIMED_OUT);
        }
    }

    private void reportOldest(Failure timeout) {
        Entry entry = waiting.remove();
        hasRefusal &= !waiting.isEmpty();
        if (entry.refused != null) {
            // The unanswered messages behind it may yet be kept.
            decideRefusal(entry, !window.keeps(entry.seq) || window.needs(entry.refused));
        }
        entry.decide(timeout, 0, false);
        tell(entry.seq, entry.failure, entry.position, entry.duplicate);
    }

    private void decideRefusal(Entry entry, boolean isNeeded) {
        if (isNeeded && !window.hasEnded()) {
            window.keep(entry.refused);
            entry.failure = Failure.UNSETTLED;
        }
        entry.decide(entry.failure, 0, false);
    }

    private Entry add(long seq, boolean isNew, long deadlineNs) {
        Entry entry = new Entry(seq, isNew, deadlineNs);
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
