package io.kestrel.chost;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.log.Budget;
import io.kestrel.transport.Request;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Gives a C gateway's offers to its {@link Publisher}, and decides what the library is told of each. In the ring, the offers before {@code
 * answered} have had their outcomes, those from {@code awaited} to {@code taken} are in flight, and {@code offered} is the end.
 *
 * <p>The library frees an offer at its outcome, so only a final one is passed on. A publisher keeps what it cannot settle yet, but that copy
 * would die with this process. After such an answer, the rest are ignored, and all is offered again from there (go-back-N, with slow start).
 *
 * <p>At an offer's deadline the library tells its caller that the outcome is unknown, as it must even if no relay runs. The Java client's
 * rules then hold. A message under a free number is never refused after that, and stays in the ring until it is in. A lone gateway's retry of
 * a number that is in the stream is given up, so that it holds back no later outcome.
 */
final class Offers implements Publisher.Listener {
    private enum State {
        /** Offers are taken, and outcomes passed on. */
        SENDING,
        /**
         * A refusal has freed a number. The library ignores that if it has just timed the offer out, so only further refusals may follow,
         * which name their offers, until the library has shown which offer is its first.
         */
        REFUSING,
        /** Outcomes are ignored, until none is due and the library has read what it must. */
        GOING_BACK,
        CLOSED
    }

    private static final long GO_BACK_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int OFFERS_PER_POLL = 1024;

    /** The publisher may come to keep a copy of all that is in flight, so that must fit in what a session has reserved, or has borrowed besides. */
    private static final int RESERVED_BYTES = 2 << 20;

    private static final int BORROWED_BYTES = 3 << 19;

    /** What such a copy takes on the heap, beyond the offer's size in the ring. */
    private static final int COPY_OVERHEAD_BYTES = 256;

    /** A retry is given up this part of its timeout early, so that the offers just behind it have their outcomes in time. */
    private static final int EARLY_DIVISOR = 16;

    private static final int OFFER_SEQ = 8;
    private static final int OFFER_TOPIC = 16;
    private static final int OFFER_DEADLINE_NS = 24;
    private static final int OFFER_HEADER_BYTES = 32;
    private static final int OUTCOME_BYTES = 24;
    private static final long NONE = -1;

    private final Region region;
    private final UnsafeBuffer buffer;
    private final Outlet outlet;
    private final Connection connection;
    private final Budget.Loan loan;
    private final boolean isTwin;
    private final long earlyNs;
    /** A library of release 0.3.0 takes every refusal, and does not show its first offer. */
    private final boolean mayIgnoreRefusals;

    private Publisher publisher;
    private State state = State.GOING_BACK;
    private long nowNs;
    private long creditBytes;

    private long answered;
    private long awaited;
    private long taken;
    private long offered;
    private int inFlight;
    /** How many offers may be in flight. */
    private long window = Integer.MAX_VALUE;

    private long goBackDueNs = Long.MIN_VALUE;
    /** No offer is taken until the library has consumed the outlet up to here. */
    private long mustBeRead;
    /** The first offer whose refusal the library may have ignored. */
    private long firstRefused = NONE;
    /** No higher number has a copy that may yet get in, unless it is in flight. */
    private long lastUnsettled;

    Offers(Hello hello, Region region, Outlet outlet, Connection connection, Budget budget) {
        this.loan = budget.newLoan();
        this.region = region;
        this.buffer = region.buffer;
        this.outlet = outlet;
        this.connection = connection;
        this.isTwin = hello.isTwins();
        this.earlyNs = hello.timeoutNs() / EARLY_DIVISOR;
        this.mayIgnoreRefusals = hello.timeoutNs() != 0;
        this.answered = hello.firstOffer();
    }

    /**
     * The publisher's holder has just been put in the outlet. Nothing is sent until the library has saved that. Until then the next relay
     * would get the same token, and no fence would stop what this one had sent.
     */
    void begin(Publisher opened) {
        publisher = opened;
        mustBeRead = outlet.produced();
        showCredit(connection.creditBytes());
    }

    /** Polls the connection too. Returns 0 if nothing moved. */
    int poll(long atNs) {
        nowNs = atNs;
        if (state != State.SENDING && inFlight == 0 && atNs >= goBackDueNs && region.consumed() >= mustBeRead) {
            goBack();
        }
        int work = (state == State.SENDING ? takeOffers() : 0) + connection.poll();
        for (; !isTwin && inFlight > 0 && isDueRetry(awaited); work++) {
            publisher.timeOutOldest(seqAt(awaited));
        }
        // While it goes back, the publisher may still keep copies of offers that are no longer in flight.
        if (inFlight == 0 && areAnswered()) {
            loan.resize(0);
        }
        // As in Java, a grant stands for a cluster that answers in time.
        boolean isOverdue = answered != offered && isPastDeadline(answered);
        showCredit(Math.min(connection.creditBytes(), isOverdue ? Request.FIRST_CREDIT_BYTES : Long.MAX_VALUE));
        return work;
    }

    /** Whether there is nothing to do until an offer goes beyond {@link #end}. */
    boolean areAnswered() {
        return state == State.SENDING && answered == offered;
    }

    long end() {
        return offered;
    }

    /** No further outcome is wanted. */
    void close() {
        state = State.CLOSED;
        loan.resize(0);
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        onOutcome();
        if (state == State.SENDING) {
            answer(Outlet.Kind.SEQUENCED, duplicate ? 1 : 0, position);
        } else if (state == State.REFUSING) {
            state = State.GOING_BACK;
        }
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        onOutcome();
        lastUnsettled = failure.isRefusal() ? lastUnsettled : Math.max(lastUnsettled, seq);
        if (state == State.GOING_BACK || state == State.CLOSED) {
            return;
        }
        boolean freesNumber = failure == Failure.FULL || failure == Failure.AFTER_GAP || failure == Failure.TOO_LONG;
        if (freesNumber && !isPastDeadline(answered)) {
            state = State.REFUSING;
            firstRefused = firstRefused == NONE ? answered : firstRefused;
            answer(Outlet.Kind.REFUSED, Cause.of(failure).code(), answered + 1);
            mustBeRead = outlet.produced();
        } else if (!freesNumber && state == State.SENDING && isFinal(seq, failure)) {
            answer(
                    failure.isRefusal() ? Outlet.Kind.REFUSED : Outlet.Kind.UNKNOWN,
                    Cause.of(failure).code(),
                    0);
        } else {
            state = State.GOING_BACK;
            goBackDueNs = nowNs + GO_BACK_NS;
            window = 1;
        }
    }

    private void goBack() {
        if (firstRefused != NONE && mayIgnoreRefusals) {
            long first = region.firstOffer();
            if (first < firstRefused || first > answered) {
                throw Ending.damaged();
            }
            answered = first;
        }
        firstRefused = NONE;
        offered = taken = awaited = answered;
        state = State.SENDING;
    }

    private int takeOffers() {
        if (taken == offered) {
            offered = region.offered();
            if (Long.compareUnsigned(offered - taken, Region.LARGE_RING_BYTES) > 0) {
                throw Ending.damaged();
            }
        }
        int count = 0;
        while (taken != offered && count < OFFERS_PER_POLL && hasRoomInFlight() && takeOffer()) {
            count++;
        }
        return count;
    }

    private boolean hasRoomInFlight() {
        long bytes = taken - awaited + (long) inFlight * COPY_OVERHEAD_BYTES;
        return inFlight < window
                && (bytes < RESERVED_BYTES || (bytes < RESERVED_BYTES + BORROWED_BYTES && loan.resize(BORROWED_BYTES)));
    }

    /** Returns false if the offer must wait. */
    private boolean takeOffer() {
        int at = offsetOf(taken);
        int length = lengthAt(taken);
        long seq = seqAt(taken);
        if (offerBytes(length) > offered - taken) {
            throw Ending.damaged();
        }
        if (publisher.isTooLong(seq, length)) {
            if (inFlight > 0) {
                return false;
            }
            // Another twin may have got the same bytes in before the version was raised.
            answer(isTwin ? Outlet.Kind.UNKNOWN : Outlet.Kind.REFUSED, Cause.INVALID.code(), 0);
            awaited = answered;
            taken += offerBytes(length);
            return true;
        }
        Publisher.Offer offer =
                publisher.offer(seq, buffer.getLong(at + OFFER_TOPIC), buffer, at + OFFER_HEADER_BYTES, length);
        if (offer == Publisher.Offer.ACCEPTED) {
            inFlight++;
        } else if (offer == Publisher.Offer.SKIPS_AHEAD && inFlight == 0) {
            // It was in the ring when an earlier number was refused, so no wait would get it in.
            answer(seq > lastUnsettled ? Outlet.Kind.REFUSED : Outlet.Kind.UNKNOWN, Cause.AFTER_GAP.code(), 0);
            awaited = answered;
        } else {
            return false;
        }
        taken += offerBytes(length);
        return true;
    }

    private void onOutcome() {
        inFlight--;
        if (state != State.CLOSED) {
            awaited += offerBytes(lengthAt(awaited));
        }
    }

    /** A twin's message must be compared with the stream before a later one gets in, whichever relay sends that. */
    private boolean isFinal(long seq, Failure failure) {
        return switch (failure) {
            case TIMED_OUT -> !isTwin && seq <= publisher.lastSequenced();
            case UNSETTLED, HELD_BACK, NOT_COMPARED, CLOSED -> false;
            case MISSING, SKIPS_AHEAD -> !isTwin;
            default -> true;
        };
    }

    /** @param position a message's in the stream; or for a refusal that the library may ignore, one more than its offer's in the ring */
    private void answer(Outlet.Kind kind, int detail, long position) {
        answered += offerBytes(lengthAt(answered));
        window++;
        int at = outlet.claim(kind, detail, OUTCOME_BYTES);
        buffer.putLong(at + 8, position);
        buffer.putLong(at + 16, publisher.lastSequenced());
    }

    private void showCredit(long bytes) {
        if (bytes != creditBytes) {
            creditBytes = bytes;
            region.setCredit(Math.max(1, bytes));
        }
    }

    private boolean isDueRetry(long offer) {
        return seqAt(offer) <= publisher.lastSequenced() && nowNs >= deadlineAt(offer) - earlyNs;
    }

    private boolean isPastDeadline(long offer) {
        return nowNs >= deadlineAt(offer);
    }

    private long deadlineAt(long offer) {
        return buffer.getLong(offsetOf(offer) + OFFER_DEADLINE_NS);
    }

    private long seqAt(long offer) {
        return buffer.getLong(offsetOf(offer) + OFFER_SEQ);
    }

    private int lengthAt(long offer) {
        int length = buffer.getInt(offsetOf(offer));
        if (length < 1 || length > connection.maxPayloadBytes()) {
            throw Ending.damaged();
        }
        return length;
    }

    private static int offsetOf(long position) {
        return Region.LARGE_RING + (int) (position & (Region.LARGE_RING_BYTES - 1));
    }

    private static int offerBytes(int length) {
        return Region.padded(OFFER_HEADER_BYTES + length);
    }
}
