package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeSet;

/** The messages that a {@link SequenceWindow} keeps. Each either waits, or has been resent and is unanswered. */
final class KeptMessages {
    private final NavigableSet<MessageCopy> all = new TreeSet<>(MessageCopy.ORDER);
    private final NavigableSet<MessageCopy> waiting = new TreeSet<>(MessageCopy.ORDER);
    /** In the order of the outbox, and so of the answers. */
    private final Queue<MessageCopy> resent = new ArrayDeque<>(0);

    /** Those of the waiting ones that have never been in the outbox, oldest first. */
    private final SequencedSet<MessageCopy> unsent = new LinkedHashSet<>(0);

    private long bytes;

    boolean isEmpty() {
        return bytes == 0;
    }

    long bytes() {
        return bytes;
    }

    int resentCount() {
        return resent.size();
    }

    boolean isConsistent() {
        return all.size() == waiting.size() + resent.size() && unsent.size() <= waiting.size();
    }

    /** The lowest number, or {@link Long#MAX_VALUE}. */
    long firstSeq() {
        return isEmpty() ? Long.MAX_VALUE : all.first().seq;
    }

    /** Null if none waits. */
    MessageCopy firstWaiting() {
        return waiting.isEmpty() ? null : waiting.first();
    }

    /** Null if there is none. */
    MessageCopy oldestUnsent() {
        return unsent.isEmpty() ? null : unsent.getFirst();
    }

    /** One of those with that number, or null. */
    MessageCopy at(long seq) {
        MessageCopy copy = isEmpty() || seq > all.last().seq ? null : all.ceiling(MessageCopy.before(seq));
        return copy != null && copy.seq == seq ? copy : null;
    }

    boolean isWaiting(MessageCopy copy) {
        return waiting.contains(copy);
    }

    /** Whether that very message is kept, or a kept one needs it to fill its number. */
    boolean needs(MessageCopy copy) {
        return at(copy.seq) != null ? all.contains(copy) : all.higher(copy) != null;
    }

    /** Returns the copy that is now kept of that message, which may be an earlier one. */
    MessageCopy add(MessageCopy copy) {
        if (all.add(copy)) {
            waiting.add(copy);
            bytes += copy.weightBytes();
            return copy;
        }
        MessageCopy earlier = all.ceiling(copy);
        unsent.remove(earlier);
        return earlier;
    }

    void addUnsent(MessageCopy copy) {
        if (!all.contains(copy)) {
            unsent.add(add(copy));
        }
    }

    void onResent(MessageCopy copy) {
        waiting.remove(copy);
        unsent.remove(copy);
        resent.add(copy);
    }

    /** Returns the oldest resent message, which now waits again. */
    MessageCopy onAnswered() {
        waiting.add(resent.element());
        return resent.remove();
    }

    /** It must be waiting. */
    void remove(MessageCopy copy) {
        all.remove(copy);
        waiting.remove(copy);
        unsent.remove(copy);
        bytes -= copy.weightBytes();
    }
}
