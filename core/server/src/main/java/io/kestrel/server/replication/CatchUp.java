package io.kestrel.server.replication;

import io.kestrel.client.Settings;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import io.kestrel.transport.wire.MatchDecoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Extends a log that is far behind with committed bytes from another node's feed, as any subscriber would. */
final class CatchUp {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
    private static final long SAMPLE_NS = TimeUnit.SECONDS.toNanos(1);

    /** A source is judged over so long, as it needs time to learn what its disk and its link can give, and may supply in bursts. */
    private static final long TRIAL_NS = TimeUnit.SECONDS.toNanos(4);

    /** A source is too slow unless this share of what it supplies is a gain on the stream. */
    private static final double LEAST_GAIN = 1.0 / 8;

    /** Two rounds of accounts, so that a node which has just started or woken hears from every peer that runs. */
    private static final int TICKS_TO_HEAR_PEERS = 6;

    /** A peer that says that it has what the leader lacks, but supplies none of it for so long, is not waited for. */
    private static final long STALLED_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long NEVER = Long.MAX_VALUE;

    /** From {@link #freshStart}: ask again later. */
    static final long UNDECIDED = -1;

    private final NodeContext node;
    private final Replica replica;
    private final PeerArchives peers;
    private final Network network;

    private Upstream upstream;
    /** Of the list from which the upstream has its sources. */
    private long membersVersion;

    private long leadersStream;
    private long startedNs;
    private long startedAt;
    private long sampledNs;
    private long sampledBehindBytes;
    private long judgedNs;
    private long judgedEnd;
    private long judgedBehindBytes;
    /** For how long since then this node has had no room for more, so that its source was not what held it back. */
    private long fullNs;

    private long polledNs;
    private boolean isFull;
    private long timeLeftNs;
    private long listeningSinceNs = NEVER;
    private long progressNs;
    /** The log's end when a catch-up was found to get no further; negative if the last one was not. */
    private long stalledAt = -1;
    /** As {@link #stalledAt}, if that was because the last copy of what comes next is damaged. */
    private long holeAt = -1;

    CatchUp(NodeContext node, Replica replica, PeerArchives peers, Network network) {
        this.peers = peers;
        this.node = node;
        this.replica = replica;
        this.network = network;
    }

    /**
     * The leader's oldest position, unless this log is held up by damage in the last copy of a later one. The copy then goes on after
     * that segment, as a node that waited for it might never vote again.
     */
    long leaderSuppliesFrom(MatchDecoder match) {
        return Math.max(match.oldest(), holeEnd());
    }

    private long holeEnd() {
        return holeAt == replica.end()
                ? node.geometry().segmentStart(holeAt) + node.geometry().segmentBytes()
                : 0;
    }

    /**
     * Where a copy must start, at the earliest, for the peers to supply all of it. The leader's start is only one node's,
     * and another may keep more, so this may be {@link #UNDECIDED} for a moment.
     */
    long freshStart(MatchDecoder match, long nowNs) {
        if (match.freshStart() < 0) {
            return UNDECIDED;
        }
        long start = stalledAt == replica.end()
                ? match.freshStart()
                : Math.min(match.freshStart(), peers.copyStart(match.oldest(), wouldKeepFrom()));
        boolean mayBeEarlier = match.oldest() > 0 && start > replica.end() && !peers.allMembersAnswer();
        listeningSinceNs = mayBeEarlier ? Math.min(listeningSinceNs, nowNs) : NEVER;
        long patienceNs = TICKS_TO_HEAR_PEERS * node.settings().backgroundTickNs();
        return mayBeEarlier && nowNs - listeningSinceNs < patienceNs ? UNDECIDED : Math.max(start, holeEnd());
    }

    /** Where this node's log will start once it is level, if it has a budget under {@code expire_by_size}; or else 0. */
    private long wouldKeepFrom() {
        Settings settings = node.settings();
        long fullBytes = settings.diskBudgetBytes() - node.geometry().bytesOf(1 + settings.spareSegments());
        long from = node.geometry().segmentStart(Math.max(0, peers.furthest(ArchiveStatus::commit)))
                - node.geometry().segmentStart(fullBytes);
        return settings.expireBySize() ? Math.max(0, from) : 0;
    }

    /** An empty log could be continued from any stream, so the leader says which. */
    void keepToStream(long id) {
        leadersStream = id;
    }

    void start(long nowNs) {
        LOG.info("Node {} catches up from position {}", node.id(), replica.end());
        node.counters().increment(Counter.CATCH_UPS);
        connect(nowNs);
        startedNs = nowNs;
        progressNs = nowNs;
        startedAt = replica.end();
        sampledNs = nowNs;
        sampledBehindBytes = 0;
        judgedBehindBytes = 0;
    }

    private void connect(long nowNs) {
        membersVersion = node.cluster().memberList().version();
        upstream = node.peerUpstream(network);
        upstream.keepTo(replica.history().id());
        upstream.keepToStream(leadersStream);
        upstream.follow(replica.terms.ring(), replica.end(), nowNs);
    }

    /** Returns false if what came does not join the log. */
    boolean poll(long limit, long behindBytes, long nowNs) {
        if (membersVersion != node.cluster().memberList().version()) {
            upstream.close();
            connect(nowNs);
        }
        long before = replica.end();
        replica.terms.reserve(limit);
        upstream.poll(limit, nowNs);
        Chain.Link link = replica.absorb(upstream.received());
        boolean joins = !upstream.isBroken(link, replica.end());
        if (!joins) {
            upstream.distrust(replica.end(), nowNs);
        }
        // The whole log has matched the leader's or come from a feed, and feeds send only what is committed.
        replica.commitTo(replica.end());
        if (replica.end() > before || limit <= before) {
            progressNs = nowNs;
            stalledAt = -1;
            holeAt = -1;
        } else if (nowNs - progressNs >= STALLED_NS) {
            stalledAt = before;
            // What every voter is meant to keep is never skipped, as one that is down may have the only sound copy.
            boolean isLetGo = !node.settings().cold().exists() && peers.furthest(ArchiveStatus::oldest) > before;
            holeAt = isLetGo && upstream.diagnosis().isUnreadable() ? before : holeAt;
        }
        fullNs += isFull ? nowNs - polledNs : 0;
        isFull = upstream.received() >= limit;
        polledNs = nowNs;
        if (judgedBehindBytes == 0 || nowNs - judgedNs >= TRIAL_NS) {
            judgeSource(behindBytes, nowNs);
        }
        if (sampledBehindBytes == 0 || nowNs - sampledNs >= SAMPLE_NS) {
            long gained = sampledBehindBytes - behindBytes;
            timeLeftNs = gained > 0 ? (long) ((double) behindBytes / gained * (nowNs - sampledNs)) : 0;
            sampledBehindBytes = behindBytes;
            sampledNs = nowNs;
            if (gained <= 0) {
                upstream.diagnosis()
                        .rejection()
                        .ifPresent(why -> LOG.warn("A peer will not supply this node: {}", why.advice()));
            }
        }
        return joins;
    }

    /** The other source may be the leader, whose publishers go first unless a catch-up has priority. */
    private void judgeSource(long behindBytes, long nowNs) {
        long copiedBytes = replica.end() - judgedEnd;
        boolean isSlow = judgedBehindBytes > 0
                && fullNs < TRIAL_NS / 2
                && judgedBehindBytes - behindBytes < LEAST_GAIN * copiedBytes;
        if (isSlow && node.settings().catchUpPriority()) {
            upstream.seekFasterSource((long) (1e9 * copiedBytes / (nowNs - judgedNs)));
        } else {
            upstream.keepSource();
        }
        judgedNs = nowNs;
        judgedEnd = replica.end();
        judgedBehindBytes = behindBytes;
        fullNs = 0;
    }

    /** 0 if it is not catching up, or not gaining. */
    long timeLeftNs() {
        return timeLeftNs;
    }

    long dueNs() {
        return upstream == null ? Long.MAX_VALUE : upstream.dueNs();
    }

    void stop() {
        if (upstream != null) {
            LOG.info(
                    "Node {} has copied {} MB in {} ms",
                    node.id(),
                    (replica.end() - startedAt) / 1_000_000,
                    TimeUnit.NANOSECONDS.toMillis(node.nowNs() - startedNs));
            upstream.close();
        }
        upstream = null;
        timeLeftNs = 0;
    }
}
