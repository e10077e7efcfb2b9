package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Event;
import io.kestrel.client.Via;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The publishers of a run: steady ones, twins, and some that keep restarting, often with a rival. Some of each kind publish through the relay. */
public final class Gateways implements AutoCloseable {
    /** How many client IDs a run uses, from its first upward. */
    public static final int CLIENTS = 100;

    private static final int STEADY_CONNECTIONS = 24;
    private static final int RELAYED_CONNECTIONS = 6;
    private static final int FIRST_PASSING = 80;
    private static final int PASSING = 6;
    private static final int RELAYED_PASSING = 2;
    private static final int TWINS = 90;
    private static final int RUNAWAY = 91;
    private static final int DOOMED = 92;
    private static final int RUNAWAY_MESSAGE_BYTES = 1024;

    private final Venue venue;
    private final int firstClient;
    private final int perSecond;
    private final SplittableRandom seeds;
    private final List<List<Account>> steady = new ArrayList<>();
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private volatile boolean running = true;

    public Gateways(Venue venue, int firstClient, int perSecond, long seed) {
        this.venue = venue;
        this.firstClient = firstClient;
        this.perSecond = perSecond;
        this.seeds = new SplittableRandom(seed);
        for (int connection = 0, client = firstClient;
                connection < STEADY_CONNECTIONS + RELAYED_CONNECTIONS;
                connection++) {
            int sharers = connection % 3 == 0 ? 4 : 1;
            steady.add(IntStream.range(client, client + sharers)
                    .mapToObj(id -> new Account(id, Event.Habit.STEADY, 0))
                    .toList());
            client += sharers;
        }
        threads.add(start("steady", this::runSteady));
        threads.add(start("passing", this::runPassing));
    }

    /** The body of a process that publishes through shared memory until it is killed, or else told to stop. */
    public static void runDoomed(Venue venue, int firstClient, CompletableFuture<Void> stop) {
        String name = "doomed-" + ProcessHandle.current().pid();
        venue.start(name, (network, diary) -> {
                    try (Floor floor = new Floor(venue, network, diary, new SplittableRandom())) {
                        floor.open(Via.SHM, List.of(new Account(firstClient + DOOMED, Event.Habit.PASSING, 0)), 20_000);
                        while (!stop.isDone()) {
                            floor.cycle(true);
                        }
                    }
                })
                .join();
    }

    /** Whether every steady publisher has had a message acknowledged that it offered after that time. */
    public boolean areServedSince(long sinceNs) {
        return steady.stream().flatMap(List::stream).allMatch(account -> account.servedNs > sinceNs);
    }

    /** Adds a gateway that offers that much, as fast as it is let. */
    public CompletableFuture<Void> runAway(Via via, long bytes) {
        CompletableFuture<Void> thread = start("runaway", (floor, _) -> {
            floor.open(
                    via, List.of(new Account(firstClient + RUNAWAY, Event.Habit.PASSING, RUNAWAY_MESSAGE_BYTES)), 1e8);
            for (long left = bytes / RUNAWAY_MESSAGE_BYTES; left > 0 && running; ) {
                left -= floor.cycle(true);
            }
        });
        threads.add(thread);
        return thread;
    }

    @Override
    public void close() {
        running = false;
        threads.forEach(CompletableFuture::join);
    }

    private CompletableFuture<Void> start(String name, BiConsumer<Floor, RandomGenerator> body) {
        RandomGenerator random = seeds.split();
        return venue.start(name, (network, diary) -> {
            try (Floor floor = new Floor(venue, network, diary, random)) {
                body.accept(floor, random);
            }
        });
    }

    private void runSteady(Floor floor, RandomGenerator random) {
        double eachPerSecond = 0.7 * perSecond / STEADY_CONNECTIONS;
        for (int i = 0; i < STEADY_CONNECTIONS; i++) {
            floor.open(i % 2 == 0 ? Via.UDP : Via.AUTO, steady.get(i), eachPerSecond);
        }
        steady.stream().skip(STEADY_CONNECTIONS).forEach(accounts -> floor.openThroughRelay(accounts, eachPerSecond));
        while (running) {
            floor.cycle(true);
        }
    }

    private void runPassing(Floor floor, RandomGenerator random) {
        List<Account> twins = List.of(new Account(firstClient + TWINS, Event.Habit.TWIN, 0));
        floor.open(Via.UDP, twins, 0.02 * perSecond);
        floor.open(Via.AUTO, twins, 0.02 * perSecond);
        floor.openThroughRelay(twins, 0.02 * perSecond);
        List<Account> accounts = IntStream.range(0, PASSING + RELAYED_PASSING)
                .mapToObj(i -> new Account(firstClient + FIRST_PASSING + i, Event.Habit.PASSING, 0))
                .toList();
        long[] restartNs = new long[accounts.size()];
        Arrays.fill(restartNs, Long.MIN_VALUE);
        while (running) {
            long nowNs = System.nanoTime();
            for (int i = 0; i < accounts.size(); i++) {
                if (nowNs >= restartNs[i]) {
                    restartNs[i] = nowNs + randomNs(random, random.nextInt(5) == 0 ? 5 : 4000);
                    Via via = random.nextBoolean() ? Via.UDP : Via.AUTO;
                    List<Account> own = List.of(accounts.get(i));
                    double rate = 0.26 * perSecond / PASSING;
                    Floor.Desk desk = i < PASSING ? floor.open(via, own, rate) : floor.openThroughRelay(own, rate);
                    // One that outstays its successor's start is a rival.
                    desk.closesNs = restartNs[i] + (random.nextBoolean() ? 0 : randomNs(random, 1500));
                }
            }
            floor.cycle(true);
        }
    }

    private static long randomNs(RandomGenerator random, long maxMs) {
        return random.nextLong(TimeUnit.MILLISECONDS.toNanos(maxMs));
    }
}
