package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.server.replica.StartMode;
import io.kestrel.transport.Address;
import java.util.List;

/** Gives voters small budgets, and adds a standby that keeps more. */
abstract class UnequalDisksScenario extends ColdScenario {
    Cluster members;

    Site publishBesideAStandbyThatKeepsAll() {
        begin(new Disaster(6, 3, false));
        limitBySize(cluster.sites);
        Site standby = addStandby();
        publish(900);
        return standby;
    }

    void requireReaderToWaitFor(int seconds, Runnable comeBack) {
        Disaster.Reader reader = cluster.reader(From.START);
        cluster.world.runFor(seconds * SECOND);
        comeBack.run();
        assertThat(reader.awaitOrError(writer.acknowledged.lastKey()).error).isNull();
        assertThat(reader.delivered).isEqualTo(writer.acknowledged);
    }

    Settings smallDisk() {
        return cluster.cluster.settings().toBuilder()
                .expireBySize(true)
                .diskBudgetBytes(12L * SEGMENT_BYTES)
                .build();
    }

    void limitBySize(List<Site> sites) {
        Cluster file = cluster.cluster;
        for (Site site : sites) {
            site.start(new Cluster(file.id(), file.nodes(), file.relays(), smallDisk()), StartMode.NORMAL);
            cluster.awaitHealthy();
        }
    }

    void changeMembers(MemberChange change) {
        members = new Recoveries(cluster).changeMembers(change);
    }

    Site addStandby() {
        Site standby = cluster.new Site(3, cluster.fabric.addMachine());
        changeMembers(MemberChange.add(Address.toString(standby.host.address(7000))));
        standby.start(members, StartMode.NORMAL);
        cluster.world.runFor(SECOND);
        return standby;
    }
}
