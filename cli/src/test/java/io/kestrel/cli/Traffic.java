package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Gateways that publish as fast as they may, and a record of their outcomes to hold the stream against. */
final class Traffic {
    private static final int GATEWAYS = 8;
    private static final int MAX_PAYLOAD_BYTES = 600;

    private final List<Sent> sent = new ArrayList<>();
    private final AtomicInteger acknowledged = new AtomicInteger();
    private final long gapNs;
    private Thread thread;
    private volatile int limit;

    private record Sent(int client, long seq, CompletableFuture<Outcome> outcome) {}

    /** Starts to publish up to that many messages, as clients from 100 upward. */
    Traffic(Kestrel kestrel, int messages) {
        this(kestrel, messages, 0);
    }

    private Traffic(Kestrel kestrel, int messages, long gapNs) {
        this.gapNs = gapNs;
        start(kestrel, messages);
    }

    private void start(Kestrel kestrel, int messages) {
        limit = messages;
        List<Gateway> gateways = IntStream.range(0, GATEWAYS)
                .mapToObj(i -> kestrel.gateway(100 + i))
                .toList();
        thread = Thread.ofPlatform().daemon().start(() -> publish(gateways));
    }

    /** Until {@link #stop}; the bound only protects the disk if the test goes wrong. */
    static Traffic unending(Kestrel kestrel) {
        return new Traffic(kestrel, 2_000_000);
    }

    /** As {@link #unending}, at a few thousand messages a second, for a test that takes long. */
    static Traffic steady(Kestrel kestrel) {
        return new Traffic(kestrel, 2_000_000, 150_000);
    }

    void awaitMoreAcknowledged(int more) {
        int wanted = acknowledged.get() + more;
        Run.until(wanted + " acknowledgments", () -> acknowledged.get() >= wanted);
    }

    /** Offers nothing more. */
    void stop() {
        limit = 0;
    }

    /** After {@link #finish}: the same gateways carry on over another connection, until the next {@link #stop}. */
    void resume(Kestrel kestrel) {
        start(kestrel, 2_000_000);
    }

    /** Waits for every outcome, and returns how many messages there were. */
    int finish() {
        Run.until("the publishing thread", () -> !thread.isAlive());
        sent.forEach(message -> message.outcome().join());
        return sent.size();
    }

    void assertAllSequenced() {
        assertThat(finish()).isPositive();
        assertThat(sent.stream().map(message -> message.outcome().join()))
                .filteredOn(outcome -> !(outcome instanceof Outcome.Sequenced))
                .isEmpty();
    }

    /** Each client's numbers run without a gap or repeat; the acknowledged are where they were said to be. */
    void assertHonouredBy(List<Entry> stream) {
        finish();
        Map<Integer, List<Entry>> byClient = new HashMap<>();
        long position = -1;
        for (Entry entry : stream) {
            List<Entry> own = byClient.computeIfAbsent(entry.client(), _ -> new ArrayList<>());
            own.add(entry);
            assertThat(entry.seq()).isEqualTo(own.size());
            assertThat(entry.position()).isGreaterThan(position);
            assertThat(entry.payload()).isEqualTo(Entry.text(payload(entry.client(), entry.seq())));
            position = entry.position();
        }
        for (Sent message : sent) {
            List<Entry> own = byClient.getOrDefault(message.client(), List.of());
            switch (message.outcome().join()) {
                case Outcome.Sequenced done -> {
                    assertThat((long) own.size())
                            .as("%s is in the stream", message)
                            .isGreaterThanOrEqualTo(message.seq());
                    assertThat(own.get((int) message.seq() - 1).position()).isEqualTo(done.position());
                }
                case Outcome.Refused _ -> assertThat((long) own.size()).isLessThan(message.seq());
                case Outcome.Unknown _ -> {}
            }
        }
        assertThat(stream.size()).isBetween(acknowledged.get(), sent.size());
    }

    private void publish(List<Gateway> gateways) {
        for (int i = sent.size(); i < limit; i++) {
            Gateway gateway = gateways.get(i % GATEWAYS);
            long seq = i / GATEWAYS + 1L;
            CompletableFuture<Outcome> outcome = gateway.publishAsync(seq, payload(gateway.client(), seq));
            LockSupport.parkNanos(gapNs);
            sent.add(new Sent(gateway.client(), seq, outcome.thenApply(this::count)));
        }
    }

    private Outcome count(Outcome outcome) {
        acknowledged.addAndGet(outcome instanceof Outcome.Sequenced ? 1 : 0);
        return outcome;
    }

    private static byte[] payload(int client, long seq) {
        SplittableRandom random = new SplittableRandom(seq << 16 | client);
        byte[] bytes = new byte[1 + random.nextInt(MAX_PAYLOAD_BYTES)];
        random.nextBytes(bytes);
        return bytes;
    }
}
