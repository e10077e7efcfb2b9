package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.Folder;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A stride that still holds a deposed leader's uncommitted tail verifies, and joins the true chain at the fork.
 * One disk is faulty: it lost the writes that replaced the tail, or one segment file is an older copy of itself.
 */
class StaleStrideTest {
    private static final long LONG = 1000 * SECOND;

    private Stage stage;
    private Member faulty;

    @Test
    void replayFromTheFaultyNodePassesEveryCheck() {
        plant(3, null, false);
        stage.read(faulty, From.START);
        stage.world.runFor(SECOND);
    }

    @Test
    void lostWriteIsNotServedToASubscriber() {
        plant(3, null, false);
        requireNoGhosts(faulty);
    }

    @Test
    void olderCopyOfOneSegmentFileIsNotServedToASubscriber() {
        plant(3, null, true);
        requireNoGhosts(faulty);
    }

    /** A healthy node that was only switched off must not copy the uncommitted messages and call them committed. */
    @Test
    void healthyNodeThatCatchesUpFromItIsNotInfected() {
        stage = new Stage(Tools.withoutScrub(Plan.plain(5)));
        Member healthy = stage.followers().getLast();
        plant(5, healthy, false);
        for (Member other : stage.venue.members) {
            if (other != faulty && other != healthy) { // it picks among them at random; this only fixes the choice
                stage.faults.block(List.of(healthy.machine), stage.venue.cluster.feedAddress(other.id), 200 * MS);
            }
        }
        healthy.start();
        stage.world.runFor(4 * SECOND);
        requireNoGhosts(healthy);
    }

    private void requireNoGhosts(Member through) {
        Tools.Sub sub = new Tools.Sub(stage.venue, through);
        stage.world.runFor(2 * SECOND);
        long ghosts = sub.delivered.values().stream()
                .filter(m -> m.startsWith("ghost"))
                .count();
        assertThat(ghosts).as("never-committed messages delivered").isZero();
    }

    private void plant(int nodes, Member absent, boolean wholeFile) {
        stage = stage != null ? stage : new Stage(Tools.withoutScrub(Plan.plain(nodes)));
        int segmentBytes = stage.venue.plan.settings().segmentBytes();
        int strideBytes = stage.venue.plan.settings().geometry().strideBytes();
        faulty = stage.leader();
        Tools.Pub ghost = new Tools.Pub(stage.venue, 60, "ghost", 250, 100);
        ghost.go = false;
        stage.await("it is open", ghost::isOpen);
        if (absent != null) {
            absent.kill();
        }
        stage.awaitService();
        stage.gateway.program.pause();
        stage.world.runFor(20 * MS);
        long fork = stage.venue.chronicle.end();

        // The leader is cut off from its peers, and takes a burst that is never committed.
        List<Member> others =
                stage.venue.members.stream().filter(m -> m != faulty).toList();
        stage.faults.partition(List.of(faulty.machine), Tools.hosts(others), LONG);
        ghost.go = true;
        stage.world.runFor(15 * MS);
        ghost.program.kill();
        stage.world.runFor(200 * MS);
        String file = Holder.segmentName(fork - fork % segmentBytes);
        byte[] old = faulty.drive.folder().syncedBytes(file).clone();
        assertThat(faulty.state().durable()).isGreaterThan(fork - fork % strideBytes + strideBytes);

        stage.faults.heal();
        stage.gateway.program.resume();
        stage.awaitSegments(8);
        assertThat(faulty.count(Counter.TRUNCATIONS)).isPositive();

        int from = wholeFile ? 0 : (int) (fork % segmentBytes) & -strideBytes;
        int to = wholeFile ? segmentBytes : from + strideBytes;
        faulty.willBeDamaged(stage.venue.chronicle.end(), false);
        Folder folder = faulty.drive.folder();
        byte[] now = folder.syncedBytes(file).clone();
        for (int at = from; at < to; at++) {
            for (int bit = 0; bit < 8; bit++) {
                if (((old[at] ^ now[at]) >> bit & 1) != 0) {
                    folder.flipBit(file, at, bit);
                }
            }
        }
        // It even starts again, and is in good standing at once.
        faulty.kill();
        faulty.start();
        stage.await("it is back", faulty::hasStanding);
        stage.awaitService();
    }
}
