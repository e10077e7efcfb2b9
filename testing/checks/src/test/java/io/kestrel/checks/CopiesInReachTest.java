package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node serves bytes that it cannot prove only once it has heard every copy that it can count on hearing, and waits for no other. */
class CopiesInReachTest extends LossScenario {
    private long position;

    @Test
    void forgedTailIsNotServedWhileThePeersAreSlowToCompareIt() {
        begin(1, false);
        position = writer.acknowledged.lastKey();
        stopNodeZeroWithoutHashes().changeMessage(position);
        cluster.sites.subList(1, 3).forEach(peer -> peer.hold("disk-notary", 10 * World.SECOND));
        site(0).start();

        requireServed(false);
    }

    @Test
    void nodeThatIsCutOffServesNoForgerySoLongAsItsElectionTimeoutRuns() {
        begin(1, false);
        position = writer.publish(400).acknowledged.ceilingKey((long) SEGMENT_BYTES);
        cluster.world.runFor(World.SECOND);
        stopNodeZeroWithoutHashes().changeMessage(position).reseal(position);
        Cluster file = cluster.cluster;
        var settings =
                file.settings().toBuilder().electionTimeoutNs(3 * World.SECOND).scrubBytesPerSecond(0);
        Cluster patient = new Cluster(file.id(), file.nodes(), file.relays(), settings.build());
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(site -> site.start(patient, StartMode.NORMAL));
        cluster.awaitHealthy();
        cluster.world.runFor(3 * World.SECOND);

        cluster.sites.subList(1, 3).forEach(peer -> cluster.fabric.cut(peer.host, site(0).host));

        requireServed(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void segmentThatThePeersKnowNothingOfIsHeldAgainstTheColdTier(boolean isForged) {
        begin(1, true);
        writer.publish(2000);
        cluster.world.runFor(World.SECOND);
        position =
                writer.acknowledged.ceilingKey((writer.acknowledged.lastKey() & -SEGMENT_BYTES) - 6L * SEGMENT_BYTES);
        site(2).kill();
        FolderForger forger = stopNodeZeroWithoutHashes();
        if (isForged) {
            forger.changeMessage(position).reseal(position);
        }
        site(1).kill();
        new FolderForger(site(1)).removeSegmentAndSeals(position);
        site(0).start();
        site(1).start();
        site(1).hold("disk-janitor", 60 * World.SECOND);

        requireServed(!isForged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tailThatOnlyASilentPeerSharesIsHeldAgainstTheColdTier(boolean isForged) {
        FolderForger forger = leaveTheTailToNodeZeroAndTheStore();
        if (isForged) {
            forger.changeMessage(position);
        }
        site(0).start();
        site(2).start();

        requireServed(!isForged);
    }

    @Test
    void tailThatOnlyASilentPeerSharesIsServedThoughTheColdTierHangs() {
        leaveTheTailToNodeZeroAndTheStore();
        site(0).start();
        site(0).hold("disk-cold-survey", 60 * World.SECOND);
        site(2).start();

        requireServed(true);
    }

    private FolderForger leaveTheTailToNodeZeroAndTheStore() {
        begin(1, true);
        site(2).kill();
        position = writer.publish(1).acknowledged.lastKey();
        cluster.world.runFor(60 * World.SECOND);
        site(1).kill();
        return stopNodeZeroWithoutHashes();
    }

    private FolderForger stopNodeZeroWithoutHashes() {
        site(0).kill();
        return new FolderForger(site(0)).removeHashes();
    }

    private void requireServed(boolean isServed) {
        Disaster.Reader reader =
                cluster.new Reader(cluster.outside, From.position(position), List.of(cluster.cluster.feedAddress(0)));
        cluster.world.runFor(6 * World.SECOND);
        assertThat(reader.delivered.get(position))
                .as(describe())
                .isEqualTo(isServed ? writer.acknowledged.get(position) : null);
    }
}
