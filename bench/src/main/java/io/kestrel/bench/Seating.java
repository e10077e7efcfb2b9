package io.kestrel.bench;

import io.kestrel.client.Cluster;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Says what each subscriber reads, from where, and in which thread and process. The subscribers of one thread are a {@link Row}. Those that
 * read the whole stream have the lowest numbers, and all are dealt out in turn, so that the rows have equal work.
 */
final class Seating {
    /** In place of a process's number. */
    static final int OWN_PROCESS = -1;
    /** For the {@link Reference}, in place of a subscriber's number and of a process's. It runs in the run's own, but is stopped last. */
    static final int REFERENCE = -2;

    private static final double SHM_DELIVERIES_PER_THREAD = 8_000_000;
    private static final double UDP_DELIVERIES_PER_THREAD = 200_000;

    /** @param topics empty for the whole stream */
    record Place(int subscriber, int[] topics, boolean takesBlocks, List<Long> feeds) implements Serializable {
        Filter filter() {
            return topics.length == 0
                    ? Filter.ALL
                    : Filter.ofTopics(Arrays.stream(topics).asLongStream().toArray());
        }
    }

    record Row(int index, int process, Kind kind, List<Place> places) implements Serializable {}

    /** How a row's subscribers read. */
    enum Kind {
        /** Each has a copy of the stream to itself. */
        LONE,
        GROUP,
        /** As {@link #LONE}, but its thread never spins: it stands for a program that was written without thought of speed. */
        BYSTANDER
    }

    final List<Row> rows = new ArrayList<>();
    private final Plan plan;
    private final Cluster cluster;
    private final int leader;

    Seating(Plan plan, Cluster cluster, int leader, long seed) {
        this.plan = plan;
        this.cluster = cluster;
        this.leader = leader;
        Plan.Audience audience = plan.audience();
        Plan.Housing housing = audience.housing();
        int count = audience.subscribers();
        // In a group, the library must keep a laggard from its neighbours. Otherwise it has a thread to itself.
        int alone = housing.groups() == 0 && plan.hasLaggard() ? 1 : 0;
        int shared = housing.groups() > 0 ? housing.groups() : loneThreads(count - alone, housing.processes() - alone);
        for (int row = 0; row < alone + shared; row++) {
            int process = housing.processes() == 0 ? OWN_PROCESS : row % housing.processes();
            rows.add(new Row(row, process, housing.groups() > 0 ? Kind.GROUP : Kind.LONE, new ArrayList<>()));
        }
        SplittableRandom random = new SplittableRandom(seed);
        for (int subscriber = 0; subscriber < count; subscriber++) {
            Row row = rows.get(subscriber < alone ? 0 : alone + subscriber % shared);
            int host = housing.processes() > 0 ? row.process : housing.groups() > 0 ? row.index : subscriber;
            boolean isWhole = subscriber < audience.interests().wholeStream();
            int[] topics =
                    plan.topics().interests(isWhole ? 0 : audience.interests().topicsEach(), random);
            row.places.add(new Place(
                    subscriber, topics, isWhole && audience.interests().blocks(), feeds(host)));
        }
        for (int witness = 0; witness < housing.witnesses(); witness++) {
            addReaderOfAll(housing.processes() + witness, count + witness, false, feeds(witness));
        }
        if (audience.interests().wholeStream() < count || audience.interests().blocks()) {
            addReaderOfAll(REFERENCE, REFERENCE, audience.interests().blocks(), List.of());
        }
    }

    List<Row> rowsOf(int process) {
        return rows.stream().filter(row -> row.process == process).toList();
    }

    /** How many messages a second all of them should be given. */
    double deliveriesPerSecond() {
        Plan.Interests interests = plan.audience().interests();
        int filtered = plan.audience().subscribers() - interests.wholeStream();
        double share = filtered == 0 ? 0 : plan.topics().shareOf(interests.topicsEach());
        return plan.load().traffic().rate() * (plan.audience().everyone() - filtered * (1 - share));
    }

    /** The feed that all use, or else one that its share of them do. */
    long busiestFeed() {
        Plan.Sources sources = plan.audience().sources();
        Plan.Sources usual = cluster.relays().isEmpty() ? Plan.Sources.FOLLOWER : Plan.Sources.RELAY;
        return feeds(sources == Plan.Sources.ANY ? usual : sources, 0).getFirst();
    }

    /** How many threads read as fast as they can. */
    int busyThreads() {
        return (int) rows.stream().filter(row -> row.kind != Kind.BYSTANDER).count();
    }

    /** The last process, so that it is behind another relay than the one that {@link Fault.Kind#KILL_RELAY} strikes. */
    int processToPause() {
        return plan.audience().housing().processes() - 1;
    }

    /** Whether such a fault may make that subscriber fall behind. No fault of a node may. */
    boolean strikes(Fault.Kind fault, Row row, Place place) {
        return switch (fault) {
            case STALL_SUBSCRIBER, SLOW_SUBSCRIBER -> place.subscriber == 0;
            case SCATTER_SUBSCRIBERS -> row.kind == Kind.LONE;
            case PAUSE_RELAYS -> place.subscriber != REFERENCE;
            case PAUSE_READERS -> row.process == processToPause();
            case KILL_RELAY -> place.subscriber != REFERENCE && dependsOnFirstRelay(place);
            default -> false;
        };
    }

    /** How often subscribers fell behind while no fault that {@link #strikes} them was being felt. */
    long undisturbedFalls(List<Receipt> receipts, List<Saboteur.Strike> strikes) {
        Map<Integer, Row> rowOf = new HashMap<>();
        rows.forEach(row -> row.places.forEach(place -> rowOf.put(place.subscriber, row)));
        long falls = 0;
        for (Receipt receipt : receipts) {
            Place place = receipt.place();
            List<Saboteur.Strike> own = strikes.stream()
                    .filter(strike -> strikes(strike.fault().kind(), rowOf.get(place.subscriber), place))
                    .toList();
            falls += receipt.fellBehindNs().stream()
                    .filter(ns -> own.stream().noneMatch(strike -> strike.isFeltAt(ns)))
                    .count();
        }
        return falls;
    }

    private boolean dependsOnFirstRelay(Place place) {
        int relay = place.feeds.isEmpty() ? 0 : cluster.relays().indexOf(place.feeds.getFirst());
        while (relay > 0 && plan.target() instanceof Plan.Own own) {
            relay = own.relays().parentOf(relay);
        }
        return relay == 0;
    }

    /** Only the member of a group can take blocks. */
    private void addReaderOfAll(int process, int subscriber, boolean takesBlocks, List<Long> feeds) {
        Place place = new Place(subscriber, new int[0], takesBlocks, feeds);
        rows.add(new Row(rows.size(), process, takesBlocks ? Kind.GROUP : Kind.BYSTANDER, List.of(place)));
    }

    /** On shared memory, a lone subscriber walks the whole stream however little of it it wants. */
    private int loneThreads(int subscribers, int least) {
        boolean udp = plan.audience().via() == Via.UDP;
        double wanted = udp
                ? deliveriesPerSecond() / UDP_DELIVERIES_PER_THREAD
                : subscribers * plan.load().traffic().rate() / SHM_DELIVERIES_PER_THREAD;
        int fitting = Math.clamp((long) Math.ceil(wanted), 1, Math.max(1, udp ? Rig.CORES / 2 : Rig.CORES * 2 / 3));
        return Math.min(subscribers, Math.max(least, fitting));
    }

    private List<Long> feeds(int host) {
        return feeds(plan.audience().sources(), host);
    }

    private List<Long> feeds(Plan.Sources sources, int host) {
        return switch (sources) {
            case ANY -> List.of();
            case LEADER -> List.of(cluster.feedAddress(leader));
            case FOLLOWER -> List.of(cluster.feedAddress((leader + 1) % cluster.size()));
            case RELAY -> List.of(cluster.relays().getFirst());
            case LEAVES -> {
                int inner = plan.target() instanceof Plan.Own own ? own.relays().inner() : 0;
                yield List.of(
                        cluster.relays().get(inner + host % (cluster.relays().size() - inner)));
            }
        };
    }
}
