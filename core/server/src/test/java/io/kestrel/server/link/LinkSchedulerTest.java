package io.kestrel.server.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counters;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three replays take all that they may in turn, over a made-up link with an endless queue. */
class LinkSchedulerTest {
    private static final long MS = 1_000_000;
    private static final long SECOND = 1000 * MS;
    private static final long LINK_BYTES_PER_SECOND = 100_000_000;
    private static final int DATAGRAM_BYTES = 1500;
    private static final int TURN_BYTES = 62_000;

    private record Answer(ReaderDelay.Path path, long sentNs, long dueNs) {}

    private final LinkScheduler link = new LinkScheduler(DATAGRAM_BYTES, true, new Counters(), 0);
    private final Queue<Answer> answers = new PriorityQueue<>(Comparator.comparingLong(Answer::dueNs));
    private List<ReaderDelay.Path> paths = newReaders();
    private long nowNs;
    private long turns;
    private long busyUntilNs;
    private long sentBytes;
    private long mostQueuedBytes;

    @Test
    void sampleFromAPeerNeverWaitsForAFeedThatHasTheLock() {
        synchronized (link) {
            link.isLocked.set(true);
            assertThat(CompletableFuture.runAsync(() -> link.onPeerQueue(0, nowNs)))
                    .succeedsWithin(Duration.ofSeconds(10));
        }
    }

    @Test
    void schedulerUsesMostOfTheLinkAndKeepsItsQueueShort() {
        run(1, _ -> MS);
        run(5, _ -> MS);

        assertThat(sentBytes).isGreaterThan(5 * LINK_BYTES_PER_SECOND * 2 / 3);
        assertThat(mostQueuedBytes).isLessThan(LINK_BYTES_PER_SECOND / 100);
    }

    @Test
    void readersThatAnswerLateOrNeverDoNotSlowTheOthers() {
        run(5, turn -> turn % 3 == 0 ? MS : turn % 3 == 1 ? 7 * MS : 1000 * SECOND);

        assertThat(sentBytes).isGreaterThan(5 * LINK_BYTES_PER_SECOND / 2);
    }

    @Test
    void readersThatAreAllOftenLateDoNotSinkIt() {
        run(5, _ -> nowNs / (15 * MS) % 2 == 0 ? MS : 6 * MS);

        assertThat(sentBytes).isGreaterThan(5 * LINK_BYTES_PER_SECOND / 10);
    }

    @Test
    void farReadersGetTheLinkOnceTheNearOnesHaveLeft() {
        run(1, _ -> MS);
        paths = newReaders();
        run(8, _ -> 40 * MS);
        run(5, _ -> 40 * MS);

        assertThat(sentBytes).isGreaterThan(5 * LINK_BYTES_PER_SECOND / 2);
    }

    @Test
    void lossesOfOneMomentCutTheRateOnlyOnce() {
        run(3, _ -> MS);
        for (int i = 0; i < 100; i++) {
            link.onReaderLoss(paths.get(i % 3), 16 << 10, nowNs);
        }
        run(1, _ -> MS);

        assertThat(sentBytes).isGreaterThan(LINK_BYTES_PER_SECOND / 3);
    }

    @Test
    void aReplayStartsAtTheStreamsRate() {
        link.onStreamRate(0.05);
        nowNs = 20 * MS;
        link.onPeerQueue(0, nowNs);

        assertThat(link.available(TrafficClass.BULK, nowNs + MS)).isGreaterThanOrEqualTo(20_000);
    }

    @Test
    void liveReadersAreNotHeldBackByShortQueues() {
        run(5, _ -> nowNs % SECOND < 20 * MS ? MS : 4 * MS);

        assertThat(link.available(TrafficClass.LIVE, nowNs)).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void aReplayGivesWayToACatchUpButStillMoves() {
        LinkScheduler capped = new LinkScheduler(DATAGRAM_BYTES, false, new Counters(), 0);
        long toPeer = 0;
        long toSubscriber = 0;
        for (; nowNs < 5 * SECOND; nowNs += MS / 10) {
            capped.onPeerQueue(Math.max(0, busyUntilNs - nowNs), nowNs);
            int replayed = takeAll(capped, TrafficClass.BULK);
            int copied = takeAll(capped, TrafficClass.CATCH_UP);
            busyUntilNs = Math.max(busyUntilNs, nowNs) + (replayed + copied) * SECOND / LINK_BYTES_PER_SECOND;
            toSubscriber += nowNs < 4 * SECOND ? 0 : replayed;
            toPeer += nowNs < 4 * SECOND ? 0 : copied;
        }

        assertThat(toPeer).isGreaterThan(LINK_BYTES_PER_SECOND * 8 / 10);
        assertThat(toSubscriber).isBetween(LINK_BYTES_PER_SECOND / 80, LINK_BYTES_PER_SECOND / 16);
    }

    @Test
    void aSlowReaderDoesNotThrottleUploads() {
        ReaderDelay.Path slow = paths.getFirst();
        long uploadedBytes = 0;
        for (; nowNs < 10 * SECOND; nowNs += MS / 10) {
            if (nowNs % (5 * MS) == 0) {
                link.onPeerQueue(0, nowNs);
            }
            if (nowNs % (10 * MS) == 0) {
                link.onReaderRoundTrip(slow, nowNs % SECOND == 0 ? MS / 10 : 8 * MS, 0, nowNs);
            }
            int bytes = link.acquireForUpload(2000, nowNs);
            uploadedBytes += nowNs < 5 * SECOND ? 0 : bytes;
        }

        assertThat(uploadedBytes / 5).as("bytes a second, of 20 MB wanted").isGreaterThan(10_000_000);
    }

    @Test
    void jitterDoesNotThrottleUploads() {
        SplittableRandom random = new SplittableRandom(1);
        long uploadedBytes = 0;
        for (; nowNs < 100 * SECOND; nowNs += MS / 10) {
            if (nowNs % (50 * MS) == 0) {
                link.onPeerQueue(random.nextLong(25 * MS), nowNs);
            }
            uploadedBytes += link.acquireForUpload(2000, nowNs);
        }

        assertThat(uploadedBytes / 100).as("bytes a second, of 20 MB wanted").isGreaterThan(15_000_000);
    }

    @Test
    void jitterDoesNotThrottleReadersOfALeaderWhosePublishersAreNotHeldBack() {
        SplittableRandom random = new SplittableRandom(1);
        long readBytes = 0;
        for (; nowNs < 100 * SECOND; nowNs += MS / 10) {
            if (nowNs % (5 * MS) == 0) {
                link.onPeerQueue(random.nextLong(25 * MS), nowNs);
            }
            int bytes = Math.min(2000, link.available(TrafficClass.LIVE, nowNs));
            link.onSent(6, 4000 + bytes);
            link.onServed(TrafficClass.LIVE, bytes, bytes < 2000, nowNs);
            readBytes += bytes;
        }

        assertThat(readBytes / 100).as("bytes a second, of 20 MB wanted").isGreaterThan(19_000_000);
    }

    @Test
    void queueThatDrainsSlowlyIsNotTakenForAnotherHosts() {
        long longestNs = 0;
        for (; nowNs < 20 * SECOND; nowNs += MS / 10) {
            // Urgent traffic takes nine tenths of the link, and once a burst adds a long queue.
            int urgentBytes = nowNs == 5 * SECOND ? 5_000_000 : 8700;
            link.onSent(6, urgentBytes);
            link.onPeerQueue(Math.max(0, busyUntilNs - nowNs), nowNs);
            int bytes = urgentBytes + 300 + takeAll(link, TrafficClass.BULK);
            busyUntilNs = Math.max(busyUntilNs, nowNs) + bytes * SECOND / LINK_BYTES_PER_SECOND;
            longestNs = nowNs < 7 * SECOND ? 0 : Math.max(longestNs, busyUntilNs - nowNs);
        }

        assertThat(longestNs).isLessThan(10 * MS);
    }

    @Test
    void aSlowReaderDoesNotMarkTheLinkAsFull() {
        for (; nowNs < SECOND; nowNs += 10 * MS) {
            link.onSent(10, 10_000);
            link.onReaderRoundTrip(paths.getFirst(), nowNs == 0 ? MS / 10 : 8 * MS, 0, nowNs);
            link.onPeerQueue(0, nowNs);
        }

        assertThat(link.isFull(nowNs)).isFalse();
    }

    @Test
    void oneReadersLossesDoNotThrottleOthersThatLoseALittle() {
        run(3, _ -> MS);
        ReaderDelay.Path hostile = new ReaderDelay.Path();
        long total = 0;
        for (int i = 0; i < 500; i++) {
            runNs(10 * MS, _ -> MS);
            total += i < 250 ? 0 : sentBytes;
            link.onReaderLoss(hostile, (int) (sentBytes / 4), nowNs);
            if (i % 10 == 0) {
                link.onReaderLoss(paths.get(i / 10 % 3), DATAGRAM_BYTES, nowNs);
            }
        }

        assertThat(total * 2 / 5).isGreaterThan(LINK_BYTES_PER_SECOND / 2);
    }

    private int takeAll(LinkScheduler from, TrafficClass traffic) {
        int bytes = from.available(traffic, nowNs);
        from.onSent(Math.ceilDiv(bytes, DATAGRAM_BYTES), bytes);
        from.onServed(traffic, bytes, true, nowNs);
        return bytes;
    }

    private static List<ReaderDelay.Path> newReaders() {
        return Stream.generate(ReaderDelay.Path::new).limit(3).toList();
    }

    private void run(int seconds, LongUnaryOperator roundTripNsOfTurn) {
        runNs(seconds * SECOND, roundTripNsOfTurn);
    }

    private void runNs(long durationNs, LongUnaryOperator roundTripNsOfTurn) {
        sentBytes = 0;
        mostQueuedBytes = 0;
        for (long endNs = nowNs + durationNs; nowNs < endNs; nowNs += MS / 10) {
            while (!answers.isEmpty() && answers.peek().dueNs <= nowNs) {
                Answer answer = answers.remove();
                link.onReaderRoundTrip(answer.path, nowNs - answer.sentNs, 0, nowNs);
            }
            int bytes = Math.min(TURN_BYTES, link.available(TrafficClass.BULK, nowNs));
            link.onSent(Math.ceilDiv(bytes, DATAGRAM_BYTES), bytes);
            link.onServed(TrafficClass.BULK, bytes, true, nowNs);
            if (bytes > 0) {
                long leavesNs = Math.max(busyUntilNs, nowNs);
                ReaderDelay.Path path = paths.get((int) (turns % 3));
                answers.add(new Answer(path, nowNs, leavesNs + roundTripNsOfTurn.applyAsLong(turns++)));
                busyUntilNs = leavesNs + bytes * SECOND / LINK_BYTES_PER_SECOND;
                sentBytes += bytes;
                mostQueuedBytes = Math.max(mostQueuedBytes, (leavesNs - nowNs) * LINK_BYTES_PER_SECOND / SECOND);
            }
        }
    }
}
