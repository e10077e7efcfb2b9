package io.kestrel.client;

import io.kestrel.client.publish.Outbox;
import io.kestrel.client.publish.ResendPace;
import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * One publisher's sequence numbers. It decides what may be sent, and keeps what must be sent again.
 *
 * <p>Numbers through {@code sequenced} are in the stream. The rest through {@code offered} are on their way, and all
 * higher ones are free. Only a twin can have {@code offered < sequenced}. An ordinary message moves those two marks,
 * and nothing else here. Any other message is <i>kept</i>, and then either <i>waits</i> or has been <i>resent</i>:
 *
 * <ul>
 *   <li>Under a free number, it is resent to be appended, before any later message. So a message that was reported as
 *       unknown loses neither its number nor its place.
 *   <li>Under a number in the stream, it is resent to be compared, if it is a twin's or somebody awaits its outcome.
 *   <li>Once the publisher has ended, it is resent to be compared if somebody awaits it, whatever its number. A successor
 *       may have taken any number by then, so only the leader can say that one is free.
 * </ul>
 *
 * <p>No message of a twin may be appended while a lower one is uncompared, so none passes a kept one. Once a leader has
 * turned a message down, the window <i>drains</i>: it sends nothing until all that followed has been answered. {@link
 * #check} has the invariant, and journal/one-window-of-numbers.md the table of transitions.
 */
final class SequenceWindow {
    /** From {@link #admit}: the message must be offered again later. */
    static final int WAIT = -1;

    static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MIN_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(2);
    /** The pause before the next comparison is one part in this many of the time for which none has succeeded. */
    private static final int BACKOFF_DIVISOR = 32;

    private static final long NOT_STALLED = Long.MAX_VALUE;

    /** Beyond this, callers are pushed back. Nothing holds back a twin behind a gap, so that drops its oldest. */
    private static final int MAX_KEPT_BYTES = 4 << 20;

    private static final VarHandle SEQUENCED = ConstantBootstraps.fieldVarHandle(
            MethodHandles.lookup(), "sequenced", VarHandle.class, SequenceWindow.class, long.class);

    final boolean twin;

    /** The highest that a leader has said is in the stream. Any thread may read it. */
    private long sequenced;

    private long offered;
    /** As {@link Publisher#confirmThrough}. It may be newer than an answer that is on its way. */
    private long confirmed;

    /** The first and the last of the unanswered numbers that were sent ahead of a gap; the last is 0 if none is. */
    private long firstAhead;

    private long lastAhead;
    private int unanswered;
    private boolean isDraining;

    /** Null until the publisher has ended. Then it is what a message that no leader will answer is told. */
    private Failure end;

    private boolean comparesAfterEnd;

    private final KeptMessages kept = new KeptMessages();
    /** Whether any message has ever been kept. With many publishers, this saves each offer a cache miss. */
    private boolean hasKept;

    /** Every number between {@link #offered} and this one is kept. It saves {@link #nextSeq} a walk. */
    private long keptRunEnd;

    private final ResendPace appends = new ResendPace();
    private final ResendPace comparisons = new ResendPace();
    private long stalledSinceNs = NOT_STALLED;
    private long gapProbeDueNs = Long.MIN_VALUE;

    SequenceWindow(boolean twin, long lastSequenced) {
        this.twin = twin;
        onReached(lastSequenced);
    }

    /** For any thread. */
    long lastSequenced() {
        return (long) SEQUENCED.getAcquire(this);
    }

    long nextSeq() {
        if (!keepsAny()) {
            return offered + 1;
        }
        long next = Math.max(keptRunEnd, offered + 1);
        for (; kept.at(next) != null; keptRunEnd = next) {
            next++;
        }
        return next;
    }

    boolean isInStream(long seq) {
        return seq <= Math.max(sequenced, confirmed);
    }

    /** Whether this publisher has reached that number, so that another offer of it is a retry. */
    boolean wasOffered(long seq) {
        return seq <= offered;
    }

    boolean isConfirmed(long seq) {
        return seq <= confirmed;
    }

    /** Whether the number before that one is neither in the stream nor on its way. */
    boolean isAhead(long seq) {
        return seq - 1 > offered && !isInStream(seq - 1);
    }

    boolean isDraining() {
        return isDraining;
    }

    boolean awaitsAnswer() {
        return unanswered > 0;
    }

    boolean keepsAny() {
        return hasKept && !kept.isEmpty();
    }

    boolean keeps(long seq) {
        return kept.at(seq) != null;
    }

    boolean hasEnded() {
        return end != null;
    }

    /** Whether the first free number is that of a kept message, which goes before any other. */
    boolean owesNext() {
        return keeps(offered + 1) && !isInStream(offered + 1);
    }

    /** Whether the cluster has just said that it has no room for that message. */
    boolean lacksRoom(long nowNs) {
        return nowNs < appends.pausedUntilNs() && owesNext();
    }

    /** Returns the {@link Outbox}'s flags for that offer, or {@link #WAIT}. If it is added, call {@link #onAdded}. */
    int admit(long seq, long topic, DirectBuffer buffer, int offset, int length, long nowNs) {
        if (seq == offered + 1 && !keepsAny() && lastAhead == 0 && !isDraining && end == null) {
            return Outbox.NEW;
        }
        return admitUnusual(seq, topic, buffer, offset, length, nowNs);
    }

    private int admitUnusual(long seq, long topic, DirectBuffer buffer, int offset, int length, long nowNs) {
        MessageCopy same = kept.at(seq);
        boolean isFree = !isInStream(seq);
        boolean waitsForResend = isFree
                && ((owesNext() && !lacksRoom(nowNs))
                        || (same != null && !same.matches(topic, buffer, offset, length)));
        if (isDraining || waitsForResend || waitsForAhead(seq)) {
            return WAIT;
        }
        int flags = seq > offered && same == null && end == null ? Outbox.NEW : 0;
        if (mustFollowKept(seq)) {
            // A message that can get no prompt answer is taken only to be kept.
            return whyStuck(nowNs) != null && hasRoomToKeep() ? flags | Outbox.SKIPPED : WAIT;
        }
        if (!isFree || end != null) {
            return twin || kept.bytes() <= MAX_KEPT_BYTES ? flags : WAIT;
        }
        // A twin's copies are all the same, so none need keep its place.
        return flags | (seq <= offered && !twin ? Outbox.REPEAT : 0) | flagsIfAhead(seq);
    }

    /** Takes a request that has been put into the outbox with those flags. */
    void onAdded(long seq, int flags) {
        unanswered++;
        if ((flags & Outbox.AHEAD) != 0) {
            firstAhead = lastAhead == 0 ? seq : firstAhead;
            lastAhead = seq;
        } else if ((flags & Outbox.SKIPPED) == 0) {
            // What an ended publisher sends is only compared, and takes no number.
            offered = end == null ? Math.max(offered, seq) : offered;
        } else {
            // The caller goes on, so find out at once whether the gap has been filled.
            gapProbeDueNs = Long.MIN_VALUE;
        }
    }

    /** Whether that request in the outbox would pass a message of this twin that has been turned down since. */
    boolean wouldPassKept(long seq) {
        return twin && isDraining && seq > kept.firstSeq();
    }

    /** What to tell a twin's message that is kept behind one which cannot be sent now. Null if that one can. */
    Failure whyStuck(long nowNs) {
        if (!twin || !keepsAny() || isInStream(kept.firstSeq())) {
            return null;
        }
        if (isAhead(kept.firstSeq())) {
            return Failure.HELD_BACK;
        }
        return nowNs < appends.pausedUntilNs() ? Failure.UNSETTLED : null;
    }

    /**
     * Returns the copy that is now kept for that message. A lone publisher's first copy of a free number has it, until
     * the publisher ends. From then on a copy is only compared, so none may stand in for other bytes.
     */
    MessageCopy keep(MessageCopy copy) {
        hasKept = true;
        MessageCopy first = twin || end != null || isInStream(copy.seq) ? null : kept.at(copy.seq);
        return first != null ? first : kept.add(copy);
    }

    /** For a twin's message that was reported as unknown unsent. The oldest of those go, and count as never offered. */
    void keepUnsent(MessageCopy copy) {
        if (end == null) {
            hasKept = true;
            kept.addUnsent(copy);
        }
        while (kept.bytes() > MAX_KEPT_BYTES && kept.oldestUnsent() != null) {
            drop(kept.oldestUnsent(), Failure.HELD_BACK);
        }
    }

    boolean needs(MessageCopy copy) {
        return kept.needs(copy);
    }

    /** The kept message to resend now, or null. Add it with {@link #flagsToResend}, then call {@link #onResent}. */
    MessageCopy due(long nowNs) {
        MessageCopy first;
        for (Failure why; (first = kept.firstWaiting()) != null && (why = whyNeedless(first)) != null; ) {
            drop(first, why);
        }
        if (first == null || isDraining) {
            return null;
        }
        if (isOnlyCompared(first) && (twin || comparisons.allows(nowNs))) {
            return comparisons.allows(nowNs) ? first : null;
        }
        MessageCopy next = twin ? first : kept.at(offered + 1);
        if (next == null || end != null || waitsForAhead(next.seq) || (twin && comparisons.onTheirWay() > 0)) {
            return null;
        }
        // A twin sends its first now and then, to learn whether the gap before it has been filled.
        boolean isTurn = !isAhead(next.seq) || (isProbing() && nowNs >= gapProbeDueNs);
        return isTurn && appends.allows(nowNs) && kept.isWaiting(next) ? next : null;
    }

    int flagsToResend(MessageCopy copy) {
        return Outbox.RESENT | (isOnlyCompared(copy) ? Outbox.REPEAT : flagsIfAhead(copy.seq));
    }

    /** Whether a resend would be the only one on its way. That one needs no credit. */
    boolean isProbing() {
        return kept.resentCount() == 0;
    }

    void onResent(MessageCopy copy, int flags) {
        kept.onResent(copy);
        paceOf(flags).onSent();
    }

    /** When a pause next ends, or {@link Long#MAX_VALUE}. */
    long dueNs(long nowNs) {
        long dueNs = Math.min(ifAfter(nowNs, appends.pausedUntilNs()), ifAfter(nowNs, comparisons.pausedUntilNs()));
        return Math.min(dueNs, ifAfter(nowNs, gapProbeDueNs));
    }

    /** Returns the message whose resend has been answered. It waits again, unless the answer has settled it. */
    MessageCopy onResendAnswered(int flags, boolean isSettled) {
        MessageCopy copy = kept.onAnswered();
        paceOf(flags).onAnswered(isSettled);
        if (isSettled) {
            stalledSinceNs = NOT_STALLED;
            kept.remove(copy);
        }
        return copy;
    }

    /** A leader has that number, and this publisher's next follows it. */
    void onReached(long seq) {
        offered = Math.max(offered, seq);
        if (seq > sequenced) {
            SEQUENCED.setRelease(this, seq);
        }
    }

    /** A leader has that number. A twin that lags goes on with its own. */
    void onLeaderHas(long seq) {
        long own = offered;
        onReached(seq);
        offered = twin ? own : offered;
    }

    void confirmThrough(long seq) {
        confirmed = Math.max(confirmed, seq);
    }

    void onNoRoom(long nowNs) {
        isDraining = true;
        appends.startOverAt(nowNs + PAUSE_NS);
        if (twin) {
            // There may be no room to shut it out.
            comparisons.startOverAt(nowNs + PAUSE_NS);
        }
    }

    void onGap(long nowNs) {
        isDraining = true;
        gapProbeDueNs = nowNs + PAUSE_NS;
    }

    /**
     * The leader lacks a retry's first copy, at least for now. Exponential backoff, as a cold tier may be down. While messages are
     * kept, only the answer to a resend may put the next resend off, or a steady flow of new retries would do so for ever.
     *
     * @param flags those of the request that was answered
     */
    void onNotCompared(int flags, boolean isLookingUp, long nowNs) {
        isDraining |= twin;
        if (keepsAny() && (flags & Outbox.RESENT) == 0) {
            return;
        }
        stalledSinceNs = keepsAny() ? Math.min(stalledSinceNs, nowNs) : nowNs;
        long pauseNs = Math.clamp((nowNs - stalledSinceNs) / BACKOFF_DIVISOR, MIN_PAUSE_NS, PAUSE_NS);
        comparisons.startOverAt(nowNs + (isLookingUp ? pauseNs : PAUSE_NS));
    }

    /** Takes a request that has left the outbox. Returns whether that has ended the draining. */
    boolean onRemoved(long seq, int flags) {
        lastAhead = (flags & Outbox.AHEAD) != 0 && seq == lastAhead ? 0 : lastAhead;
        boolean hasDrained = --unanswered == 0 && isDraining;
        if (hasDrained) {
            isDraining = false;
            offered = Math.min(offered, Math.max(sequenced, confirmed));
            keptRunEnd = 0;
        }
        check();
        return hasDrained;
    }

    void end(Failure untold, boolean mayCompare) {
        end = untold;
        comparesAfterEnd = mayCompare;
    }

    /** No answer can break this, whatever it says. Only a bug can. */
    private void check() {
        boolean holds = (twin || sequenced <= offered)
                && (unanswered > 0 || (unanswered == 0 && !isDraining && lastAhead == 0))
                && (!keepsAny() || (kept.isConsistent() && kept.resentCount() == resends() && resends() <= unanswered));
        if (!holds) {
            throw new IllegalStateException("A publisher's window of numbers is inconsistent: " + this + ".");
        }
    }

    @Override
    public String toString() {
        return "sequenced %d, offered %d, unanswered %d, resent %d, kept %d bytes"
                .formatted(lastSequenced(), offered, unanswered, resends(), kept.bytes());
    }

    private int resends() {
        return appends.onTheirWay() + comparisons.onTheirWay();
    }

    /**
     * A message that is ahead does not advance {@link #offered}, so no other may take its number until it is answered.
     * Nor may a lone publisher fill the gap, as that message might then get in on being resent.
     */
    private boolean waitsForAhead(long seq) {
        return seq > offered && seq <= lastAhead && (!twin || seq >= firstAhead || isAhead(seq));
    }

    private boolean isOnlyCompared(MessageCopy copy) {
        return end != null || isInStream(copy.seq);
    }

    private int flagsIfAhead(long seq) {
        return !isAhead(seq) ? 0 : Outbox.AHEAD | (seq > nextSeq() ? Outbox.BEYOND_RESENDS : 0);
    }

    /** A message may follow one that has been resent to be appended, since the leader rules on that one first. */
    private boolean mustFollowKept(long seq) {
        return twin
                && end == null
                && seq > kept.firstSeq()
                && (comparisons.onTheirWay() > 0 || (kept.firstWaiting() != null && seq > kept.firstWaiting().seq));
    }

    private boolean hasRoomToKeep() {
        while (kept.bytes() > MAX_KEPT_BYTES && kept.firstWaiting() != null && isAhead(kept.firstSeq())) {
            drop(kept.firstWaiting(), Failure.HELD_BACK);
        }
        return kept.bytes() <= MAX_KEPT_BYTES;
    }

    /** Null if that message is still to be resent. Otherwise, what whoever awaits it is told. */
    private Failure whyNeedless(MessageCopy copy) {
        if (isConfirmed(copy.seq)) {
            return Failure.NOT_COMPARED;
        }
        if (end != null) {
            return comparesAfterEnd && copy.isAwaited() ? null : end;
        }
        return !twin && isInStream(copy.seq) && !copy.isAwaited() ? Failure.NOT_COMPARED : null;
    }

    private void drop(MessageCopy copy, Failure why) {
        copy.awaitedBy.forEach(outcome -> outcome.decide(why, 0, false));
        offered = isInStream(copy.seq) ? Math.max(offered, copy.seq) : offered;
        keptRunEnd = copy.seq > offered && copy.seq < keptRunEnd ? 0 : keptRunEnd;
        kept.remove(copy);
    }

    private static long ifAfter(long nowNs, long timeNs) {
        return timeNs > nowNs ? timeNs : Long.MAX_VALUE;
    }

    private ResendPace paceOf(int flags) {
        return (flags & Outbox.REPEAT) != 0 ? comparisons : appends;
    }
}
