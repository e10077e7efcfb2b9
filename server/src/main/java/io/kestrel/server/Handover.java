package io.kestrel.server;

import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.Quorum;
import io.kestrel.log.Counter;
import io.kestrel.transport.wire.TakeOverEncoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes leadership on, when the operator asks or when the leader's own disk stays behind the others'. The leader stops
 * taking requests, lets its successor sync the rest of the log, and tells it to stand at once.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final long SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int SLOW_SAMPLES = 10;
    private static final long REPEAT_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Context node;
    private final Replica replica;
    private final Peers peers;
    private final Quorum quorum;

    private final int epoch;
    private final long timeoutNs;

    private int successor = Ballot.NOBODY;
    private long deadlineNs;
    private long askDueNs;
    private long retryDueNs = Long.MIN_VALUE;
    private long sampleDueNs = Long.MIN_VALUE;
    private long sampledCommit;
    private int slowSamples;

    Handover(Context node, Replica replica, Peers peers, Quorum quorum, int epoch) {
        this.node = node;
        this.replica = replica;
        this.peers = peers;
        this.quorum = quorum;

        this.epoch = epoch;
        this.timeoutNs = node.settings().electionTimeoutNs();
    }

    boolean isUnderWay() {
        return successor != Ballot.NOBODY;
    }

    /** To that node, or to the best if it is negative. */
    void start(int wanted, long nowNs) {
        int chosen = wanted >= 0 ? wanted : quorum.bestSuccessor(nowNs - timeoutNs);
        if (!isUnderWay()
                && chosen != Ballot.NOBODY
                && chosen != node.id()
                && chosen < node.cluster().size()) {
            LOG.info("Node {} hands over to node {}", node.id(), chosen);
            node.counters().increment(Counter.HANDOVERS);
            successor = chosen;
            deadlineNs = nowNs + 2 * timeoutNs;
            retryDueNs = deadlineNs + RETRY_NS;
            askDueNs = nowNs;
        }
    }

    void poll(long nowNs) {
        if (diskIsSlow(nowNs) && nowNs >= retryDueNs) {
            start(Ballot.NOBODY, nowNs);
        }
        if (!isUnderWay()) {
            return;
        }
        if (nowNs >= deadlineNs) {
            LOG.warn("Node {} did not take over; node {} goes on leading", successor, node.id());
            successor = Ballot.NOBODY;
        } else if (nowNs >= askDueNs && quorum.durable(successor) >= replica.end()) {
            askDueNs = nowNs + REPEAT_NS;
            peers.wire
                    .begin(new TakeOverEncoder())
                    .sender(node.id())
                    .epoch(epoch)
                    .successor(successor);
            peers.send(successor);
        }
    }

    private boolean diskIsSlow(long nowNs) {
        if (nowNs >= sampleDueNs) {
            slowSamples = replica.durable() < sampledCommit ? slowSamples + 1 : 0;
            sampledCommit = replica.commit();
            sampleDueNs = nowNs + SAMPLE_NS;
        }
        return slowSamples >= SLOW_SAMPLES
                || replica.commit() - replica.durable() > replica.terms.ring().capacity() / 2;
    }
}
