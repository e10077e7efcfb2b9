package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.RandomMember.Habit;
import io.kestrel.client.Bookmark;
import io.kestrel.client.Cluster;
import io.kestrel.client.Delivery;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.StreamEntry;
import io.kestrel.client.Subscription;
import io.kestrel.client.SubscriptionGroup;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Impairment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Sharing a reader is only an optimisation. Hundreds of random members, in a group on shared memory, one over UDP and one far away, each get the
 * entries that a lone subscriber with their start gets, and are told when it is. Meanwhile the cold store and the majority go and come.
 * {@code -Dmembers.seed} chooses other members.
 */
@AsInProduction
class RandomMembersIT {
    private static final int TOPICS = 20;
    /** Enough of its long messages push the first short ones off the disks. */
    private static final int FILLER_TOPIC = 99;

    private static final int MEMBERS_PER_WAVE = 75;
    private static final long FAR_NS = Duration.ofMillis(40).toNanos();

    /** The bookmark is null unless it resumes from one. */
    private record Start(From from, Bookmark bookmark) {}

    /** The stream's last entry was at that position when it joined. */
    private record Seat(RandomMember handler, Start start, long joinedAfter) {}

    private final SplittableRandom random = new SplittableRandom(Long.getLong("members.seed", 1));
    private final Path store = ProcessCluster.temporaryFolder();

    @AutoClose
    private final ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + store, Archives.SMALL_DISK);

    private final CountDownLatch release = new CountDownLatch(1);
    private final List<Kestrel> clients = new ArrayList<>();
    private final List<Seat> seats = new ArrayList<>();
    private final List<StreamEntry> stream = new ArrayList<>();
    private final Map<Long, Bookmark> bookmarks = new HashMap<>();

    private Kestrel near;
    private Subscription whole;
    private List<SubscriptionGroup> groups;

    @Test
    void everyMemberGetsAndIsToldWhatALoneSubscriberIs() throws IOException {
        try {
            connect();
            publish(200);
            List<Start> old = someStarts();
            fillUntilTheStartIsOnlyInTheStore();
            publish(200);

            join(Stream.concat(old.stream(), someStarts().stream()).toList());
            publish(200);
            loseTheStoreForAWhile(old);
            loseTheMajorityForAWhile();
            join(Stream.concat(old.stream(), someStarts().stream()).toList());
            publish(200);
            release.countDown();
            awaitAll("is level", seats, this::isLevel);
            // Only now must a member that starts live have begun.
            long lastWithoutAll = lastPosition();
            publish(100);
            awaitAll("is level", seats, this::isLevel);

            compareWithLoneSubscribers(lastWithoutAll);
        } finally {
            release.countDown();
            clients.forEach(Kestrel::close);
            IoUtil.delete(store.toFile(), true);
        }
    }

    private void connect() {
        Cluster file = cluster.cluster;
        Impairment distance = new Impairment(0, 0, 0, FAR_NS, 0);
        Cluster far = new Cluster(
                file.id(),
                file.nodes(),
                file.relays(),
                file.settings().toBuilder().impairment(distance).build());
        near = cluster.connect(Via.AUTO);
        clients.addAll(List.of(
                near,
                cluster.connect(Via.UDP),
                Kestrel.connect(far, cluster.key(), new Kestrel.Options(Via.UDP, Run.PATIENCE))));
        groups = clients.stream().map(Kestrel::group).toList();
        whole = near.subscribe(From.START, Filter.ALL.withEvents());
    }

    private void loseTheStoreForAWhile(List<Start> old) throws IOException {
        Path away = Files.move(store, Path.of(store + ".away"));
        try {
            List<Seat> stuck = join(old);
            List<Seat> recent = join(someStarts());
            publish(100);
            awaitAll("needs only the disks, and is level", recent, this::isLevel);
            awaitAll("needs the store, and is told", stuck, seat -> seat.handler.lacksSource || isLevel(seat));
        } finally {
            Files.move(away, store);
        }
    }

    private void loseTheMajorityForAWhile() {
        cluster.kill(List.of(0, 1));
        join(someStarts());
        Run.until("a lone subscriber is told", () -> {
            whole.nextEntry(Duration.ZERO).ifPresent(this::record);
            return whole.whyNoSource().isPresent();
        });
        awaitAll("is told of the outage", seats, seat -> seat.handler.lacksSource);
        cluster.start(0);
        cluster.start(1);
        cluster.awaitHealthy();
    }

    /** Each opening of the gateway is an event. */
    private void publish(int count) {
        Gateway gateway = null;
        for (int i = 0; i < count; i += 10) {
            gateway = i % 50 == 0 ? near.gateway(1 + random.nextInt(3)) : gateway;
            send(gateway, 10, 40);
            seats.stream()
                    .map(Seat::handler)
                    .filter(RandomMember::isDueToBeClosed)
                    .forEach(it -> it.member.close());
        }
    }

    private void send(Gateway gateway, int count, int bytes) {
        long last = Stream.generate(() -> gateway.withTopic(bytes > 1000 ? FILLER_TOPIC : random.nextInt(TOPICS))
                        .publishAsync(new byte[bytes]))
                .limit(count)
                .toList()
                .stream()
                .mapToLong(outcome -> ((Outcome.Sequenced) outcome.join()).position())
                .max()
                .orElseThrow();
        while (stream.isEmpty() || lastPosition() < last) {
            record(whole.nextEntry(Run.PATIENCE).orElseThrow());
        }
    }

    private void record(StreamEntry entry) {
        stream.add(entry);
        bookmarks.put(entry.position(), whole.bookmark().orElseThrow());
    }

    private void fillUntilTheStartIsOnlyInTheStore() {
        Gateway filler = near.gateway(9);
        for (int i = 0; i < 25; i++) {
            send(filler, 10, 50_000);
        }
        Run.until(
                "the start has left the disks",
                () -> cluster.ids().stream()
                        .noneMatch(id -> Files.exists(cluster.data(id).resolve("%016x.segment".formatted(0)))));
    }

    /** Of every kind, among the last hundred entries. */
    private List<Start> someStarts() {
        List<Start> starts = new ArrayList<>(List.of(new Start(stream.size() < 300 ? From.START : From.LIVE, null)));
        while (starts.size() < 25) {
            if (stream.get(stream.size() - 1 - random.nextInt(100)) instanceof Delivery message) {
                starts.add(
                        switch (random.nextInt(5)) {
                            case 0 -> new Start(From.position(message.position()), null);
                            case 1 -> new Start(From.number(message.number()), null);
                            case 2 -> new Start(From.time(Instant.EPOCH.plusNanos(message.timeNs())), null);
                            case 3 -> new Start(null, bookmarks.get(message.position()));
                            default -> starts.getFirst();
                        });
            }
        }
        return starts;
    }

    private List<Seat> join(List<Start> starts) {
        List<Seat> wave = new ArrayList<>();
        for (int i = 0; i < MEMBERS_PER_WAVE; i++) {
            Start start = starts.get(random.nextInt(starts.size()));
            Filter filter = anyFilter(start);
            Habit habit = random.nextInt(3) == 0 ? Habit.values()[random.nextInt(Habit.values().length)] : Habit.NONE;
            int firstBadCall = 1 + random.nextInt(random.nextBoolean() ? 3 : 40);
            RandomMember handler = filter.equals(Filter.ALL) && random.nextBoolean()
                    ? new RandomMember.OfBlocks(habit, firstBadCall, release)
                    : new RandomMember(filter, habit, firstBadCall, release);
            SubscriptionGroup group = groups.get(random.nextInt(groups.size()));
            handler.member = start.from == null
                    ? group.join(start.bookmark, filter, handler)
                    : group.join(start.from, filter, handler);
            wave.add(new Seat(handler, start, lastPosition()));
        }
        seats.addAll(wave);
        return wave;
    }

    /** A bookmark needs a filter that passes its own message. */
    private Filter anyFilter(Start start) {
        Filter narrow = Filter.topic(random.nextInt(TOPICS)).orTopic(random.nextInt(TOPICS));
        Filter filter = random.nextInt(8) == 0
                ? Filter.ALL
                : start.from == null ? narrow.orClients(1, 3) : random.nextInt(4) == 0 ? narrow.orClient(2) : narrow;
        return random.nextInt(4) == 0 ? filter.withEvents() : filter;
    }

    private void awaitAll(String what, List<Seat> some, Predicate<Seat> condition) {
        Predicate<Seat> isLate = seat -> seat.handler.isListening() && !condition.test(seat);
        try {
            Run.until("every member " + what, () -> some.stream().noneMatch(isLate));
        } catch (RuntimeException e) {
            throw new AssertionError(
                    "These are late: " + some.stream().filter(isLate).toList(), e);
        }
    }

    private boolean isLevel(Seat seat) {
        return seat.handler.member.position() > lastPosition() && !seat.handler.member.isBehind();
    }

    private long lastPosition() {
        return stream.getLast().position();
    }

    private void compareWithLoneSubscribers(long lastWithoutAll) {
        // A position moves as a call begins, and closing waits for the calls.
        groups.forEach(SubscriptionGroup::close);
        Map<Start, Long> firsts = new HashMap<>();
        for (Seat seat : seats) {
            List<Long> got = List.copyOf(seat.handler.positions);
            long first = From.LIVE.equals(seat.start.from)
                    ? Math.clamp(
                            got.isEmpty() ? Long.MAX_VALUE : got.getFirst(), seat.joinedAfter + 1, lastWithoutAll + 1)
                    : firsts.computeIfAbsent(seat.start, this::firstOfALoneSubscriber);
            seat.handler.positions.removeIf(position -> position > lastPosition());
            seat.handler.requireSameAs(stream.stream()
                    .filter(entry -> entry.position() >= first && passes(seat.handler.filter, entry))
                    .map(StreamEntry::position)
                    .toList());
        }
        assertThat(seats).filteredOn(seat -> seat.handler.isListening()).hasSizeGreaterThan(300);
    }

    private long firstOfALoneSubscriber(Start start) {
        Filter all = Filter.ALL.withEvents();
        try (Subscription alone =
                start.from == null ? near.subscribe(start.bookmark, all) : near.subscribe(start.from, all)) {
            return alone.nextEntry(Run.PATIENCE).orElseThrow().position();
        }
    }

    private static boolean passes(Filter filter, StreamEntry entry) {
        return entry instanceof Delivery message
                ? filter.passes(message.client(), message.topic())
                : filter.passesEvents();
    }
}
