package io.kestrel.client;

import io.kestrel.client.publish.Credit;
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
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps a connection's requests in order, from their offer until they are answered or given up. It matches each answer to its request, and
 * leaves the answer's meaning to {@link MessageSettler}, {@link OpenRequests} or {@link CommandRequests}.
 */
final class RequestTracker {

    private static final long ATTEND_NS = ResendQueue.PAUSE_NS / 4;

    final Outbox outbox;
    final Credit credit;
    final CommandRequests commands;
    private final Ring ring;
    private final Host host;
    private final Grant grant;
    private final long timeoutNs;
    final List<Publisher> publishers = new ArrayList<>();
    /** Those that have something to send of their own accord: a request to open, or their {@link ResendQueue}. */
    private final Set<Publisher> attended = new LinkedHashSet<>();

    private final TwinComparisons twins;
    private final MessageSettler messages;
    private final OpenRequests openings;
    private final LastNumberQueries queries = new LastNumberQueries();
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
        this.twins = new TwinComparisons(outbox, ring, host.clock());
        this.messages = new MessageSettler(outbox, ring, credit, twins);
        this.openings = new OpenRequests(outbox, ring, host.clock(), grant, timeoutNs);
        this.commands = new CommandRequests(outbox, ring, host.clock(), grant, timeoutNs);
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
        return Math.min(outcomeDueNs(), attended.isEmpty() ? Long.MAX_VALUE : nowNs + ATTEND_NS);
    }

    Publisher open(
            Connection connection, int client, boolean twin, FenceRequest fenceRequest, Publisher.Listener listener) {
        requireMayPublish(grant, client);
        requireRoomForControl(outbox);
        Publisher publisher = new Publisher(connection, publishers.size(), client, twin, fenceRequest, listener);
        publisher.token = fenceRequest.tokenFrom(host.random().nextLong());
        publishers.add(publisher);
        openings.add(publisher, Open.NO_TICKET);
        return publisher;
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
        } else {
            twins.onAdded(owner, at, seq);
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
        publishers.forEach(Publisher::endIfTimeRequestIsLost);
    }

    void relaxCut(long roundTripNs, long nowNs) {
        credit.relaxCut(outbox.isEmpty() ? 0 : waitedNs(nowNs) - roundTripNs, nowNs);
    }

    void endAll(Failure why) {
        publishers.forEach(publisher -> publisher.end(why));
    }

    void resendAll() {
        queries.resendAll();
        outbox.resendAll();
    }

    int sendInto(Pipe pipe) {
        int count = queries.sendInto(pipe);
        if (queries.hasUnsent()) {
            return count;
        }
        do {
            count += outbox.sendInto(pipe, skipIfInStream);
        } while (removeSkipped());
        return count;
    }

    /** How long the oldest request has waited, if it has been sent and the next answer is its own. */
    long waitedNs(long nowNs) {
        return outbox.awaitsAnswer() && !queries.awaitsAnswer()
                ? nowNs - (outbox.firstDeadlineNs() - timeoutNs)
                : Long.MAX_VALUE;
    }

    void onAnswer(Answer kind, int count, long value) {
        long position = value;
        for (int i = queries.onAnswer(kind, count, value); i < count && outbox.awaitsAnswer(); i++) {
            long at = outbox.first();
            int type = Request.type(ring, at);
            if (Request.isMessage(type)) {
                int frameBytes = Frame.bytes(Request.payloadBytes(ring, at));
                messages.settle(publishers.get(outbox.owner(at)), at, kind, position);
                position += kind.isPositioned() ? frameBytes : 0;
            } else if (type == Request.OPEN) {
                openings.settle(publishers.get(outbox.owner(at)), at, kind, value);
            } else {
                commands.settle(kind, value);
            }
            removeSkipped();
        }
    }

    /** The leader is looking the oldest request up. If that is a message, it has said how far its client has got. Returns whether it is a retry. */
    boolean onLookUp(long lastSeq) {
        outbox.awaitLookUp();
        boolean isRetry = false;
        if (outbox.awaitsAnswer() && Request.isMessage(Request.type(ring, outbox.first()))) {
            Publisher publisher = publishers.get(outbox.owner(outbox.first()));
            long seq = Request.seq(ring, outbox.first());
            isRetry = seq <= lastSeq;
            // This message's answer was lost, and so probably were other publishers'. Each would take a round trip to
            // find out.
            if (isRetry && !publisher.twin && outbox.firstWasGivenUp() && !publisher.isInStream(seq)) {
                queries.askFor(publishers);
            }
            publisher.onLeaderHas(lastSeq);
            // A twin's probe has started the look-up, and need not hold up the connection until that is done.
            if (publisher.uncompared.isStalled()
                    && outbox.has(outbox.first(), Outbox.RESENT)
                    && !outbox.firstWasGivenUp()) {
                outbox.giveUp();
            }
        }
        giveUpConfirmed();
        return isRetry;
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

    /** Returns whether the publisher has nothing more to send of its own accord. */
    private boolean attend(Publisher publisher, long nowNs) {
        if (!publisher.opening.isAsking && publisher.wantsToOpen(nowNs)) {
            if (!outbox.hasRoomForControl()) {
                return false;
            }
            openings.add(publisher, Open.NO_TICKET);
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
            twins.keepForComparison(publisher, at);
            publisher.uncompared.onStalled(host.clock().nanoTime());
        }
        return skips;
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

    static void requireRoomForControl(Outbox outbox) {
        if (!outbox.hasRoomForControl()) {
            throw new KestrelException("Too much is unanswered on this connection; poll it, then try again.");
        }
    }

    private long outcomeDueNs() {
        return Math.min(outbox.deadlineNs(), messages.heldUntilNs());
    }

    private int giveUpBefore(long nowNs, Failure failure) {
        int count = messages.reportHeld(nowNs);
        for (; outbox.deadlineNs() <= nowNs; count++) {
            giveUpFirst(failure);
        }
        return count;
    }

    private void giveUpFirst(Failure failure) {
        long at = outbox.giveUp();
        if (Request.isMessage(Request.type(ring, at)) && !outbox.has(at, Outbox.RESENT)) {
            publishers.get(outbox.owner(at)).outcomes.report(Request.seq(ring, at), failure, 0, false);
        }
    }
}
