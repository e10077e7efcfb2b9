package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores and take-overs of a cluster whose version was raised, also by an operator who reaches for the older release. */
class RecoveryAfterRaiseIT extends TwoReleases {
    @TempDir
    Path folder;

    @Test
    void backupThatSpansTheRaiseNeedsTheNewReleaseAndAnEarlierOneUndoesTheRaise() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path early = folder.resolve("early");
            Path spanning = folder.resolve("spanning");
            cluster.publish(1, "before\n");
            List.of(early, spanning)
                    .forEach(to -> cluster.run("backup", "--to", to).succeeds());
            upgrade(cluster);
            List<Entry> stream = raiseUnderLoad(cluster);

            cluster.run("backup", "--to", spanning).failsWith(1, RAISED);
            run(cluster, NEW, "backup", "--to", spanning).succeeds();
            cluster.loseEveryDisk();
            restore(cluster, OLD, spanning).failsWith(1, RAISED);
            restore(cluster, NEW, spanning).succeeds();
            acceptLoss(cluster);
            requireStream(cluster, NEW, stream);

            cluster.loseEveryDisk();
            restore(cluster, NEW, early).succeeds();
            acceptLoss(cluster);
            requireStream(cluster, OLD, stream.subList(0, 1));
            run(cluster, NEW, "raise-version", "--yes", "--shut-out").succeeds();
            assertThat(cluster.status().get("version").asInt()).isEqualTo(NEW);
        }
    }

    @Test
    void coldTierCarriesABackupFromBeforeTheRaisePastIt() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + folder)) {
            Path early = cluster.folder.resolve("early");
            cluster.publish(1, "before\n");
            cluster.run("backup", "--to", early).succeeds();
            upgrade(cluster);
            List<Entry> stream = raiseUnderLoad(cluster);
            run(cluster, NEW, "seal").succeeds();
            cluster.loseEveryDisk();

            restore(cluster, OLD, folder).failsWith(1, RAISED);
            restore(cluster, OLD, early).succeeds();
            startNew(cluster, List.of(1, 2));
            cluster.start(0, "--accept-loss").failsWith(1, RAISED);
            startNew(cluster, List.of(0), "--accept-loss");
            cluster.awaitHealthy();

            requireStream(cluster, NEW, stream);
        }
    }

    @Test
    @AsInProduction
    void standbysTakeOverAtTheRaisedVersionThoughOneIsStartedWithTheOlderRelease() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            List<Integer> standbys = List.of(3, 4, 5);
            upgrade(cluster);
            standbys.forEach(_ -> cluster.run("member", "add", freeAddress()).succeeds());
            startNew(cluster, standbys);
            standbys.forEach(cluster::awaitReady);
            List<Entry> stream = raiseUnderLoad(cluster);
            long end = cluster.leaderState().commit();
            cluster.await(
                    "a standby to have it all",
                    answers -> answers.of(5)
                            .filter(state -> state.durable() >= end)
                            .isPresent());
            cluster.kill(cluster.ids());
            standbys.forEach(id -> cluster.node(id).terminate().succeeds());

            String[] flags = {"--accept-loss", "--voters=3,4,5"};
            startNew(cluster, List.of(3, 4), flags);
            cluster.start(5, flags).failsWith(1, RAISED);
            startNew(cluster, List.of(5), flags);

            Run.until("a standby leads", () -> cluster.run("member", "list").exitCode() == 0);
            requireStream(cluster, NEW, stream);
        }
    }

    private static void upgrade(ProcessCluster cluster) {
        cluster.kill(cluster.ids());
        startNew(cluster, cluster.ids());
        cluster.awaitHealthy();
    }

    /** Returns the whole stream. */
    private static List<Entry> raiseUnderLoad(ProcessCluster cluster) {
        try (Kestrel kestrel = cluster.connect(Via.UDP)) {
            Traffic traffic = Traffic.steady(kestrel);
            traffic.awaitMoreAcknowledged(2000);
            run(cluster, NEW, "raise-version", "--yes", "--shut-out").succeeds();
            traffic.awaitMoreAcknowledged(12_000);
            traffic.stop();
            traffic.assertAllSequenced();
            List<Entry> stream = replay(cluster);
            traffic.assertHonouredBy(
                    stream.stream().filter(entry -> entry.client() != 1).toList());
            return stream;
        }
    }

    private static Run restore(ProcessCluster cluster, int version, Path from) {
        return run(cluster, version, "restore", "--from", from, "--id=0", "--data", cluster.data(0));
    }

    private static void acceptLoss(ProcessCluster cluster) {
        startNew(cluster, List.of(1, 2));
        startNew(cluster, List.of(0), "--accept-loss");
        cluster.awaitHealthy();
    }

    private static void startNew(ProcessCluster cluster, List<Integer> ids, String... flags) {
        for (int id : ids) {
            Run _ = inRelease(cluster, NEW, () -> cluster.start(id, flags));
        }
    }

    private static void requireStream(ProcessCluster cluster, int version, List<Entry> kept) {
        long position = cluster.publish(2, "after\n");
        List<Entry> stream = replay(cluster);
        assertThat(stream.subList(0, stream.size() - 1)).isEqualTo(kept);
        assertThat(stream.getLast().position()).isEqualTo(position).isGreaterThan(1L << 40);
        assertThat(cluster.status().get("version").asInt()).isEqualTo(version);
    }

    private static List<Entry> replay(ProcessCluster cluster) {
        return Entry.all(
                run(cluster, NEW, "sub", "--json", "--from=start", "--to-end").succeeds());
    }
}
