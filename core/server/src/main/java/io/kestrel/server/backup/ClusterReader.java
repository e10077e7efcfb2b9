package io.kestrel.server.backup;

import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Chain;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Place;
import io.kestrel.log.Ring;
import io.kestrel.server.audit.Head;
import io.kestrel.server.audit.Inquiry;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads a running cluster's log and seals for a tool. It moves to another node if one fails. Its methods block, and it belongs to one thread.
 */
final class ClusterReader implements AutoCloseable {

    /** So that the nodes go on sending while the caller works on a stride. */
    private static final int STRIDES_AHEAD = 8;

    /** The nodes have let go of what was asked for. */
    static final class Expired extends KestrelException {
        private static final long serialVersionUID = 1;

        Expired(long offset) {
            super("Position " + offset
                    + " expired before it was read; back up to a new folder, and do so more often than the retention.");
        }
    }

    private final Host host;
    private final Cluster cluster;
    private final Geometry geometry;
    private final Key key;
    private final Inquiry nodes;
    private final Upstream upstream;
    private final Ring ring;
    private final UnsafeBuffer scratch;

    private Cut cut;
    /** The stride that the present flow supplies next, or -1. */
    private long nextStride = -1;

    /** @param timeoutNs how long any step may make no progress */
    ClusterReader(Host host, Cluster cluster, Key key, long timeoutNs) {
        if (!key.grant().mayReadEverything()) {
            throw new KestrelException("This key may not read the whole stream; pass one that may with --key.");
        }
        this.host = host;
        this.cluster = cluster;
        this.geometry = cluster.settings().geometry();
        this.key = key;
        this.nodes = new Inquiry(host, cluster, key, timeoutNs);
        this.upstream = nodes.upstream;
        this.ring = new Ring(host.memory().allocate(STRIDES_AHEAD * geometry.strideBytes()));
        this.scratch = host.memory().allocate(geometry.strideBytes());
    }

    /** Asks a leader, which a majority confirms, how far the stream is committed. From then on it {@linkplain #keepTo keeps to} that. */
    Cut cut() {
        NodeState leader;
        try (StatusClient status = new StatusClient(host, nodes.network, cluster, key)) {
            require(
                    nodes.await(() -> status.confirmedLeader().isPresent() || status.isKeyRevoked(), status::poll),
                    "No leader answered");
            leader = status.confirmedLeader().orElseThrow(() -> new KestrelException(StatusClient.REVOKED_MESSAGE));
        }
        upstream.keepToStream(leader.streamId());
        upstream.keepTo(leader.history());
        Place _ = seek(From.LIVE);
        upstream.diagnosis().requireSameSegments();
        History history = nodes.history(leader.history());
        require(history != null, "No node supplies the stream");
        cut = new Cut(leader.streamId(), history, history.offsetOf(leader.commit()));
        return cut;
    }

    /** From now on it reads only that stream and history, and only up to that end. */
    void keepTo(Cut wanted) {
        cut = wanted;
        upstream.keepToStream(cut.streamId());
        upstream.keepTo(cut.history().id());
    }

    /** The oldest segment that has not expired. */
    long start() {
        return geometry.segmentStart(seek(From.START).batch());
    }

    /** The seal of a full segment, from a voter or standby that knows a majority to have the same. */
    SegmentDigest seal(long segment) {
        return ask(node -> hasSeal(node, segment), segment)
                .orElseThrow(() -> failure("No node has a majority's seal of the segment at position " + segment
                        + " (if that is lost for good, `backup --start` can leave it out)"))
                .imprint();
    }

    /** As {@link #seal}, but empty as soon as a majority has answered without it. */
    Optional<SegmentDigest> findSeal(long segment) {
        Membership members = new Membership(cluster.memberList());
        IntPredicate hasAnswered = slot ->
                nodes.answers.values().stream().anyMatch(node -> node.slot() == slot && node.asked() == segment);
        Optional<ArchiveStatus> any =
                ask(node -> hasSeal(node, segment) || members.hasMajorityThat(hasAnswered), segment);
        require(any.isPresent(), "No majority answered");
        return nodes.answers.values().stream()
                .filter(node -> hasSeal(node, segment))
                .findFirst()
                .map(ArchiveStatus::imprint);
    }

    /** The hash that stands for every byte before that offset, given the one at the start of its segment. */
    Hash hashAt(long offset, Hash previous) {
        return Head.hashAt(offset, previous, geometry, scratch, this::read);
    }

    /** The hash that stands for every byte before the cut's last, unfinished segment. */
    Hash hashOfFullSegments() {
        long unfinished = geometry.segmentStart(cut.end());
        return unfinished == 0
                ? Hash.ORIGIN
                : seal(unfinished - geometry.segmentBytes()).head();
    }

    /** Fills the buffer with as much of that stride as lies before the cut's end, verified, and returns how many bytes that is. */
    int read(long stride, UnsafeBuffer into) {
        int bytes = (int) Math.min(geometry.strideBytes(), cut.end() - stride);
        if (stride != nextStride) {
            upstream.follow(ring, stride, nodes.nowNs());
        }
        nextStride = stride + bytes;
        long segmentEnd = geometry.segmentStart(stride) + geometry.segmentBytes();
        long limit = Math.min(stride + ring.capacity(), Math.min(segmentEnd, cut.end()));
        for (int attempt = 0; attempt < cluster.ids().size(); attempt++) {
            boolean hasCome = nodes.receive(nextStride, limit);
            upstream.diagnosis().requireSameStrides();
            if (!hasCome) {
                break;
            }
            ring.get(stride, into, 0, bytes);
            Chain chain = new Chain(geometry);
            chain.startAt(stride);
            if (chain.extendThrough(into, 0, bytes)) {
                return bytes;
            }
            upstream.distrust(stride, nodes.nowNs());
        }
        nextStride = -1;
        throw upstream.diagnosis().expiredBefore() >= 0
                ? new Expired(stride)
                : upstream.diagnosis().isMissing()
                        ? missing("Position " + cut.history().positionOf(stride))
                        : failure("No node supplies position " + stride);
    }

    /** Whether the nodes have a cold tier, whatever this tool's cluster file says. */
    boolean hasColdTier() {
        ArchiveStatus any = ask(this::isVoter, -1).orElseThrow(() -> failure("No node answered"));
        return cluster.settings().cold().exists() || any.storeGeneration() > 0;
    }

    /** Has the nodes upload all of the cut now. Returns whether one of them saw it in every cold store, after this call began and in time. */
    boolean awaitColdTier() {
        long beganNs = nodes.nowNs();
        return ask(
                        node -> isVoter(node)
                                && node.confirmation().end() >= cut.end()
                                && node.confirmation().ageNs() <= nodes.nowNs() - beganNs,
                        () -> nodes.archives.askToStore(
                                cut.streamId(), cut.history().id(), cut.end()))
                .isPresent();
    }

    @Override
    public void close() {
        nodes.close();
    }

    private boolean isVoter(ArchiveStatus node) {
        return cluster.memberList().voterIds().contains(node.node());
    }

    private boolean hasSeal(ArchiveStatus node, long segment) {
        return node.history() == cut.history().id()
                && node.agreedEnd() > segment
                && node.imprint() != null
                && node.imprint().segment() == segment;
    }

    private Place seek(From from) {
        nextStride = -1;
        Place place = nodes.seek(from);
        if (place != null && place.result() == Place.Result.MISSING) {
            throw missing("The start of the stream");
        }
        require(place != null && place.result() == Place.Result.FOUND, "No node supplies the stream");
        return place;
    }

    private Optional<ArchiveStatus> ask(Predicate<ArchiveStatus> test, long segment) {
        return ask(test, () -> nodes.archives.ask(segment, -1, cut.streamId()));
    }

    /** The first fresh answer, from a node of the cut's history, that passes the test. */
    private Optional<ArchiveStatus> ask(Predicate<ArchiveStatus> test, Runnable question) {
        Predicate<ArchiveStatus> counts =
                test.and(node -> node.history() == cut.history().id());
        nodes.answers.clear();
        nodes.await(() -> nodes.answers.values().stream().anyMatch(counts), question);
        return nodes.answers.values().stream().filter(counts).findFirst();
    }

    private static void require(boolean condition, String whatFailed) {
        if (!condition) {
            throw failure(whatFailed);
        }
    }

    private static KestrelException failure(String what) {
        return new KestrelException(
                what + "; see `kestrel status`, check that this key is still valid, and run this again.");
    }

    private static KestrelException missing(String what) {
        return new KestrelException(what
                + " is missing on every node within reach, and `kestrel verify` says how much is; if that is lost for good,"
                + " back up what follows it to a new folder, with --start.");
    }
}
