package io.kestrel.client;

import io.kestrel.client.publish.Credit;
import io.kestrel.client.publish.Outbox;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Request;

/**
 * Takes the answer to the outbox's oldest request, a message. It tells the publisher's {@link SequenceWindow} what that
 * proves, removes the request, and only then reports the outcome, as the listener may offer or throw.
 */
record MessageSettler(Outbox outbox, Ring ring, Credit credit, LateAnswers lateAnswers) {
    void settle(Publisher publisher, Answer kind, long value, long nowNs) {
        long at = outbox.first();
        long seq = Request.seq(ring, at);
        int flags = outbox.flags(at);
        boolean isOwed = (flags & Outbox.RESENT) == 0 && !outbox.firstWasGivenUp() && publisher.outcomes.claimTurn();
        if (isOwed && kind == Answer.SEQUENCED && seq > publisher.lastSequenced() && !publisher.precedesLoss()) {
            publisher.window.onReached(seq);
            removeFirst(publisher, seq, flags);
            publisher.outcomes.report(seq, null, value, false);
        } else {
            settleUnusual(publisher, isOwed, kind, value, nowNs);
        }
        publisher.outcomes.reportDecided();
    }

    /** @param isOwed whether the request is an offer that has had no outcome */
    private void settleUnusual(Publisher publisher, boolean isOwed, Answer kind, long value, long nowNs) {
        long at = outbox.first();
        long seq = Request.seq(ring, at);
        int flags = outbox.flags(at);
        SequenceWindow window = publisher.window;
        Failure failure = judge(publisher, seq, flags, kind, value, nowNs);
        boolean isUndecided = kind == Answer.LOOKING_UP && failure == null;
        boolean freesNumber = isOwed
                && (failure == Failure.FULL || failure == Failure.AFTER_GAP || failure == Failure.TOO_LONG)
                && !isAhead(flags);
        boolean isKept = kind == Answer.LOOKING_UP || (failure != null && isKept(window, flags, kind, failure, isOwed));
        boolean isLate = !isOwed && failure == null && !isUndecided;

        MessageCopy copy = null;
        if ((flags & Outbox.RESENT) != 0) {
            copy = window.onResendAnswered(flags, !isKept);
            isLate &= !copy.isAwaited();
            for (OutcomeQueue.Entry outcome : copy.awaitedBy) {
                if (!isUndecided) {
                    outcome.decide(failure, value, isDuplicate(window, outcome.isNew, kind));
                }
            }
        } else if (isKept || isLate || freesNumber) {
            copy = isKept ? window.keep(MessageCopy.of(ring, at)) : MessageCopy.of(ring, at);
        }
        if (isLate) {
            lateAnswers.add(publisher.serial, copy, value);
        } else if (isOwed && isUndecided) {
            publisher.outcomes.awaitResend(copy, (flags & Outbox.NEW) != 0, outbox.firstDeadlineNs());
        } else if (freesNumber) {
            publisher.outcomes.holdRefusal(copy, failure, outbox.firstDeadlineNs());
        }
        if (copy != null) {
            publisher.attend();
        }
        removeFirst(publisher, seq, flags);
        if (isOwed && !isUndecided && !freesNumber) {
            publisher.outcomes.report(seq, failure, value, isDuplicate(window, (flags & Outbox.NEW) != 0, kind));
        }
    }

    private void removeFirst(Publisher publisher, long seq, int flags) {
        if ((flags & Outbox.UNPAID) == 0) {
            credit.release(Request.payloadBytes(ring, outbox.first()));
        }
        outbox.removeFirst();
        if (publisher.window.onRemoved(seq, flags)) {
            publisher.outcomes.onDrained();
        }
    }

    /** A request that was passed over is a duplicate by a late answer, or else is kept like one that is looked up. */
    void settleSkipped(Publisher publisher, long nowNs) {
        long position = lateAnswers.take(publisher.serial, MessageCopy.of(ring, outbox.first()));
        if (position == LateAnswers.NONE || publisher.precedesLoss() || publisher.state() == Publisher.State.LOST) {
            settle(publisher, Answer.LOOKING_UP, 0, nowNs);
        } else {
            settle(publisher, Answer.DUPLICATE, position, nowNs);
        }
    }

    /** Acts on what the answer says of the publisher, and returns the message's failure, or null if it has none. */
    private Failure judge(Publisher publisher, long seq, int flags, Answer kind, long value, long nowNs) {
        SequenceWindow window = publisher.window;
        if (kind == Answer.LOST || publisher.precedesLoss()) {
            publisher.end(Failure.LOST);
        } else if (lastSeqAtMost(window, seq, kind, value) < window.lastSequenced()) {
            publisher.onRollback();
        }
        if (kind.isPositioned()) {
            window.onReached(seq);
            return null;
        }
        return switch (kind) {
            case LOOKING_UP -> onNotRuled(window, seq, flags, value, nowNs);
            case EXPIRED, MISSING, CONFLICT -> onNumberTaken(publisher, seq, flags, kind, nowNs);
            case GAP, FULL ->
                publisher.state() == Publisher.State.LOST
                        ? Failure.INTERRUPTED
                        : onTurnedDown(window, seq, flags, kind, value, nowNs);
            case FENCED, LOST, SHUT_OUT, OPEN_AGAIN -> onEnded(publisher, seq, flags, kind, value);
            default -> throw new IllegalStateException("a message was answered with " + kind);
        };
    }

    /** The highest that the client's last number can have been when the leader gave that answer to that message. */
    private static long lastSeqAtMost(SequenceWindow window, long seq, Answer kind, long value) {
        return switch (kind) {
            case GAP, FENCED, SHUT_OUT, OPEN_AGAIN -> value;
            case SEQUENCED -> seq - 1;
            // A twin is also told so if there is no room to shut it out.
            case FULL -> window.twin ? Long.MAX_VALUE : seq - 1;
            default -> Long.MAX_VALUE;
        };
    }

    /** The message is being looked up, or was passed over. It has a failure only if it is not worth waiting for. */
    private static Failure onNotRuled(SequenceWindow window, long seq, int flags, long lastSeq, long nowNs) {
        if ((flags & Outbox.SKIPPED) == 0) {
            // To a publisher that has ended, later numbers may be a successor's.
            window.onLeaderHas(window.hasEnded() ? seq : lastSeq);
            window.onNotCompared(flags, true, nowNs);
        }
        if (window.isConfirmed(seq)) {
            return Failure.NOT_COMPARED;
        }
        if (window.isInStream(seq) || window.hasEnded()) {
            return null;
        }
        return window.twin ? window.whyStuck(nowNs) : Failure.UNSETTLED;
    }

    private static Failure onNumberTaken(Publisher publisher, long seq, int flags, Answer kind, long nowNs) {
        publisher.window.onReached(seq);
        if (kind == Answer.MISSING) {
            publisher.window.onNotCompared(flags, false, nowNs);
            return Failure.MISSING;
        }
        if (kind == Answer.CONFLICT && publisher.window.twin) {
            publisher.end(Failure.SHUT_OUT);
        }
        return kind == Answer.EXPIRED ? Failure.EXPIRED : publisher.precedesLoss() ? Failure.LOST : Failure.CONFLICT;
    }

    private Failure onTurnedDown(SequenceWindow window, long seq, int flags, Answer kind, long value, long nowNs) {
        if (kind == Answer.FULL && value != 0) {
            // The cluster's version never goes back, so no leader will take another copy either.
            window.onReached(seq - 1);
            window.onGap(nowNs);
            return Failure.TOO_LONG;
        }
        // Only then has the leader seen the one copy that there is.
        boolean isOnlyCopy = !window.twin && (flags & Outbox.NEW) != 0 && outbox.firstWasSentOnce();
        if (kind == Answer.FULL) {
            window.onReached(seq - 1);
            window.onNoRoom(nowNs);
            return isOnlyCopy ? Failure.FULL : Failure.UNSETTLED;
        }
        window.onReached(value);
        window.onGap(nowNs);
        boolean waitsForRoom = (flags & Outbox.BEYOND_RESENDS) == 0 && window.keeps(value + 1);
        if (isOnlyCopy) {
            return waitsForRoom ? Failure.FULL : Failure.AFTER_GAP;
        }
        return isAhead(flags) && !waitsForRoom ? Failure.SKIPS_AHEAD : Failure.UNSETTLED;
    }

    private static Failure onEnded(Publisher publisher, long seq, int flags, Answer kind, long lastSeq) {
        if (publisher.state() != Publisher.State.LOST) {
            Failure why = switch (kind) {
                case SHUT_OUT -> Failure.SHUT_OUT;
                case OPEN_AGAIN -> Failure.OPEN_AGAIN;
                // A twin that is shut out asks without a token, and is then answered like anyone who holds nothing.
                default -> publisher.endedBy().filter(Failure.SHUT_OUT::equals).orElse(Failure.FENCED);
            };
            publisher.end(why);
            return why;
        }
        // After a rollback the operator may yet put the latest folders back, and those may have the message.
        boolean isOnlySender = !publisher.window.twin && (flags & Outbox.NEW) != 0;
        return publisher.precedesLoss() && isOnlySender && seq > lastSeq ? Failure.LOST : Failure.INTERRUPTED;
    }

    /**
     * A twin's message is kept until it has been compared. A lone publisher's is kept if its caller is told that it may
     * yet get in, unless it skips ahead.
     */
    private static boolean isKept(SequenceWindow window, int flags, Answer kind, Failure failure, boolean isOwed) {
        if (window.twin) {
            return kind == Answer.GAP || kind == Answer.FULL || kind == Answer.MISSING;
        }
        return failure == Failure.UNSETTLED
                || (!isOwed && (failure == Failure.FULL || (failure == Failure.AFTER_GAP && !isAhead(flags))));
    }

    /** A new message that is resent meets its own copy. Only the leader knows which twin's that is. */
    private static boolean isDuplicate(SequenceWindow window, boolean isNew, Answer kind) {
        return kind != Answer.SEQUENCED && !(isNew && (!window.twin || kind == Answer.OWN_COPY));
    }

    private static boolean isAhead(int flags) {
        return (flags & Outbox.AHEAD) != 0;
    }
}
