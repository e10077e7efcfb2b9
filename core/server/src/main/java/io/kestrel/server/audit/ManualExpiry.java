package io.kestrel.server.audit;

import io.kestrel.archive.Retention;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.feed.Upstream;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Chain;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Place;
import io.kestrel.log.Ring;
import io.kestrel.server.integrity.ArchiveStatusClient;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.retention.ExpiryProposer;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The operator's side of {@code kestrel expire}: works out what would go, and gives the nodes the order. Its methods block. */
public final class ManualExpiry implements AutoCloseable {
    private static final long ASK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long STRAGGLER_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * What an order would delete: the stream from position {@code start} up to {@code end}.
     *
     * @param bytes 0 if there is nothing to delete
     * @param from the timestamp at {@code start}; empty if no node can read it
     * @param until no message that goes has a later timestamp
     */
    public record Plan(
            ExpiryOrder order, long start, long end, long bytes, Optional<Instant> from, Optional<Instant> until) {}

    private final Host host;
    private final Cluster cluster;
    private final Geometry geometry;
    private final long timeoutNs;
    private final Network network;
    private final ArchiveStatusClient statusClient;
    private final Upstream upstream;
    private final Map<Integer, ArchiveStatus> answers = new TreeMap<>();
    private ExpiryOrder given = ExpiryOrder.NONE;
    private long readLimit;

    /** @param timeoutNs for each step */
    public ManualExpiry(Host host, Cluster cluster, Key key, long timeoutNs) {
        if (!key.grant().mayAdminister()) {
            throw new KestrelException("Only an admin key may expire messages; pass one with --key.");
        }
        this.host = host;
        this.cluster = cluster;
        this.geometry = cluster.settings().geometry();
        this.timeoutNs = timeoutNs;
        this.network = host.networks().get();
        this.statusClient =
                new ArchiveStatusClient(host, network, cluster, key, status -> answers.put(status.node(), status));
        statusClient.includeStandbys();
        List<Long> feeds = cluster.ids().stream().map(cluster::feedAddress).toList();
        this.upstream = new Upstream(host, network, cluster.settings(), key.asClient(), feeds, false);
    }

    /** Changes nothing. Only whole segments go, and never the newest few, which a node needs for its next start. */
    public Plan plan(From before) {
        ArchiveStatus leader = findLeader();
        History history = historyOf(leader);
        boolean hasColdTier = answers.values().stream().anyMatch(node -> node.storedEnd() >= 0)
                || cluster.settings().cold().exists();
        long start = silentMemberMayKeepMore()
                ? 0
                : answers.values().stream()
                        .filter(node -> node.history() == leader.history())
                        .mapToLong(node -> hasColdTier ? Math.min(node.oldest(), leader.expiredEnd()) : node.oldest())
                        .min()
                        .orElseThrow();
        long limit = Math.max(0, Retention.expirableEnd(geometry, leader.commit()));
        long wanted = before.kind() == From.Kind.TIME
                ? offsetOfTime(before, start, limit)
                : offsetOfPosition(before.value(), history, leader.commit());
        long end = Math.min(limit, geometry.segmentStart(wanted));
        boolean isEmpty = end <= start;
        return new Plan(
                new ExpiryOrder(leader.expiryOrder().streamId(), leader.history(), end),
                history.positionOf(start),
                history.positionOf(Math.max(start, end)),
                Math.max(0, end - start),
                isEmpty ? Optional.empty() : timestampAt(start),
                isEmpty ? Optional.empty() : timestampAt(end));
    }

    /** Returns the nodes that have yet to delete those segments from their disks. They and the cold tier follow by themselves. */
    public List<Integer> carryOut(Plan plan) {
        int version = findLeader().expiry().clusterVersion();
        if (version < ExpiryProposer.ORDERS_VERSION) {
            throw new KestrelException("An order to expire is a record that nodes before release 0.3.0 would not carry"
                    + " out; upgrade every member, run `kestrel raise-version`, and try again.");
        }
        given = plan.order;
        Predicate<ArchiveStatus> hasOrder =
                node -> cluster.memberList().voterIds().contains(node.node())
                        && node.history() == given.history()
                        && node.expiry().loggedOrder() >= given.end();
        int majority = new Membership(cluster.memberList()).majoritySize();
        if (!await(() -> answers.values().stream().filter(hasOrder).count() >= majority, timeoutNs)) {
            throw new KestrelException("No majority confirmed the order in time, though it may yet take effect;"
                    + " check `kestrel status`, then try again.");
        }
        await(() -> answers.values().stream().allMatch(node -> node.oldest() >= given.end()), timeoutNs);
        return cluster.ids().stream()
                .filter(id -> !answers.containsKey(id) || answers.get(id).oldest() < given.end())
                .toList();
    }

    @Override
    public void close() {
        upstream.close();
        network.close();
    }

    private ArchiveStatus findLeader() {
        await(() -> answers.values().stream().anyMatch(ArchiveStatus::leads), timeoutNs);
        await(() -> answers.size() == cluster.ids().size(), STRAGGLER_NS);
        return answers.values().stream()
                .filter(ArchiveStatus::leads)
                .max(Comparator.comparingLong(ArchiveStatus::history).thenComparingLong(ArchiveStatus::commit))
                .orElseThrow(() -> new KestrelException(
                        "No leader answered; see `kestrel status`, and check that this key is still valid."));
    }

    /** The nodes then tell no reader where the stream starts. */
    private boolean silentMemberMayKeepMore() {
        if (answers.keySet().containsAll(cluster.ids())) {
            return false;
        }
        upstream.seek(From.START, nowNs());
        return !await(() -> upstream.place() != null, timeoutNs)
                || upstream.place().result() != Place.Result.FOUND;
    }

    /** An account has only the history's ID. A feed sends the whole table. */
    private History historyOf(ArchiveStatus leader) {
        upstream.keepTo(leader.history());
        upstream.seek(From.START, nowNs());
        if (!await(() -> HistorySearch.advance(upstream, leader.history(), nowNs()) == leader.history(), timeoutNs)) {
            throw new KestrelException("No node supplies the stream; see `kestrel status`.");
        }
        return upstream.latestHistory();
    }

    private static long offsetOfPosition(long position, History history, long commit) {
        long offset = history.offsetOf(position);
        if (offset == History.LOST || offset > commit) {
            throw new KestrelException("The stream has no position " + position + ", and ends at "
                    + history.positionOf(commit) + "; give a position that `kestrel sub` shows, or a time.");
        }
        return offset;
    }

    private long offsetOfTime(From time, long start, long limit) {
        Instant instant = Instant.EPOCH.plusNanos(time.value());
        if (time.value() > host.wallClock().nanoTime()) {
            throw new KestrelException(instant + " is in the future; give an earlier time, or a position.");
        }
        if (limit <= start) {
            return 0;
        }
        if (timestampAt(limit).filter(instant::isAfter).isPresent()) {
            return limit;
        }
        upstream.seek(time, nowNs());
        await(() -> upstream.place() != null, timeoutNs);
        Place place = upstream.place();
        if (place == null || (place.result() != Place.Result.FOUND && place.result() != Place.Result.EXPIRED)) {
            throw new KestrelException("No node can find " + instant + " in the stream; give a position instead.");
        }
        return place.result() == Place.Result.FOUND ? place.batch() : 0;
    }

    private Optional<Instant> timestampAt(long segment) {
        Ring ring = new Ring(host.memory().allocate(geometry.strideBytes()));
        readLimit = geometry.strideEnd(segment);
        upstream.follow(ring, segment, nowNs());
        await(() -> upstream.received() >= readLimit, timeoutNs);
        Chain chain = new Chain(geometry);
        chain.startAt(segment);
        return chain.extend(ring.buffer(), 0, upstream.received() - segment) == Chain.Link.JOINED
                ? Optional.of(Instant.EPOCH.plusNanos(chain.timeNs()))
                : Optional.empty();
    }

    /** Keeps asking the nodes, and repeating the order if one has been given. */
    private boolean await(BooleanSupplier condition, long patienceNs) {
        long startNs = nowNs();
        for (long askDueNs = startNs; !condition.getAsBoolean() && nowNs() - startNs < patienceNs; ) {
            if (nowNs() >= askDueNs) {
                askDueNs = nowNs() + ASK_GAP_NS;
                statusClient.order(given);
            }
            network.await(NAP_NS);
            statusClient.poll();
            upstream.poll(readLimit, nowNs());
        }
        return condition.getAsBoolean();
    }

    private long nowNs() {
        return host.clock().nanoTime();
    }
}
