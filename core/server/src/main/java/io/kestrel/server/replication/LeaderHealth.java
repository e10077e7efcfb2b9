package io.kestrel.server.replication;

import io.kestrel.consensus.Election;
import io.kestrel.server.ingress.ConnectedKeys;
import io.kestrel.server.ingress.SequencerPipe;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.wire.HeartbeatDecoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower's judgment of a leader that is alive: whether it serves. It does not while it hears none of this follower's reports,
 * while its log waits to be committed and it gives this follower nothing to do, or while most of the publishers that reach this
 * follower do not reach it. The first counts as silence at once, unless data still comes: a queue on the leader's
 * link delays its echoes too. The others must last.
 *
 * <p>A follower that finds so only starts and grants trials (pre-votes), and goes on following. So the leader is replaced just if
 * a majority finds the same and can talk without it. Slow disks or links, a catch-up or a lack of room keep the followers busy,
 * and so unseat nobody. Times are the leader's, as heartbeats may have waited through a pause.
 */
final class LeaderHealth {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHealth.class);
    private static final long MIN_PATIENCE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final int PATIENCE_TIMEOUTS = 10;
    private static final long NEVER = Long.MAX_VALUE;
    /** Reports are repeated while the leader does not hear them, so that a lossy link does not pass for a cut one. */
    private static final long REPEAT_NS = TimeUnit.MILLISECONDS.toNanos(1);
    /** An echo gets most of the gap between two heartbeats, since those that a queue has held up come in a bunch. */
    private static final int ECHOES_PER_TIMEOUT = 8;

    private final NodeContext node;
    private final Election election;
    private final SequencerPipe[] sequencerPipes;
    private final int leader;
    private final long patienceNs;

    private long commit = -1;
    private long received = -1;
    private long idleSinceNs = NEVER;
    private boolean isFailing;
    /** The time of the last report that the leader has heard, and when the first one left after the heartbeat that said so. */
    private long echoNs;

    private long awaitsEchoSinceNs = NEVER;
    private boolean isUnheard;
    private long repeatDueNs;
    private long repeatsEndNs;

    LeaderHealth(NodeContext node, Election election, SequencerPipe[] sequencerPipes) {
        this.node = node;
        this.election = election;
        this.sequencerPipes = sequencerPipes;
        this.leader = election.leader();
        this.patienceNs =
                Math.max(MIN_PATIENCE_NS, PATIENCE_TIMEOUTS * node.settings().electionTimeoutNs());
    }

    /** Tells the election that the leader is alive, and whether it serves. */
    void onSignOfLife(long nowNs) {
        if (isFailing) {
            election.onFailingLeader(nowNs);
        } else {
            election.onLeader(leader, nowNs);
        }
    }

    void onReport(long nowNs) {
        awaitsEchoSinceNs = Math.min(awaitsEchoSinceNs, nowNs);
        repeatDueNs = nowNs + REPEAT_NS;
    }

    /** When the last report must be sent again. */
    long repeatDueNs() {
        return isUnheard && repeatDueNs < repeatsEndNs && node.isVoter() ? repeatDueNs : NEVER;
    }

    /** @param isHeldUp whether this follower waits for its own disk, or for room */
    void onHeartbeat(HeartbeatDecoder heartbeat, long nowReceived, boolean isHeldUp, long nowNs) {
        long timeoutNs = node.settings().electionTimeoutNs();
        awaitsEchoSinceNs = heartbeat.reportEchoNs() == echoNs ? awaitsEchoSinceNs : NEVER;
        isUnheard = awaitsEchoSinceNs < nowNs - timeoutNs / ECHOES_PER_TIMEOUT;
        echoNs = heartbeat.reportEchoNs();
        repeatsEndNs = isUnheard ? repeatsEndNs : nowNs + timeoutNs;
        boolean wasFailing = isFailing;
        // Publishers are counted by their keys, so that no single one outweighs another.
        int keys = ConnectedKeys.count(sequencerPipes, nowNs);
        boolean hasMoved = heartbeat.commit() != commit || nowReceived != received;
        boolean isStuck = heartbeat.end() > heartbeat.commit() && !hasMoved && !isHeldUp;
        boolean isDeserted = keys > 2 * heartbeat.keysInTouch();
        commit = heartbeat.commit();
        received = nowReceived;
        idleSinceNs = isStuck || isDeserted ? Math.min(idleSinceNs, heartbeat.timeNs()) : NEVER;
        isFailing = idleSinceNs <= heartbeat.timeNs() - patienceNs;
        if (isFailing && !wasFailing) {
            LOG.warn(
                    "Node {} is alive but does not serve, so node {} asks for another leader: {} bytes of its log wait to be"
                            + " committed, and publishers with {} keys reach it, against {} here; check its disk and its links",
                    leader,
                    node.id(),
                    heartbeat.end() - heartbeat.commit(),
                    heartbeat.keysInTouch(),
                    keys);
        }
        if (isUnheard) {
            election.onFailingLeader(nowNs);
        } else {
            onSignOfLife(nowNs);
        }
    }
}
