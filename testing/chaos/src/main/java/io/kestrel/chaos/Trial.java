package io.kestrel.chaos;

import io.kestrel.chaos.clients.Audience;
import io.kestrel.chaos.clients.Gateways;
import io.kestrel.chaos.clients.Intruder;
import io.kestrel.chaos.clients.Venue;
import io.kestrel.chaos.clients.Watch;
import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.Settings;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Clients at work on a cluster, from the first line of a record to the final replays. It causes no faults. */
final class Trial implements AutoCloseable {
    /** How long a fit cluster may keep anyone waiting. It allows for JVMs that start on two busy cores. */
    static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(20);

    /** Ends a trial early, once the reason is in the record. */
    static final class Stuck extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    final Venue venue;
    final Watch watch;
    final Gateways gateways;
    final Audience audience;
    private final Diary diary;
    private final Consumer<String> progress;
    private final long startNs = System.nanoTime();
    private final CompletableFuture<Void> intruder;
    private volatile boolean running = true;

    /** @param firstClient above 0 if the cluster may have clients of its own */
    Trial(Venue venue, int firstClient, int perSecond, long seed, Consumer<String> progress) {
        this.venue = venue;
        this.progress = progress;
        diary = venue.diary("trial");
        Settings settings = venue.cluster.settings();
        boolean expires = settings.expireBySize() || settings.retentionNs() < TimeUnit.DAYS.toNanos(1);
        diary.write(new Event.Began(startNs, System.currentTimeMillis(), Venue.TIMEOUT_NS, expires, firstClient > 0));
        diary.write(new Event.Keeps(startNs, keptBytes(settings), settings.retentionNs()));
        watch = new Watch(venue);
        gateways = new Gateways(venue, firstClient, perSecond, seed);
        audience = new Audience(venue, seed, PATIENCE_NS);
        intruder = Intruder.start(venue, firstClient, () -> running);
    }

    void write(Event event) {
        diary.write(event);
        diary.flush();
    }

    void note(String text) {
        long nowNs = System.nanoTime();
        write(new Event.Note(nowNs, text));
        progress.accept(String.format(Locale.ROOT, "%6.1f s  %s", (nowNs - startNs) / 1e9, text));
    }

    /** Waits until every steady publisher has been served anew, and subscribers have seen that. */
    void demandService(String circumstances) {
        long sinceNs = System.nanoTime();
        boolean served = Venue.await(PATIENCE_NS, () -> gateways.areServedSince(sinceNs));
        write(new Event.Demand(sinceNs, System.nanoTime(), circumstances));
        if (!served) {
            throw stuck(5, "no service " + circumstances);
        }
        long newest = venue.newest.get();
        if (!Venue.await(PATIENCE_NS, () -> audience.hasReached(newest))) {
            throw stuck(2, "position " + newest + " does not reach every subscriber " + circumstances);
        }
    }

    /** Lets publishers time out, while nothing may be sequenced. */
    void forbidService(String circumstances) {
        // A signal takes a moment to arrive.
        Venue.sleep(100);
        long sinceNs = System.nanoTime();
        Venue.sleep(TimeUnit.NANOSECONDS.toMillis(Venue.TIMEOUT_NS) * 3 / 2);
        write(new Event.Outage(sinceNs, System.nanoTime(), circumstances));
    }

    NodeState leader() {
        return watch.await(PATIENCE_NS, view -> view.leader().isPresent())
                .flatMap(Watch.View::leader)
                .orElseThrow(() -> stuck(5, "no leader is confirmed"));
    }

    /** Waits until every node is in good standing, and has all that was committed before the call. */
    void demandHealth(String circumstances) {
        long commit = leader().commit();
        Predicate<NodeState> fit = node -> node.durable() >= commit
                && (node.role() == NodeState.Role.LEADER || node.role() == NodeState.Role.FOLLOWER);
        if (watch.await(
                        3 * PATIENCE_NS,
                        view -> view.nodes().stream()
                                .allMatch(node -> node.filter(fit).isPresent()))
                .isEmpty()) {
            throw stuck(6, "not every node caught up " + circumstances);
        }
    }

    Stuck stuck(int promise, String text) {
        write(new Event.Breach(System.nanoTime(), promise, text + "; the nodes say " + watch.latest()));
        return new Stuck();
    }

    /** A budget also pays for spares, for an uncommitted tail, and for the partly used segment at each end. Without one, the disks decide. */
    private static long keptBytes(Settings settings) {
        if (!settings.expireBySize() || settings.cold().exists()) {
            return Long.MAX_VALUE;
        }
        long otherBytes = settings.geometry().bytesOf(settings.spareSegments() + settings.terms() + 2);
        return settings.diskBudgetBytes() == Long.MAX_VALUE ? 0 : settings.diskBudgetBytes() - otherBytes;
    }

    /** Stops the publishers and replays the whole stream from each node. Returns where it ends. */
    long finish() {
        return finish(() -> {});
    }

    /** As {@link #finish()}, with a step between the publishers' end and the replays. */
    long finish(Runnable afterPublishers) {
        demandService("at the end");
        demandHealth("at the end");
        gateways.close();
        afterPublishers.run();
        long end = leader().commit();
        audience.finishAt(end);
        IntStream.range(0, venue.cluster.size())
                .mapToObj(node -> audience.replay(node, From.START, end))
                .toList()
                .forEach(CompletableFuture::join);
        return end;
    }

    @Override
    public void close() {
        running = false;
        gateways.close();
        audience.finishAt(watch.latest().leader().map(NodeState::commit).orElse(0L));
        intruder.join();
        watch.close();
        for (Throwable failure : venue.failures()) {
            String text = "a client failed: " + failure + " " + Arrays.toString(failure.getStackTrace());
            write(new Event.Breach(System.nanoTime(), 5, text));
        }
        write(new Event.Ended(System.nanoTime()));
        diary.close();
    }
}
