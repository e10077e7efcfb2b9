package io.kestrel.cli;

import static io.kestrel.cli.CDriver.OTHER_STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.StreamEntry;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** C gateways whose relay comes and goes. Each test has a cluster of its own. */
class CGatewayIT {
    private static final long PATIENT_MS = Run.PATIENCE.toMillis();

    private static CLibrary library;

    @BeforeAll
    static void build() {
        library = CLibrary.build();
    }

    @AfterAll
    static void clean() {
        IoUtil.delete(library.folder().toFile(), true);
    }

    @Test
    void relayIsReplacedWithNoEventOfItsGatewaysAndLeavesItsSuccessorsSocket() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3, "gateway_timeout=10m");
                CRelay relay = new CRelay(library, cluster);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            List<CDriver> both = List.of(
                    relay.gateway(1).opened(),
                    relay.driver("twin", PATIENT_MS, 2).opened());
            Run old = relay.run;
            relay.start();
            FileTime made = Files.getLastModifiedTime(relay.socket);

            old.terminate().succeeds();

            both.forEach(driver -> driver.tell("offer 1 -1 10 0").awaitLine("sequenced 1"));
            Subscription stream = kestrel.subscribe(From.START, Filter.ALL.withEvents());
            List<StreamEntry> entries = Stream.generate(
                            () -> stream.nextEntry(Run.PATIENCE).orElseThrow())
                    .limit(4)
                    .toList();
            assertThat(entries).map(Event.class::isInstance).containsExactly(true, true, false, false);
            assertThat(Files.getLastModifiedTime(relay.socket)).isEqualTo(made);
        }
    }

    @Test
    void openingThatWaitedAtAFrozenRelayFencesNoLaterOneWhetherItsProgramLivesOrNot() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                CRelay relay = new CRelay(library, cluster);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            relay.gateway(9).opened().finish();
            relay.run.signal("STOP");
            CDriver dead = relay.gateway(1);
            CDriver living = relay.gateway(2);
            for (CDriver driver : List.of(dead, living)) {
                Path maps = Path.of("/proc/" + driver.run().process.pid() + "/maps");
                Run.until("it has made its region", () -> Run.read(maps).contains("/memfd:kestrel "));
            }
            dead.close();
            // An opening that is within a change of leader of another cannot be ordered.
            long laterNs = System.nanoTime() + 2_000_000_000L;
            Run.until("the standbys are clearly later", () -> System.nanoTime() > laterNs);
            List<Gateway> standbys = List.of(kestrel.gateway(1), kestrel.gateway(2));
            standbys.forEach(Gateway::lastSequenced);

            relay.run.signal("CONT");

            assertThat(living.awaitLine("")).startsWith("failed");
            relay.gateway(9).opened().finish();
            assertThat(standbys).allMatch(standby -> standby.publish(new byte[1]) instanceof Outcome.Sequenced);
        }
    }

    @Test
    void gatewayAndTwinOfAnEarlierStreamEndThoughTheirRelayKnowsOnlyTheNewOne() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                CRelay relay = new CRelay(library, cluster)) {
            List<CDriver> old = List.of(
                    relay.gateway(1).opened(),
                    relay.driver("twin", PATIENT_MS, 2).opened());
            relay.run.terminate().succeeds();
            cluster.loseEveryDisk();
            cluster.found();
            try (Kestrel kestrel = cluster.connect(Via.UDP)) {
                assertThat(kestrel.twin(2).lastSequenced()).isZero();

                relay.start();

                old.forEach(driver -> driver.awaitLine("ended " + OTHER_STREAM));
            }
        }
    }

    @Test
    void programsThatHaveConfinedThemselvesResumeOrAreToldWhyTheyCannotOpen() {
        library.buildConfined("gcc");
        library.buildConfined("musl-gcc");
        try (ProcessCluster cluster = ProcessCluster.started(3);
                CRelay relay = new CRelay(library, cluster)) {
            Path relative = Path.of("").toAbsolutePath().relativize(relay.socket);
            List<CDriver> programs = List.of(
                    relay.watch(library.run("confined-gcc", "chdir", "../cli/" + relative, relay.key, 1)),
                    relay.watch(library.run("confined-gcc", "pthread_exit", relay.socket, relay.key, 2)),
                    relay.watch(library.run("confined-gcc", "mlockall", relay.socket, relay.key, 3)),
                    relay.watch(library.run("confined-musl-gcc", "mlockall", relay.socket, relay.key, 4)));
            programs.forEach(CDriver::opened);

            relay.run.terminate().succeeds();
            programs.forEach(program -> program.awaitLine("interrupted"));
            relay.start();

            programs.forEach(program -> program.awaitLine("sequenced"));
            assertThat(library.run("confined-gcc", "fsize", relay.socket, relay.key, 5)
                            .succeeds()
                            .stdout())
                    .contains("ulimit -f");
        }
    }

    /** To the library, a relay that does not see the deadline is one that was frozen just after it had looked. */
    @Test
    void refusalThatCrossesItsMessagesTimeoutIsIgnoredAndTheMessageGetsIn() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3, Archives.SMALL_DISK, "gateway_timeout=10m");
                CRelay relay = new CRelay(library, cluster);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            CDriver gateway = CDriver.untilStarted(() -> relay.driver("gateway", 3000, 2));
            long end = Archives.fill(cluster, 1);
            double refusals = cluster.metric("kestrel_refused_for_room_total");
            relay.run.signal("STOP");
            gateway.tell("offer 1 -1 60000 0").awaitLine("unknown 1");
            gateway.tell("postpone\nnext").awaitLine("next 2");
            relay.run.signal("CONT");
            Run.until(
                    "it has been refused again and again",
                    () -> cluster.metric("kestrel_refused_for_room_total") > refusals + 5
                            || kestrel.holder(2).lastSequenced() == 1);

            cluster.run("expire", "--before", end, "--yes").succeeds();

            Run.until("it gets in", () -> kestrel.holder(2).lastSequenced() == 1);
            assertThat(gateway.tell("next").awaitLines("next", 2)).containsOnly("next 2");
            assertThat(gateway.lines("refused")).isEmpty();
        }
    }

    @Test
    void twinThatWaitsOnAFullClusterStaysWithinItsShareOfTheRelaysHeap() {
        try (ProcessCluster cluster = ProcessCluster.started(3, Archives.SMALL_DISK);
                CRelay relay = new CRelay(library, cluster)) {
            CDriver twin = relay.driver("twin", PATIENT_MS, 2).opened();
            Archives.fill(cluster, 1);
            long idleBytes = relay.run.liveHeapBytes("Total");
            double refusals = cluster.metric("kestrel_refused_for_room_total");

            twin.tell("send 100000 500");

            Run.until(
                    "the twin has been turned down again and again",
                    () -> cluster.metric("kestrel_refused_for_room_total") > refusals + 100);
            assertThat(relay.run.liveHeapBytes("Total") - idleBytes).isLessThan(4 << 20);
        }
    }
}
