package io.kestrel.client;

import io.kestrel.client.publish.Credit;
import io.kestrel.client.publish.Outbox;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Request;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Turns the leader's answer to a message into its outcome, removes the message from the outbox, and tells its publisher. */
final class MessageSettler {
    private final Outbox outbox;
    private final Ring ring;
    private final Credit credit;
    private final TwinComparisons twins;

    /** The publishers whose {@link OutcomeQueue} holds a refusal, and some whose queue has just emptied. */
    private final Set<Publisher> holding = new LinkedHashSet<>();

    MessageSettler(Outbox outbox, Ring ring, Credit credit, TwinComparisons twins) {
        this.outbox = outbox;
        this.ring = ring;
        this.credit = credit;
        this.twins = twins;
    }

    /** Takes the answer to the oldest request, which is at that place. */
    void settle(Publisher publisher, long at, Answer kind, long value) {
        long seq = Request.seq(ring, at);
        boolean isNew = outbox.has(at, Outbox.NEW);
        boolean reported = outbox.firstWasGivenUp() || outbox.has(at, Outbox.RESENT);
        // Of a twin's messages, only one that was resent can meet its own copy.
        boolean mayBeOwn = !publisher.twin || (kind == Answer.OWN_COPY && !outbox.firstWasSentOnce());
        if (kind == Answer.LOST || publisher.precedesLoss()) {
            publisher.end(Failure.LOST);
        } else if (lastSeqAtMost(publisher, seq, kind, value) < publisher.lastSequenced()) {
            publisher.onRollback();
        }
        boolean isEnd =
                kind == Answer.FENCED || kind == Answer.LOST || kind == Answer.SHUT_OUT || kind == Answer.OPEN_AGAIN;
        boolean isTurnedDown = kind == Answer.GAP || kind == Answer.FULL;
        Failure failure = isEnd || (isTurnedDown && publisher.state() == Publisher.State.LOST)
                ? onEnded(publisher, at, kind, value)
                : failureOf(publisher, at, kind, value);
        if (publisher.twin) {
            twins.onAnswered(publisher, at, kind);
        } else if (failure != null) {
            onFailure(publisher, at, failure, reported);
        }
        if (isTurnedDown) {
            long lastSeq = kind == Answer.GAP ? value : seq - 1;
            publisher.onSequencedThrough(lastSeq);
            if (publisher.twin) {
                publisher.resends.limitAheadOf(lastSeq, publisher.uncompared);
            }
        }
        boolean freesNumber =
                !reported && (failure == Failure.FULL || failure == Failure.AFTER_GAP) && !outbox.has(at, Outbox.AHEAD);
        if (freesNumber) {
            publisher.outcomes.holdRefusal(seq, failure, Content.of(ring, at), outbox.firstDeadlineNs());
            holding.add(publisher);
        }
        publisher.onAnswered(seq, outbox.has(at, Outbox.AHEAD), failure);
        credit.release(Request.payloadBytes(ring, at));
        outbox.removeFirst();
        if (!reported && !freesNumber) {
            publisher.outcomes.report(seq, failure, value, kind != Answer.SEQUENCED && !(isNew && mayBeOwn));
        }
        publisher.outcomes.reportDecided();
    }

    /** When {@link #reportHeld} next has something to report, or {@link Long#MAX_VALUE}. */
    long heldUntilNs() {
        return holding.isEmpty()
                ? Long.MAX_VALUE
                : holding.stream()
                        .mapToLong(publisher -> publisher.outcomes.dueNs())
                        .min()
                        .orElseThrow();
    }

    /** Reports the outcomes that can be held no longer, and returns how many. */
    int reportHeld(long nowNs) {
        if (holding.isEmpty()) {
            return 0;
        }
        int count = 0;
        // A listener may close the connection, which calls this again.
        for (Publisher publisher : List.copyOf(holding)) {
            count += publisher.outcomes.reportDue(nowNs);
        }
        holding.removeIf(publisher -> publisher.outcomes.isEmpty());
        return count;
    }

    /** Ends the publisher of the oldest request, a message, and returns what that message is told. */
    private Failure onEnded(Publisher publisher, long at, Answer kind, long lastSeq) {
        if (publisher.state() != Publisher.State.LOST) {
            Failure why = switch (kind) {
                case SHUT_OUT -> Failure.SHUT_OUT;
                case OPEN_AGAIN -> Failure.OPEN_AGAIN;
                default -> Failure.FENCED;
            };
            publisher.end(why);
            return why;
        }
        boolean isOnlySender = !publisher.twin && outbox.has(at, Outbox.NEW);
        // After a rollback the operator may yet put the latest folders back, and those may have the message.
        return publisher.precedesLoss() && isOnlySender && Request.seq(ring, at) > lastSeq
                ? Failure.LOST
                : Failure.INTERRUPTED;
    }

    /** The highest that the client's last number can have been when the leader gave that answer to that message. */
    private static long lastSeqAtMost(Publisher publisher, long seq, Answer kind, long value) {
        return switch (kind) {
            case GAP, FENCED, SHUT_OUT, OPEN_AGAIN -> value;
            case SEQUENCED -> seq - 1;
            // A twin is also told so if there is no room to shut it out.
            case FULL -> publisher.twin ? Long.MAX_VALUE : seq - 1;
            default -> Long.MAX_VALUE;
        };
    }

    /** What that answer proves of the oldest request, a message. Null if it is in the stream. */
    private Failure failureOf(Publisher publisher, long at, Answer kind, long value) {
        // Only then has the leader seen the one copy that there is.
        boolean onlyCopy = !publisher.twin && outbox.has(at, Outbox.NEW) && outbox.firstWasSentOnce();
        return switch (kind) {
            case SEQUENCED, DUPLICATE, OWN_COPY -> null;
            case EXPIRED -> Failure.EXPIRED;
            case MISSING -> Failure.MISSING;
            case CONFLICT -> publisher.precedesLoss() ? Failure.LOST : Failure.CONFLICT;
            case FULL -> {
                boolean isHeldBack = publisher.twin && Request.isRepeat(ring, at);
                yield onlyCopy ? Failure.FULL : isHeldBack ? Failure.HELD_BACK : Failure.UNSETTLED;
            }
            case GAP -> {
                boolean waitsForRoom = !outbox.has(at, Outbox.BEYOND_RESENDS) && publisher.resends.has(value + 1);
                if (onlyCopy) {
                    yield waitsForRoom ? Failure.FULL : Failure.AFTER_GAP;
                }
                yield outbox.has(at, Outbox.AHEAD) && !waitsForRoom ? Failure.SKIPS_AHEAD : Failure.UNSETTLED;
            }
            default -> throw new IllegalStateException("a message was answered with " + kind);
        };
    }

    /** A lone publisher's message is kept if the caller is told that it may yet get in, unless it skips ahead. */
    private void onFailure(Publisher publisher, long at, Failure failure, boolean reported) {
        boolean isKept = switch (failure) {
            case UNSETTLED -> true;
            case FULL -> reported;
            case AFTER_GAP -> reported && !outbox.has(at, Outbox.AHEAD);
            default -> false;
        };
        if (isKept && !outbox.has(at, Outbox.RESENT)) {
            publisher.keep(Request.seq(ring, at), Content.of(ring, at));
        }
    }
}
