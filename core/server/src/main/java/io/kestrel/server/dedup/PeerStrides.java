package io.kestrel.server.dedup;

import io.kestrel.archive.StreamReader;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Chain;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.Place;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;

/**
 * Reads strides that are older than this node's archive from the peers' feeds. Any publisher can cause that, so it fetches one at a
 * time. It is the {@link LookupWorker}'s.
 */
final class PeerStrides {
    /** How long the peers may send nothing: time for the {@link Upstream} to leave two that have stalled. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(8);

    /** After this a fetch goes on, for a later retry, but holds up no present one. */
    private static final long SLOW_NS = TimeUnit.SECONDS.toNanos(3);

    /** The sessions, and what the peers said of their start, are kept for this long, as one fetch often follows another. */
    private static final long LINGER_NS = TimeUnit.SECONDS.toNanos(1);

    /** As {@link StreamReader#read} would end. The stride is null if the question was {@link NumberSearch#PEERS_START}. */
    record Fetched(LoadedStride stride, long start, int bytes) {}

    private final NodeContext node;
    private final Geometry geometry;
    private final Network network;
    private final TermBuffers terms;
    private final PeerArchives archives;

    /** Both are made at the first fetch, as most nodes never have one. */
    private Ring ring;

    private Upstream upstream;
    private boolean isConnected;
    private LoadedStride into;

    /** The end of the stride that was last asked for. */
    private long limit;

    private long received;
    private long deadlineNs;
    private long oldest;
    private long oldestUntilNs = Long.MIN_VALUE;

    /** {@link Long#MAX_VALUE} while no fetch is under way. */
    private volatile long slowFromNs = Long.MAX_VALUE;

    private volatile long failedUntilNs = Long.MIN_VALUE;

    PeerStrides(NodeContext node, Network network, TermBuffers terms, PeerArchives archives) {
        this.node = node;
        this.geometry = node.geometry();
        this.network = network;
        this.terms = terms;
        this.archives = archives;
    }

    /** For any thread: whether the peers are too slow to be waited for, or have just failed. */
    boolean areFailing(long nowNs) {
        return nowNs >= slowFromNs || nowNs < failedUntilNs;
    }

    boolean isIdle() {
        return slowFromNs == Long.MAX_VALUE;
    }

    /** The segment at which the peers have just said that their stream starts, or {@link NumberSearch#PEERS_START}. */
    long oldest() {
        return node.nowNs() < oldestUntilNs ? oldest : NumberSearch.PEERS_START;
    }

    long dueNs() {
        return isConnected ? Math.min(deadlineNs, upstream.dueNs()) : Long.MAX_VALUE;
    }

    /** While it is idle: begins to fill that stride, or with null to find the start. */
    void fetch(LoadedStride stride, long nowNs) {
        if (upstream == null) {
            ring = new Ring(node.host().memory().allocate(geometry.strideBytes()));
            upstream = node.peerUpstream(network);
        }
        into = stride;
        isConnected = true;
        slowFromNs = nowNs + SLOW_NS;
        upstream.keepTo(terms.historyId());
        upstream.keepToStream(terms.streamId());
        deadlineNs = nowNs + PATIENCE_NS;
        if (stride == null) {
            upstream.seek(From.START, nowNs);
        } else {
            received = stride.start;
            limit = received + geometry.strideBytes();
            upstream.follow(ring, received, nowNs);
        }
    }

    /** Null unless a fetch has just ended. One of a stride before {@code expiredEnd} ends at once, and is not held against the peers. */
    Fetched poll(long expiredEnd, long nowNs) {
        if (isIdle()) {
            if (isConnected && nowNs >= deadlineNs) {
                isConnected = false;
                upstream.stop();
            }
            if (upstream != null) {
                // Datagrams that come late would keep the thread from sleeping.
                upstream.poll(limit, nowNs);
            }
            return null;
        }
        boolean hasArrived = into == null ? pollStart(nowNs) : pollStride(nowNs);
        boolean hasExpired = into != null && into.start < expiredEnd;
        if (!hasArrived && !hasExpired && nowNs < deadlineNs) {
            return null;
        }
        failedUntilNs = hasArrived || hasExpired ? Long.MIN_VALUE : nowNs + SLOW_NS;
        slowFromNs = Long.MAX_VALUE;
        deadlineNs = nowNs + LINGER_NS;
        return into == null
                ? new Fetched(null, NumberSearch.PEERS_START, 0)
                : new Fetched(into, into.start, hasArrived ? geometry.strideBytes() : StreamReader.UNREADABLE);
    }

    void close() {
        if (upstream != null) {
            upstream.close();
        }
    }

    /** If the very start is missing, the peers' disks may still have the number. */
    private boolean pollStart(long nowNs) {
        upstream.poll(0, nowNs);
        Place start = upstream.place();
        if (start != null || nowNs >= deadlineNs) {
            boolean isFound = start != null && start.result() == Place.Result.FOUND;
            oldest = geometry.segmentStart(isFound ? start.batch() : archives.oldestOnVoters());
            oldestUntilNs = nowNs + LINGER_NS;
        }
        return start != null;
    }

    private boolean pollStride(long nowNs) {
        upstream.poll(limit, nowNs);
        if (upstream.received() > received) {
            received = upstream.received();
            deadlineNs = nowNs + PATIENCE_NS;
        }
        if (upstream.received() != limit) {
            return false;
        }
        into.buffer.putBytes(0, ring.buffer(), 0, ring.capacity());
        Chain chain = new Chain(geometry);
        chain.startAt(into.start);
        boolean verifies = chain.extendThrough(into.buffer, 0, ring.capacity());
        if (!verifies) {
            upstream.distrust(into.start, nowNs);
        }
        return verifies;
    }
}
