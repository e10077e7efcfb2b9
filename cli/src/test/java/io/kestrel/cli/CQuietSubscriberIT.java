package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Via;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.log.From;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** C subscribers that have been given nothing for a while resume exactly where they had read to. */
class CQuietSubscriberIT {
    private static final int QUIET_TOPIC = 7;

    private static CLibrary library;

    @BeforeAll
    static void buildLibrary() {
        library = CLibrary.build();
    }

    @AfterAll
    static void deleteLibrary() {
        IoUtil.delete(library.folder().toFile(), true);
    }

    @Test
    void subscribersThatHaveMissedNothingOutliveTheirRelayAndTheExpiryOfTheirStarts() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Path socket = cluster.folder.resolve("c/relay");
            Path key = cluster.addKey("reader", "--role=subscribe");
            Run relay = startRelay(cluster, socket);
            long nowNs = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
            long tomorrowNs = nowNs + Duration.ofDays(1).toNanos();
            try (CDriver marked = subscribe(socket, key, CDriver.FROM_LIVE, 0)) {
                Gateway gateway = kestrel.gateway(1);
                long first = publish(gateway.withTopic(QUIET_TOPIC), 8);
                marked.awaitLine("message " + first);
                long afterNs = kestrel.subscribe(From.position(first))
                                .next(Run.PATIENCE)
                                .orElseThrow()
                                .timeNs()
                        + 1;
                try (CDriver timed = subscribe(socket, key, CDriver.FROM_TIME, afterNs);
                        CDriver early = subscribe(socket, key, CDriver.FROM_TIME, tomorrowNs)) {
                    IntStream.range(0, 140).forEach(_ -> publish(gateway.withTopic(1), 50_000));
                    cluster.run("expire", "--before", 2 << 20, "--yes").succeeds();
                    Run.until("the start has expired", () -> hasExpired(kestrel, first));

                    relay.close();
                    startRelay(cluster, socket);
                    long next = publish(gateway.withTopic(QUIET_TOPIC), 8);

                    List.of(marked, timed).forEach(reader -> reader.awaitLine("message " + next));
                    early.awaitLine("resumed");
                    assertThat(marked.lines("message")).hasSize(2);
                    assertThat(timed.lines("message")).hasSize(1);
                    assertThat(early.lines("message")).isEmpty();
                }
            }
        }
    }

    @Test
    void subscriberThatAwaitsTheNextNumberMissesNoEventWhileItsRelayRestarts() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Path socket = cluster.folder.resolve("c/relay");
            Path key = cluster.addKey("reader", "--role=subscribe");
            Run relay = startRelay(cluster, socket);
            publish(kestrel.gateway(1), 8);
            Run driver =
                    library.run("driver", "subscriber", socket, key, Run.PATIENCE.toMillis(), CDriver.FROM_NUMBER, 2);
            try (CDriver next = new CDriver(driver).opened()) {
                relay.close();
                long second = publish(kestrel.gateway(2), 8);
                startRelay(cluster, socket);
                next.awaitLine("message " + second);

                assertThat(next.lines("event", "message").getFirst()).startsWith("event");
            }
        }
    }

    private static boolean hasExpired(Kestrel kestrel, long position) {
        try {
            kestrel.subscribe(From.position(position)).close();
            return false;
        } catch (ExpiredException e) {
            return true;
        }
    }

    private static long publish(Gateway gateway, int bytes) {
        return ((Outcome.Sequenced) gateway.publish(new byte[bytes])).position();
    }

    private static CDriver subscribe(Path socket, Path key, int from, long start) {
        long timeoutMs = Run.PATIENCE.toMillis();
        return new CDriver(library.run("driver", "subscriber", socket, key, timeoutMs, from, start, QUIET_TOPIC))
                .opened();
    }

    private static Run startRelay(ProcessCluster cluster, Path socket) {
        return CRelay.start(cluster, ProcessCluster.freePorts(2), socket);
    }
}
