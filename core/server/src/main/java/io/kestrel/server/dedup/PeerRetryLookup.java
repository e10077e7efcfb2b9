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
import io.kestrel.transport.Worker;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Looks up a retry whose first copy is older than this node's archive, by reading strides from the peers' feeds. Any
 * publisher can cause that, so it does one search at a time, and one stride of it.
 */
public final class PeerRetryLookup implements Worker {
    /** How long the peers may send nothing: time for the {@link Upstream} to leave two that have stalled. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(8);

    /** The sessions are kept for this long, as one search often follows another. */
    private static final long LINGER_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long IDLE_NS = TimeUnit.SECONDS.toNanos(10);

    private record Job(
            int client, long seq, RetryLookup.Last before, long end, CompletableFuture<RetryLookup> result) {}

    private final NodeContext node;
    private final LookupBufferPool pool;
    private final Geometry geometry;
    private final Network network;
    private final TermBuffers terms;
    private final PeerArchives archives;

    private volatile Job job;
    /** Both are made at the first search, as most nodes never have one. */
    private Ring ring;

    private Upstream upstream;
    private boolean isSearching;
    private boolean isConnected;
    /** Null until the peers have said where their stream starts. */
    private RetryLookup retryLookup;

    /** The end of the stride that was last asked for. */
    private long limit;

    private long received;
    private long deadlineNs;

    public PeerRetryLookup(
            NodeContext node, LookupBufferPool pool, Network network, TermBuffers terms, PeerArchives archives) {
        this.node = node;
        this.pool = pool;
        this.geometry = node.geometry();
        this.network = network;
        this.terms = terms;
        this.archives = archives;
    }

    /** For the consensus thread, once the last has its result: begins a search of the stream before {@code end}. The client's previous message is {@code before}, unless that is null. */
    CompletableFuture<RetryLookup> search(int client, long seq, RetryLookup.Last before, long end) {
        Job next = new Job(client, seq, before, end, new CompletableFuture<>());
        job = next;
        network.wake();
        return next.result;
    }

    @Override
    public String name() {
        return "peer-lookup";
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public long patienceNs() {
        long nowNs = node.nowNs();
        return !isConnected ? IDLE_NS : Math.max(nowNs, Math.min(deadlineNs, upstream.dueNs())) - nowNs;
    }

    @Override
    public boolean latencyMatters() {
        return false;
    }

    @Override
    public int doWork() {
        long nowNs = node.nowNs();
        if (job == null) {
            if (isConnected && nowNs >= deadlineNs) {
                isConnected = false;
                upstream.stop();
            }
            // Datagrams that come late would keep the thread from sleeping.
            return upstream == null ? 0 : upstream.poll(limit, nowNs);
        }
        if (upstream == null) {
            ring = new Ring(node.host().memory().allocate(geometry.strideBytes()));
            upstream = node.memberUpstream(network);
        }
        if (!isSearching) {
            isSearching = true;
            isConnected = true;
            upstream.keepTo(terms.historyId());
            upstream.keepToStream(terms.streamId());
            retryLookup = job.before == null ? null : RetryLookup.after(pool, job.client, job.seq, job.before);
            ask(nowNs);
        }
        if (!(retryLookup == null ? findStart(nowNs) : fetch(nowNs))) {
            return 0;
        }
        if (retryLookup.wanted() == RetryLookup.DONE && retryLookup.readOn() && retryLookup.keptBytes() == 0) {
            retryLookup = null;
        }
        if (retryLookup == null || retryLookup.wanted() != RetryLookup.DONE) {
            ask(nowNs);
        } else {
            isSearching = false;
            deadlineNs = nowNs + LINGER_NS;
            CompletableFuture<RetryLookup> result = job.result;
            job = null;
            result.complete(retryLookup);
        }
        return 1;
    }

    public void close() {
        if (upstream != null) {
            upstream.close();
        }
    }

    private void ask(long nowNs) {
        deadlineNs = nowNs + PATIENCE_NS;
        if (retryLookup == null) {
            upstream.seek(From.START, nowNs);
        } else {
            received = retryLookup.wanted();
            limit = received + geometry.strideBytes();
            upstream.follow(ring, received, nowNs);
        }
    }

    /** Returns whether it is done. If the very start is missing, the peers' disks may still have the number. */
    private boolean findStart(long nowNs) {
        upstream.poll(0, nowNs);
        Place start = upstream.place();
        if (start == null && nowNs < deadlineNs) {
            return false;
        }
        long oldest = start != null && start.result() == Place.Result.FOUND ? start.batch() : archives.oldest();
        retryLookup =
                new RetryLookup(pool, job.client, job.seq, geometry.segmentStart(Math.min(oldest, job.end)), job.end);
        return true;
    }

    /** Returns whether the search has had the stride that it wanted, or has been told that it cannot. */
    private boolean fetch(long nowNs) {
        long end = retryLookup.wanted() + geometry.strideBytes();
        upstream.poll(end, nowNs);
        if (upstream.received() > received) {
            received = upstream.received();
            deadlineNs = nowNs + PATIENCE_NS;
        }
        if (upstream.received() == end && verifies(retryLookup.wanted())) {
            retryLookup.onStride(ring.buffer(), geometry.strideBytes());
            return true;
        }
        if (upstream.received() == end) {
            upstream.distrust(retryLookup.wanted(), nowNs);
        }
        if (nowNs >= deadlineNs) {
            retryLookup.onStride(ring.buffer(), StreamReader.UNREADABLE);
        }
        return nowNs >= deadlineNs;
    }

    private boolean verifies(long stride) {
        Chain chain = new Chain(geometry);
        chain.startAt(stride);
        int offset = 0;
        while (offset < ring.capacity()
                && chain.extend(ring.buffer(), offset, ring.capacity() - offset) == Chain.Link.JOINED) {
            offset += chain.batch().length();
        }
        return offset == ring.capacity();
    }
}
