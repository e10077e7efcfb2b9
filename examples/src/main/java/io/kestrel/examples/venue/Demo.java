package io.kestrel.examples.venue;

import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscription;
import io.kestrel.log.From;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Runs the venue, breaks it piece by piece while it trades, and then checks it against a replay. */
public final class Demo {
    private static final int TRADERS = 3;
    private static final int ACTS = 6;
    private static final long FRAME_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(60);

    /** @param resumedAt the position in the snapshot from which the killed engine started again */
    public record Report(long orders, long results, long trades, long resumedAt, boolean replayMatches) {}

    private final Venue venue;
    private final Processes processes;
    private final long actNs;
    private final BooleanSupplier cancelled;
    private final AtomicLong orders = new AtomicLong();
    private final Market market = new Market();
    private final Screen screen;
    private final List<Future<?>> traders = new ArrayList<>();
    private volatile boolean open = true;

    private Demo(Venue venue, Processes processes, Duration length, PrintStream out, BooleanSupplier cancelled) {
        this.venue = venue;
        this.processes = processes;
        this.actNs = length.toNanos() / ACTS;
        this.cancelled = cancelled;
        this.screen = new Screen(out, market, orders::get);
    }

    /**
     * @param folder an empty one, for both clusters' data
     * @param port the first of 120
     */
    public static Report run(
            Path launcher, Path folder, int port, Duration length, PrintStream out, BooleanSupplier cancelled)
            throws IOException {
        Venue venue = new Venue(folder);
        try (Processes processes = new Processes(launcher, venue)) {
            return new Demo(venue, processes, length, out, cancelled).run(port);
        }
    }

    private Report run(int port) throws IOException {
        screen.tell("Starting two clusters of three nodes: one for orders, one for results.");
        processes.startClusters(port, TRADERS);
        processes.startEngine("A");
        processes.startEngine("B");
        try (ExecutorService threads = Executors.newCachedThreadPool();
                Kestrel gateways = venue.orders().writer();
                Kestrel marketData = venue.results().reader()) {
            Subscription live = marketData.subscribe(From.START);
            threads.execute(() -> market.follow(live));
            for (int client = 1; client <= TRADERS; client++) {
                Trader trader = new Trader(gateways.gateway(client), orders);
                traders.add(threads.submit(() -> trader.tradeWhile(() -> open)));
            }
            screen.tell(TRADERS + " gateways send orders; engines A and B both publish results, as client 1.");
            long resumedAt = breakThings();
            open = false;
            watchUntil("the gateways", () -> traders.stream().allMatch(Future::isDone));
            return check(marketData, resumedAt);
        } finally {
            open = false;
        }
    }

    private long breakThings() throws IOException {
        watchTrading();
        screen.tell("Killed node " + processes.killLeader(venue.orders()) + ", the leader of the orders.");
        watchTrading();
        watchUntil("a snapshot", () -> Files.exists(processes.snapshot("A")));
        processes.killEngine("A");
        long resumedAt = Snapshot.read(processes.snapshot("A")).position();
        screen.tell("Killed engine A. Its twin carries on.");
        watchTrading();
        screen.tell("Restarted engine A. Its snapshot " + processes.startEngine("A") + ".");
        watchTrading();
        screen.tell("Killed node " + processes.killLeader(venue.results()) + ", the leader of the results.");
        watchTrading();
        processes.killEngine("B");
        screen.tell("Killed engine B. All further results come from the restarted engine.");
        watchTrading();
        return resumedAt;
    }

    private Report check(Kestrel marketData, long resumedAt) {
        try (Kestrel reader = venue.orders().reader()) {
            Replay replay = Replay.of(reader, orders.get());
            int results = replay.results().size();
            watchUntil("the last results", () -> market.results() >= results);
            boolean same =
                    market.results() == results && market.trades().equals(replay.trades()) && replay.isIn(marketData);
            screen.tell("Replayed all " + orders + " orders in a new engine: "
                    + (same ? "the same " + replay.trades().size() + " trades, each once." : "THE RESULTS DIFFER."));
            return new Report(orders.get(), results, replay.trades().size(), resumedAt, same);
        }
    }

    /** For one act, and in any case until new results have come. */
    private void watchTrading() {
        long startNs = System.nanoTime();
        long before = market.results();
        while (System.nanoTime() - startNs < actNs) {
            showFrame();
        }
        watchUntil("new results", () -> market.results() > before);
    }

    private void watchUntil(String what, BooleanSupplier condition) {
        long startNs = System.nanoTime();
        do {
            if (System.nanoTime() - startNs > STALL_NS) {
                throw new KestrelException("The demo waited in vain for " + what + "; please report this.");
            }
            showFrame();
        } while (!condition.getAsBoolean());
    }

    private void showFrame() {
        LockSupport.parkNanos(FRAME_NS);
        if (cancelled.getAsBoolean()) {
            throw new KestrelException("The demo was stopped before its check.");
        }
        processes.requireEnginesAlive();
        for (Future<?> trader : traders) {
            if (trader.state() == Future.State.FAILED) {
                throw new KestrelException(trader.exceptionNow().getMessage(), trader.exceptionNow());
            }
        }
        screen.refresh();
    }
}
