package io.kestrel.client;

import io.kestrel.client.publish.Credit;
import io.kestrel.client.publish.FenceRequest;
import io.kestrel.client.publish.Outbox;
import io.kestrel.log.Frame;
import io.kestrel.log.Ring;
import io.kestrel.log.Topic;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Host;
import io.kestrel.transport.Open;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns a connection's offers into requests, and the leader's answers into outcomes. */
final class RequestTracker {
    private static final int NO_OWNER = -1;
    private static final long ATTEND_NS = ResendQueue.PAUSE_NS / 4;
    private static final String TABLE_FULL = "the cluster has no room for another client ID; use one that it knows";
    private static final String ONLY_RESERVE_LEFT = TABLE_FULL + ", or try a key for at most "
            + Grant.MAX_NARROW_CLIENTS + " IDs, for which it keeps a reserve";
    private static final String ARCHIVE_FULL =
            "the cluster has no room to hand the client ID over; ask the operator to free space, then try again";
    private static final String NOTHING_TO_RESUME =
            "nobody has this client ID, and the cluster has no record of a publisher to resume, as when a revocation has"
                    + " freed an unused ID, or it has lost part of the stream; unless another publisher is to have it, open it anew with the client ID";

    final Outbox outbox;
    final Credit credit;
    private final Ring ring;
    private final Host host;
    private final Grant grant;
    private final long timeoutNs;
    final List<Publisher> publishers = new ArrayList<>();
    /** Those that have something to send of their own accord: a request to open, or their {@link ResendQueue}. */
    private final Set<Publisher> attended = new LinkedHashSet<>();

    private final Queue<CompletableFuture<Long>> commands = new ArrayDeque<>();
    private final LongPredicate skipIfInStream = this::skipIfInStream;

    /** Every publisher before this index is a twin or has ended. */
    private int firstLive;

    RequestTracker(Host host, Grant grant, Connection.Options options, int maxPayloadBytes) {
        this.credit = new Credit(maxPayloadBytes);
        this.host = host;
        this.grant = grant;
        this.timeoutNs = Math.min(options.timeoutNs(), Long.MAX_VALUE / 4);
        this.ring = new Ring(host.memory().allocate(options.outboxBytes()));
        this.outbox = new Outbox(ring);
    }

    static void requireMayPublish(Grant grant, int client) {
        if (client < 0 || !grant.mayPublishAs(client)) {
            throw new KestrelException(
                    "This key may not publish as client " + client + "; make one that may with `kestrel key add`.");
        }
    }

    boolean isEmpty() {
        return outbox.isEmpty();
    }

    /** The client ID of the oldest publisher that has not ended. Twins do not count, as they live side by side. */
    int firstGateway() {
        for (; firstLive < publishers.size(); firstLive++) {
            Publisher publisher = publishers.get(firstLive);
            if (!publisher.twin && publisher.endedBy().isEmpty()) {
                return publisher.client();
            }
        }
        return Handshake.NO_GATEWAY;
    }

    long deadlineNs(long nowNs) {
        return Math.min(outbox.deadlineNs(), attended.isEmpty() ? Long.MAX_VALUE : nowNs + ATTEND_NS);
    }

    Publisher open(
            Connection connection, int client, boolean twin, FenceRequest fenceRequest, Publisher.Listener listener) {
        requireMayPublish(grant, client);
        requireRoomForControl();
        Publisher publisher = new Publisher(connection, publishers.size(), client, twin, fenceRequest, listener);
        publisher.token = fenceRequest.tokenFrom(host.random().nextLong());
        publishers.add(publisher);
        addOpen(publisher, Open.NO_TICKET);
        return publisher;
    }

    CompletableFuture<Void> command(int type, int client, long seq) {
        if (grant.role() != Grant.Role.ADMIN) {
            throw new KestrelException("This needs an admin key; pass the operator's with --key.");
        }
        CompletableFuture<Void> done = new CompletableFuture<>();
        // Unlike thenAccept, this passes a cancellation or an exception on as it is.
        var _ = ask(type, client, seq)
                .handle((_, failure) -> failure == null ? done.complete(null) : done.completeExceptionally(failure));
        return done;
    }

    /** Sends a request that belongs to no publisher, and returns the value of its answer. */
    CompletableFuture<Long> ask(int type, int client, long seq) {
        requireRoomForControl();
        long at = outbox.add(NO_OWNER, 0, 0, host.clock().nanoTime() + timeoutNs);
        Request.putHeader(ring, at, type, client, seq, 0, 0);
        CompletableFuture<Long> done = new CompletableFuture<>();
        commands.add(done);
        return done;
    }

    /** With {@code overdraws}, only the outbox's room can keep the message out. */
    boolean add(
            Publisher owner,
            long seq,
            int flags,
            boolean overdraws,
            long topic,
            DirectBuffer buffer,
            int offset,
            int length) {
        long nowNs = host.clock().nanoTime();
        int payloadBytes = Topic.bytes(topic) + length;
        if (overdraws && payloadBytes <= outbox.roomBytes()) {
            credit.overdraw(owner.share, payloadBytes);
        } else if (!credit.tryAcquire(owner.share, payloadBytes, outbox.roomBytes(), nowNs)) {
            return false;
        }
        long at = outbox.add(owner.index, flags, payloadBytes, nowNs + timeoutNs);
        int type = topic == Topic.NONE ? Request.MESSAGE : Request.TOPIC_MESSAGE;
        Request.putHeader(ring, at, type, owner.client(), seq, owner.token, payloadBytes);
        if (topic != Topic.NONE) {
            ring.putLong(at + Request.HEADER_BYTES, topic);
        }
        ring.put(at + Request.HEADER_BYTES + Topic.bytes(topic), buffer, offset, length);
        if (owner.isOnItsWay(seq)) {
            Request.markRepeat(ring, at);
        } else if (seq > owner.uncompared.first()) {
            holdBack(owner, at);
        } else {
            dropFromUncompared(owner, at);
        }
        return true;
    }

    void attendTo(Publisher publisher) {
        attended.add(publisher);
    }

    void attend(long nowNs) {
        if (!attended.isEmpty()) {
            attended.removeIf(publisher -> attend(publisher, nowNs));
        }
    }

    void onNewLeader() {
        publishers.forEach(publisher -> publisher.opening.onNewLeader(ring));
    }

    void endAll(Failure why) {
        publishers.forEach(publisher -> publisher.end(why));
    }

    int sendInto(Pipe pipe) {
        int count = 0;
        do {
            count += outbox.sendInto(pipe, skipIfInStream);
        } while (removeSkipped());
        return count;
    }

    /** How long the oldest request has waited, if it has been sent. */
    long waitedNs(long nowNs) {
        return outbox.awaitsAnswer() ? nowNs - (outbox.firstDeadlineNs() - timeoutNs) : Long.MAX_VALUE;
    }

    void onAnswer(Answer kind, int count, long value) {
        long position = value;
        for (int i = 0; i < count && outbox.awaitsAnswer(); i++) {
            long at = outbox.first();
            int type = Request.type(ring, at);
            if (Request.isMessage(type)) {
                int frameBytes = Frame.bytes(Request.payloadBytes(ring, at));
                settleMessage(at, kind, position);
                position += kind.isPositioned() ? frameBytes : 0;
            } else if (type == Request.OPEN) {
                settleOpen(at, kind, value);
            } else {
                settleCommand(kind, value);
            }
            removeSkipped();
        }
    }

    /** The leader is looking the oldest request up. If that is a message, it has said how far its client has got. */
    void onLookUp(long lastSeq) {
        outbox.awaitLookUp();
        if (outbox.awaitsAnswer() && Request.isMessage(Request.type(ring, outbox.first()))) {
            Publisher publisher = publishers.get(outbox.owner(outbox.first()));
            publisher.onLeaderHas(lastSeq);
            // A twin's probe has started the look-up, and need not hold up the connection until that is done.
            if (publisher.uncompared.isStalled()
                    && outbox.has(outbox.first(), Outbox.RESENT)
                    && !outbox.firstWasGivenUp()) {
                outbox.giveUp();
            }
        }
        giveUpConfirmed();
    }

    private void giveUpConfirmed() {
        while (outbox.firstAwaited() >= 0 && isConfirmed(outbox.firstAwaited())) {
            giveUpFirst(Failure.NOT_COMPARED);
        }
    }

    private boolean isConfirmed(long at) {
        return Request.isMessage(Request.type(ring, at))
                && Request.seq(ring, at) <= publishers.get(outbox.owner(at)).confirmedThrough;
    }

    int expire(long nowNs) {
        return giveUpBefore(nowNs, Failure.TIMED_OUT);
    }

    /** No poll follows, so it reports every outcome before it throws what a listener threw first. */
    void close() {
        endAll(Failure.CLOSED);
        commands.forEach(done -> done.cancel(false));
        try {
            giveUpBefore(Long.MAX_VALUE - 1, Failure.CLOSED);
        } catch (Throwable first) {
            while (outbox.deadlineNs() < Long.MAX_VALUE) {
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

    /** Returns whether the publisher has nothing more to send of its own accord. */
    private boolean attend(Publisher publisher, long nowNs) {
        if (!publisher.opening.isAsking && publisher.wantsToOpen(nowNs)) {
            if (!outbox.hasRoomForControl()) {
                return false;
            }
            addOpen(publisher, Open.NO_TICKET);
        }
        publisher.resends.update(publisher, nowNs);
        for (Map.Entry<Long, Content> due; (due = nextResend(publisher, nowNs)) != null; ) {
            UnsafeBuffer bytes = new UnsafeBuffer(due.getValue().bytes);
            if (!publisher.enqueue(
                    due.getKey(), Outbox.RESENT, true, due.getValue().topic, bytes, 0, bytes.capacity())) {
                break;
            }
        }
        return publisher.resends.isEmpty() && publisher.uncompared.isEmpty();
    }

    private static Map.Entry<Long, Content> nextResend(Publisher publisher, long nowNs) {
        Map.Entry<Long, Content> forComparison = publisher.uncompared.due(publisher, nowNs);
        return forComparison != null ? forComparison : publisher.resends.due(publisher, nowNs);
    }

    /**
     * A message that has timed out is not sent if its number is in the stream, as nobody waits for its answer. Sending it would
     * hold up all behind it for a look-up in the archive, which may be why it timed out. A twin's must still be compared,
     * so that one goes to the back of the queue.
     */
    private boolean skipIfInStream(long at) {
        if (!Request.isMessage(Request.type(ring, at))) {
            return false;
        }
        Publisher publisher = publishers.get(outbox.owner(at));
        boolean skips = publisher.isInStream(Request.seq(ring, at));
        if (skips && publisher.twin && !isConfirmed(at)) {
            keepForComparison(publisher, at);
            publisher.uncompared.onStalled(host.clock().nanoTime());
        }
        return skips;
    }

    /** Notes that a twin's message was not compared, and sees to it that its later ones are only compared when they are next sent. */
    private void keepForComparison(Publisher twin, long at) {
        if (twin.state() != Publisher.State.OPEN) {
            return;
        }
        long seq = Request.seq(ring, at);
        if (!Request.isRepeat(ring, at)) {
            for (long later = outbox.after(at); later >= 0; later = outbox.after(later)) {
                if (outbox.owner(later) == twin.index && Request.seq(ring, later) > seq) {
                    holdBack(twin, later);
                }
            }
        }
        Content content = Content.of(ring, at);
        twin.uncompared.add(seq, content, false);
        twin.keep(seq, content);
    }

    private void holdBack(Publisher twin, long at) {
        Request.markRepeat(ring, at);
        twin.uncompared.add(Request.seq(ring, at), Content.of(ring, at), true);
    }

    private void dropFromUncompared(Publisher publisher, long at) {
        if (!publisher.uncompared.isEmpty()) {
            publisher.uncompared.remove(Request.seq(ring, at), Content.of(ring, at));
        }
    }

    private boolean removeSkipped() {
        boolean any = false;
        for (; outbox.firstWasSkipped(); any = true) {
            long at = outbox.first();
            publishers.get(outbox.owner(at)).onAnswered(Request.seq(ring, at), outbox.has(at, Outbox.AHEAD), null);
            credit.release(Request.payloadBytes(ring, at));
            outbox.removeFirst();
        }
        return any;
    }

    private void settleMessage(long at, Answer kind, long value) {
        Publisher publisher = publishers.get(outbox.owner(at));
        long seq = Request.seq(ring, at);
        boolean isNew = outbox.has(at, Outbox.NEW);
        boolean reported = outbox.firstWasGivenUp() || outbox.has(at, Outbox.RESENT);
        // Of a twin's messages, only one that was resent can meet its own copy.
        boolean mayBeOwn = !publisher.twin || (kind == Answer.OWN_COPY && !outbox.firstWasSentOnce());
        if (kind == Answer.LOST || publisher.precedesLoss()) {
            publisher.end(Failure.LOST);
        }
        boolean isEnd =
                kind == Answer.FENCED || kind == Answer.LOST || kind == Answer.SHUT_OUT || kind == Answer.OPEN_AGAIN;
        Failure failure = isEnd ? onEnded(publisher, at, kind, value) : failureOf(publisher, at, kind, value);
        if (publisher.twin) {
            onTwinAnswered(publisher, at, kind);
        } else if (failure != null) {
            onFailure(publisher, at, failure, reported);
        }
        if (kind == Answer.GAP || kind == Answer.FULL) {
            long lastSeq = kind == Answer.GAP ? value : seq - 1;
            publisher.onSequencedThrough(lastSeq);
            if (publisher.twin) {
                publisher.resends.limitAheadOf(lastSeq, publisher.uncompared);
            }
        }
        publisher.onAnswered(seq, outbox.has(at, Outbox.AHEAD), failure);
        credit.release(Request.payloadBytes(ring, at));
        outbox.removeFirst();
        if (reported) {
            return;
        }
        if (failure == null) {
            publisher.listener.onSequenced(seq, value, kind != Answer.SEQUENCED && !(isNew && mayBeOwn));
        } else {
            publisher.listener.onFailed(seq, failure);
        }
    }

    private void onTwinAnswered(Publisher twin, long at, Answer kind) {
        long seq = Request.seq(ring, at);
        if (kind == Answer.CONFLICT) {
            twin.end(Failure.SHUT_OUT);
        } else if (kind == Answer.GAP || kind == Answer.FULL || kind == Answer.MISSING) {
            keepForComparison(twin, at);
            if (kind == Answer.MISSING || twin.isInStream(seq)) {
                twin.uncompared.onStalled(host.clock().nanoTime());
            }
        } else {
            dropFromUncompared(twin, at);
            twin.uncompared.onCompared(seq);
        }
    }

    /** Ends the publisher of the oldest request, a message, and returns what that message is told. */
    private Failure onEnded(Publisher publisher, long at, Answer kind, long lastSeq) {
        publisher.lastSeqAtDenial = lastSeq;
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
        return isOnlySender && Request.seq(ring, at) > lastSeq ? Failure.LOST : Failure.INTERRUPTED;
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
                boolean waitsForRoom =
                        !publisher.twin && !outbox.has(at, Outbox.BEYOND_RESENDS) && publisher.resends.has(value + 1);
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

    private void settleOpen(long at, Answer kind, long value) {
        Publisher publisher = publishers.get(outbox.owner(at));
        long ticket = Request.seq(ring, at);
        int generation = Open.generation(ticket) + 1;
        boolean wasResent = !outbox.firstWasSentOnce();
        outbox.removeFirst();
        publisher.opening.onAnswer(kind, ticket, value, wasResent);
        if (kind == Answer.RACED && publisher.opening.isOvertaken(value)) {
            publisher.end(publisher.opening.mayBeOwnFence(value) ? Failure.OPEN_AGAIN : Failure.FENCED);
        } else if (kind == Answer.RACED && publisher.wantsToOpen(host.clock().nanoTime())) {
            addOpen(publisher, value);
            return;
        }
        publisher.opening.isAsking = false;
        switch (kind) {
            case RACED -> {}
            case OPENED -> publisher.onOpened(value, generation);
            case FENCED -> {
                // Nobody has an ID whose next fence is its first.
                if (generation == 1 && publisher.opening.resumes()) {
                    publisher.end(Failure.OPEN_AGAIN, NOTHING_TO_RESUME);
                } else {
                    publisher.end(Failure.FENCED, publisher.whyFenced());
                }
            }
            case OPEN_AGAIN -> publisher.end(Failure.OPEN_AGAIN);
            case LOST -> publisher.end(Failure.LOST);
            case GAP -> publisher.onOpeningRefused(publisher.whySkipsAhead(value));
            case FULL -> publisher.onOpeningRefused(ARCHIVE_FULL);
            default -> publisher.onOpeningRefused(grant.isNarrow() ? TABLE_FULL : ONLY_RESERVE_LEFT);
        }
    }

    private void settleCommand(Answer kind, long value) {
        outbox.removeFirst();
        if (kind == Answer.DONE || kind == Answer.HOLDER) {
            commands.remove().complete(value);
        } else {
            commands.remove()
                    .completeExceptionally(
                            new KestrelException(
                                    "The cluster has no room to record that; run `kestrel key revoke` with --key node.key, which has a reserve."));
        }
    }

    private void requireRoomForControl() {
        if (!outbox.hasRoomForControl()) {
            throw new KestrelException("Too much is unanswered on this connection; poll it, then try again.");
        }
    }

    private void addOpen(Publisher publisher, long ticket) {
        long nowNs = host.clock().nanoTime();
        publisher.onTicket(ticket, nowNs);
        // Any positive token asks for a twin's, which the leader makes from the generation.
        long token = publisher.twin ? 1 : publisher.token;
        long at = outbox.add(publisher.index, 0, Open.PAYLOAD_BYTES, nowNs + timeoutNs);
        Request.putHeader(ring, at, Request.OPEN, publisher.client(), ticket, token, Open.PAYLOAD_BYTES);
        publisher.opening.putTerms(ring, at, grant.isNarrow(), nowNs);
    }

    private int giveUpBefore(long nowNs, Failure failure) {
        int count = 0;
        for (; outbox.deadlineNs() <= nowNs; count++) {
            giveUpFirst(failure);
        }
        return count;
    }

    private void giveUpFirst(Failure failure) {
        long at = outbox.giveUp();
        if (Request.isMessage(Request.type(ring, at)) && !outbox.has(at, Outbox.RESENT)) {
            publishers.get(outbox.owner(at)).listener.onFailed(Request.seq(ring, at), failure);
        }
    }
}
