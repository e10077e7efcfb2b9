package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Marker;
import io.kestrel.log.TermBuffers;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LoggedCommitsTest {
    private static final long SECOND = 1_000_000_000;
    private static final int SEGMENT_BYTES = 1 << 20;

    private final Geometry geometry = new Geometry(SEGMENT_BYTES, Geometry.strideBytesOf(SEGMENT_BYTES));
    private final TermBuffers terms = TermBuffers.create(
            new UnsafeBuffer(ByteBuffer.allocateDirect(TermBuffers.regionBytes(SEGMENT_BYTES, 1))), SEGMENT_BYTES);
    private final Chain chain = new Chain(geometry);
    private final ReplicatedState follower = new ReplicatedState(1, geometry);
    private final LoggedCommits commits = follower.commits();
    private final CommitTimes.Sample sample = new CommitTimes.Sample();
    private final Appender appender;
    private long readingNs;

    LoggedCommitsTest() {
        ReplicatedState leader = new ReplicatedState(1, geometry);
        chain.startAt(0);
        appender = new Appender(geometry, terms, chain, leader, () -> 0, 1);
        appender.setReadings(batch -> leader.commits().claimReading(batch, false, readingNs) ? readingNs : -1);
    }

    @Test
    void eachUncommittedBatchIsDatedByTheReadingBeforeIt() {
        long first = appendAt(SECOND);
        long soonAfter = appendAt(SECOND + LoggedCommits.READING_GAP_NS - 1);
        long later = appendAt(4 * SECOND);

        for (long batch : new long[] {first, soonAfter}) {
            commits.findAppend(batch, sample);
            assertThat(sample.end).isEqualTo(later);
            assertThat(sample.timeNs).isEqualTo(SECOND + LoggedCommits.READING_GAP_NS);
        }
        commits.findAppend(later, sample);
        assertThat(sample.timeNs).isEqualTo(4 * SECOND + LoggedCommits.READING_GAP_NS);
    }

    @Test
    void markerThatComesLateStillGivesTheTimeOfItsCommit() {
        long batch = appendAt(SECOND);
        appendMarker(5 * SECOND, 3 * SECOND);

        assertThat(commits.findCommit(batch, sample)).isTrue();
        assertThat(sample.timeNs).isEqualTo(2 * SECOND);
    }

    @Test
    void commitWhoseMarkerIsCutOffMustBeDatedAgain() {
        appendAt(SECOND);
        long kept = appendMarker(SECOND, 0);
        appendAt(2 * SECOND);
        long cut = appendMarker(2 * SECOND, 0);
        long tail = appendAt(3 * SECOND);
        assertThat(commits.datedEnd()).isEqualTo(cut);

        follower.undo(batchAt(cut));
        follower.undo(batchAt(tail));

        assertThat(commits.datedEnd()).isEqualTo(kept);
    }

    @Test
    void markerThatIsCutOffDatesNothingBeyondTheMarkersThatStay() {
        long keptEnd = cutOffTheSecondOfTwoMarkers();

        assertThat(commits.findCommit(0, sample)).isTrue();
        assertThat(sample.end).isEqualTo(keptEnd);
    }

    @Test
    void markerThatIsCutOffDoesNotMakeItsCommitsLookRecent() {
        cutOffTheSecondOfTwoMarkers();

        assertThat(commits.lastCommitNs()).isEqualTo(Long.MIN_VALUE);
    }

    /** Returns the end of what the first has dated. */
    private long cutOffTheSecondOfTwoMarkers() {
        appendAt(SECOND);
        long kept = appendMarker(SECOND, 0);
        appendAt(SECOND);
        follower.undo(batchAt(appendMarker(SECOND, 0)));
        return kept;
    }

    /** Returns the batch's position. */
    private long appendAt(long newReadingNs) {
        readingNs = newReadingNs;
        appender.claim(Frame.TIME_EVENT, 0, 0, 0);
        return closeBatch();
    }

    private long appendMarker(long markerReadingNs, long commitAgeNs) {
        int payload = appender.payloadOffset(appender.claim(Frame.MARKER, 0, chain.position(), Marker.PAYLOAD_BYTES));
        Marker.write(appender.buffer(), payload, 1, markerReadingNs, 0);
        Marker.writeCommitAge(appender.buffer(), payload, chain.position(), commitAgeNs);
        return closeBatch();
    }

    private long closeBatch() {
        long position = chain.position();
        appender.flush();
        follower.apply(batchAt(position));
        return position;
    }

    private Batch batchAt(long position) {
        return new Batch().wrap(terms.ring().buffer(), terms.ring().offset(position));
    }
}
