package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A running program knows none of the cluster's present members. */
class StrandedProgramTest extends StandbyScenario {
    @Test
    @KnownIssue("hang-656")
    void pollingProgramThatHadNothingOpenDuringAMoveFindsTheCluster() {
        beginWithoutStandby(false);
        Program program = cluster.fabric.addMachine().start("idle");
        Subscriber earlier = subscribeIn(program);
        cluster.await("it has met the founders", earlier::isLocated);
        program.execute(earlier::close);
        moveToTheSecondSite();

        assertThat(cluster.world.runUntil(subscribeIn(program)::isLocated, 5 * SECOND))
                .isTrue();
    }

    @Test
    @KnownIssue("hang-656")
    void readerThatHasFollowedAMoveFindsTheClusterOnceItIsRestoredOnItsFounders() {
        beginWithoutStandby(true);
        Program program = cluster.fabric.addMachine().start("reader");
        program.mayDieOf(failure -> failure instanceof KestrelException);
        Subscriber reader = subscribeIn(program);
        moveToTheSecondSite();
        writer.publish(500);
        cluster.world.runFor(3 * SECOND);
        secondSite.forEach(Site::kill);
        cluster.sites.forEach(Site::wipe);

        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.ACCEPT_LOSS.withVoters(List.of(0, 1, 2))));
        cluster.awaitHealthy();
        cluster.world.runFor(15 * SECOND);

        assertThat(program.isAlive() && reader.lacksSource())
                .as("neither served nor told of the loss")
                .isFalse();
    }

    private Subscriber subscribeIn(Program program) {
        Cluster file = cluster.cluster.withRelays(List.of());
        return Rig.subscribe(
                program, file, cluster.key(Grant.Role.SUBSCRIBE, 0), From.LIVE, Subscriber.Options.DEFAULTS, _ -> {});
    }

    private void moveToTheSecondSite() {
        for (Site added : secondSite) {
            addStandby(added);
            make(MemberChange.promote(added.id));
        }
        for (Site founder : cluster.sites) {
            founder.kill();
            make(MemberChange.remove(founder.id), secondFile);
            cluster.world.runFor(SECOND);
        }
    }
}
