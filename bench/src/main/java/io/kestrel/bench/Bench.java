package io.kestrel.bench;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.Quantities;
import io.kestrel.harness.Program;
import io.kestrel.log.From;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One run, from start to verdict. */
public final class Bench {
    /** How long after the measured time the last answers, and then the last deliveries, may take while they keep coming. */
    static final long MAX_DRAIN_NS = TimeUnit.SECONDS.toNanos(60);

    private static final long MAX_STANDSTILL_NS = TimeUnit.SECONDS.toNanos(15);
    private static final long OWN_START_NS = TimeUnit.SECONDS.toNanos(90);
    private static final long EXISTING_START_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
    private static final Duration GLANCE = Duration.ofMillis(5);
    /** A node has written a sample to its trace within this time. */
    private static final Duration TRACE_DELAY = Duration.ofMillis(50);

    private final Rig rig;
    /** Null if the cluster is not the run's own. */
    private final LocalCluster local;

    private final Consumer<String> progress;

    private Bench(Rig rig, LocalCluster local, Consumer<String> progress) {
        this.rig = rig;
        this.local = local;
        this.progress = progress;
    }

    /**
     * @param progress takes lines for people, from any thread
     * @throws KestrelException if the run cannot begin
     */
    public static Result run(Plan plan, Consumer<String> progress) throws IOException, InterruptedException {
        return switch (plan.target()) {
            case Plan.Existing(Cluster cluster, Key key) ->
                new Bench(new Rig(plan, cluster, key), null, progress).run();
            case Plan.Own own -> {
                try (LocalCluster local = new LocalCluster(
                        own,
                        plan.audience().housing(),
                        SampledMessages.spacingBytes(plan.load().traffic()))) {
                    Key key =
                            local.start(plan.has(Fault.Kind.ISOLATE_LEADER) || plan.has(Fault.Kind.SLOW_FOLLOWER_DISK));
                    progress.accept("started " + local.clusterFile() + "; the nodes' pids are "
                            + local.nodes().stream().map(Program::pid).toList());
                    yield new Bench(new Rig(plan, local.cluster(), key), local, progress).run();
                }
            }
        };
    }

    private Result run() throws IOException, InterruptedException {
        Census census = awaitCluster();
        try (Subscribers subscribers =
                        new Subscribers(rig, local, census.leader().orElseThrow());
                ServiceCopies services = rig.plan().services().copies() == 0
                        ? null
                        : new ServiceCopies(rig, local.clusterFile().resolveSibling("snapshots"))) {
            await("The subscribers did not find the stream", () -> subscribers.slowestPosition() >= 0);
            // A reader counts twice, because one that must share its core with a spinning loader falls behind.
            int busyThreads = 2 * subscribers.seating.busyThreads() + (local == null ? 0 : local.relayThreads());
            try (Publishers publishers = new Publishers(rig, busyThreads, services == null ? null : services.reader)) {
                await("The gateways were not given their client IDs", publishers::areOpen);
                progress.accept(
                        "node %d leads; %d loader and %d reader threads; warming up for %s, checked but not measured"
                                .formatted(
                                        census.leader().orElseThrow().node(),
                                        publishers.threads(),
                                        subscribers.seating.busyThreads(),
                                        Quantities.formatDuration(rig.traffic().warmupNs())));
                return drive(census, publishers, subscribers, services);
            }
        }
    }

    /** {@code services} is null unless the plan has a service. */
    private Result drive(Census census, Publishers publishers, Subscribers subscribers, ServiceCopies services)
            throws IOException, InterruptedException {
        // A first reading loads classes in the node, which must not happen under load.
        Meters.readPages(rig);
        // Setting up left garbage. The run makes next to none, so no collection should follow.
        System.gc();
        rig.clock().start(rig.traffic().warmupNs() + 2 * GLANCE.toNanos());
        subscribers.board.setClock(rig.clock());
        try (Saboteur saboteur = new Saboteur(rig, local, subscribers, services, progress)) {
            Meters meters = new Meters(rig, local, subscribers, census);
            watch(publishers, subscribers, meters);
            meters.stop();
            List<Saboteur.Strike> strikes = saboteur.finish();
            drain(publishers::areDone, publishers::answers);
            if (services != null) {
                drain(() -> services.reader.loggedOrders() >= publishers.answers(), services.reader::loggedOrders);
            }
            publishers.close();
            Tally tally = publishers.tally();
            long last = publishers.ledgers().stream()
                    .mapToLong(Ledger::lastPosition)
                    .max()
                    .orElseThrow();
            drain(() -> subscribers.slowestPosition() > last, subscribers::slowestPosition);
            subscribers.close();
            ResultReader.Figures results = services == null ? null : finishResults(publishers, services);
            casualties().forEach(rig.mishaps()::add);
            Thread.sleep(TRACE_DELAY);
            StageBreakdown stages =
                    new StageBreakdown(tally.sampled.measured(), local == null ? List.of() : local.traces(rig.clock()));
            return new Result(rig, tally, publishers, subscribers, strikes, meters, stages, results);
        }
    }

    private static ResultReader.Figures finishResults(Publishers publishers, ServiceCopies services) {
        long orders = publishers.ledgers().stream().mapToLong(Ledger::sequenced).sum();
        return services.finish(orders);
    }

    private Census awaitCluster() throws InterruptedException {
        int size = rig.cluster().size();
        Census census = Census.take(
                rig,
                startLimitNs(),
                taken -> !casualties().isEmpty()
                        || (taken.leader().isPresent()
                                && taken.followers().size() >= (local == null ? size / 2 : size - 1)));
        failOnCasualty();
        if (census.leader().isEmpty()) {
            throw new KestrelException("The cluster has no leader; see why with `kestrel status`, or with --logs.");
        }
        if (local == null) {
            Census fuller = Census.take(rig, SECOND_NS, taken -> taken.hasLeaderAnd(size));
            return fuller.leader().isPresent() ? fuller : census;
        }
        for (long relay : rig.cluster().relays()) {
            awaitRelay(relay);
        }
        return census;
    }

    /** Otherwise the subscribers would settle on the nodes. */
    private void awaitRelay(long address) throws InterruptedException {
        Subscriber.Options options = new Subscriber.Options(Via.SHM, List.of(address));
        try (Network network = rig.host().networks().get();
                Subscriber probe = new Subscriber(rig.host(), network, rig.cluster(), rig.key(), From.LIVE, options)) {
            await("A relay did not join the stream", () -> {
                probe.poll(_ -> {});
                return probe.isLocated();
            });
        }
    }

    private void watch(Publishers publishers, Subscribers subscribers, Meters meters) throws InterruptedException {
        long durationNs = rig.traffic().durationNs();
        long answers = publishers.answers();
        long deliveries = subscribers.deliveries();
        for (long fromNs = 0; fromNs < durationNs; fromNs += SECOND_NS) {
            long toNs = Math.min(durationNs, fromNs + SECOND_NS);
            rig.clock().sleepUntil(toNs);
            meters.sample();
            long answered = publishers.answers() - answers;
            long delivered = subscribers.deliveries() - deliveries;
            answers += answered;
            deliveries += delivered;
            int behind = subscribers.behind();
            String format = "%6.1f s %,12d answered %,15d delivered" + (behind > 0 ? " %,7d behind" : "");
            progress.accept(String.format(Locale.ROOT, format, toNs / 1e9, answered, delivered, behind));
        }
    }

    private void drain(BooleanSupplier done, LongSupplier headway) throws InterruptedException {
        long startNs = rig.clock().nowNs();
        long movedNs = startNs;
        long reached = headway.getAsLong();
        while (!done.getAsBoolean()
                && rig.clock().nowNs() < Math.min(startNs + MAX_DRAIN_NS, movedNs + MAX_STANDSTILL_NS)) {
            Thread.sleep(GLANCE);
            long earlier = reached;
            reached = headway.getAsLong();
            movedNs = reached == earlier ? movedNs : rig.clock().nowNs();
        }
    }

    private void await(String otherwise, BooleanSupplier condition) throws InterruptedException {
        long deadlineNs = System.nanoTime() + startLimitNs();
        while (!condition.getAsBoolean()) {
            failOnCasualty();
            if (System.nanoTime() - deadlineNs >= 0) {
                throw new KestrelException(
                        otherwise + "; check the key, max_sessions, and that shm has a source here.");
            }
            Thread.sleep(GLANCE);
        }
    }

    private long startLimitNs() {
        int processes = rig.plan().audience().housing().processes();
        return local == null ? EXISTING_START_NS : OWN_START_NS + processes * SECOND_NS;
    }

    private void failOnCasualty() {
        casualties().forEach(rig.mishaps()::add);
        if (rig.mishaps().count() > 0) {
            throw new KestrelException(
                    "The run cannot begin, because " + rig.mishaps().first().getFirst());
        }
    }

    private List<String> casualties() {
        return local == null ? List.of() : local.casualties();
    }
}
