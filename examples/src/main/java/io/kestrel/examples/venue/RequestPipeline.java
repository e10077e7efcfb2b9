package io.kestrel.examples.venue;

import io.kestrel.client.Gateway;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Publishes one client's requests in order, each once. All that have gathered during one commit share the next. The pipeline waits out any outage,
 * because an order whose outcome is unknown can be neither confirmed nor rejected.
 */
final class RequestPipeline {
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final int MAX_UNSETTLED = 1000;

    private record Request(CompletableFuture<byte[]> bytes, CompletableFuture<Long> position) {}

    private record Attempt(long seq, Request request, CompletableFuture<Outcome> outcome) {}

    private final Gateway gateway;
    private final TroubleNotice notice;
    private final Queue<Request> waiting = new ConcurrentLinkedQueue<>();
    private final Semaphore arrivals = new Semaphore(0);
    private CompletableFuture<Long> latest = CompletableFuture.completedFuture(-1L);

    RequestPipeline(Gateway gateway) {
        this.gateway = gateway;
        this.notice = new TroubleNotice("The publisher of client " + gateway.client());
    }

    /** For any thread. The result gives the request's position once it is in the stream. The bytes may wait for an earlier request's position. */
    synchronized CompletableFuture<Long> add(CompletableFuture<byte[]> bytes) {
        Request request = new Request(bytes, new CompletableFuture<>());
        waiting.add(request);
        arrivals.release();
        latest = request.position;
        return latest;
    }

    /** Completes once all requests so far are in the stream. */
    synchronized CompletableFuture<Long> latest() {
        return latest;
    }

    /** Publishes until the client ID is lost, and then throws. */
    void run() {
        while (true) {
            arrivals.acquireUninterruptibly();
            long seq = gateway.lastSequenced() + 1;
            List<Attempt> attempts = new ArrayList<>();
            for (int left = 1 + arrivals.drainPermits(); left > 0; left--, seq++) {
                Request request = waiting.remove();
                if (!request.bytes.isDone() || attempts.size() == MAX_UNSETTLED) {
                    settle(attempts);
                }
                attempts.add(new Attempt(seq, request, gateway.publishAsync(seq, request.bytes.join())));
            }
            settle(attempts);
        }
    }

    private void settle(List<Attempt> attempts) {
        attempts.forEach(attempt -> attempt.request.position.complete(positionOf(attempt)));
        attempts.clear();
    }

    private long positionOf(Attempt attempt) {
        for (Outcome outcome = attempt.outcome.join();
                ;
                outcome = gateway.publish(attempt.seq, attempt.request.bytes.join())) {
            switch (outcome) {
                case Outcome.Sequenced done -> {
                    notice.update(null);
                    return done.position();
                }
                case Outcome.Refused refused -> notice.update(refused.reason());
                case Outcome.Unknown unknown -> notice.update(unknown.reason());
            }
            if (gateway.hasEnded()) {
                throw new KestrelException("Client " + gateway.client() + " cannot go on after " + outcome + ".");
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }
}
