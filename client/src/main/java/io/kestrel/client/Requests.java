package io.kestrel.client;

import io.kestrel.client.publish.Credit;
import io.kestrel.log.Frame;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;

/** Turns a connection's offers into requests, and the leader's answers into outcomes. */
final class Requests {
    private static final int NO_OWNER = -1;

    final Outbox outbox;
    final Credit credit;
    private final Ring ring;
    private final Host host;
    private final Grant grant;
    private final long timeoutNs;
    private final List<Publisher> publishers = new ArrayList<>();
    private final Queue<CompletableFuture<Void>> commands = new ArrayDeque<>();
    private final LongPredicate isNeedless = this::isNeedless;

    Requests(Host host, Grant grant, Connection.Options options, int maxPayloadBytes) {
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

    long deadlineNs() {
        return outbox.deadlineNs();
    }

    Publisher open(Connection connection, int client, boolean twin, Publisher.Listener listener) {
        requireMayPublish(grant, client);
        long token = twin ? Request.TWIN_TOKEN : host.random().nextLong() | Long.MIN_VALUE;
        Publisher publisher = new Publisher(connection, publishers.size(), client, token, listener);
        addControl(publisher.index, Request.OPEN, client, 0, token);
        publishers.add(publisher);
        return publisher;
    }

    CompletableFuture<Void> command(int type, int client, long seq) {
        if (grant.role() != Grant.Role.ADMIN) {
            throw new KestrelException("This needs an admin key; pass the operator's with --key.");
        }
        addControl(NO_OWNER, type, client, seq, 0);
        CompletableFuture<Void> done = new CompletableFuture<>();
        commands.add(done);
        return done;
    }

    /** With {@code overdraws}, only the outbox's room can keep the message out. */
    boolean add(
            Publisher owner, long seq, boolean isNew, boolean overdraws, DirectBuffer buffer, int offset, int length) {
        long nowNs = host.clock().nanoTime();
        if (overdraws && length <= outbox.roomBytes()) {
            credit.overdraw(owner.share, length);
        } else if (!credit.tryAcquire(owner.share, length, outbox.roomBytes(), nowNs)) {
            return false;
        }
        long at = outbox.add(owner.index, isNew, length, nowNs + timeoutNs);
        Request.putHeader(ring, at, Request.MESSAGE, owner.client(), seq, owner.token, length);
        ring.put(at + Request.HEADER_BYTES, buffer, offset, length);
        return true;
    }

    int sendInto(Pipe pipe) {
        int count = 0;
        do {
            count += outbox.sendInto(pipe, isNeedless);
        } while (removeSkipped());
        return count;
    }

    void onAnswer(Answer kind, int count, long value) {
        long position = value;
        for (int i = 0; i < count && outbox.awaitsAnswer(); i++) {
            long at = outbox.first();
            int type = Request.type(ring, at);
            if (type == Request.MESSAGE) {
                int frameBytes = Frame.bytes(Request.payloadBytes(ring, at));
                settleMessage(at, kind, position);
                position += kind == Answer.SEQUENCED || kind == Answer.DUPLICATE ? frameBytes : 0;
            } else if (type == Request.OPEN) {
                settleOpen(publishers.get(outbox.owner(at)), kind, value);
            } else {
                settleCommand(kind);
            }
            removeSkipped();
        }
    }

    /** The leader is looking the oldest request up. If that is a message, it has said how far its client has got. */
    void onLookUp(long lastSeq) {
        outbox.awaitLookUp();
        if (outbox.awaitsAnswer() && Request.type(ring, outbox.first()) == Request.MESSAGE) {
            publishers.get(outbox.owner(outbox.first())).onLeaderHas(lastSeq);
        }
    }

    int expire(long nowNs) {
        return giveUpBefore(nowNs, Failure.TIMED_OUT);
    }

    void close() {
        publishers.forEach(publisher -> publisher.end(Publisher.State.CLOSED));
        giveUpBefore(Long.MAX_VALUE - 1, Failure.CLOSED);
        commands.forEach(done -> done.cancel(false));
    }

    /**
     * A retry that has timed out can change nothing if its number is in the stream, and nobody waits for its answer.
     * Sending it would only hold up all behind it for a look-up in the archive, which may be why it timed out.
     */
    private boolean isNeedless(long at) {
        return Request.type(ring, at) == Request.MESSAGE
                && publishers.get(outbox.owner(at)).isInStream(Request.seq(ring, at));
    }

    private boolean removeSkipped() {
        boolean any = false;
        for (; outbox.firstWasSkipped(); any = true) {
            long at = outbox.first();
            publishers.get(outbox.owner(at)).onAnswered(Request.seq(ring, at), null);
            credit.release(Request.payloadBytes(ring, at));
            outbox.removeFirst();
        }
        return any;
    }

    private void settleMessage(long at, Answer kind, long value) {
        Publisher publisher = publishers.get(outbox.owner(at));
        long seq = Request.seq(ring, at);
        boolean isNew = outbox.isNew(at);
        boolean reported = outbox.firstWasGivenUp();
        // Only then has the leader seen the one copy that there is.
        boolean onlyCopy = isNew && outbox.firstWasSentOnce();
        credit.release(Request.payloadBytes(ring, at));
        outbox.removeFirst();
        Failure failure = switch (kind) {
            case SEQUENCED, DUPLICATE, EXPIRED -> null;
            case CONFLICT -> Failure.CONFLICT;
            case FENCED -> Failure.FENCED;
            case FULL -> onlyCopy ? Failure.FULL : Failure.UNSETTLED;
            case GAP -> onlyCopy ? Failure.AFTER_GAP : Failure.UNSETTLED;
            default -> throw new IllegalStateException("a message was answered with " + kind);
        };
        boolean namesLastSeq = kind == Answer.GAP || kind == Answer.FENCED;
        if (namesLastSeq && seq > value && publisher.isInStream(value + 1)) {
            failure = Failure.LOST;
            publisher.end(Publisher.State.LOST);
        } else if (failure == Failure.FENCED) {
            publisher.end(Publisher.State.FENCED);
        }
        publisher.onAnswered(seq, failure);
        if (reported) {
            return;
        }
        if (failure == null) {
            boolean duplicate = kind != Answer.SEQUENCED && !isNew;
            publisher.listener.onSequenced(seq, kind == Answer.EXPIRED ? Publisher.EXPIRED : value, duplicate);
        } else {
            publisher.listener.onFailed(seq, failure);
        }
    }

    /** Naming the fence that it replaces keeps a dead process's delayed request from fencing its successor. */
    private void settleOpen(Publisher publisher, Answer kind, long value) {
        outbox.removeFirst();
        switch (kind) {
            case OPENED -> publisher.onOpened(value);
            case RACED -> addControl(publisher.index, Request.OPEN, publisher.client(), value, publisher.token);
            default -> publisher.end(Publisher.State.REFUSED);
        }
    }

    private void settleCommand(Answer kind) {
        outbox.removeFirst();
        if (kind == Answer.DONE) {
            commands.remove().complete(null);
        } else {
            commands.remove()
                    .completeExceptionally(
                            new KestrelException(
                                    "The cluster has no room to record that; run `kestrel key revoke` with --key node.key, which has a reserve."));
        }
    }

    private void addControl(int owner, int type, int client, long seq, long token) {
        if (!outbox.hasRoomForControl()) {
            throw new KestrelException("Too much is unanswered on this connection; poll it, then try again.");
        }
        long at = outbox.add(owner, false, 0, host.clock().nanoTime() + timeoutNs);
        Request.putHeader(ring, at, type, client, seq, token, 0);
    }

    private int giveUpBefore(long nowNs, Failure failure) {
        int count = 0;
        for (; outbox.deadlineNs() <= nowNs; count++) {
            long at = outbox.giveUp();
            if (Request.type(ring, at) == Request.MESSAGE) {
                publishers.get(outbox.owner(at)).listener.onFailed(Request.seq(ring, at), failure);
            }
        }
        return count;
    }
}
