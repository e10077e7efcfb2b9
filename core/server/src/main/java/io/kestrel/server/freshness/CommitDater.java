package io.kestrel.server.freshness;

import io.kestrel.consensus.LogClock;
import io.kestrel.consensus.LoggedCommits;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Marker;
import io.kestrel.log.TermBuffers;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Works out when each part of the log was committed, and writes that in the {@link CommitTimes} from which subscribers learn that they
 * are behind. Readers are given only what has been dated. It belongs to the consensus thread.
 *
 * <ol>
 *   <li>A leader dates a commit as it makes it, and puts the date in its next marker. If no majority has confirmed the leader lately, its
 *       readers wait for that, because a successor may have made the same commit long ago.
 *   <li>A follower dates a commit as it hears of it, if the commit is provably recent. Otherwise it waits for that marker.
 *   <li>A new leader cannot tell whether its predecessor committed the log's end, so it dates that from its append.
 *   <li>What has no known age counts as stale: what precedes a gap of unknown length in the log's clock, or the part of the log that a
 *       start has read. A gap of bounded length adds its bound to the age.
 * </ol>
 */
public final class CommitDater {
    /** A follower may date a commit this much too late. It is two of the longest gaps between heartbeats. */
    private static final long RECENT_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** One marker dates commits that lie within this time, or within {@link #AGE_PER_SPAN} of their age if that is longer. */
    private static final long MARKER_SPAN_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int AGE_PER_SPAN = 8;
    private static final long NEVER = Long.MIN_VALUE;

    public final FollowedReading followed;

    private final LogClock clock;
    private final ReplicatedState replicatedState;
    private final LoggedCommits logged;
    private final TermBuffers terms;
    private final CommitTimes times;
    private final LongUnaryOperator messagesBefore;
    /** Half as much again as {@code behind_after}, because each hop may round an age down. */
    private final long staleAgeNs;

    private final CommitTimes.Sample sample = new CommitTimes.Sample();

    private long datedEnd;
    /** As {@link #datedEnd}, less what a leader that may have been deposed has dated. */
    private long trustedEnd;

    /** All before {@code awaitedEnd} is trusted once a majority has confirmed {@code awaitedReadingNs}. */
    private long awaitedEnd;

    private long awaitedReadingNs;
    private long electedReadingNs;

    /** The latest date of any message, by the boot clock. */
    private long lastDateNs = NEVER;

    /** The same, as of {@link #trustedEnd}. */
    private long trustedDateNs = NEVER;

    private boolean leads;
    /** From here on this process has appended the log itself, and so knows that no other leader has committed it. */
    private long ownFrom = Long.MAX_VALUE;

    /** A reading at which the leader had committed nothing beyond {@link #datedEnd}. */
    private long levelReadingNs = NEVER;

    private long heartbeatCommit;
    private long heartbeatReadingNs = NEVER;
    private long gapEnd;

    /** The most time that a gap beyond the log's end hides. Only a leader that has yet to mark its own gap knows that. */
    private long maxGapAheadNs = Marker.UNBOUNDED;

    /** @param messagesBefore as {@link io.kestrel.server.replica.Replica#messagesBefore} */
    public CommitDater(
            LogClock clock,
            ReplicatedState replicatedState,
            TermBuffers terms,
            LongUnaryOperator messagesBefore,
            long behindAfterNs) {
        this.clock = clock;
        this.followed = new FollowedReading(clock);
        this.replicatedState = replicatedState;
        this.logged = replicatedState.commits();
        this.terms = terms;
        this.times = terms.commitTimes();
        this.messagesBefore = messagesBefore;
        this.staleAgeNs = Math.min(behindAfterNs, CommitTimes.MAX_AGE_NS) * 3 / 2;
    }

    /** Dates what it can of the committed log, and returns how far that is dated. That is a batch's end. */
    public long date() {
        long commit = replicatedState.commit();
        if (trustedEnd >= commit) {
            return trustedEnd;
        }
        long nowNs = clock.bootNs();
        if (datedEnd < commit) {
            readMarkers(nowNs);
            if (leads || isRecent(nowNs)) {
                // A follower hears of a commit a link's delay after it, and takes all of the round trip for that.
                record(commit, Math.max(nowNs - maxAgeNs(clock.readingAt(nowNs), nowNs), lastDateNs), true);
            } else if (!mayHaveMessages(datedEnd, commit)) {
                // No marker ever dates the last marker, and only messages can be stale.
                record(commit, nowNs, false);
            }
        }
        if (!leads) {
            trustedEnd = datedEnd;
        } else if (trustedEnd < datedEnd) {
            trustIfConfirmed(nowNs);
        }
        return trustedEnd;
    }

    /**
     * A follower that must catch up may need all that is committed before this leader can commit anything, so that is dated at once.
     *
     * @param owedGapNs as {@link io.kestrel.consensus.LeaderClock#owedGapNs}
     */
    public void onElected(long end, long owedGapNs) {
        ownFrom = Math.min(ownFrom, end);
        maxGapAheadNs = owedGapNs;
        dateByAppends(replicatedState.commit());
        maxGapAheadNs = Marker.UNBOUNDED;
        trustedEnd = datedEnd;
        trustedDateNs = lastDateNs;
        awaitedEnd = 0;
        electedReadingNs = clock.nowNs();
        leads = true;
    }

    /** The leader is about to commit that far. */
    public void beforeCommit(long commit) {
        if (datedEnd < ownFrom) {
            dateByAppends(commit);
        }
    }

    /** The earliest commits that no marker has dated. It is valid until the next call. */
    public CommitTimes.Sample nextForMarker() {
        long end = date();
        long nowNs = clock.bootNs();
        long from = logged.datedEnd();
        while (times.find(from, sample) && sample.end < end && !mayHaveMessages(from, sample.end)) {
            from = sample.end;
        }
        if (times.find(from, sample)) {
            times.findFurthest(
                    sample.timeNs + Math.max(MARKER_SPAN_NS, (nowNs - sample.timeNs) / AGE_PER_SPAN), sample);
            sample.end = Math.min(sample.end, end);

        } else {
            sample.end = logged.datedEnd();
            sample.timeNs = nowNs;
        }
        return sample;
    }

    /** This node has stopped leading or following. Its last leader may have been deposed unawares, so that one's word no longer counts. */
    public void onRoleEnded() {
        lastDateNs = leads ? trustedDateNs : lastDateNs;
        leads = false;
        followed.forget();
        datedEnd = trustedEnd;
        levelReadingNs = NEVER;
        heartbeatReadingNs = NEVER;
    }

    /** @param isEstablished the leader has made its first commit, before which it may not know of its predecessor's last ones */
    public void onHeartbeat(long commit, long readingNs, boolean isEstablished) {
        noteIfLevel();
        heartbeatCommit = commit;
        // A leader that no majority has confirmed lately may have a successor, which has committed more.
        heartbeatReadingNs = isEstablished ? Math.min(readingNs, followed.readingNs() + RECENT_NS) : NEVER;
        if (commit > times.end() && readingNs != LogClock.UNKNOWN) {
            long nowNs = clock.bootNs();
            times.record(commit, nowNs - maxAgeNs(readingNs, nowNs));
        }
    }

    /** Another leader has cut or extended the log. */
    public void onReceived() {
        ownFrom = Long.MAX_VALUE;
    }

    /** The log starts afresh, or a new history has cleared the dates. */
    public void reset() {
        datedEnd = 0;
        trustedEnd = 0;
        lastDateNs = NEVER;
        levelReadingNs = NEVER;
        ownFrom = Long.MAX_VALUE;
    }

    /** The end of what has counted as stale for a gap in the log's clock. */
    public long gapEnd() {
        return gapEnd;
    }

    private void trustIfConfirmed(long nowNs) {
        long confirmedNs = Math.max(followed.readingNs(), electedReadingNs);
        if (ageNs(confirmedNs, nowNs) < RECENT_NS) {
            trustedEnd = datedEnd;
        } else if (awaitedEnd <= trustedEnd) {
            awaitedEnd = datedEnd;
            awaitedReadingNs = clock.readingAt(nowNs);
        } else if (confirmedNs >= awaitedReadingNs) {
            trustedEnd = awaitedEnd;
        }
        trustedDateNs = trustedEnd == datedEnd ? lastDateNs : trustedDateNs;
    }

    private boolean mayHaveMessages(long from, long to) {
        return from < terms.floor() || messagesBefore.applyAsLong(from) != messagesBefore.applyAsLong(to);
    }

    /** Whether everything beyond {@link #datedEnd} was still uncommitted a moment ago. */
    private boolean isRecent(long nowNs) {
        noteIfLevel();
        long uncommittedNs = Math.max(levelReadingNs, logged.lastCommitNs());
        return !isGapAhead(nowNs)
                && uncommittedNs >= replicatedState.time().gapNs()
                && ageNs(uncommittedNs, nowNs) < RECENT_NS;
    }

    private void noteIfLevel() {
        if (heartbeatCommit <= datedEnd) {
            levelReadingNs = Math.max(levelReadingNs, heartbeatReadingNs);
        }
    }

    private void readMarkers(long nowNs) {
        record(logged.start(), nowNs - staleAgeNs, false);
        while (logged.findCommit(datedEnd, sample)) {
            recordReading(sample.end, sample.timeNs, logged.maxUncountedSinceCommitNs(datedEnd), nowNs);
        }
    }

    private void dateByAppends(long commit) {
        long nowNs = clock.bootNs();
        long end = Math.min(commit, ownFrom);
        readMarkers(nowNs);
        while (datedEnd < end) {
            logged.findAppend(datedEnd, sample);
            long partEnd = Math.min(sample.end, end);
            if (mayHaveMessages(datedEnd, partEnd)) {
                recordReading(partEnd, sample.timeNs, logged.maxUncountedSinceAppendNs(datedEnd), nowNs);
            } else {
                record(partEnd, nowNs, false);
            }
        }
    }

    private void recordReading(long end, long readingNs, long maxUncountedNs, long nowNs) {
        long ageNs = maxAgeNs(readingNs, nowNs);
        long aheadNs = isGapAhead(nowNs) ? Math.min(maxGapAheadNs, staleAgeNs) : 0;
        long addedNs = aheadNs + Math.min(maxUncountedNs, staleAgeNs - aheadNs);
        if (addedNs > 0) {
            // The gap adds to the counted time, so the date is stale too for a follower whose clock trails this one.
            ageNs = Math.max(addedNs, Math.min(ageNs + addedNs, CommitTimes.MAX_AGE_NS));
            gapEnd = end;
        }
        // A sample speaks for all before it, so it must not be older than the messages that are dated already.
        record(end, Math.max(nowNs - ageNs, lastDateNs), mayHaveMessages(datedEnd, end));
    }

    private void record(long end, long dateNs, boolean boundsLaterDates) {
        if (end > datedEnd) {
            datedEnd = end;
            lastDateNs = boundsLaterDates ? dateNs : lastDateNs;
            times.record(end, dateNs);
        }
    }

    /** Whether time may have gone uncounted since the last record of this node's log. */
    private boolean isGapAhead(long nowNs) {
        return clock.readingAt(nowNs) == LogClock.UNKNOWN
                || clock.timeline() != replicatedState.time().timeline()
                || clock.gapNs() > replicatedState.time().gapNs();
    }

    private long ageNs(long readingNs, long nowNs) {
        return betweenNs(readingNs, clock.readingAt(nowNs));
    }

    /** Dates come from this age, because a subscriber must never be told too late that it is behind. */
    private long maxAgeNs(long readingNs, long nowNs) {
        return betweenNs(readingNs, clock.maxReadingAt(nowNs));
    }

    /** 0 if the reading is unknown, or the log's clock is not running here. */
    private static long betweenNs(long readingNs, long presentNs) {
        return presentNs == LogClock.UNKNOWN || readingNs == LogClock.UNKNOWN
                ? 0
                : Math.clamp(presentNs - readingNs, 0, CommitTimes.MAX_AGE_NS);
    }
}
