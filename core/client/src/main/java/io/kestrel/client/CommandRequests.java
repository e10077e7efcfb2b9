package io.kestrel.client;

import io.kestrel.client.publish.Outbox;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Request;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.NanoClock;

/** A connection's requests that belong to no publisher: an operator's commands, and questions. Each has a future for its answer. */
final class CommandRequests {
    private static final int NO_OWNER = -1;

    private final Outbox outbox;
    private final Ring ring;
    private final NanoClock clock;
    private final Grant grant;
    private final long timeoutNs;
    private final Queue<CompletableFuture<Long>> unanswered = new ArrayDeque<>();
    private boolean isClosed;

    CommandRequests(Outbox outbox, Ring ring, NanoClock clock, Grant grant, long timeoutNs) {
        this.outbox = outbox;
        this.ring = ring;
        this.clock = clock;
        this.grant = grant;
        this.timeoutNs = timeoutNs;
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
        CompletableFuture<Long> done = new CompletableFuture<>();
        if (isClosed) {
            done.cancel(false);
            return done;
        }
        RequestTracker.requireRoomForControl(outbox);
        long at = outbox.add(NO_OWNER, 0, 0, clock.nanoTime() + timeoutNs);
        Request.putHeader(ring, at, type, client, seq, 0, 0);
        unanswered.add(done);
        return done;
    }

    /** Takes the answer to the oldest request. */
    void settle(Answer kind, long value) {
        outbox.removeFirst();
        if (kind == Answer.DONE || kind == Answer.HOLDER) {
            unanswered.remove().complete(value);
        } else {
            unanswered
                    .remove()
                    .completeExceptionally(
                            new KestrelException(
                                    "The cluster has no room to record that; run `kestrel key revoke` with --key node.key, which has a reserve."));
        }
    }

    /** Cancels every unanswered request, and any that is made later. */
    void close() {
        isClosed = true;
        unanswered.forEach(done -> done.cancel(false));
    }
}
