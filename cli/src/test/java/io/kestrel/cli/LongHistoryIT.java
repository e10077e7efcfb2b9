package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.process.Deadline;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Counts what is read, and only prints the times. {@code -Dsegments=200000} gives the journal's figures. */
@AsInProduction
@Isolated("a feed reads ahead until its reader has left, so a busy host raises the count")
class LongHistoryIT {
    private static final int SEGMENTS = Integer.getInteger("segments", 2000);
    private static final int SEEKS = 200;

    @Test
    void startingReadsNoOldSegmentAndASeekReadsOnlyALogarithmOfThem() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.planned(3, "scrub_per_second=0")) {
            cluster.ids()
                    .forEach(id -> cluster.run("format", "--id", id, "--data", cluster.data(id))
                            .succeeds());
            LongHistory history = new LongHistory(cluster.cluster, cluster.data(0), SEGMENTS);
            history.shareWith(cluster.data(1));
            history.shareWith(cluster.data(2));
            cluster.ids().forEach(id -> LongHistory.markAsUsed(cluster.data(id)));
            cluster.ids().forEach(id -> startTimed(cluster, id));
            cluster.awaitHealthy();
            assertThat(cluster.metric("kestrel_archive_bytes_read_total")).isLessThan(3.0 * Tampering.SEGMENT);

            RandomGenerator random = new SplittableRandom(1);
            long[] byPosition = new long[SEEKS];
            long[] byTime = new long[SEEKS];
            Host host = Hosts.of(cluster.cluster);
            for (int i = 0; i < SEEKS; i++) {
                int message = random.nextInt(1, history.positions.length);
                byPosition[i] =
                        seek(cluster, host, From.position(history.positions[message]), history.positions[message]);
                message = random.nextInt(1, history.positions.length);
                From time = new From(From.Kind.TIME, history.firstTimeNs + message * LongHistory.GAP_NS);
                byTime[i] = seek(cluster, host, time, history.positions[message]);
            }

            double stridesPerSeek =
                    cluster.metric("kestrel_archive_bytes_read_total") / (Tampering.SEGMENT / 4.0) / SEEKS / 2;
            assertThat(stridesPerSeek).isLessThan(Math.log(history.positions.length) / Math.log(2) + 16);
            print("position", byPosition);
            print("time", byTime);
            printLiveHeap(cluster);
        }
    }

    private static void startTimed(ProcessCluster cluster, int id) {
        long startNs = System.nanoTime();
        cluster.start(id, "--json").awaitJson(1);
        System.out.printf(
                "%d segments: node %d started in %.2f s%n", SEGMENTS, id, (System.nanoTime() - startNs) / 1e9);
    }

    private static void printLiveHeap(ProcessCluster cluster) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin/jcmd").toString();
        Run histogram = new Run(
                cluster.folder,
                new ProcessBuilder(jcmd, String.valueOf(cluster.node(0).process.pid()), "GC.class_histogram"));
        System.out.println("live heap (objects, bytes): "
                + histogram.succeeds().stdout().lines().toList().getLast());
    }

    /** Returns how long it took, handshake included, until the place was known. */
    private static long seek(ProcessCluster cluster, Host host, From from, long expected) {
        Key key = cluster.key();
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(cluster.cluster.feedAddress(0)));
        try (Network network = host.networks().get();
                Subscriber subscriber = new Subscriber(host, network, cluster.cluster, key, from, options)) {
            List<Long> delivered = new ArrayList<>();
            Deadline deadline = new Deadline(Run.PATIENCE);
            long startNs = System.nanoTime();
            long tookNs = 0;
            while (delivered.isEmpty() && !deadline.hasPassed()) {
                if (subscriber.poll(message -> delivered.add(message.position())) == 0) {
                    network.await(subscriber.patienceNs());
                }
                tookNs = tookNs == 0 && subscriber.isLocated() ? System.nanoTime() - startNs : tookNs;
            }
            assertThat(delivered).startsWith(expected);
            return tookNs;
        }
    }

    private static void print(String by, long[] timesNs) {
        long first = timesNs[0];
        Arrays.sort(timesNs);
        System.out.printf(
                "seek by %s: median %.1f ms, p99 %.1f ms, worst %.1f ms, the first %.1f ms%n",
                by,
                timesNs[SEEKS / 2] / 1e6,
                timesNs[SEEKS * 99 / 100 - 1] / 1e6,
                timesNs[SEEKS - 1] / 1e6,
                first / 1e6);
    }
}
