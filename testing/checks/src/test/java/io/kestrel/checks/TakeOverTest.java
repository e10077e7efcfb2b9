package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.Cluster;
import io.kestrel.client.Failure;
import io.kestrel.client.status.MemberChangeClient;
import io.kestrel.client.status.NodeState.Role;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberList;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accepted losses in a cluster that has a standby. Its clients and its relay know only the founders' cluster file. */
class TakeOverTest {
    private static final StartMode TAKE_OVER = StartMode.ACCEPT_LOSS.withVoters(List.of(3, 4, 5));

    private Disaster cluster;
    private Writer writer;

    /** The first is the standby. The others are empty hosts that only {@link #secondFile} names. */
    private List<Site> secondSite;

    private Cluster secondFile;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneStandbyAndTwoEmptyHostsTakeOverAndRunningClientsFollow(boolean hasColdTier) {
        begin(hasColdTier);
        Reader reader = cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey());
        cluster.sites.forEach(Site::kill);

        secondSite.forEach(site -> site.start(secondFile, TAKE_OVER));
        cluster.await("the second site leads", () -> secondSite.stream().anyMatch(site -> site.is(Role.LEADER)));

        assertThat(writer.publish(3).failures).containsOnly(Failure.LOST);
        assertThat(reader.error).isNull();
        assertThat(cluster.new Reader(cluster.outside, From.START, List.of(secondFile.feedAddress(5)))
                        .awaitOrError(writer.acknowledged.lastKey())
                        .delivered)
                .isEqualTo(writer.acknowledged);
        cluster.sites.forEach(Site::start);
        cluster.await("the old voters stop", () -> cluster.sites.stream().noneMatch(Site::runs));
        assertThat(secondSite).allMatch(Site::runs);
    }

    @Test
    void takeOverChangesNothingWhileTheOldLeaderIsHeard() {
        begin(false);

        secondSite.forEach(site -> site.start(secondFile, TAKE_OVER));
        cluster.world.runFor(15 * World.SECOND);

        assertThat(writer.publish(10).failures).isEmpty();
        assertThat(secondSite).allMatch(site -> site.state().history() == 0);
        assertThat(secondSite.getFirst().is(Role.STANDBY)).isTrue();
    }

    @Test
    void votersAcceptNoLossWhileTheirStandbyHoldsMoreUnlessItIsNamed() {
        begin(false);
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::start);
        Site first = cluster.sites.getFirst();

        first.start(cluster.cluster, StartMode.ACCEPT_LOSS);
        cluster.await("it refuses", () -> !first.runs());
        assertThat(first.lastWords).contains("Node 3 holds committed messages");

        StartMode withStandby = StartMode.ACCEPT_LOSS.withVoters(List.of(0, 1, 3));
        List.of(first, cluster.sites.get(1), secondSite.getFirst())
                .forEach(site -> site.start(secondFile, withStandby));
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged);
        cluster.await(
                "the voter that was not named stops",
                () -> !cluster.sites.get(2).runs());
        assertThat(cluster.writer(2).publish(10).acknowledged).hasSize(10);
    }

    @Test
    void foundersRestoreFromTheColdTierAloneThoughItsLogHasRemovedOneOfThem() {
        begin(true);
        make(MemberChange.promote(3));
        make(MemberChange.remove(cluster.sites.stream()
                .filter(site -> !site.is(Role.LEADER))
                .findAny()
                .orElseThrow()
                .id));
        writer.publish(2000);
        cluster.world.runFor(5 * World.SECOND);
        secondSite.getFirst().kill();
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(Site::wipe);

        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.ACCEPT_LOSS.withVoters(List.of(0, 1, 2))));
        cluster.awaitHealthy();

        long end = cluster.writer(2).publish(10).acknowledged.lastKey();
        assertThat(cluster.reader(From.START).awaitOrError(end).delivered).hasSizeGreaterThan(1000);
    }

    private void begin(boolean hasColdTier) {
        cluster = new Disaster(1, 3, hasColdTier);
        secondSite = Stream.of(3, 4, 5)
                .map(id -> cluster.new Site(id, cluster.fabric.addMachine()))
                .toList();
        MemberList listed = cluster.cluster.memberList();
        for (Site site : secondSite) {
            listed = listed.withListed(site.id, Address.toString(site.host.address(7000)));
        }
        secondFile = cluster.cluster.with(listed, Address::parse);
        writer = cluster.writer(1).publish(50);
        make(MemberChange.add(secondFile.endpoint(3)));
        Site standby = secondSite.getFirst();
        standby.start(secondFile, StartMode.NORMAL);
        long last = writer.publish(50).acknowledged.lastKey();
        cluster.await(
                "the standby is level",
                () -> standby.is(Role.STANDBY) && standby.state().commit() > last);
        cluster.world.runFor(World.SECOND);
    }

    private void make(MemberChange change) {
        Program tool = cluster.outside.start("member");
        MemberChangeClient client = new MemberChangeClient(
                tool.host(), tool.host().networks().get(), cluster.cluster, cluster.key(Grant.Role.ADMIN, 0), change);
        cluster.await(change + " is committed", () -> client.poll() >= 0 && client.isDone());
        tool.kill();
    }
}
