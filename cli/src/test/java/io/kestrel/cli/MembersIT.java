package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The runbook's changes of members, with real processes under load. The clients keep the founders' cluster file throughout. */
@AsInProduction
class MembersIT {
    @Test
    void standbyServesReadersAndShowsItsLagWhileItIsDown() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            String foundersFile = Files.readString(cluster.file);
            Traffic traffic = Traffic.steady(kestrel);
            int standby = add(cluster);
            Files.writeString(cluster.file, foundersFile);
            cluster.start(standby);
            awaitStandbys(cluster, List.of(standby));

            cluster.kill(List.of(standby));
            Run.until("the lag is a second", () -> cluster.metric("kestrel_standby_lag_seconds") > 1);
            assertThat(cluster.status().at("/nodes/3/lag_ms").asLong()).isGreaterThan(1000);
            cluster.run("member", "promote", standby, "--timeout=1s").failsWith(1, "not catching up");
            cluster.run("member", "remove", 0).failsWith(1, "needs 3 voters");
            cluster.start(standby);
            awaitStandbys(cluster, List.of(standby));
            traffic.stop();
            traffic.assertAllSequenced();

            assertThat(cluster.status().at("/nodes/3/role").asText()).isEqualTo("standby");
            traffic.assertHonouredBy(cluster.replay("--node", standby, "--via=udp"));
            assertThat(cluster.run("verify", "--cluster", cluster.file)
                            .succeeds()
                            .stdout())
                    .contains("node 3");
            Run tied = cluster.run("sub", "--from=start", "--node", standby);
            Run.until("the standby has a reader", () -> !tied.stdout().isEmpty());
            cluster.run("member", "remove", standby).succeeds();
            cluster.awaitRemoval(standby);
            tied.failsWith(1, "has left the cluster");
        }
    }

    @Test
    void clusterGrowsToSixVotersAndLosesEveryFounderWhileItsClientsRunOn() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.UDP);
                Kestrel idle = cluster.connect(Via.UDP);
                Kestrel notReading = cluster.connect(Via.UDP)) {
            Subscription _ = notReading.subscribe(From.LIVE);
            Subscription live = kestrel.subscribe(From.LIVE);
            Traffic traffic = Traffic.steady(kestrel);
            List<Integer> added = startStandbys(cluster, 3);
            List<Entry> delivered = new ArrayList<>(Entry.take(live, 1000));
            cluster.run("member", "promote", 3).succeeds();
            cluster.run("member", "promote", 4).succeeds();
            int dead = cluster.leader();
            Run promotion = cluster.run("member", "promote", 5);
            cluster.kill(List.of(dead));
            promotion.succeeds();
            cluster.start(dead);

            for (int founder : cluster.ids()) {
                cluster.run("member", "remove", founder).succeeds();
                cluster.awaitRemoval(founder);
                traffic.awaitMoreAcknowledged(100);
                delivered.addAll(Entry.take(live, 100));
            }
            traffic.stop();
            traffic.assertAllSequenced();
            delivered.addAll(Entry.take(live, traffic.finish() - delivered.size()));
            traffic.assertHonouredBy(delivered);
            assertThat(idle.messageCount()).isEqualTo(delivered.size());
            assertThat(notReading.messageCount()).isEqualTo(delivered.size());

            cluster.kill(added);
            added.forEach(cluster::forgetWitness);
            added.forEach(cluster::start);
            assertThat(cluster.run("member", "remove", 0).succeeds().stdout()).contains("[3, 4, 5]");
            assertThat(cluster.run("member", "list", "--json")
                            .succeeds()
                            .json()
                            .getFirst()
                            .findValuesAsText("id"))
                    .containsExactly("3", "4", "5");
            assertThat(cluster.replay()).isEqualTo(delivered);
            assertThat(cluster.run("verify", "--cluster", cluster.file)
                            .succeeds()
                            .stdout())
                    .contains("node 3", "node 4", "node 5");
        }
    }

    @Test
    void standbysTakeOverFromALostSiteAndStopItsNodesWhenTheyReturn() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            List<Integer> standbys = startStandbys(cluster, 3);
            Run reader = cluster.run("sub", "--json", "--from=start", "--node=4");
            try (Kestrel kestrel = cluster.connect(Via.UDP)) {
                Traffic traffic = Traffic.steady(kestrel);
                traffic.awaitMoreAcknowledged(2000);
                cluster.kill(List.of(3));
                reader.awaitJson(5000);
                traffic.stop();
                cluster.kill(cluster.ids());
            }
            assertThat(cluster.status().get("advice").asText()).contains("--voters");
            reader.close();
            List<Entry> seen = Entry.all(reader);

            cluster.kill(standbys);
            standbys.forEach(id -> cluster.start(id, "--accept-loss", "--no-revocations", "--voters=3,4,5"));
            Run.until("a standby leads", () -> cluster.run("member", "list").exitCode() == 0);
            long position = cluster.publish(1, "after\n");

            List<Entry> stream = cluster.replay("--node=3");
            assertThat(stream.subList(0, seen.size())).isEqualTo(seen);
            assertThat(position).isEqualTo(stream.getLast().position()).isGreaterThan(1L << 40);
            assertThat(cluster.node(4).stderr()).contains("The loss is accepted", "[0, 1, 2] are members no longer");
            cluster.ids().forEach(cluster::start);
            cluster.ids().forEach(cluster::awaitRemoval);
            assertThat(cluster.replay()).isEqualTo(stream);
        }
    }

    private static int add(ProcessCluster cluster) {
        String address = "127.0.0.1:" + ProcessCluster.freePorts(Cluster.PORTS);
        return cluster.run("member", "add", address, "--json")
                .succeeds()
                .json()
                .getFirst()
                .get("id")
                .asInt();
    }

    private static List<Integer> startStandbys(ProcessCluster cluster, int count) {
        List<Integer> ids = Stream.generate(() -> add(cluster)).limit(count).toList();
        ids.forEach(cluster::start);
        awaitStandbys(cluster, ids);
        return ids;
    }

    private static void awaitStandbys(ProcessCluster cluster, List<Integer> ids) {
        cluster.await(
                "the standbys to be level",
                answers -> ids.stream()
                        .allMatch(id -> answers.of(id)
                                .filter(state -> state.role() == NodeState.Role.STANDBY
                                        && state.isReady(cluster.cluster.settings()))
                                .isPresent()));
    }
}
