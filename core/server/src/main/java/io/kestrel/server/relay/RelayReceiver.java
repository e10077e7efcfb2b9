package io.kestrel.server.relay;

import io.kestrel.client.Settings;
import io.kestrel.client.feed.Upstream;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Ring;
import io.kestrel.log.StreamId;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.feed.RelayFeeds;
import io.kestrel.server.freshness.CommitTimeCache;
import io.kestrel.server.freshness.ReadLease;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Host;
import io.kestrel.transport.LongPath;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A relay's thread that fills its term buffers. It starts at a checkpoint, which tells it the revoked keys. */
final class RelayReceiver extends AbstractWorker {
    private static final Logger LOG = LoggerFactory.getLogger(RelayReceiver.class);
    private static final int MAX_WINDOW_BYTES = 4 << 20;
    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Ample for finding another source, even over links that are full. */
    private static final long SEARCH_NS = TimeUnit.SECONDS.toNanos(2);

    /** Time enough to try every source, as one alone may have damaged memory. */
    private static final long UNJOINED_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long NEVER = Long.MAX_VALUE;

    private final NanoClock clock;
    private final Upstream upstream;
    private final TermBuffers terms;
    private final SharedIndex index;
    private final ReplicatedState replicatedState;
    private final RelayFeeds feeds;
    private final Geometry geometry;
    private final Chain chain;
    private final RelayWarnings warnings;
    private final CommitTimeCache commitTimes;
    private final int windowBytes;
    private final int farWindowBytes;
    private final long leaseNs;

    private ReadLease lease = new ReadLease();
    private int[] relays = new int[Feeds.MAX_HOPS];
    private boolean located;
    private long start;

    /** Room that has been offered to a source is never taken back. */
    private long offeredEnd;

    private long nowNs;
    /** All that it has was committed before this time. */
    private long grewNs = NEVER;

    private long unjoinedSinceNs = NEVER;

    private long hopefulUntilNs = Long.MIN_VALUE;

    /** For any thread: a source has said, under this relay's own secret, that its key is revoked. */
    volatile boolean isKeyRevoked;

    RelayReceiver(
            Host host,
            Settings settings,
            Network network,
            Upstream upstream,
            TermBuffers terms,
            SharedIndex index,
            ReplicatedState replicatedState,
            RelayFeeds feeds) {
        super("mirror", network);
        this.clock = host.clock();
        this.relays[0] = host.random().nextInt() | 1;
        feeds.group.path = relays;
        upstream.avoidRelay(relays[0]);
        this.upstream = upstream;
        this.terms = terms;
        this.index = index;
        this.replicatedState = replicatedState;
        this.feeds = feeds;
        this.geometry = settings.geometry();
        this.chain = new Chain(geometry);
        this.warnings = new RelayWarnings(upstream, terms);
        this.commitTimes = new CommitTimeCache(upstream.commitTimes());
        this.windowBytes = windowBytes(geometry);
        this.farWindowBytes = LongPath.receiveWindowBytes(settings.terms(), geometry.segmentBytes());
        this.leaseNs = SharedStream.leaseNs(settings);
        upstream.seek(From.LIVE, clock.nanoTime());
    }

    /** How much a relay asks for at a time from a source that is near. */
    static int windowBytes(Geometry geometry) {
        return Math.min(MAX_WINDOW_BYTES, geometry.segmentBytes() / 2);
    }

    @Override
    public int doWork() {
        nowNs = clock.nanoTime();
        if (upstream.otherStream() != StreamId.UNKNOWN) {
            turnToStream(upstream.otherStream());
        }
        if (upstream.latestHistory().id() > terms.historyId()) {
            terms.restartAt(Long.MAX_VALUE);
            terms.setHistory(upstream.latestHistory());
            upstream.keepTo(terms.historyId());
            locateAgain();
        }
        int work = located ? copy() : locate();
        passOnPath();
        if (feeds.group.source != upstream.sourceAddress()) {
            feeds.group.source = upstream.sourceAddress();
        }
        warnings.poll(nowNs);
        if (work == 0 && upstream.diagnosis().isKeyRevoked()) {
            isKeyRevoked = true;
        }
        return work;
    }

    @Override
    public boolean latencyMatters() {
        return !feeds.gather();
    }

    @Override
    public long patienceNs() {
        long dueNs = Math.min(upstream.dueNs(), nowNs + MAX_SLEEP_NS);
        return dueNs <= nowNs ? 0 : dueNs - nowNs;
    }

    private void turnToStream(long id) {
        LOG.warn(
                "The cluster has been formatted again, so this relay drops its copy, and serves stream {}",
                StreamId.toString(id));
        terms.restartAt(Long.MAX_VALUE);
        terms.setStreamId(id);
        terms.setHistory(History.ORIGINAL);
        upstream.keepToStream(id);
        upstream.forgetMembers();
        upstream.keepTo(terms.historyId());
        upstream.commitTimes().clear();
        locateAgain();
    }

    private void locateAgain() {
        located = false;
        grewNs = NEVER;
        unjoinedSinceNs = NEVER;
        lease = new ReadLease();
        terms.markCurrentUntil(Long.MIN_VALUE);
        upstream.seek(From.LIVE, nowNs);
    }

    /** As in path-vector routing, no relay takes the stream from one whose path leads through itself. */
    private void passOnPath() {
        for (int hop = 1; hop < relays.length; hop++) {
            if (relays[hop] != upstream.relayAt(hop - 1)) {
                relays = relays.clone();
                relays[hop] = upstream.relayAt(hop - 1);
                feeds.group.path = relays;
            }
        }
    }

    private int locate() {
        upstream.poll(0, nowNs);
        if (upstream.place() == null) {
            return 0;
        }
        // If this relay's segments are larger than its source's, the start of its own may have expired.
        long end = upstream.place().batch();
        startAt(Math.max(geometry.segmentStart(end), end & -(long) upstream.sourceSegmentBytes()));
        return 1;
    }

    private void startAt(long position) {
        start = position;
        LOG.info("Relaying from position {}", start);
        terms.restartAt(start);

        if (upstream.streamOfPlace() != StreamId.UNKNOWN) {
            terms.setStreamId(upstream.streamOfPlace());
            upstream.keepToStream(terms.streamId());
        }
        chain.startAt(start);
        replicatedState.clear(start);
        upstream.follow(terms.ring(), start, nowNs);
        offeredEnd = start;
        located = true;
    }

    private boolean isCheckpointAt(long position) {
        Batch batch = new Batch().wrap(terms.ring().buffer(), terms.ring().offset(position));
        return batch.nextFrame() && batch.type() == Frame.CHECKPOINT;
    }

    /** Whether the cluster's stream does not go on from this copy: it is confirmed to be shorter, or no source's next batch joins. */
    private boolean isContradicted(Chain.Link link) {
        if (link == Chain.Link.BROKEN) {
            unjoinedSinceNs = Math.min(unjoinedSinceNs, nowNs);
            return nowNs - unjoinedSinceNs >= UNJOINED_NS;
        }
        return upstream.commit() < chain.position() && upstream.confirmedNs() > grewNs && upstream.isCurrent();
    }

    private void forgetStream() {
        warnings.onContradicted(chain.position());
        terms.restartAt(Long.MAX_VALUE);
        terms.commitTimes().clear();
        upstream.forgetMembers();
        upstream.commitTimes().clear();
        locateAgain();
    }

    private int copy() {
        long before = chain.position();
        // Room is taken from what the relay keeps for its readers, so it offers the whole far window only to catch up.
        int roomBytes = upstream.isFarFromSource()
                ? Math.clamp(2 * (upstream.commit() - before), farWindowBytes / 2, farWindowBytes)
                : windowBytes;
        offeredEnd = Math.max(offeredEnd, before + roomBytes);
        terms.reserve(offeredEnd);
        upstream.setReadPosition(before);
        int work = upstream.poll(offeredEnd, nowNs);
        Ring ring = terms.ring();
        Chain.Link link;
        while ((link = chain.extend(
                        ring.buffer(), ring.offset(chain.position()), upstream.received() - chain.position()))
                == Chain.Link.JOINED) {
            if (chain.batch().position() == start && start > 0 && !isCheckpointAt(start)) {
                // The nodes' segments are larger than this relay's, and both sizes are powers of two.
                startAt(start - Long.lowestOneBit(start));
                return 1;
            }
            replicatedState.applyOnlyRevocations(chain.batch());
            // The upstream's time and not the present one, so that readers see the delay of a relay that trails.
            terms.commitTimes()
                    .record(chain.position(), commitTimes.covering(chain.batch().position()).timeNs);
        }
        CommitTimes known = upstream.commitTimes();
        if (known.end() > terms.commitTimes().end()) {
            terms.commitTimes().record(known.end(), known.newestNs());
        }
        if (chain.position() > before) {

            terms.publish(chain.position());
            feeds.onPublished();
            index.update();
            terms.dropBefore(
                    geometry.segmentStart(replicatedState.expiry().inForce().start()));
            grewNs = clock.nanoTime();
            unjoinedSinceNs = NEVER;
        }
        if (isContradicted(link)) {
            forgetStream();
        } else if (upstream.isBroken(link, chain.position())) {
            upstream.distrust(chain.position(), nowNs);
        } else if (upstream.diagnosis().goneBefore() >= 0
                || upstream.diagnosis().isOutOfReach()) {
            locateAgain();
        } else if (upstream.isCurrent()) {
            lease.offer(upstream.commit(), upstream.currentUntilNs(leaseNs), upstream.confirmedNs());
        }
        lease.passOn(terms, nowNs);
        if (feeds.group.sourceIsInTouch != upstream.isInTouch()) {
            feeds.group.sourceIsInTouch = upstream.isInTouch();
        }
        // The readers on this host may do better than a source that supplies nothing, unless the stream is quiet.
        boolean getsOn = work > 0 || (upstream.commit() <= chain.position() && upstream.isInTouch());
        hopefulUntilNs = getsOn && upstream.isServed() ? nowNs + SEARCH_NS : hopefulUntilNs;
        if (nowNs < hopefulUntilNs) {
            terms.markServedUntil(nowNs + leaseNs);
        }
        return work;
    }
}
