package io.kestrel.cli;

import static io.kestrel.cli.Archives.SMALL_DISK;
import static io.kestrel.cli.Archives.publish;
import static io.kestrel.cli.Archives.verify;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.cluster.LastLossFile;
import io.kestrel.client.Cluster;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator will do beyond a minority of faults, with real processes. {@code AcceptLossTest} has the rarer cases. */
class DisasterIT {
    @TempDir
    Path cold;

    @Test
    @AsInProduction
    void majorityOfEmptyDisksWaitsForTheOperatorAndThenNobodyIsMisled() throws IOException, InterruptedException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            long kept = cluster.publish(1, "kept\n");
            // It keeps its position only if the survivor also has the marker that follows its commit by 20 ms.
            Thread.sleep(500);
            long marked = cluster.await("a leader", all -> all.leader().isPresent())
                    .leader()
                    .orElseThrow()
                    .commit();
            cluster.await(
                    "node 2 has it, and the marker",
                    all -> all.nodes()
                            .get(2)
                            .filter(it -> it.durable() > kept && it.durable() >= marked)
                            .isPresent());
            cluster.kill(List.of(2));
            Gateway gateway = kestrel.gateway(1);
            long lost = ((Outcome.Sequenced) gateway.publish(new byte[] {'x'})).position();
            Run live = cluster.run("sub", "--json", "--from=start");
            live.awaitJson(2);
            cluster.kill(List.of(0, 1));
            Path aside = Files.move(cluster.data(0), cluster.folder.resolve("aside"));
            IoUtil.delete(cluster.data(1).toFile(), false);
            List.of(1, 2).forEach(cluster::start);
            assertThat(adviceOnceUp(cluster, 2))
                    .contains("only copy", "do not empty")
                    .doesNotContain("--trust-disk");
            cluster.start(0);
            assertThat(adviceOnceUp(cluster, 3)).contains("nodes 0, 1 are empty or old", "--accept-loss");

            cluster.kill(List.of(0));
            Run accepting = cluster.start(0, "--accept-loss");
            cluster.awaitHealthy();

            assertThat(accepting.stderr()).contains("The loss is accepted", "has 1 messages", "revoked-keys");
            Run.until("the loss is noted", () -> accepting.stderr().contains("The loss is noted in"));
            live.failsWith(1, "was lost");
            cluster.run("sub", "--from", lost).failsWith(1, "was lost");
            assertThat(gateway.publish(new byte[] {'y'}))
                    .isInstanceOfSatisfying(
                            Outcome.Refused.class,
                            refused -> assertThat(refused.reason()).contains("has lost"));
            assertThat(cluster.pub("z\n", "--client=1", "--seq=3")
                            .failsWith(1, "has lost")
                            .stdout())
                    .contains("refused");
            long next = cluster.publish(1, "new\n");
            assertThat(next).isGreaterThan(1L << 44);
            assertThat(cluster.replay()).extracting(Entry::position).containsExactly(kept, next);
            assertThat(cluster.replay("--via=udp")).extracting(Entry::payload).containsExactly("kept", "new");
            assertThat(kestrel.messageCount()).isGreaterThan(1L << 44);
            verify(cluster);

            cluster.kill(List.of(0));
            cluster.run("node", "--id=0", "--data", aside).failsWith(1, "new history", "keep this folder");
        }
    }

    @Test
    void lossThatCouldNotBeNotedIsNotAccepted() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.loseEveryDisk();
            // Permissions would not stop a test that runs as root. This sound file has no room for a draft's name
            // beside it.
            LastLossFile note = LastLossFile.beside(cluster.file);
            History earlier = History.ORIGINAL.then(new History.Jump(0, 0, 1L << 40), 0, 0);
            note.write(earlier);
            Files.createSymbolicLink(note.path(), Files.move(note.path(), longestPathIn(cluster.file.getParent())));
            assertThat(note.read()).isEqualTo(earlier);

            cluster.run("node", "--id=0", "--data", cluster.data(0), "--accept-loss")
                    .failsWith(1, "could not be noted", "last-loss");
            note.delete();
        }
    }

    private static Path longestPathIn(Path folder) throws IOException {
        int longestPathBytes = 4095;
        Path path = folder.toRealPath();
        for (int room; (room = longestPathBytes - path.resolve("f").toString().length()) > 1; ) {
            path = Files.createDirectory(path.resolve("d".repeat(Math.min(200, room - 1))));
        }
        return path.resolve("f");
    }

    @Test
    @AsInProduction
    void coldTierAloneIsEnoughToGoOnFromButNotToFormatOver() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, SMALL_DISK)) {
            List<JsonNode> acks = publish(cluster, 1, 14);
            Run.until(
                    "14 segments are stored", () -> cluster.metric("kestrel_cold_end") >= 3.0 * 14 * Tampering.SEGMENT);
            cluster.run("seal").succeeds();
            cluster.loseEveryDisk();

            cluster.run("format", "--id=0", "--data", cluster.data(0)).failsWith(1, "cold tier holds", "--accept-loss");
            Path unmounted = Files.move(cold, cold.resolveSibling(cold.getFileName() + "-away"));
            Files.createDirectory(cold);
            cluster.run("format", "--id=0", "--data", cluster.data(0)).failsWith(1, "formatted before", "mount it");
            Files.move(unmounted, cold, StandardCopyOption.REPLACE_EXISTING);
            List.of(0, 2).forEach(cluster::start);
            cluster.start(1, "--accept-loss");
            cluster.awaitHealthy();

            List<Long> expected = Stream.concat(acks.stream(), publish(cluster, 2, 14).stream())
                    .map(ack -> ack.get("position").asLong())
                    .toList();
            assertThat(cluster.replay()).extracting(Entry::position).isEqualTo(expected);
            assertThat(verify(cluster).get("start").asLong()).isZero();
            try (Kestrel kestrel = cluster.connect(Via.UDP);
                    Subscription reader = kestrel.subscribe(From.LIVE)) {
                long kept = expected.get(acks.size() - 1);
                long firstNew = expected.get(acks.size());
                long lost = (kept + firstNew) / 2;
                assertThat(reader.firstPositionFrom(kept)).isEqualTo(kept);
                assertThat(reader.firstPositionFrom(lost)).isBetween(firstNew - Tampering.SEGMENT, firstNew);
            }

            cluster.kill(List.of(0, 2));
            cluster.run("claim-store").failsWith(1, "was not handed to their history");
            Path next = Files.writeString(
                    cluster.file.resolveSibling("next.toml"),
                    Files.readString(cluster.file)
                            .replace(
                                    cold.toString(),
                                    Files.createDirectory(cluster.folder.resolve("next"))
                                            .toString()));
            cluster.run("claim-store", "--empty", "--cluster", next).succeeds();
        }
    }

    @Test
    void lossIsNotedWithAColdTierTooAndStatusNamesItOnceTheStoreIsLost() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, SMALL_DISK)) {
            cluster.publish(1, "kept\n");
            cluster.run("seal").succeeds();
            cluster.loseEveryDisk();
            List.of(0, 2).forEach(cluster::start);
            cluster.start(1, "--accept-loss");
            cluster.awaitHealthy();
            long history = cluster.leaderState().history();
            Run.until(
                    "the loss is noted",
                    () -> LastLossFile.beside(cluster.file).read().id() == history);

            cluster.loseEveryDisk();
            IoUtil.delete(cold.toFile(), false);
            Files.createDirectory(cold);
            List.of(0, 1).forEach(cluster::start);

            assertThat(adviceOnceUp(cluster, 2)).contains("--accept-loss=" + history);
        }
    }

    /** Nothing is committed in the new history until another node has copied the stream, which takes most of a minute at this rate. */
    @Test
    @AsInProduction
    void whileTheOthersCopyTheOneFolderStatusSaysToWaitAndTheFlagMayBeTakenOut() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "election_timeout=500ms", "replay_per_second=1MiB")) {
            publish(cluster, 1, 14);
            int survivor = cluster.leader();
            cluster.kill(cluster.ids());
            for (int id : List.of((survivor + 1) % 3, (survivor + 2) % 3)) {
                IoUtil.delete(cluster.data(id).toFile(), false);
                cluster.start(id);
            }
            Run accepting = cluster.start(survivor, "--accept-loss");
            Run.until("it is elected", () -> accepting.stderr().contains("leads epoch"));

            assertThat(cluster.status().get("advice").asText()).contains("Node " + survivor + " has been elected");

            cluster.kill(cluster.ids());
            long pending = LastLossFile.beside(cluster.file).pending().read().id();
            Files.writeString(cluster.file, Files.readString(cluster.file).replaceAll("(?m)^replay_per_second.*", ""));
            cluster.ids().forEach(cluster::start);
            long history = cluster.leaderState().history();
            assertThat(history).isPositive().isEqualTo(pending);
            Run.until(
                    "the loss is noted",
                    () -> LastLossFile.beside(cluster.file).read().id() == history);
        }
    }

    @Test
    void nodeWithAnotherListOfMembersIsRefusedAndEveryoneSaysWhy() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            String last = '"' + Address.toString(cluster.cluster.peerAddress(2)) + '"';
            int port = ProcessCluster.freePorts(2 * Cluster.PORTS);
            String more = ", \"127.0.0.1:%d\", \"127.0.0.1:%d\"".formatted(port, port + Cluster.PORTS);
            Path five = Files.writeString(
                    cluster.folder.resolve("five.toml"),
                    Files.readString(cluster.file).replace(last, last + more));

            Run added = cluster.run("node", "--cluster", five, "--id=3", "--data", cluster.data(3));
            Run.until(
                    "both sides say so",
                    () -> added.stderr().contains("other members")
                            && cluster.node(0).stderr().contains("other members"));
            assertThat(cluster.run("status", "--cluster", five).succeeds().stdout())
                    .contains("lists other members");
            cluster.kill(List.of(1));
            cluster.run("node", "--cluster", five, "--id=1", "--data", cluster.data(1))
                    .failsWith(1, "3 members", "lists 5");
        }
    }

    @Test
    void restoredClusterIsHandedItsStoreWhichOnceLeftIsRestoredFromOnlyIfClaimedAgain() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, SMALL_DISK)) {
            publish(cluster, 1, 3);
            Run.until("3 segments are stored", () -> cluster.metric("kestrel_cold_end") >= 3.0 * 3 * Tampering.SEGMENT);
            cluster.loseEveryDisk();
            List.of(0, 2).forEach(cluster::start);
            cluster.start(1, "--accept-loss");
            cluster.awaitHealthy();
            Run.until("every node asks for the store", () -> cluster.metric("kestrel_cold_store_awaits_claim") == 3);
            assertThat(cluster.status().get("advice").asText()).contains("claim-store");
            long history = cluster.status().at("/nodes/0/history").asLong();

            assertThat(cluster.run("claim-store").succeeds().stdout()).contains("in history " + history);

            Run.until("no node does", () -> cluster.metric("kestrel_cold_store_awaits_claim") == 0);
            long later = publish(cluster, 2, 3).getFirst().get("position").asLong();
            Run.until("5 segments are stored", () -> cluster.metric("kestrel_cold_end") >= 3.0 * 5 * Tampering.SEGMENT);
            verify(cluster);
            cluster.run("leave-store").succeeds();
            cluster.loseEveryDisk();
            cluster.run("node", "--id=1", "--data", cluster.data(1), "--accept-loss=" + history)
                    .failsWith(1, "leave-store");
            cluster.run("claim-store").succeeds();
            List.of(0, 2).forEach(cluster::start);
            cluster.start(1, "--accept-loss=" + history);
            cluster.awaitHealthy();
            assertThat(cluster.replay()).extracting(Entry::position).contains(later);
        }
    }

    @Test
    void clientsOfAClusterThatIsFormattedAgainAreNotGivenTheNewStreamForTheOld() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Gateway gateway = kestrel.gateway(1);
            long position = ((Outcome.Sequenced) gateway.publish(new byte[] {'x'})).position();
            long first = kestrel.subscribe(From.position(position)).streamId();
            String shown = cluster.status().at("/nodes/0/stream").asText();
            assertThat(shown).isEqualTo(StreamId.toString(first));
            Run live = cluster.run("sub", "--json", "--from=start", "--stream", shown);
            live.awaitJson(1);
            cluster.loseEveryDisk();

            for (int id : cluster.ids()) {
                assertThat(cluster.run("format", "--id", id, "--data", cluster.data(id))
                                .succeeds()
                                .stdout())
                        .contains("new stream");
                cluster.start(id);
            }
            cluster.awaitHealthy();
            cluster.publish(1, "y\n");

            live.failsWith(1, "formatted again");
            cluster.run("sub", "--from", position, "--stream", shown).failsWith(1, "formatted again");
            assertThatThrownBy(() -> kestrel.subscribe(From.position(position), first))
                    .hasMessageContaining("formatted again");
            assertThat(gateway.publish(new byte[] {'z'}))
                    .isNotInstanceOf(Outcome.Sequenced.class)
                    .asString()
                    .contains("formatted again");
            assertThat(cluster.replay()).extracting(Entry::payload).containsExactly("y");
        }
    }

    @Test
    void witnessThatIsRemovedIsReportedAndMadeAgain() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.forgetWitness(1);
            Run.until("it is back", () -> Hosts.of(cluster.cluster).memory().exists(Cluster.witnessName(1)));
            cluster.publish(1, "after\n");
            assertThat(cluster.node(1).stderr()).contains("witness was removed");

            cluster.kill(List.of(1, 2));
            cluster.start(1);

            cluster.leader();
            cluster.publish(1, "with a bare majority\n");
        }
    }

    private static String adviceOnceUp(ProcessCluster cluster, int nodes) {
        cluster.await(
                nodes + " nodes",
                all -> all.nodes().stream().filter(Optional::isPresent).count() == nodes);
        return cluster.status().get("advice").asText();
    }
}
