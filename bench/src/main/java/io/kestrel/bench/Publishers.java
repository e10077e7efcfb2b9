package io.kestrel.bench;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Via;
import io.kestrel.log.os.OneInboxMemory;
import io.kestrel.transport.Host;
import io.kestrel.transport.os.WorkerThread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.agrona.BitUtil;

/** All the gateways: spread by weight over connections, and those over loader threads. */
final class Publishers implements AutoCloseable {
    /** At one datagram each way for every message, this keeps a loader idle nine tenths of the time. */
    private static final double EASY_RATE_PER_LOADER = 12_500;

    private static final double FULL_RATE_PER_LOADER = 350_000;

    /** What three nodes with their defaults keep busy at the peak. */
    private static final double NODES_SHARE_OF_CORES = 0.44;

    /** An outbox, and a ledger before it grows, holds this much of its traffic: a fail-over's worth. */
    private static final double BUFFERED_SECONDS = 0.1;

    /** A loader spends about 0.5 microseconds on a message, and 10 on a datagram and its answer. */
    private static final int MESSAGES_PER_EXCHANGE = 20;

    /** A loader that is short of time gathers each connection's messages for about this long. That saves a light one nothing. */
    private static final double GATHERING_SECONDS = 0.004;

    private static final int REQUEST_OVERHEAD_BYTES = 48;
    private static final int MIN_OUTBOX_BYTES = 256 << 10;
    private static final int MAX_OUTBOX_BYTES = 16 << 20;

    private final Rig rig;
    /** Null unless the plan has a service. */
    private final ResultReader results;

    private final List<Loader> loaders = new ArrayList<>();
    private final List<Ledger> ledgers = new ArrayList<>();
    private final List<WorkerThread> threads;
    private Loader runaway;
    private int connections;
    private boolean closed;

    Publishers(Rig rig, int readerThreads, ResultReader results) {
        this.rig = rig;
        this.results = results;
        Plan.Load load = rig.plan().load();
        Traffic traffic = load.traffic();
        List<Share> links = spread(traffic.gateways(), traffic::rate, load.sockets());
        int threadCount = threadCount(traffic.rate(), readerThreads);
        for (Share share : groupAlike(links, threadCount)) {
            Loader loader = addLoader("loader-" + loaders.size());
            for (int index : share.members) {
                Loader.Link link = connect(loader, links.get(index).weight);
                links.get(index)
                        .members
                        .forEach(g -> addGateway(loader, link, g, traffic.rate(g), traffic.arrivals(g)));
            }
        }
        if (load.runaway()) {
            runaway = addLoader("runaway");
            double rate = traffic.rate(0);
            addGateway(runaway, connect(runaway, rate), traffic.gateways(), rate, new Runaway(rig.clock(), traffic));
        }
        threads = loaders.stream().map(rig::start).toList();
    }

    int threads() {
        return threads.size();
    }

    boolean areOpen() {
        return loaders.stream().allMatch(Loader::isOpen);
    }

    boolean areDone() {
        return loaders.stream().allMatch(Loader::isDone);
    }

    long answers() {
        return loaders.stream().mapToLong(Loader::answers).sum();
    }

    /** Once closed: the share of all answers that came through a relay. */
    double relayedShare() {
        return (double) loaders.stream().mapToLong(Loader::relayedAnswers).sum() / Math.max(1, answers());
    }

    /** Once closed. */
    List<Ledger> ledgers() {
        return ledgers;
    }

    /** Once closed: of all but the runaway. */
    Tally tally() {
        Tally all = new Tally(rig.plan());
        for (Loader loader : loaders) {
            if (loader != runaway) {
                loader.abandonBacklog();
                all.add(loader.tally);
            }
        }
        return all;
    }

    /** Once closed. */
    Optional<Tally> runawayTally() {
        return Optional.ofNullable(runaway).map(loader -> loader.tally);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            threads.forEach(WorkerThread::close);
            loaders.forEach(loader -> loader.close(rig.violations()));
        }
    }

    private Loader addLoader(String name) {
        loaders.add(new Loader(name, rig.host().networks().get(), rig.clock(), rig.payloads(), new Tally(rig.plan())));
        if (results != null) {
            loaders.getLast().results = results.newInbox(loaders.getLast().network());
        }
        return loaders.getLast();
    }

    /** No message times out: it stays on the clock until it is answered or the run gives up. */
    private Loader.Link connect(Loader loader, double rate) {
        long wantedBytes = (long) (rate * BUFFERED_SECONDS * (rig.traffic().meanBytes() + REQUEST_OVERHEAD_BYTES));
        int bytes = BitUtil.findNextPositivePowerOfTwo(Math.clamp(wantedBytes, MIN_OUTBOX_BYTES, MAX_OUTBOX_BYTES));
        boolean usesRelay = rig.plan().load().usesRelays();
        Connection.Options options =
                new Connection.Options(usesRelay ? Via.AUTO : rig.plan().load().via(), Long.MAX_VALUE, bytes);
        Cluster cluster = rig.cluster();
        Host host = rig.host();
        if (usesRelay) {
            long relay = cluster.relays().get(connections++ % cluster.relays().size());
            cluster = cluster.publishingThrough(relay);
            host = host.with(new OneInboxMemory(host.memory(), Cluster.inboxName(host.current(relay))));
        }
        return loader.addLink(new Connection(host, loader.network(), cluster, rig.key(), options), usesRelay);
    }

    private void addGateway(Loader loader, Loader.Link link, int gateway, double rate, Arrivals arrivals) {
        int expectedWaiting = Math.clamp((long) (rate * BUFFERED_SECONDS), 64, 1 << 16);
        ledgers.add(new Ledger(rig.plan().load().firstClient() + gateway, expectedWaiting, rig.violations()));
        loader.addGateway(link, gateway, ledgers.getLast(), arrivals);
        if (results != null) {
            results.route(gateway, loader.results);
        }
    }

    /**
     * Loaders spin, and a spinning thread that shares a core holds up its neighbour for milliseconds. So they take only the cores that the
     * readers, relays and nodes leave, unless the rate needs more. Beside the nodes they take at most a third of the host. Apart from
     * them they leave half of their cores idle, since a core may share its hardware with a node's.
     */
    private int threadCount(double rate, int readerThreads) {
        boolean isApart = rig.plan().keepsNodesApart();
        double spare = Rig.CORES * (isApart ? 0.5 : 1 - NODES_SHARE_OF_CORES) - readerThreads;
        double wanted = Math.max(
                Math.min(rate / EASY_RATE_PER_LOADER, Math.max(spare, Math.floorDiv(Rig.CORES, 10))),
                rate / FULL_RATE_PER_LOADER);
        int most = isApart ? Math.max(Rig.CORES - readerThreads, Rig.CORES * 3 / 4) : Rig.CORES / 3;
        return Math.clamp((long) Math.ceil(wanted), 1, Math.max(1, most));
    }

    /** Heaviest first, each to the share that is lightest so far. No share is left empty. */
    private static List<Share> spread(int items, IntToDoubleFunction weight, int maxShares) {
        List<Share> shares = IntStream.range(0, Math.min(items, maxShares))
                .mapToObj(_ -> new Share())
                .toList();
        IntStream.range(0, items)
                .boxed()
                .sorted(Comparator.comparingDouble(item -> -weight.applyAsDouble(item)))
                .forEachOrdered(item -> {
                    Share lightest = Collections.min(shares, Comparator.comparingDouble(share -> share.weight));
                    lightest.members.add(item);
                    lightest.weight += weight.applyAsDouble(item);
                });
        return shares;
    }

    /**
     * Gives each loader connections of a like rate, and about the same work. A loader that goes round hundreds of light connections
     * takes milliseconds, and a busy one among them could send only one window in each round.
     */
    private static List<Share> groupAlike(List<Share> links, int maxLoaders) {
        List<Integer> busiestFirst = IntStream.range(0, links.size())
                .boxed()
                .sorted(Comparator.comparingDouble(link -> -links.get(link).weight))
                .toList();
        double workLeft = links.stream().mapToDouble(Publishers::workOf).sum();
        List<Share> groups = new ArrayList<>();
        for (int next = 0, loadersLeft = Math.min(maxLoaders, links.size()); loadersLeft > 0; loadersLeft--) {
            Share group = new Share();
            do {
                group.members.add(busiestFirst.get(next));
                group.weight += workOf(links.get(busiestFirst.get(next++)));
            } while (links.size() - next >= loadersLeft
                    && (loadersLeft == 1
                            || group.weight + workOf(links.get(busiestFirst.get(next))) / 2 < workLeft / loadersLeft));
            workLeft -= group.weight;
            groups.add(group);
        }
        return groups;
    }

    /** In messages a second, with each exchange of datagrams counted as the messages that would cost as much. */
    private static double workOf(Share link) {
        return link.weight + MESSAGES_PER_EXCHANGE * link.weight / (1 + link.weight * GATHERING_SECONDS);
    }

    private static final class Share {
        final List<Integer> members = new ArrayList<>();
        double weight;
    }
}
