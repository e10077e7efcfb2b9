package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;

import io.kestrel.client.Settings;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The shape of one run. Everything is tiny, so that seconds of virtual time go round the terms and the archive.
 *
 * @param interleaving the share of disk calls during which other workers run
 */
record Plan(
        int nodes,
        int relays,
        Retention retention,
        Settings settings,
        long networkLatencyNs,
        long diskLatencyNs,
        double interleaving) {
    private static final long MULTICAST = Address.of(0xEFC0_0001, 7500);
    private static final int MIN_BUDGET_SEGMENTS = 12;
    /** As short as the faults of a random run are. */
    private static final long BEHIND_AFTER_NS = 200 * MS;

    /** What becomes of old segments. */
    enum Retention {
        KEEP_ALL,
        EXPIRE_BY_SIZE,
        EXPIRE_BY_AGE,
        /** Nothing expires, and the budget runs out. */
        FILL_UP,
        /** Nothing expires, and what the budget cannot hold is in the cold tier. */
        GO_COLD
    }

    static Plan random(RandomStream random, RandomStream stores) {
        Retention retention = random.oneOf(List.of(
                Retention.KEEP_ALL,
                Retention.KEEP_ALL,
                Retention.KEEP_ALL,
                Retention.EXPIRE_BY_SIZE,
                Retention.EXPIRE_BY_SIZE,
                Retention.EXPIRE_BY_AGE,
                Retention.FILL_UP,
                Retention.GO_COLD,
                Retention.GO_COLD));
        boolean cold = retention == Retention.GO_COLD || (retention == Retention.EXPIRE_BY_AGE && random.chance(0.5));
        int segmentBytes = random.oneOf(List.of(16, 16, 32, retention == Retention.KEEP_ALL ? 64 : 16)) << 10;
        int terms = random.oneOf(List.of(4, 4, 8));
        int budgetSegments = MIN_BUDGET_SEGMENTS + terms - 4 + random.nextInt(6);
        boolean budgeted = retention == Retention.EXPIRE_BY_SIZE || retention == Retention.FILL_UP || cold;
        Settings settings = Settings.defaults(8).toBuilder()
                .segmentBytes(segmentBytes)
                .terms(terms)
                .mtu(random.oneOf(List.of(600, 1500, Settings.AUTO_MTU, 9000)))
                .electionTimeoutNs(random.oneOf(List.of(20, 30, 30, 100)) * MS)
                .lanes(1 + random.nextInt(3))
                .sessionWindowBytes(segmentBytes / random.oneOf(List.of(1, 2)))
                .maxSessions(256)
                .retentionNs(
                        retention == Retention.EXPIRE_BY_AGE
                                ? random.spread(200 * MS, SECOND)
                                : TimeUnit.DAYS.toNanos(30))
                .diskBudgetBytes(budgeted ? (long) budgetSegments * segmentBytes : Long.MAX_VALUE)
                .expireBySize(retention == Retention.EXPIRE_BY_SIZE)
                .spareSegments(1 + random.nextInt(2))
                .replayBytesPerSecond(random.spread(2 << 20, 1 << 30))
                .scrubBytesPerSecond(segmentBytes / 4 * random.spread(400, 1500))
                .cold(cold ? randomStores(stores, 1 + random.nextInt(3)) : Settings.Cold.NONE)
                .sharedMemory("")
                .behindAfterNs(BEHIND_AFTER_NS)
                .gatewayTimeoutNs(300 * MS)
                .multicast(stores.chance(0.5) ? MULTICAST : 0)
                .build();
        return new Plan(
                random.chance(0.65) ? 3 : 5,
                random.oneOf(List.of(0, 0, 1, 2)),
                retention,
                settings,
                random.spread(20 * US, 500 * US),
                random.spread(30 * US, MS),
                random.oneOf(List.of(0.0, 0.02, 0.2)));
    }

    /** The scrub is fast enough to get round within a run. */
    private static Settings.Cold randomStores(RandomStream random, int streams) {
        List<Settings.ColdStore> stores = IntStream.range(0, random.oneOf(List.of(1, 1, 1, 2, 2, 3)))
                .mapToObj(i -> new Settings.ColdStore("bucket " + i, "", ""))
                .toList();
        return new Settings.Cold(stores, streams, random.spread(64 << 20, 1 << 30));
    }

    /** For scenarios: the default timing, and everything is kept. */
    static Plan plain(int nodes) {
        return plain(nodes, 64 << 10);
    }

    static Plan plain(int nodes, int segmentBytes) {
        Settings settings = Settings.defaults(8).toBuilder()
                .segmentBytes(segmentBytes)
                .lanes(2)
                .sessionWindowBytes(32 << 10)
                .maxSessions(1024)
                .replayBytesPerSecond(1 << 30)
                .sharedMemory("")
                .build();
        return new Plan(nodes, 0, Retention.KEEP_ALL, settings, 50 * US, 100 * US, 0);
    }

    Plan with(Settings other) {
        return new Plan(nodes, relays, retention, other, networkLatencyNs, diskLatencyNs, interleaving);
    }

    /** For scenarios: as {@link #plain}, but segments expire at that age. */
    static Plan expiring(int nodes, int segmentBytes, long retentionNs) {
        Plan plain = plain(nodes, segmentBytes);
        Settings settings = plain.settings.toBuilder().retentionNs(retentionNs).build();
        return new Plan(nodes, 0, Retention.EXPIRE_BY_AGE, settings, plain.networkLatencyNs, plain.diskLatencyNs, 0);
    }

    /** For scenarios: a disk of 16 small segments, with a cold tier behind it. */
    static Plan cold(int nodes, Retention retention) {
        return cold(nodes, retention, TimeUnit.DAYS.toNanos(30), 16);
    }

    static Plan cold(int nodes, Retention retention, long retentionNs, long diskSegments) {
        return cold(nodes, retention, retentionNs, diskSegments, 16 << 10, 2);
    }

    static Plan cold(
            int nodes, Retention retention, long retentionNs, long diskSegments, int segmentBytes, int streams) {
        Settings settings = Settings.defaults(8).toBuilder()
                .segmentBytes(segmentBytes)
                .lanes(2)
                .sessionWindowBytes(16 << 10)
                .maxSessions(1024)
                .retentionNs(retentionNs)
                .diskBudgetBytes(diskSegments * segmentBytes)
                .replayBytesPerSecond(1 << 30)
                .scrubBytesPerSecond(4 << 20)
                .cold(new Settings.Cold("bucket", "", streams))
                .sharedMemory("")
                .build();
        return new Plan(nodes, 0, retention, settings, 50 * US, 100 * US, 0);
    }

    /**
     * Nothing from this position on may have expired when the committed stream ends at {@code end}. The budget also
     * pays for spares, for an uncommitted tail, and for the partly used segment at each end.
     */
    long keptFrom(long end) {
        long segmentBytes = settings.segmentBytes();
        long keptSegments = settings.diskBudgetBytes() / segmentBytes - settings.spareSegments() - settings.terms() - 2;
        return switch (retention) {
            case KEEP_ALL, FILL_UP, GO_COLD -> 0;
            case EXPIRE_BY_SIZE -> Math.max(0, end / segmentBytes - keptSegments) * segmentBytes;
            case EXPIRE_BY_AGE -> Math.max(0, end - 1) / segmentBytes * segmentBytes;
        };
    }

    /** What an operator does about a full archive. */
    Settings withoutBudget() {
        return settings.toBuilder()
                .diskBudgetBytes(Long.MAX_VALUE)
                .expireBySize(false)
                .keyBytesPerSecond(Map.of())
                .build();
    }
}
