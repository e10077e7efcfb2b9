package io.kestrel.server.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.LeaderClock;
import io.kestrel.consensus.LogClock;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.consensus.VoterClocks;
import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A follower dates, from the markers alone, a log that two leaders have written with a gap between them. */
class CommitDaterTest {
    private static final long MS = 1_000_000;
    private static final long BEHIND_AFTER_NS = 200 * MS;
    private static final int SEGMENT_BYTES = 1 << 20;

    private final Geometry geometry = new Geometry(SEGMENT_BYTES, Geometry.strideBytesOf(SEGMENT_BYTES));
    private final TermBuffers terms = TermBuffers.create(
            new UnsafeBuffer(ByteBuffer.allocateDirect(TermBuffers.regionBytes(SEGMENT_BYTES, 1))), SEGMENT_BYTES);
    private final Chain chain = new Chain(geometry);
    private final ReplicatedState leader = new ReplicatedState(1, geometry);
    private long bootNs = 1000 * MS;
    private int epoch;
    private Appender appender;
    private LogClock leadersView;
    private LeaderClock leaderClock;

    CommitDaterTest() {
        chain.startAt(0);
        elect(LogClock.State.NONE);
    }

    @Test
    void commitJustBeforeAPowerLossIsStaleThoughTheNextCommitHasAlmostTheSameReading() {
        long before = commitAndMarkAfter(MS);
        bootNs += 5000 * MS;
        elect(leadersView.state().afterReboot());
        long after = commitAndMarkAfter(MS);

        follow();

        assertThat(ageNs(before)).isGreaterThan(BEHIND_AFTER_NS);
        assertThat(ageNs(after)).isEqualTo(MS);
    }

    @Test
    void commitWhileTheClockStandsStillAfterAGapHasItsTrueAge() {
        // The first leader's last reading is 250 ms ahead of the count from which the second takes the clock up.
        LogClock.State first = leadersView.state();
        bootNs += 250 * MS;
        commitAndMarkAfter(MS);
        long offsetNs = first.offsetNs() - 250 * MS;
        elect(new LogClock.State(epoch, first.timeline(), first.gapNs(), 0, offsetNs, offsetNs, offsetNs, offsetNs));
        long position = commitAndMarkAfter(5 * MS);
        bootNs += 100 * MS;

        follow();

        assertThat(leadersView.nowNs()).isLessThan(leadersView.gapNs());
        assertThat(ageNs(position)).isEqualTo(105 * MS);
    }

    @Test
    void followerAddsOnlyTheBoundOfAGapToTheAgeOfAnEarlierCommit() {
        long position = commitJustBeforeALeaderThatMustGiveUp50Ms();

        follow();

        assertThat(ageNs(position)).isEqualTo(51 * MS);
    }

    @Test
    void gapOfUnknownLengthAfterABoundedOneMakesAnEarlierCommitStale() {
        long position = commitJustBeforeALeaderThatMustGiveUp50Ms();
        elect(leadersView.state().afterReboot());

        follow();

        assertThat(ageNs(position)).isGreaterThan(BEHIND_AFTER_NS);
    }

    @Test
    void leaderAddsOnlyTheBoundOfTheGapThatItHasYetToMark() {
        bootNs += 280 * MS;
        long position = commitAndMarkAfter(MS);
        bootNs += 50 * MS;
        win(leadersView.state());

        new CommitDater(leadersView, leader, terms, at -> at, BEHIND_AFTER_NS)
                .onElected(chain.position(), leaderClock.owedGapNs());

        assertThat(ageNs(position)).isEqualTo(51 * MS);
    }

    /** No majority has confirmed a reading for over 300 ms, so the second leader cannot go on from its own count. */
    private long commitJustBeforeALeaderThatMustGiveUp50Ms() {
        bootNs += 280 * MS;
        long position = commitAndMarkAfter(MS);
        bootNs += 50 * MS;
        elect(leadersView.state());
        return position;
    }

    private void elect(LogClock.State saved) {
        win(saved);
        mark(leader.commits().datedEnd(), bootNs);
    }

    private void win(LogClock.State saved) {
        leadersView = new LogClock(() -> bootNs, saved, () -> {});
        leaderClock = new VoterClocks(0, new Membership(3), leadersView, 30 * MS)
                .lead(epoch + 1, epoch, leader.time(), () -> bootNs);
        appender = new Appender(geometry, terms, chain, leader, () -> 0, ++epoch);
        assertThat(leaderClock.owesGap()).isTrue();
    }

    /** Returns the position of the batch that is committed. */
    private long commitAndMarkAfter(long delayNs) {
        long position = chain.position();
        appender.claim(Frame.TIME_EVENT, 0, 0, 0);
        appender.flush();
        bootNs += MS + delayNs;
        mark(chain.position(), bootNs - delayNs);
        return position;
    }

    private void mark(long commit, long committedNs) {
        leader.onCommit(commit);
        assertThat(leader.appendMarker(appender, epoch, (_, _) -> 0, leaderClock, commit, committedNs))
                .isTrue();
    }

    private void follow() {
        ReplicatedState follower = new ReplicatedState(1, geometry);
        Batch batch = new Batch();
        for (long at = 0; at < chain.position(); at = batch.end()) {
            follower.apply(batch.wrap(terms.ring().buffer(), terms.ring().offset(at)));
        }
        LogClock clock = new LogClock(() -> bootNs, leadersView.state(), () -> {});
        CommitDater dater = new CommitDater(clock, follower, terms, position -> position, BEHIND_AFTER_NS);

        assertThat(dater.date()).isEqualTo(leader.commit());
    }

    private long ageNs(long position) {
        CommitTimes.Sample sample = new CommitTimes.Sample();
        assertThat(terms.commitTimes().find(position, sample)).isTrue();
        return bootNs - sample.timeNs;
    }
}
