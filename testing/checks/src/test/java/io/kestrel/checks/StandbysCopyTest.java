package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 cannot prove its bytes, and no other voter in reach has them. A standby's copy can refute them, and its silence holds up nothing. */
class StandbysCopyTest extends LossScenario {
    private Site standby;
    private long position;

    @BeforeEach
    void addStandby() {
        begin(1, false);
        standby = cluster.new Site(3, cluster.fabric.addMachine());
        MemberChange addition = MemberChange.add(Address.toString(standby.host.address(7000)));
        standby.start(new Recoveries(cluster).changeMembers(addition), StartMode.NORMAL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forgedTailIsWithheldUntilTheAbsentVoterBringsTheTrueOne(boolean hasNewChecksums) {
        FolderForger forger = leaveTheTailToNodeZeroAndTheStandby();
        if (hasNewChecksums) {
            forger.changeMessageAndChecksums(position);
        } else {
            forger.changeMessage(position);
        }
        site(0).start();
        site(2).start();
        requireServed(0, false);
        requireServed(2, false);

        site(0).start();
        site(1).start();

        requireServed(2, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trueTailIsServedWhetherOrNotTheStandbyRuns(boolean isDown) {
        leaveTheTailToNodeZeroAndTheStandby();
        if (isDown) {
            standby.kill();
        }

        site(0).start();
        site(2).start();

        requireServed(0, true);
    }

    @Test
    void resealedSegmentIsNotServed() {
        leaveASegmentToNodeZeroAndTheStandby().changeMessage(position).reseal(position);

        site(0).start();
        site(1).start();

        requireServed(0, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trueSegmentIsServedWhetherOrNotTheStandbyRuns(boolean isDown) {
        leaveASegmentToNodeZeroAndTheStandby();
        if (isDown) {
            standby.kill();
        }

        site(0).start();
        site(1).start();

        requireServed(0, true);
    }

    private FolderForger leaveTheTailToNodeZeroAndTheStandby() {
        site(2).kill();
        position = writer.publish(1).acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
        site(1).kill();
        site(0).kill();
        return new FolderForger(site(0)).removeHashes();
    }

    private FolderForger leaveASegmentToNodeZeroAndTheStandby() {
        writer.publish(900);
        cluster.world.runFor(World.SECOND);
        position = writer.acknowledged.ceilingKey(2L * SEGMENT_BYTES);
        cluster.sites.forEach(Site::kill);
        new FolderForger(site(1)).removeSegmentAndSeals(position);
        cluster.fabric.cut(site(1).host, standby.host);
        return new FolderForger(site(0)).removeHashes();
    }

    private void requireServed(int node, boolean isServed) {
        Disaster.Reader reader = cluster
        .new Reader(cluster.outside, From.position(position), List.of(cluster.cluster.feedAddress(node)));
        cluster.world.runFor(6 * World.SECOND);

        assertThat(reader.delivered.get(position))
                .as(describe())
                .isEqualTo(isServed ? writer.acknowledged.get(position) : null);
    }
}
