package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The promises, with real processes that lose packets and are killed. */
@AsInProduction
class FaultsIT {
    /** More than the term buffers hold, so that a replay starts on disk. */
    private static final int BEYOND_MEMORY = 20_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void publishSubscribeAndReplayAgreeUnderLossAndReordering(int size) {
        try (ProcessCluster cluster = ProcessCluster.started(size, "loss=1%", "reordering=5%", "duplication=1%");
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Subscription live = kestrel.subscribe(From.LIVE);
            Traffic traffic = new Traffic(kestrel, BEYOND_MEMORY);
            List<Entry> delivered = Entry.take(live, BEYOND_MEMORY);

            traffic.assertAllSequenced();
            traffic.assertHonouredBy(delivered);
            assertEveryNodeReplays(cluster, delivered);
            assertThat(cluster.metric("kestrel_naks_received_total")).isPositive();
            assertThat(cluster.metric("kestrel_archive_bytes_read_total")).isPositive();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, UDP", "3, SHM", "5, UDP", "5, SHM"})
    void everyAcknowledgedMessageStaysInPlaceOnceWhenTheLeaderIsKilledMidBurst(int size, Via via) {
        try (ProcessCluster cluster = ProcessCluster.started(size);
                Kestrel kestrel = cluster.connect(via)) {
            Subscription live = kestrel.subscribe(From.LIVE);
            List<Entry> delivered = new ArrayList<>();
            int leader = cluster.leader();
            Traffic traffic = Traffic.unending(kestrel);
            delivered.addAll(Entry.take(live, 5000));

            cluster.kill(List.of(leader));
            traffic.awaitMoreAcknowledged(BEYOND_MEMORY);
            traffic.stop();

            traffic.assertAllSequenced();
            delivered.addAll(Entry.take(live, traffic.finish() - delivered.size()));
            traffic.assertHonouredBy(delivered);
            cluster.start(leader);
            cluster.awaitHealthy();
            assertEveryNodeReplays(cluster, delivered);
        }
    }

    @Test
    void founderWarmsUpBeforeItStartsButANodeThatReturnsRejoinsFirst() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "spin=10us")) {
            cluster.publish(1, "before\n");
            assertThat(cluster.node(0).stderr()).containsSubsequence("has warmed up", "has the log");

            cluster.kill(List.of(0));
            Run returned = cluster.start(0);
            Run.until("it has warmed up", () -> returned.stderr().contains("has warmed up"));

            assertThat(returned.stderr())
                    .containsOnlyOnce("has the log")
                    .containsSubsequence("has the log", "has warmed up");
            cluster.publish(1, "after\n");
            assertThat(cluster.replay("--via=udp", "--node=0")).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void withoutAMajorityAPublishFailsAndServiceResumesWhenOneIsBack(int size) {
        try (ProcessCluster cluster = ProcessCluster.started(size)) {
            Run gateway = cluster.run("pub", "--json", "--client=1", "--timeout=3s");
            assertThat(gateway.type("before\n")
                            .awaitJson(1)
                            .getLast()
                            .get("outcome")
                            .asText())
                    .isEqualTo("sequenced");
            int leader = cluster.leader();
            List<Integer> killed = cluster.ids().stream()
                    .filter(id -> id != leader)
                    .limit(size / 2 + 1)
                    .toList();
            cluster.kill(killed);

            Run unnumbered = cluster.pub("never\n", "--client=2", "--timeout=1s");
            Run numbered = cluster.pub("maybe\n", "--client=3", "--seq=1", "--timeout=1s");
            Run toEnd = cluster.run("sub", "--from=start", "--to-end", "--timeout=1s");
            assertThat(gateway.type("during\n").awaitJson(2).getLast().toString())
                    .startsWith("{\"seq\":2,\"outcome\":\"unknown\"");
            assertThat(unnumbered.failsWith(1, "majority").stdout())
                    .startsWith("{\"seq\":null,\"outcome\":\"refused\"");
            assertThat(numbered.failsWith(1, "majority").stdout()).startsWith("{\"seq\":1,\"outcome\":\"unknown\"");
            toEnd.failsWith(1, "no leader");
            JsonNode status = cluster.status();
            assertThat(status.get("leader").isNull()).isTrue();
            assertThat(status.get("waiting_for")).map(JsonNode::asInt).isEqualTo(killed);

            cluster.start(killed.getFirst());
            cluster.leader();
            assertThat(gateway.type("after\n").awaitJson(3).getLast().toString())
                    .startsWith("{\"seq\":3,\"outcome\":\"sequenced\"");
            assertThat(gateway.endInput().exitCode()).isEqualTo(1);
            assertThat(cluster.replay()).map(Entry::payload).containsExactly("before", "during", "after");
        }
    }

    /** A queue in front of a full connection would use up its messages' time, and they would be refused unsent. */
    @Test
    void aFullConnectionHoldsTheCallerBackInsteadOfQueueingItsMessages() {
        Kestrel.Options options = new Kestrel.Options(Via.AUTO, Duration.ofSeconds(5));
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = Kestrel.connect(cluster.cluster, cluster.key(), options)) {
            Gateway gateway = kestrel.gateway(1);
            Run.until("the gateway is open", () -> gateway.publish(new byte[1]) instanceof Outcome.Sequenced);
            cluster.kill(cluster.ids());

            List<CompletableFuture<Outcome>> earlier = new ArrayList<>();
            CompletableFuture<Outcome> last = gateway.publishAsync(new byte[1000]);
            while (!(last.getNow(null) instanceof Outcome.Refused)) {
                earlier.add(last);
                assertThat(earlier).hasSizeLessThan(10_000);
                last = gateway.publishAsync(new byte[1000]);
            }

            assertThat(earlier).isNotEmpty().map(CompletableFuture::join).hasOnlyElementsOfType(Outcome.Unknown.class);
        }
    }

    /** A timeout for each roomful would add up to many times the patience of {@link Run}. */
    @Test
    void aLongBacklogDoesNotWaitOutOneTimeoutAfterAnother() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            Run pub = cluster.run("pub", "--json", "--client=1", "--timeout=2s");
            Thread.ofVirtual()
                    .start(() ->
                            pub.type(("x".repeat(500) + "\n").repeat(100_000)).endInput());

            assertThat(pub.failsWith(1, "100000 of 100000").json()).hasSize(100_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false", "5, true"})
    void theWholeClusterIsKilledMidBurstAndRestartsWithAllOfIt(int size, boolean rebooted) {
        try (ProcessCluster cluster = ProcessCluster.started(size)) {
            Traffic traffic;
            try (Kestrel kestrel = cluster.connect(Via.AUTO)) {
                traffic = Traffic.unending(kestrel);
                traffic.awaitMoreAcknowledged(BEYOND_MEMORY);
                cluster.kill(cluster.ids());
                traffic.stop();
            }
            if (rebooted) {
                IoUtil.delete(Hosts.sharedMemoryFolder(cluster.cluster).toFile(), false);
            }

            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();

            List<Entry> stream = cluster.replay();
            traffic.assertHonouredBy(stream);
            assertEveryNodeReplays(cluster, stream);
            Entry first = stream.getFirst();
            try (Kestrel kestrel = cluster.connect(Via.AUTO)) {
                Gateway gateway = kestrel.gateway(first.client());
                assertThat(gateway.lastSequenced())
                        .isEqualTo(stream.stream()
                                .filter(it -> it.client() == first.client())
                                .count());
                assertThat(gateway.publish(1, first.payload().getBytes(StandardCharsets.ISO_8859_1)))
                        .isEqualTo(new Outcome.Sequenced(1, first.position(), true));
            }
        }
    }

    @Test
    void aNodeThatLostItsDiskRecoversFromItsPeers() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Traffic traffic = new Traffic(kestrel, BEYOND_MEMORY);
            traffic.assertAllSequenced();
            cluster.kill(List.of(1));
            IoUtil.delete(cluster.data(1).toFile(), false);

            cluster.start(1, "--trust-disk").failsWith(1, "empty");
            cluster.start(1);
            cluster.awaitHealthy();

            traffic.assertHonouredBy(cluster.replay("--node=1"));
        }
    }

    @Test
    void withOneHostDeadAndOneRebootedTheClusterWaitsUntilTheOperatorVouches() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.pub("kept\n", "--client=1").succeeds();
            cluster.kill(List.of(1, 2));
            cluster.forgetWitness(1);
            cluster.start(1);
            cluster.await("node 1", answers -> answers.nodes().get(1).isPresent());

            JsonNode status = cluster.status();
            assertThat(status.get("leader").isNull()).isTrue();
            assertThat(status.at("/nodes/1/role").asText()).isEqualTo("recovering");
            assertThat(status.at("/nodes/2/role").asText()).isEqualTo("unreachable");
            assertThat(status.get("advice").asText()).contains("waits for node 2", "disk of node 1", "--trust-disk");
            assertThat(ProcessCluster.get(status.at("/nodes/1/metrics").asText().replace("metrics", "ready")))
                    .contains("503");

            cluster.node(1).terminate().succeeds();
            cluster.start(1, "--trust-disk");
            cluster.leader();
            assertThat(cluster.replay()).map(Entry::payload).containsExactly("kept");
        }
    }

    @Test
    void leadershipIsHandedOverOnRequestAndOnSigterm() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "election_timeout=1s");
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Gateway gateway = kestrel.gateway(1);
            gateway.publish(new byte[] {'a'});
            int next = (cluster.leader() + 1) % 3;

            cluster.run("step-down", "--to", next).succeeds();
            assertThat(cluster.status().get("leader").asInt()).isEqualTo(next);
            gateway.publish(new byte[] {'b'});

            cluster.node(next).terminate().succeeds();
            // A hand-over is over by the time that the process has ended; an election would not have begun.
            Operator.Answers after = cluster.await(
                    "the others", answers -> answers.inGoodStanding().size() == 2);
            assertThat(after.inGoodStanding()).map(NodeState::role).contains(NodeState.Role.LEADER);
            gateway.publish(new byte[] {'c'});
            assertThat(cluster.replay()).map(Entry::payload).containsExactly("a", "b", "c");
        }
    }

    @Test
    void pubThatStartsInAnOutageAnswersAllItsInputAfterOneTimeout() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            Duration timeout = Duration.ofSeconds(6);
            int lines = 400;
            Run pub = cluster.pub(("x".repeat(120) + "\n").repeat(lines), "--client=1", "--timeout=6s");

            pub.awaitJson(1);
            long firstNs = System.nanoTime();
            pub.awaitJson(lines);

            assertThat(Duration.ofNanos(System.nanoTime() - firstNs)).isLessThan(timeout.dividedBy(2));
            pub.failsWith(1, lines + " of " + lines + " lines were not confirmed");
        }
    }

    private static void assertEveryNodeReplays(ProcessCluster cluster, List<Entry> stream) {
        List<Run> subs = cluster.ids().stream()
                .map(id -> cluster.run("sub", "--json", "--from=start", "--to-end", "--via=udp", "--node", id))
                .toList();
        for (Run sub : subs) {
            List<Entry> replayed = Entry.all(sub.succeeds());
            assertThat(replayed.size()).isEqualTo(stream.size());
            assertThat(Arrays.mismatch(replayed.toArray(), stream.toArray()))
                    .as("the first message that differs")
                    .isEqualTo(-1);
        }
    }
}
