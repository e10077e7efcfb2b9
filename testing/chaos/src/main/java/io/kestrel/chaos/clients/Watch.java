package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.Counter;
import io.kestrel.transport.Network;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Keeps asking the nodes how they are, as an operator would. */
public final class Watch implements AutoCloseable {
    private static final long INQUIRY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The answers to one inquiry. */
    public record View(long askedNs, List<Optional<NodeState>> nodes, Optional<NodeState> leader) {
        @Override
        public String toString() {
            return nodes.stream()
                    .map(node -> node.map(s -> s.role() + " epoch " + s.epoch() + " commit " + s.commit() + " durable "
                                    + s.durable())
                            .orElse("silent"))
                    .toList()
                    .toString();
        }
    }

    private final Venue venue;
    private final Map<Integer, Map<Counter, Long>> lastCounters = new HashMap<>();
    private final Map<Counter, Long> totals = new EnumMap<>(Counter.class);
    private final CompletableFuture<Void> thread;
    private volatile View view = new View(Long.MIN_VALUE, List.of(), Optional.empty());
    private volatile boolean running = true;

    public Watch(Venue venue) {
        this.venue = venue;
        thread = venue.start("watch", (network, diary) -> {
            while (running) {
                inquire(network, diary);
            }
        });
    }

    /** The first answers, to an inquiry made from now on, that satisfy the test; empty if none does in time. */
    public Optional<View> await(long limitNs, Predicate<View> test) {
        long sinceNs = System.nanoTime();
        View[] found = new View[1];
        boolean met = Venue.await(limitNs, () -> {
            found[0] = view;
            return found[0].askedNs() > sinceNs && test.test(found[0]);
        });
        return met ? Optional.of(found[0]) : Optional.empty();
    }

    public View latest() {
        return view;
    }

    /** Once closed: what the nodes counted in all their lives, less what each counted in its last moments. */
    public Map<Counter, Long> totals() {
        return totals;
    }

    @Override
    public void close() {
        running = false;
        thread.join();
    }

    private void inquire(Network network, Diary diary) {
        long askedNs = System.nanoTime();
        try (StatusClient statusClient = new StatusClient(venue.host, network, venue.cluster, venue.key)) {
            for (statusClient.poll(); System.nanoTime() - askedNs < INQUIRY_NS; statusClient.poll()) {
                network.await(StatusClient.PATIENCE_NS);
            }
            statusClient
                    .confirmedLeader()
                    .ifPresent(leader -> diary.write(new Event.Confirmed(
                            askedNs, System.nanoTime(), leader.node(), leader.epoch(), leader.commit())));
            List<Optional<NodeState>> nodes = IntStream.range(0, venue.cluster.size())
                    .mapToObj(statusClient::state)
                    .toList();
            nodes.stream().flatMap(Optional::stream).forEach(this::tally);
            view = new View(askedNs, nodes, statusClient.confirmedLeader());
        }
    }

    private void tally(NodeState state) {
        Map<Counter, Long> now = state.counters();
        Map<Counter, Long> before = Objects.requireNonNullElse(lastCounters.put(state.node(), now), Map.of());
        boolean restarted = now.get(Counter.DATAGRAMS_IN) < before.getOrDefault(Counter.DATAGRAMS_IN, 0L);
        now.forEach((counter, value) -> totals.merge(
                counter, Math.max(0, value - (restarted ? 0 : before.getOrDefault(counter, 0L))), Long::sum));
    }
}
