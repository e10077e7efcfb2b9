package io.kestrel.server.disk;

import static io.kestrel.server.disk.ReadClass.CATCH_UP;
import static io.kestrel.server.disk.ReadClass.RECLAIM;
import static io.kestrel.server.disk.ReadClass.REPLAY;
import static io.kestrel.server.disk.ReadClass.SCRUB;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.DiskWriter;
import io.kestrel.client.Settings;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** The scheduler alone, against a made-up disk in made-up time. */
class DiskSchedulerTest {
    private static final Settings SETTINGS = Settings.defaults(2);
    private static final int STRIDE = SETTINGS.geometry().strideBytes();
    private static final long STEP_NS = 250_000;
    private static final long MS = 1_000_000;
    private static final long SECOND = 1000 * MS;

    private final Counters counters = new Counters();
    private final List<Reader> readers = new ArrayList<>();
    private final Queue<Read> reads = new ArrayDeque<>();
    private long nowNs = SECOND;
    private long commit;
    private final DiskScheduler scheduler = new DiskScheduler(() -> nowNs, SETTINGS, () -> commit, counters);

    /** How long a write takes beside that many reads, or 0 if the log is idle. */
    private IntToLongFunction writeNs = _ -> 200_000;

    private long streamBytesPerSecond = 10 << 20;
    private long readNs = 2 * MS;

    private record Read(Reader reader, long startNs) {}

    /** One that always has more to read, unless it is slow by itself. */
    private final class Reader {
        final DiskScheduler.Ticket ticket;
        long gapNs;
        long dueNs;
        int waiting;
        long strides;
        int pieceBytes;

        Reader(ReadClass readClass) {
            ticket = scheduler.ticket(readClass, () -> {});
            readers.addFirst(this);
        }

        void poll() {
            for (; waiting < 2 && nowNs >= dueNs; waiting++) {
                ticket.enqueue();
                dueNs = nowNs + gapNs;
            }
            if (reads.size() < DiskScheduler.MAX_READS && ticket.tryAcquire()) {
                waiting--;
                strides++;
                pieceBytes = ticket.beginStride();
                reads.add(new Read(this, nowNs));
            }
        }
    }

    @Test
    void readsStayFewAndSmallWhereMoreWouldSlowTheLog() {
        writeNs = others -> 200_000 + 100_000L * others;
        run(SECOND);
        Reader replay = new Reader(REPLAY);

        run(5 * SECOND);

        assertThat(counters.get(Counter.DISK_READ_WINDOW_BYTES)).isLessThan(STRIDE / 2);
        assertThat(replay.pieceBytes).isLessThanOrEqualTo(STRIDE / 4);
        assertThat(replay.strides).isGreaterThan(5 * SECOND / readNs * 3 / 4);
    }

    /** A disk that is limited by its number of requests needs large ones, also when nobody publishes. */
    @Test
    void readsGrowToAStrideWhileTheLogIsIdleAndShrinkWhenItSuffers() {
        writeNs = others -> 200_000 + 100_000L * others;
        run(SECOND);
        IntToLongFunction busy = writeNs;
        writeNs = _ -> 0;
        readNs = 30 * MS;
        Reader replay = new Reader(REPLAY);

        run(2 * SECOND);
        assertThat(replay.pieceBytes).isEqualTo(STRIDE);

        writeNs = busy;
        run(SECOND);
        assertThat(replay.pieceBytes).isLessThanOrEqualTo(STRIDE / 4);
    }

    @Test
    void diskThatBecomesSlowByItselfDoesNotStopReadsForGood() {
        Reader replay = new Reader(REPLAY);
        run(SECOND);
        writeNs = _ -> 2 * MS;
        run(2 * SECOND);
        long before = replay.strides;

        run(SECOND);

        assertThat(replay.strides - before).isGreaterThan(1000);
    }

    @Test
    void higherClassGoesFirstEqualsTakeTurnsAndNoneStops() {
        writeNs = others -> 200_000 + 100_000L * others;
        run(SECOND);
        Reader digester = new Reader(RECLAIM);
        Reader uploader = new Reader(RECLAIM);
        Reader replay = new Reader(REPLAY);
        Reader scrub = new Reader(SCRUB);

        run(5 * SECOND);

        assertThat(digester.strides).isGreaterThan(1000).isBetween(uploader.strides - 2, uploader.strides + 2);
        assertThat(List.of(replay.strides, scrub.strides)).allMatch(strides -> strides >= 8 && strides <= 12);
        assertThat(counters.get(Counter.REPLAY_BYTES_READ)).isEqualTo(replay.strides * STRIDE);
    }

    @Test
    void onADiskWithRoomPeersAndSubscribersEachHaveTheOperatorsWholeRate() {
        readNs = STEP_NS;
        Reader peer = new Reader(CATCH_UP);
        Reader subscriber = new Reader(REPLAY);

        run(SECOND);

        long rate = SETTINGS.replayBytesPerSecond();
        assertThat(List.of(peer.strides, subscriber.strides))
                .allSatisfy(it -> assertThat(it * STRIDE).isBetween(rate, rate + rate / 100));
    }

    @Test
    void onABusyDiskTheSubscriberGivesWayToAPeerButStillMoves() {
        readNs = 20 * MS;
        Reader peer = new Reader(CATCH_UP);
        Reader subscriber = new Reader(REPLAY);

        run(5 * SECOND);

        assertThat(subscriber.strides).isBetween(8L, peer.strides / 16);
        assertThat(counters.get(Counter.CATCH_UPS_HURRIED)).isZero();
    }

    @Test
    void peerThatTheDiskKeepsFromGainingIsHurriedToTwiceTheLiveRate() {
        Reader peer = peerOnADiskWhoseReadsSlowTheLog();

        run(5 * SECOND);

        assertThat(peer.strides * STRIDE).isBetween(2 * 5 * streamBytesPerSecond, 3 * 5 * streamBytesPerSecond);
        assertThat(counters.get(Counter.CATCH_UPS_HURRIED)).isOne();
        assertThat(scheduler.onWrite(nowNs)).isEqualTo(DiskWriter.MAX_STRIDES_PER_WRITE);
    }

    @Test
    void writerYieldsOnlyWhileTheLargestWindowIsNotEnoughForAPeer() {
        Reader peer = peerOnADiskWhoseReadsSlowTheLog();
        readNs = 100 * MS;

        run(2 * SECOND);
        assertThat(scheduler.onWrite(nowNs)).isLessThan(DiskScheduler.MAX_READS / 2);

        readers.remove(peer);
        run(SECOND);
        assertThat(scheduler.onWrite(nowNs)).isEqualTo(DiskWriter.MAX_STRIDES_PER_WRITE);
    }

    @Test
    void peerThatIsSlowByItselfIsNotHurried() {
        streamBytesPerSecond = 100 << 20;
        new Reader(CATCH_UP).gapNs = 20 * MS;

        run(5 * SECOND);

        assertThat(counters.get(Counter.CATCH_UPS_HURRIED)).isZero();
    }

    private Reader peerOnADiskWhoseReadsSlowTheLog() {
        writeNs = others -> 200_000 + 1_000_000L * others;
        streamBytesPerSecond = 100 << 20;
        readNs = 10 * MS;
        run(SECOND);
        return new Reader(CATCH_UP);
    }

    private void run(long durationNs) {
        for (long endNs = nowNs + durationNs; nowNs < endNs; nowNs += STEP_NS) {
            while (!reads.isEmpty() && reads.peek().startNs + readNs <= nowNs) {
                Read read = reads.remove();
                read.reader.ticket.release(read.startNs);
            }
            for (int i = 0; i < DiskScheduler.MAX_READS; i++) {
                readers.forEach(Reader::poll);
            }
            long latencyNs = writeNs.applyAsLong(reads.size());
            if (latencyNs > 0) {
                scheduler.onWrite(nowNs);
                scheduler.onSync(latencyNs, 0, nowNs);
                commit += streamBytesPerSecond * STEP_NS / SECOND;
            }
        }
    }
}
