package io.kestrel.server.audit;

import io.kestrel.archive.Retention;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Chain;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Place;
import io.kestrel.log.Ring;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.retention.ExpiryProposer;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The operator's side of {@code kestrel expire}: works out what would go, and gives the nodes the order. Its methods block. */
public final class ManualExpiry implements AutoCloseable {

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
    private final Inquiry nodes;
    private final Map<Integer, ArchiveStatus> answers;

    /** @param timeoutNs for each step */
    public ManualExpiry(Host host, Cluster cluster, Key key, long timeoutNs) {
        if (!key.grant().mayAdminister()) {
            throw new KestrelException("Only an admin key may expire messages; pass one with --key.");
        }
        this.host = host;
        this.cluster = cluster;
        this.geometry = cluster.settings().geometry();
        this.nodes = new Inquiry(host, cluster, key, timeoutNs);
        this.answers = nodes.answers;
    }

    /** Changes nothing. Only whole segments go, and never the newest few, which a node needs for its next start. */
    public Plan plan(From before) {
        ArchiveStatus leader = findLeader();
        History history = nodes.history(leader.history());
        if (history == null) {
            throw new KestrelException("No node supplies the stream; see `kestrel status`.");
        }
        // The stream may start before every disk does: in the cold tier, or with a part that is missing.
        long start = silentMemberMayKeepMore()
                ? 0
                : answers.values().stream()
                        .filter(node -> node.history() == leader.history())
                        .mapToLong(node -> Math.min(node.oldest(), leader.expiredEnd()))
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
        ExpiryOrder given = plan.order;
        Runnable order = () -> nodes.archives.order(given);
        Predicate<ArchiveStatus> hasOrder =
                node -> cluster.memberList().voterIds().contains(node.node())
                        && node.history() == given.history()
                        && node.expiry().loggedOrder() >= given.end();
        int majority = new Membership(cluster.memberList()).majoritySize();
        if (!nodes.await(() -> answers.values().stream().filter(hasOrder).count() >= majority, order)) {
            throw new KestrelException("No majority confirmed the order in time, though it may yet take effect;"
                    + " check `kestrel status`, then try again.");
        }
        nodes.await(() -> answers.values().stream().allMatch(node -> node.oldest() >= given.end()), order);
        return cluster.ids().stream()
                .filter(id -> !answers.containsKey(id) || answers.get(id).oldest() < given.end())
                .toList();
    }

    @Override
    public void close() {
        nodes.close();
    }

    private ArchiveStatus findLeader() {
        Runnable question = () -> nodes.archives.ask(-1, -1);
        nodes.await(() -> answers.values().stream().anyMatch(ArchiveStatus::leads), question);
        nodes.await(() -> answers.size() == cluster.ids().size(), question, STRAGGLER_NS);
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
        Place start = nodes.seek(From.START);
        return start == null || start.result() != Place.Result.FOUND;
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
        Place place = nodes.seek(time);
        if (place == null || (place.result() != Place.Result.FOUND && place.result() != Place.Result.EXPIRED)) {
            throw new KestrelException("No node can find " + instant + " in the stream; give a position instead.");
        }
        return place.result() == Place.Result.FOUND ? place.batch() : 0;
    }

    private Optional<Instant> timestampAt(long segment) {
        Ring ring = new Ring(host.memory().allocate(geometry.strideBytes()));
        nodes.upstream.follow(ring, segment, nodes.nowNs());
        nodes.receive(geometry.strideEnd(segment), geometry.strideEnd(segment));
        Chain chain = new Chain(geometry);
        chain.startAt(segment);
        return chain.extend(ring.buffer(), 0, nodes.upstream.received() - segment) == Chain.Link.JOINED
                ? Optional.of(Instant.EPOCH.plusNanos(chain.timeNs()))
                : Optional.empty();
    }
}
