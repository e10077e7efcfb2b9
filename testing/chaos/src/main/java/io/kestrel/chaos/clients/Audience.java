package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.Settings;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The subscribers of a run: some that follow it to its end, some that come and go, and those that a fault calls for. */
public final class Audience {
    private static final int MAX_RELAYS_FOLLOWED = 3;
    private static final int VISITORS = 2;
    private static final int VISIT_MESSAGES = 3000;
    private static final long VISIT_NS = TimeUnit.SECONDS.toNanos(3);

    private final Venue venue;
    private final long patienceNs;
    private final CompletableFuture<Long> end = new CompletableFuture<>();
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    /** Those that follow the run and may read from any node, so that no minority can keep them waiting. */
    private final List<AtomicReference<Reader>> free = new ArrayList<>();

    private final long beganWallNs = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());

    public Audience(Venue venue, long seed, long patienceNs) {
        this.venue = venue;
        this.patienceNs = patienceNs;
        free.add(follow(From.START, Via.AUTO, List.of()));
        free.add(follow(From.START, Via.UDP, nodeFeeds()));
        List<Long> relays = venue.cluster.relays();
        for (int first = 0; first < Math.clamp(relays.size(), 1, MAX_RELAYS_FOLLOWED); first++) {
            var _ = follow(From.LIVE, Via.UDP, relays.subList(first, relays.size()));
        }
        threads.add(venue.start(
                "filtered", (network, diary) -> new FilterAudit(venue, network, diary).run(end, patienceNs)));
        threads.add(
                venue.start("group", (network, diary) -> new GroupAudit(venue, network, diary).run(end, patienceNs)));
        SplittableRandom seeds = new SplittableRandom(seed);
        for (int i = 0; i < VISITORS; i++) {
            RandomGenerator random = seeds.split();
            threads.add(venue.start("visitor", (network, diary) -> visit(network, diary, random)));
        }
    }

    /** Whether the message at that position has reached each subscriber that follows the run on any node. */
    public boolean hasReached(long position) {
        return free.stream()
                .map(reader -> reader.get() == null ? null : reader.get().latest())
                .allMatch(latest -> latest != null && latest.position() >= position);
    }

    /** Reads a stretch of the stream from that node and no other. */
    public CompletableFuture<Void> replay(int node, From from, long to) {
        return venue.start("replay-of-node-" + node, (network, diary) -> {
            List<Long> feed = List.of(venue.cluster.feedAddress(node));
            readPastExpiry(
                    from,
                    () -> new Reader(venue, network, diary, from, Via.UDP, feed),
                    reader -> reader.readTo(to, patienceNs));
        });
    }

    /**
     * Adds a live subscriber that stands still until {@code release} names a position, and then reads up to that.
     * Returns once it stands, with a future of its end.
     */
    public CompletableFuture<Void> stall(Via via, CompletableFuture<Long> release) {
        CompletableFuture<Void> stands = new CompletableFuture<>();
        CompletableFuture<Void> thread = venue.start("stalled", (network, diary) -> {
            try (Reader reader = new Reader(venue, network, diary, From.LIVE, via, List.of())) {
                long endNs = System.nanoTime() + patienceNs;
                reader.readWhile(() -> reader.deliveries() == 0 && System.nanoTime() < endNs);
                stands.complete(null);
                long position = release.join();
                Settings settings = venue.cluster.settings();
                long memoryBytes = (long) settings.terms() * settings.segmentBytes();
                if (reader.deliveries() > 0 && position - reader.latest().position() > 2 * memoryBytes) {
                    diary.write(new Event.Lapped(System.nanoTime()));
                }
                reader.readTo(position, patienceNs);
            }
        });
        CompletableFuture.anyOf(stands, thread).join();
        return thread;
    }

    /** Adds a live subscriber that stands still for thrice {@code behind_after} with a message waiting, and reads on. */
    public CompletableFuture<Void> pause(Via via) {
        return venue.start("paused", (network, diary) -> {
            try (Reader reader = new Reader(venue, network, diary, From.LIVE, via, List.of())) {
                long endNs = System.nanoTime() + patienceNs;
                reader.readWhile(() -> reader.deliveries() == 0 && System.nanoTime() < endNs);
                long position = reader.position();
                if (reader.deliveries() > 0 && Venue.await(patienceNs, () -> hasReached(position))) {
                    Venue.sleep(TimeUnit.NANOSECONDS.toMillis(
                            3 * venue.cluster.settings().behindAfterNs()));
                    diary.write(new Event.Overdue(System.nanoTime()));
                    reader.readTo(position + 1, patienceNs);
                }
            }
        });
    }

    /** Returns when all have left; those that follow the run first read up to that position. */
    public void finishAt(long position) {
        end.complete(position);
        threads.forEach(CompletableFuture::join);
    }

    private AtomicReference<Reader> follow(From from, Via via, List<Long> feeds) {
        AtomicReference<Reader> current = new AtomicReference<>();
        threads.add(venue.start(
                "follower",
                (network, diary) ->
                        readPastExpiry(from, () -> new Reader(venue, network, diary, from, via, feeds), reader -> {
                            current.set(reader);
                            reader.readWhile(() -> !end.isDone());
                            if (!mustStartAgain(from, reader)) {
                                reader.readTo(end.join(), patienceNs);
                            }
                        })));
        return current;
    }

    private void readPastExpiry(From from, Supplier<Reader> readers, Consumer<Reader> reading) {
        while (true) {
            try (Reader reader = readers.get()) {
                reading.accept(reader);
                if (!mustStartAgain(from, reader)) {
                    return;
                }
                reader.forgiveDebt();
            }
        }
    }

    /** A cluster that is older than the run may expire its oldest messages under a reader. */
    private boolean mustStartAgain(From from, Reader reader) {
        return from.kind() == From.Kind.START && reader.expiredBefore(beganWallNs);
    }

    private void visit(Network network, Diary diary, RandomGenerator random) {
        List<Event.Delivered> seen = new ArrayList<>();
        while (!end.isDone()) {
            Via via = Via.values()[random.nextInt(Via.values().length)];
            List<Long> feeds = random.nextBoolean() ? List.of() : List.of(pick(nodeFeeds(), random));
            long endNs = System.nanoTime() + random.nextLong(VISIT_NS);
            try (Reader reader = new Reader(venue, network, diary, place(seen, random), via, feeds)) {
                reader.readWhile(
                        () -> reader.deliveries() < VISIT_MESSAGES && System.nanoTime() < endNs && !end.isDone());
                Optional.ofNullable(reader.latest()).ifPresent(seen::add);
            }
            Venue.sleep(random.nextInt(500));
        }
    }

    /** Only places that the cluster itself has named. */
    private From place(List<Event.Delivered> seen, RandomGenerator random) {
        if (seen.isEmpty() || venue.landmarks.isEmpty()) {
            return From.LIVE;
        }
        return switch (random.nextInt(7)) {
            case 0 -> From.START;
            case 1 -> From.position(venue.landmarks.last());
            case 2 -> From.position(seen.getLast().nextPosition());
            case 3 -> From.position(pick(seen, random).position());
            case 4 -> From.number(pick(seen, random).number());
            case 5 -> new From(From.Kind.TIME, pick(seen, random).timeNs());
            default -> From.LIVE;
        };
    }

    private List<Long> nodeFeeds() {
        return IntStream.range(0, venue.cluster.size())
                .mapToObj(venue.cluster::feedAddress)
                .toList();
    }

    private static <T> T pick(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
