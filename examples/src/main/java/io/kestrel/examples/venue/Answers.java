package io.kestrel.examples.venue;

import io.kestrel.log.From;
import io.kestrel.outputs.OutputReader;
import io.kestrel.outputs.OutputView;
import io.kestrel.service.ServiceRunner;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What the demo's gateways know of their orders. The results come from the log, or one commit sooner from a copy of the engine that runs beside the
 * gateways. This code is the same for both.
 */
final class Answers implements AutoCloseable {
    /** Give this to a copy, with {@link ServiceRunner.Builder#handOutputsTo}. */
    final OutputReader reader;

    private final CompletableFuture<Void> thread;
    /** The open quantity of each resting order. */
    private final Map<Long, Long> resting = new HashMap<>();

    private volatile boolean isClosed;
    private volatile long confirmed;
    private long early;
    private long answeredPosition;

    Answers(ServiceRunner.Builder engine) {
        this.reader = new OutputReader(engine.setup(), From.START);
        this.thread =
                CompletableFuture.runAsync(this::follow, Thread.ofPlatform().name("answers")::start);
    }

    /** Whether the order at that position is known to be filled or cancelled, so that it needs no cancel. */
    synchronized boolean isDone(long order) {
        return order <= answeredPosition && !resting.containsKey(order);
    }

    /** How many results came before the log had them. */
    synchronized long early() {
        return early;
    }

    /** How many results have been taken, and are in the log with the same bytes. */
    long confirmed() {
        return confirmed;
    }

    /** Throws if the log has contradicted a result, or cannot be read. */
    void requireSound() {
        if (thread.isCompletedExceptionally() && thread.exceptionNow() instanceof RuntimeException failure) {
            throw failure;
        }
    }

    @Override
    public void close() {
        isClosed = true;
        thread.exceptionally(_ -> null).join();
        reader.close();
    }

    private void follow() {
        while (!isClosed) {
            if (reader.poll(this::take) == 0) {
                reader.await();
            }
            confirmed = reader.lastLogged();
        }
    }

    private synchronized void take(OutputView output) {
        early += output.isEarly() ? 1 : 0;
        answeredPosition = output.isLast() ? output.inputPosition() : answeredPosition;
        if (output.topic() == Engine.MARKET_TOPIC) {
            Result result = Result.parse(new String(output.bytes(), StandardCharsets.US_ASCII));
            if (result.kind() == Result.Kind.RESTED) {
                resting.put(result.order(), result.quantity());
            } else {
                resting.computeIfPresent(
                        result.order(), (_, open) -> open == result.quantity() ? null : open - result.quantity());
            }
        }
    }
}
