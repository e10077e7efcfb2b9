package io.kestrel.server.replication;

import io.kestrel.consensus.LeaderClock;
import io.kestrel.consensus.MajorityClock;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Counter;
import io.kestrel.log.MemberList;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.wire.HeartbeatEncoder;
import io.kestrel.transport.wire.ReportDecoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a leader's wall clock and the log's clock with its followers', and passes the log's clock on to them. */
final class LeaderClockSync {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderClockSync.class);

    private final NodeContext node;
    private final Replica replica;
    private final MajorityClock clock;
    private final LeaderClock logClock;
    private final long leadsSinceNs;

    /** By follower: the incarnation and the boot clock of its newest report. */
    private final long[] incarnations = new long[Membership.SLOTS];

    private final long[] reportedBootNs = new long[Membership.SLOTS];

    private boolean clockIsWrong;
    private boolean areTimestampsUncertain;
    private boolean hasWarnedOfTimestamps;
    /** The boot clock at the last {@link #review}, just before {@link #readingNs} was read. */
    private long bootNs;

    private long readingNs;

    LeaderClockSync(NodeContext node, Replica replica, MajorityClock clock, LeaderClock logClock, long leadsSinceNs) {
        this.node = node;
        this.replica = replica;
        this.clock = clock;
        this.logClock = logClock;
        this.leadsSinceNs = leadsSinceNs;
    }

    /**
     * Only the follower's present incarnation has a boot clock that is worth knowing. A report that was overtaken or
     * repeated would make the follower's commits look older by all its delay.
     */
    void onReport(ReportDecoder report, boolean isOfPresentIncarnation) {
        int sender = MemberList.slotOf(report.sender());
        boolean isNewest = report.incarnation() != incarnations[sender] || report.bootNs() > reportedBootNs[sender];
        if (isOfPresentIncarnation && isNewest) {
            incarnations[sender] = report.incarnation();
            reportedBootNs[sender] = report.bootNs();
            logClock.onReport(sender, report.bootNs(), report.clockCountNs(), report.bootEchoNs());
        }
        clock.onPeerTime(sender, report.wallTimeNs(), Math.max(leadsSinceNs, report.echoNs()));
    }

    /** Before each round of heartbeats. */
    void review(long nowNs) {
        compareWallClocks();
        judgeTimestamps(nowNs);
        logClock.review();
        // A commit that could not be dated while the log's clock was unconfirmed may be dated now.
        replica.commitTo(replica.commit());
        bootNs = replica.logClock.bootNs();
        readingNs = logClock.heartbeatReadingNs();
        replica.dater.followed.onHeartbeat(nowNs, readingNs);
    }

    /** As of the last {@link #review}. */
    boolean areTimestampsUncertain() {
        return areTimestampsUncertain;
    }

    /** @param incarnation the follower's, by its reports; 0 until the first */
    void write(HeartbeatEncoder heartbeat, int follower, long incarnation) {
        heartbeat
                .bootNs(bootNs)
                .clockTimeline(logClock.timeline())
                .clockReadingNs(readingNs)
                .clockConfirmedNs(replica.logClock.confirmedNs())
                .clockGapNs(replica.logClock.gapNs())
                .clockIncarnation(incarnation != 0 ? incarnation : logClock.voterIncarnation(follower))
                .clockMaxOffsetNs(logClock.maxOffsetNs(follower));
    }

    private void compareWallClocks() {
        long aheadNs = clock.compare(replica.chain.timeNs());
        node.counters().set(Counter.CLOCK_SKEW_MILLISECONDS, Math.abs(TimeUnit.NANOSECONDS.toMillis(aheadNs)));
        boolean isWrong = aheadNs > MajorityClock.TOLERANCE_NS || aheadNs < -MajorityClock.TOLERANCE_NS;
        if (isWrong && !clockIsWrong) {
            LOG.warn(
                    "Node {}'s clock is {} s from the majority's, which it stamps by instead; check the hosts' clocks",
                    node.id(),
                    TimeUnit.NANOSECONDS.toSeconds(aheadNs));
        }
        clockIsWrong |= isWrong;
    }

    private void judgeTimestamps(long nowNs) {
        areTimestampsUncertain = !clock.isBorneOut(replica.chain.timeNs());
        node.counters().set(Counter.TIMESTAMPS_UNCERTAIN, areTimestampsUncertain ? 1 : 0);
        // A node whose vote came too late is heard within a timeout.
        if (areTimestampsUncertain
                && !hasWarnedOfTimestamps
                && nowNs - leadsSinceNs > node.settings().electionTimeoutNs()) {
            hasWarnedOfTimestamps = true;
            LOG.warn(
                    "No majority of the nodes' clocks agrees with the stream's timestamps, so they are marked as uncertain; check the hosts' clocks");
        }
    }
}
