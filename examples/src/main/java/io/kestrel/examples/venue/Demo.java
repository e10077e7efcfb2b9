package io.kestrel.examples.venue;

import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscription;
import io.kestrel.log.From;
import io.kestrel.service.ServiceRunner;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Runs the venue, breaks it piece by piece while it trades, and then checks it against a replay. */
public final class Demo {
    /** The last of the traders' client IDs. It has a connection of its own, and a drop copy. */
    private static final int BROKER = 3;

    private static final int OPERATOR = 4;
    private static final int FAR_BELOW_THE_MARKET = 9000;
    private static final int AUCTION_MS = 1000;
    private static final int ACTS = 6;
    /** The last of the demo's ports, on which no node listens for TCP. */
    private static final int FIX_PORT_OFFSET = 119;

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
    private final Market dropCopy = new Market();
    private final Screen screen;
    private final List<Future<?>> traders = new ArrayList<>();
    /** Null until the clusters run. */
    private Answers answers;

    private volatile boolean open = true;
    private volatile boolean isBrokerConnected = true;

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
        processes.startClusters(port, OPERATOR, BROKER);
        processes.startEngine("A");
        processes.startEngine("B");
        answers = new Answers(venue.engine(processes.snapshots()));
        try (Answers _ = answers;
                ExecutorService threads = Executors.newCachedThreadPool();
                Kestrel gateways = venue.orders().connect("gateways");
                Kestrel marketData = venue.results().connect("market");
                Kestrel backOffice = venue.results().connect("drop-copy")) {
            Subscription live = marketData.subscribe(From.START);
            Subscription brokers = backOffice.subscribe(From.START);
            threads.execute(() -> market.follow(live));
            threads.execute(() -> dropCopy.follow(brokers));
            for (int client = 1; client < BROKER; client++) {
                Trader trader = new Trader(gateways.gateway(client), answers, orders);
                traders.add(threads.submit(() -> trader.tradeWhile(() -> open)));
            }
            traders.add(threads.submit(this::tradeAsBroker));
            screen.tell(BROKER + " gateways send orders; engines A and B both publish results, as client "
                    + Engine.CLIENT + ".");
            long resumedAt = breakThings();
            tryFaultyVersion();
            try (ServiceRunner next = besideTheGateways().start(Engine::new)) {
                upgradeTo(next);
                disconnectBroker();
                Trader operator = new Trader(gateways.gateway(OPERATOR), answers, orders);
                long auction = closeWithAuction(operator);
                tradeOverFix(port + FIX_PORT_OFFSET);
                return check(operator.send(new Order.Cancel(auction)), resumedAt);
            }
        } finally {
            open = false;
        }
    }

    private void tradeAsBroker() {
        try (Kestrel own = venue.orders().connect("gateways")) {
            Trader broker = new Trader(own.gateway(BROKER), answers, orders);
            broker.send(new Order.Limit(Side.BUY, FAR_BELOW_THE_MARKET, 10));
            broker.tradeWhile(() -> open && isBrokerConnected);
        }
    }

    private long breakThings() throws IOException {
        watchTrading();
        screen.tell("Killed node " + processes.killLeader(venue.orders()) + ", the leader of the orders.");
        watchTrading();
        watchUntil("a snapshot", processes::hasSnapshot);
        processes.killEngine("A");
        screen.tell("Killed engine A. Its twin carries on.");
        watchTrading();
        String start = processes.startEngine("A");
        screen.tell("Restarted engine A. Its snapshot " + start + ".");
        watchTrading();
        screen.tell("Killed node " + processes.killLeader(venue.results()) + ", the leader of the results.");
        watchTrading();
        processes.killEngine("B");
        screen.tell("Killed engine B. All further results come from the restarted engine.");
        watchTrading();
        return Long.parseLong(start.replaceAll("\\D", ""));
    }

    /** Such a copy hands the gateways nothing until it is promoted. */
    private ServiceRunner.Builder besideTheGateways() {
        return venue.engine(processes.snapshots()).compareOnly().handOutputsTo(answers.reader);
    }

    private void tryFaultyVersion() {
        try (ServiceRunner faulty = besideTheGateways().start(FaultyEngine::new)) {
            CompletableFuture<Void> stopped = CompletableFuture.runAsync(faulty::join);
            watchUntil("the faulty engine to stop", stopped::isDone);
            screen.tell("Tried a new version that ignores cancels. It only compared, and stopped: "
                    + stopped.exceptionNow().getMessage());
        }
    }

    private void upgradeTo(ServiceRunner next) {
        long before = next.matchedOutputs();
        watchUntil("the new engine to agree", () -> next.matchedOutputs() > before);
        next.promote();
        processes.killEngine("A");
        screen.tell("A mended version agreed on " + (next.matchedOutputs() - before)
                + " results. Promoted it, and killed engine A.");
        watchUntil("an early result", () -> answers.early() > 0);
        screen.tell("It runs beside the gateways, so they now get its results after one commit, and not two.");
    }

    private void tradeOverFix(int port) throws IOException {
        List<String> reports = processes.tradeOverFix(port);
        screen.tell("A QuickFIX/J trader sent two orders and a cancel through the FIX gateway, and got "
                + reports.size() + " reports. The last: " + reports.getLast());
    }

    private void disconnectBroker() {
        watchUntil("the broker's orders", () -> !dropCopy.isEmpty());
        isBrokerConnected = false;
        watchUntil("cancel-on-disconnect", dropCopy::isEmpty);
        screen.tell(
                "Gateway " + BROKER
                        + " disconnected. Its drop copy, which can read no other client's results, shows all its orders cancelled.");
    }

    /** Trading ends halfway through the call, so only the timer can end the auction. Returns the call's position. */
    private long closeWithAuction(Trader operator) {
        long position = operator.send(new Order.Auction(AUCTION_MS));
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(AUCTION_MS) / 2);
        open = false;
        watchUntil("the gateways", () -> traders.stream().allMatch(Future::isDone));
        watchUntil("the auction", () -> market.auction().isPresent());
        screen.tell("A timer ended the closing auction, which traded "
                + market.auction().orElseThrow() + ".");
        return position;
    }

    /** A new engine without a snapshot compares each of its results with the stream's. */
    private Report check(long lastOrder, long resumedAt) {
        try (ServiceRunner replay = venue.engine(venue.folder().resolve("no-snapshots"))
                        .compareOnly()
                        .start(Engine::new);
                Kestrel results = venue.results().connect("engine")) {
            CompletableFuture<Void> stopped = CompletableFuture.runAsync(replay::join);
            watchUntil("the replay", () -> stopped.isDone() || replay.agreedPosition() > lastOrder);
            boolean same = !stopped.isDone() && replay.matchedOutputs() == results.messageCount();
            watchUntil("the gateways' results", () -> !same || answers.confirmed() >= replay.matchedOutputs());
            screen.tell("The gateways took " + answers.confirmed() + " results, " + answers.early()
                    + " of them before the log had them. The log agrees with each.");
            screen.tell("Replayed all " + orders + " orders in a new engine: "
                    + (same ? "the same " + replay.matchedOutputs() + " results, each once." : "THE RESULTS DIFFER."));
            return new Report(
                    orders.get(), replay.matchedOutputs(), market.trades().size(), resumedAt, same);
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
        answers.requireSound();
        for (Future<?> trader : traders) {
            if (trader.state() == Future.State.FAILED) {
                throw new KestrelException(trader.exceptionNow().getMessage(), trader.exceptionNow());
            }
        }
        screen.refresh();
    }
}
