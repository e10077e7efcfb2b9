package io.kestrel.chaos.clients;

import io.kestrel.client.Event;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Filter;
import io.kestrel.outputs.OutputReader;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceRunner;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The service of a chaos run. Its state is a hash of every call of a handler so far, and each output carries that. So a message, event or timer that is
 * missed, repeated or moved changes all later outputs.
 */
public final class HashingService implements Service {
    public static final int CLIENT = 900;

    static final int INPUT_TOPIC = 2;

    private static final int OUTPUT_TOPICS = 4;
    private static final int ANSWERED_ONE_IN = 4;
    private static final long MAX_TIMER_NS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long ODD_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final Duration SNAPSHOT_GAP = Duration.ofMillis(500);

    private long hash;

    /** Runs one copy, and a gateway beside it, until it is told to stop. It may start during an outage, which it waits out. */
    public static void runCopy(Path clusterFile, Path snapshots, GatewayRecord record, CompletableFuture<?> stop) {
        ServiceRunner.Builder builder = ServiceRunner.builder(
                        clusterFile, clusterFile.resolveSibling(KeyFile.OPERATOR), CLIENT, snapshots)
                .snapshotEvery(SNAPSHOT_GAP);
        try (OutputReader outputs = record.resume(builder.setup())) {
            CompletableFuture<Void> copy = CompletableFuture.runAsync(
                    () -> runUntil(stop, builder.handOutputsTo(outputs)),
                    Thread.ofPlatform().daemon()::start);
            while (!copy.isDone()) {
                if (outputs.poll(output ->
                                record.append(output, outputs.bookmark().orElseThrow()))
                        == 0) {
                    outputs.await();
                }
            }
            copy.join();
        }
    }

    private static void runUntil(CompletableFuture<?> stop, ServiceRunner.Builder builder) {
        while (!stop.isDone()) {
            ServiceRunner runner;
            try {
                runner = builder.start(HashingService::new);
            } catch (KestrelException e) {
                System.err.println(e.getMessage());
                Venue.sleep(100);
                continue;
            }
            var _ = stop.thenRun(runner::close);
            runner.join();
        }
    }

    @Override
    public Filter inputs() {
        return Filter.topic(INPUT_TOPIC);
    }

    @Override
    public void onMessage(Message message, Context context) {
        mix(message.seq(), context);
        if (message.seq() % ANSWERED_ONE_IN == 0) {
            emit(message.client(), context);
            emit(hash, context);
            context.schedule(message.client(), context.timeNs() + 1 + Math.floorMod(hash, MAX_TIMER_NS));
        }
    }

    @Override
    public void onEvent(Event event, Context context) {
        mix(event.kind().name().hashCode(), context);
        context.cancel(event.client());
        emit(event.client(), context);
    }

    @Override
    public void onTimer(long id, Context context) {
        mix(~id, context);
        emit(id, context);
    }

    @Override
    public void save(DataOutputStream out) throws IOException {
        out.writeLong(hash);
    }

    @Override
    public void load(DataInputStream in, int version) throws IOException {
        hash = in.readLong();
    }

    private void mix(long value, Context context) {
        hash = Long.rotateLeft((hash + value) * ODD_MULTIPLIER, Integer.SIZE) + context.position() + context.timeNs();
    }

    private void emit(long topicSeed, Context context) {
        context.emit(
                Math.floorMod(topicSeed, OUTPUT_TOPICS),
                ByteBuffer.allocate(Long.BYTES).putLong(hash).array());
    }
}
