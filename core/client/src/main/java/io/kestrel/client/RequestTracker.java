package io.kestrel.client;

import io.kestrel.client.publish.Credit;
import io.kestrel.client.publish.Outbox;
import io.kestrel.log.Frame;
import io.kestrel.log.Ring;
import io.kestrel.log.Topic;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Open;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps a connection's requests in order, from their offer until they are answered or given up. It matches each answer to its request, and
 * leaves the answer's meaning to {@link MessageSettler}, {@link OpenRequests} or {@link CommandRequests}.
 */
final class RequestTracker {
    /** How soon a publisher tries again if the outbox had no room for its opening or its resend. */
    private static final long ATTEND_NS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A leader says again in each round trip that it is looking a retry up. */
    private static final long LOOK_UP_NEWS_NS = TimeUnit.MILLISECONDS.toNanos(500);

    final Outbox outbox;
    final Credit credit;
    final CommandRequests commands;
    final LateAnswers lateAnswers;
    final PublisherTable publishers = new PublisherTable();

    private final Ring ring;
    private final Host host;
    private final Grant grant;
    private final long timeoutNs;
    /** Those that are to ask for their client IDs, keep messages or hold outcomes, and those that have just ended. */
    private final List<Publisher> attended = new ArrayList<>();

    private final MessageSettler messages;
    private final OpenRequests openings;
    private final LongPredicate skips = this::skips;
    private final UnsafeBuffer view = new UnsafeBuffer();

    private long looksUpUntilNs = Long.MIN_VALUE;
    private long opened;

    /** The time of the last poll, which the connection sets. */
    long nowNs;

    RequestTracker(Host host, Grant grant, Connection.Options options, int maxPayloadBytes) {
        this.credit = new Credit(maxPayloadBytes);
        this.host = host;
        this.grant = grant;
        this.timeoutNs = Math.min(options.timeoutNs(), Long.MAX_VALUE / 4);
        this.ring = new Ring(host.memory().allocate(options.outboxBytes()));
        this.outbox = new Outbox(ring);
        // All of the outbox may time out, and no entry is smaller than this.
        this.lateAnswers = new LateAnswers(options.outboxBytes() / Request.bytes(Long.BYTES));
        this.messages = new MessageSettler(outbox, ring, credit, lateAnswers);
        this.commands = new CommandRequests(outbox, ring, host.clock(), grant, timeoutNs);
        this.openings = new OpenRequests(outbox, ring, host.clock(), grant, timeoutNs, publishers, commands);
    }

    static void requireMayPublish(Grant grant, int client) {
        if (client < 0 || !grant.mayPublishAs(client)) {
            throw new KestrelException(
                    "This key may not publish as client " + client + "; make one that may with `kestrel key add`.");
        }
    }

    static void requireRoomForControl(Outbox outbox) {
        if (!outbox.hasRoomForControl()) {
            throw new KestrelException("Too much is unanswered on this connection; poll it, then try again.");
        }
    }

    /** Whether the leader has just said that it is searching its archive for a retry's first copy. */
    boolean awaitsLookUp() {
        return nowNs < looksUpUntilNs;
    }

    long deadlineNs() {
        long dueNs = outbox.firstWasSkipped() ? nowNs : outcomeDueNs();
        for (int i = 0; i < attended.size(); i++) {
            dueNs = Math.min(
                    dueNs, Math.min(nowNs + ATTEND_NS, attended.get(i).window.dueNs(nowNs)));
        }
        return dueNs;
    }

    void open(Publisher publisher) {
        requireMayPublish(grant, publisher.client());
        requireRoomForControl(outbox);
        publisher.token = publisher.opening.tokenFrom(host.random().nextLong());
        publisher.serial = ++opened;
        publishers.add(publisher);
        openings.add(publisher, Open.NO_TICKET);
    }

    /** Returns false if the message must wait. With {@code overdraws}, it needs no credit. */
    boolean offer(
            Publisher owner, long seq, boolean overdraws, long topic, DirectBuffer bytes, int offset, int length) {
        SequenceWindow window = owner.window;
        if (window.wasOffered(seq)
                && !lateAnswers.isEmpty()
                && lateAnswers.has(owner.serial, MessageCopy.of(seq, topic, bytes, offset, length))) {
            // The retry only takes its turn among the outcomes, by when its first copy has been answered.
            return !window.isDraining() && add(owner, seq, Outbox.SKIPPED, false, topic, bytes, offset, length) >= 0;
        }
        int flags = window.admit(seq, topic, bytes, offset, length, nowNs);
        long at = flags == SequenceWindow.WAIT ? -1 : add(owner, seq, flags, overdraws, topic, bytes, offset, length);
        if (at >= 0 && (flags & Outbox.SKIPPED) != 0) {
            window.keep(MessageCopy.of(ring, at));
            attendTo(owner);
        }
        return at >= 0;
    }

    void attendTo(Publisher publisher) {
        if (!publisher.isAttended) {
            publisher.isAttended = true;
            attended.add(publisher);
        }
    }

    /** Lets each attended publisher send what it owes, and forgets those that have ended. */
    void attend() {
        if (attended.isEmpty()) {
            return;
        }
        boolean isAnySpent = false;
        for (int i = 0; i < attended.size(); i++) {
            Publisher publisher = attended.get(i);
            publisher.isAttended = !sendOwed(publisher);
            isAnySpent |= publisher.isSpent();
        }
        attended.removeIf(publisher -> !publisher.isAttended);
        if (isAnySpent) {
            publishers.removeSpent();
        }
    }

    void onNewLeader() {
        publishers.all.forEach(publisher -> publisher.opening.voidTicket(ring));
        publishers.all.forEach(Publisher::endIfTimeRequestIsLost);
    }

    void relaxCut(long roundTripNs) {
        credit.relaxCut(outbox.isEmpty() ? 0 : waitedNs() - roundTripNs, nowNs);
    }

    void endAll(Failure why) {
        publishers.all.forEach(publisher -> publisher.end(why));
    }

    void resendAll() {
        outbox.resendAll();
    }

    int sendInto(Pipe pipe) {
        return outbox.sendInto(pipe, skips, !attended.isEmpty() || awaitsLookUp());
    }

    /** How long the oldest request has waited, if it has been sent and the next answer is its own. */
    long waitedNs() {
        return outbox.awaitsAnswer() && !outbox.firstWasSkipped()
                ? nowNs - (outbox.firstDeadlineNs() - timeoutNs)
                : Long.MAX_VALUE;
    }

    void onAnswer(Answer kind, int count, long value) {
        looksUpUntilNs = kind == Answer.LOOKING_UP ? nowNs + LOOK_UP_NEWS_NS : looksUpUntilNs;
        long position = value;
        for (int i = 0; i < count; i++) {
            settleSkipped();
            if (!outbox.awaitsAnswer()) {
                return;
            }
            long at = outbox.first();
            int type = Request.type(ring, at);
            if (Request.isMessage(type)) {
                int frameBytes = Frame.bytes(Request.payloadBytes(ring, at));
                messages.settle(ownerOf(at), kind, position, nowNs);
                position += kind.isPositioned() ? frameBytes : 0;
            } else if (type == Request.OPEN) {
                openings.settle(ownerOf(at), at, kind, value);
            } else {
                commands.settle(kind, value);
            }
        }
    }

    /** The leader has ended the attempt at the oldest request. */
    void onAgain() {
        settleSkipped();
        if (!outbox.awaitsAnswer() || !Request.isMessage(Request.type(ring, outbox.first()))) {
            outbox.startSlowly();
        }
    }

    /** Reports what needs no answer: the requests that were passed over, and those whose time has run out. */
    int expire() {
        int count = settleSkipped() + giveUpBefore(nowNs, Failure.TIMED_OUT);
        credit.setOverdue(outbox.firstWasGivenUp());
        return count;
    }

    /** No poll follows, so it reports every outcome before it throws what a listener threw first. */
    void close() {
        endAll(Failure.CLOSED);
        commands.close();
        try {
            giveUpBefore(Long.MAX_VALUE - 1, Failure.CLOSED);
        } catch (Throwable first) {
            while (outcomeDueNs() < Long.MAX_VALUE) {
                try {
                    giveUpBefore(Long.MAX_VALUE - 1, Failure.CLOSED);
                } catch (Throwable later) {
                    // A listener that throws for every outcome would add one for each message.
                    if (first.getSuppressed().length == 0 && !later.equals(first)) {
                        first.addSuppressed(later);
                    }
                }
            }
            throw first;
        }
    }

    private Publisher ownerOf(long request) {
        return publishers.get(outbox.owner(request));
    }

    /** Returns where the request is, or -1 if the credit or the outbox has no room for it. */
    private long add(
            Publisher owner,
            long seq,
            int flags,
            boolean overdraws,
            long topic,
            DirectBuffer bytes,
            int offset,
            int length) {
        long addedNs = host.clock().nanoTime();
        int payloadBytes = Topic.bytes(topic) + length;
        boolean isUnpaid = (flags & Outbox.SKIPPED) != 0;
        if (isUnpaid) {
            if (payloadBytes > outbox.roomBytes()) {
                return -1;
            }
        } else if (overdraws && payloadBytes <= outbox.roomBytes()) {
            credit.overdraw(owner.share, payloadBytes);
        } else if (!credit.tryAcquire(owner.share, payloadBytes, outbox.roomBytes(), addedNs)) {
            return -1;
        }
        if (owner.window.hasEnded()) {
            publishers.add(owner);
            attendTo(owner);
        }
        long at = outbox.add(owner.key, flags | (isUnpaid ? Outbox.UNPAID : 0), payloadBytes, addedNs + timeoutNs);
        int type = topic == Topic.NONE ? Request.MESSAGE : Request.TOPIC_MESSAGE;
        Request.putHeader(ring, at, type, owner.client(), seq, owner.token, payloadBytes);
        if (topic != Topic.NONE) {
            ring.putLong(at + Request.HEADER_BYTES, topic);
        }
        ring.put(at + Request.HEADER_BYTES + Topic.bytes(topic), bytes, offset, length);
        if ((flags & Outbox.REPEAT) != 0) {
            Request.markRepeat(ring, at);
        }
        owner.window.onAdded(seq, flags);
        return at;
    }

    /** Returns whether the publisher needs no further attention. */
    private boolean sendOwed(Publisher publisher) {
        SequenceWindow window = publisher.window;
        if (!publisher.opening.isAsking && publisher.wantsToOpen(nowNs)) {
            if (!outbox.hasRoomForControl()) {
                return false;
            }
            openings.add(publisher, Open.NO_TICKET);
        }
        if (publisher.state() != Publisher.State.OPEN && !window.hasEnded()) {
            return true;
        }
        for (MessageCopy copy; (copy = window.due(nowNs)) != null; ) {
            int flags = window.flagsToResend(copy);
            view.wrap(copy.bytes);
            if (add(publisher, copy.seq, flags, window.isProbing(), copy.topic, view, 0, copy.bytes.length) < 0) {
                break;
            }
            window.onResent(copy, flags);
        }
        return window.hasEnded() ? publisher.isSpent() : !window.keepsAny() && publisher.outcomes.isEmpty();
    }

    /**
     * Whether to pass a request over. One that has timed out, or that its twin has confirmed, is not worth a look-up.
     * One that would pass an uncompared message of its twin is kept instead, at once, so that none passes it in turn.
     */
    private boolean skips(long at) {
        if (!Request.isMessage(Request.type(ring, at))) {
            return false;
        }
        SequenceWindow window = ownerOf(at).window;
        long seq = Request.seq(ring, at);
        if (window.wouldPassKept(seq)) {
            window.keep(MessageCopy.of(ring, at));
            return true;
        }
        boolean isUnawaited = outbox.wasGivenUp(at) && !window.twin && !window.hasEnded();
        return window.isConfirmed(seq) ? awaitsLookUp() : isUnawaited && window.isInStream(seq);
    }

    private int settleSkipped() {
        int count = 0;
        for (; outbox.firstWasSkipped(); count++) {
            messages.settleSkipped(ownerOf(outbox.first()), nowNs);
        }
        return count;
    }

    private long outcomeDueNs() {
        long dueNs = outbox.deadlineNs();
        for (int i = 0; i < attended.size(); i++) {
            dueNs = Math.min(dueNs, attended.get(i).outcomes.dueNs());
        }
        return dueNs;
    }

    /** A listener may close the connection, which calls this again. */
    private int giveUpBefore(long untilNs, Failure failure) {
        int count = 0;
        for (int i = 0; i < attended.size(); i++) {
            count += attended.get(i).outcomes.reportDue(untilNs, failure);
        }
        for (; outbox.deadlineNs() <= untilNs; count++) {
            long at = outbox.giveUp();
            boolean isOffer = Request.isMessage(Request.type(ring, at)) && (outbox.flags(at) & Outbox.RESENT) == 0;
            if (isOffer && ownerOf(at).outcomes.claimTurn()) {
                if (failure == Failure.TIMED_OUT) {
                    lateAnswers.add(ownerOf(at).serial, MessageCopy.of(ring, at), LateAnswers.NONE);
                }
                ownerOf(at).outcomes.report(Request.seq(ring, at), failure, 0, false);
            }
        }
        return count;
    }
}
