package io.kestrel.server;

import io.kestrel.client.Upstream;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Extends a log that is far behind with committed bytes from another node's feed, as any subscriber would. */
final class CatchUp {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
    private static final long SAMPLE_NS = TimeUnit.SECONDS.toNanos(1);

    private final Context node;
    private final Replica replica;
    private final Network network;

    private Upstream upstream;
    private long startedNs;
    private long startedAt;
    private long sampledNs;
    private long sampledBehindBytes;
    private long timeLeftNs;

    CatchUp(Context node, Replica replica, Network network) {
        this.node = node;
        this.replica = replica;
        this.network = network;
    }

    void start(long nowNs) {
        LOG.info("Node {} catches up from position {}", node.id(), replica.end());
        node.counters().increment(Counter.CATCH_UPS);
        upstream = node.peerUpstream(network);
        upstream.keepTo(replica.history().id());
        upstream.follow(replica.terms.ring(), replica.end(), nowNs);
        startedNs = nowNs;
        startedAt = replica.end();
        sampledNs = nowNs;
        sampledBehindBytes = 0;
    }

    void poll(long limit, long behindBytes, long nowNs) {
        replica.terms.reserve(limit);
        upstream.poll(limit, nowNs);
        if (replica.absorb(upstream.received()) == Chain.Link.BROKEN) {
            upstream.distrust(replica.end(), nowNs);
        }
        replica.commitCopy();
        if (sampledBehindBytes == 0 || nowNs - sampledNs >= SAMPLE_NS) {
            long gained = sampledBehindBytes - behindBytes;
            timeLeftNs = gained > 0 ? (long) ((double) behindBytes / gained * (nowNs - sampledNs)) : 0;
            sampledBehindBytes = behindBytes;
            sampledNs = nowNs;
            if (gained <= 0) {
                upstream.rejection().ifPresent(why -> LOG.warn("A peer will not supply this node: {}", why.advice()));
            }
        }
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
