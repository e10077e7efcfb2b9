package io.kestrel.server.replication;

import io.kestrel.consensus.Election;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.ReportEncoder;
import java.util.concurrent.TimeUnit;

/**
 * A follower's check of a notice that its leader's process has died. The notice is not authenticated, and a firewall can cause one. So
 * the follower asks the leader for a heartbeat at once, and the {@link Election} starts a pre-vote only if the leader stays silent.
 */
final class DeathNoticeCheck {
    /** What a live leader gets to answer in, besides two round trips. */
    private static final long ANSWER_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long NOT_ASKING = Long.MAX_VALUE;

    private final Election election;
    private final Counters counters;

    /** As the leader has measured it; 0 until it has. */
    private long roundTripNs;

    private long askedNs = NOT_ASKING;
    private boolean isQuestionOwed;

    DeathNoticeCheck(Election election, Counters counters) {
        this.election = election;
        this.counters = counters;
    }

    /** Returns whether a report must now be sent. A second notice does not put the first one's deadline off. */
    boolean onNotice(long nowNs) {
        if (askedNs == NOT_ASKING && roundTripNs > 0) {
            askedNs = nowNs;
            isQuestionOwed = true;
            counters.increment(Counter.DEATH_NOTICES);
            election.suspectLeader(ANSWER_NS + 2 * roundTripNs, nowNs);
        }
        return isQuestionOwed;
    }

    /** Only a heartbeat that echoes the question refutes the notice. Any other may have been sent just before the death. */
    void onHeartbeat(HeartbeatDecoder heartbeat) {
        roundTripNs = heartbeat.roundTripNs();
        if (heartbeat.reportEchoNs() >= askedNs) {
            askedNs = NOT_ASKING;
            counters.increment(Counter.FALSE_DEATH_NOTICES);
            election.clearSuspicion();
        }
    }

    void write(ReportEncoder report) {
        report.wantsHeartbeat(Wire.flag(isQuestionOwed));
        isQuestionOwed = false;
    }
}
