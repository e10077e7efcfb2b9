package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.archive.TailCopy;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Devices that leave garbage in every sector that they were writing when the power failed. */
class TornSectorTest extends LossScenario {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("torn.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingAcknowledgedIsLostWhenAllLosePowerWhileTheyWrite(long seed) {
        begin(seed, false);
        for (int round = 0; round < 10; round++) {
            writer.publish(1 + cluster.world.random().nextInt(20));
            losePowerWhileWriting(
                    round % 2 * SECOND / 1000, cluster.world.random().nextInt(10, 100));
        }

        requireEverythingAcknowledged();
    }

    /** Slow disks gather a few blocks for each write, so those that stop at a block's end alternate with those that need a copy. */
    @ParameterizedTest
    @MethodSource("seeds")
    void nothingAcknowledgedIsLostWhenAllLosePowerAmongLongWrites(long seed) {
        begin(seed, false);
        for (int round = 0; round < 10; round++) {
            losePowerWhileWriting(
                    cluster.world.random().nextLong(SECOND / 1000, SECOND / 400),
                    cluster.world.random().nextInt(40, 120));
            writer.publish(1);
        }

        requireEverythingAcknowledged();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingAcknowledgedIsLostIfTheCopyOfTheLastBlockCouldNotBeMade(long seed) {
        begin(seed, false);
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(site -> site.drive.folder().lose(TailCopy.FILE));
        cluster.sites.forEach(TornSectorTest::loseSpares);
        cluster.sites.forEach(site -> site.drive.takeInodes());
        cluster.sites.forEach(Site::start);
        writer.send(3, 0);
        cluster.world.runFor(SECOND);

        losePowerWhileWriting(SECOND / 1000, cluster.world.random().nextInt(10, 20));

        requireEverythingAcknowledged();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingAcknowledgedIsLostIfTheCopyOfTheLastBlockWasDeletedInAQuietSpell(long seed) {
        begin(seed, false);
        cluster.sites.forEach(site -> site.drive.folder().lose(TailCopy.FILE));
        cluster.world.runFor(3 * SECOND);

        losePowerWhileWriting(SECOND / 1000, cluster.world.random().nextInt(5, 15));

        requireEverythingAcknowledged();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingAcknowledgedIsLostIfTheCopyOfTheLastBlockWasDeletedJustBeforeAWrite(long seed) {
        begin(seed, false);
        cluster.sites.forEach(site -> site.drive.folder().lose(TailCopy.FILE));

        losePowerWhileWriting(SECOND / 1000, 8);

        requireEverythingAcknowledged();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingAcknowledgedIsLostIfTheCopyOfTheLastBlockWasDeletedBetweenTwoCloseWrites(long seed) {
        begin(seed, false);

        for (int round = 0; round < 10; round++) {
            writer.publish(1);
            cluster.world.runFor(SECOND / 200);
            cluster.sites.forEach(site -> site.drive.folder().lose(TailCopy.FILE));
            losePowerWhileWriting(SECOND / 1000, 8);
        }

        requireEverythingAcknowledged();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingAcknowledgedIsLostIfAMinoritysCopyOfTheLastBlockIsDeletedDuringTheWrite(long seed) {
        begin(seed, false);

        for (int round = 0; round < 6; round++) {
            site((round + 1) % 3).kill();
            writer.publish(3);
            Site robbed = site(round % 3);
            losePowerWhileWriting(SECOND / 1000, 8, () -> robbed.drive.folder().lose(TailCopy.FILE));
        }

        requireEverythingAcknowledged();
    }

    @Test
    void nodeThatCopiesAfreshKeepsTheFileForTheCopyOfItsLastBlock() {
        cluster = new Disaster(1, 3, false, SECOND);
        writer = cluster.writer(1).publish(100);
        site(2).kill();
        writer.publish(300);
        cluster.world.runFor(5 * SECOND);
        writer.publish(200);
        cluster.await("its log has expired", () -> site(0).state().oldest() > 6L * Disaster.SEGMENT_BYTES);
        site(2).drive.watchLast(_ -> {
            assertThat(site(2).drive.folder().names()).contains(TailCopy.FILE);
            return true;
        });

        long commit = site(0).state().commit();
        site(2).start();

        cluster.await("it has copied the log", () -> site(2).state().durable() >= commit);
        cluster.awaitHealthy();
        assertThat(cluster.trace).anyMatch(line -> line.contains(".aside"));
    }

    /** A node would make the copy's file of a spare segment. */
    private static void loseSpares(Site site) {
        site.drive.folder().names().stream()
                .filter(name -> Segments.positionOf(name) > site.state().durable())
                .forEach(site.drive.folder()::lose);
    }

    private void losePowerWhileWriting(long writeDelayNs, int messages) {
        losePowerWhileWriting(writeDelayNs, messages, () -> {});
    }

    /** Slow writes make it likely that all are in the middle of one. The disks come back with room. */
    private void losePowerWhileWriting(long writeDelayNs, int messages, Runnable atTheLastMoment) {
        cluster.sites.forEach(site -> site.drive.delayWritesBy(writeDelayNs));
        for (int left = messages; left > 0; left--) {
            writer.send(1, cluster.world.random().nextInt(200));
            cluster.world.runFor(cluster.world.random().nextLong(SECOND / 5000));
        }
        atTheLastMoment.run();
        cluster.sites.forEach(site -> site.host.losePower());
        cluster.sites.forEach(site -> site.drive.folder().losePowerAndGarbleSectors());
        cluster.sites.forEach(site -> site.drive.makeRoom());
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
    }

    private void requireEverythingAcknowledged() {
        writer.publish(1);
        assertThat(writer.failures).isEmpty();
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .containsAllEntriesOf(writer.acknowledged);
    }
}
