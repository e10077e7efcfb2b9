package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Fields;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.Slot;
import io.kestrel.archive.SmallFiles;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.NodeState;
import io.kestrel.consensus.Ballot;
import io.kestrel.log.From;
import io.kestrel.server.replica.HardStateFile;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The migration of a data folder from file format 1, on the simulated disk. */
class MigrationTest extends LossScenario {
    private static final List<String> OTHER_FILES =
            List.of("start", "expired", "committed", "retention", "size-limits");

    enum Crash {
        KILL,
        POWER_LOSS,
        GARBLED_SECTORS
    }

    @Test
    void nodeKeepsItsStandingThroughTheMigration() {
        Site site = downgradedFollower(false);

        site.start();

        assertThat(site.state().role()).isNotEqualTo(NodeState.Role.RECOVERING);
        assertThat(presentSlots(site, "ballot")).isEqualTo(2);
        assertThat(presentSlots(site, "start")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voteIsKeptThroughTheMigration(boolean isFirstRelease) {
        begin(1, false);
        Site site = leader();
        cluster.sites.forEach(each -> each.host.losePower());
        Supplier<Ballot> vote = () -> inspect(
                site, files -> files.open(HardStateFile.TYPE).read().state().ballot());
        Ballot before = vote.get();
        downgrade(site, isFirstRelease);

        site.start();
        site.kill();

        assertThat(before.votedFor()).isEqualTo(site.id);
        assertThat(vote.get()).isEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource({"KILL,false", "POWER_LOSS,false", "GARBLED_SECTORS,false", "GARBLED_SECTORS,true"})
    void crashAtAnyStepOfTheMigrationLosesNoRecord(Crash crash, boolean isFirstRelease) {
        Site site = downgradedFollower(isFirstRelease);
        cluster.sites.forEach(Site::kill);
        Folder released = site.backUp();
        List<String> others =
                OTHER_FILES.stream().filter(released.names()::contains).toList();
        Map<String, Object> records = records(site, others);

        int steps = 0;
        for (boolean wasFinished = false; !wasFinished; ) {
            site.comeBackWith(released);
            site.drive.crashAfter(++steps, () -> crash(site, crash));
            site.start();

            assertThat(site.runs()).as("it crashed at step %d", steps).isFalse();
            assertThat(records(site, others)).as("at step %d", steps).isEqualTo(records);
            if (others.stream().anyMatch(name -> presentSlots(site, name) > 0)) {
                assertThat(slotsOf(site, "ballot").filter(MigrationTest::isOfFormatOne))
                        .as("ballots that an earlier release would accept at step %d", steps)
                        .isEmpty();
            }
            wasFinished = !inspect(
                    site, files -> files.open(HardStateFile.TYPE).read().isMigrating());
            site.start();
            assertThat(site.runs())
                    .as("it starts after a crash at step %d", steps)
                    .isTrue();
            site.kill();
            assertThat(records(site, others)).as("after step %d", steps).isEqualTo(records);
            assertThat(others).allMatch(name -> presentSlots(site, name) == 2);
        }

        assertThat(steps).as("steps of the migration").isGreaterThan(50);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        Disaster.Reader reader =
                cluster.new Reader(cluster.outside, From.START, List.of(cluster.cluster.feedAddress(site.id)));
        assertThat(reader.awaitOrError(writer.acknowledged.lastKey()).delivered).isEqualTo(writer.acknowledged);
    }

    /** The first release kept no copy of the log's last block, and the log cannot grow without one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void clusterOfTheFirstReleaseElectsALeaderOnFullDisks(int freeBlocks) {
        begin(1, false);
        cluster.world.runFor(SECOND);
        for (Site site : cluster.sites) {
            site.kill();
            FormatOneFolder.downgradeToFirstRelease(site.drive.folder());
            site.host.losePower();
            site.drive.fill((long) freeBlocks * Drive.SECTOR_BYTES);
        }

        cluster.sites.forEach(Site::start);

        cluster.awaitHealthy();
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged);
    }

    @Test
    void folderOfAnotherNodeIsRefusedBeforeItIsMigrated() {
        Site site = downgradedFollower(false);
        Site other = leader();
        other.comeBackWith(site.backUp());

        other.start();

        assertThat(other.lastWords).contains("belongs to node " + site.id);
        assertThat(other.drive.folder().names())
                .isEqualTo(site.drive.folder().names())
                .allSatisfy(name -> assertThat(other.drive.folder().syncedBytes(name))
                        .isEqualTo(site.drive.folder().syncedBytes(name)));
    }

    @Test
    void slotOfFormatOneIsNotBelievedOnceTheFolderIsMigrated() {
        Site site = downgradedFollower(false);
        site.start();
        site.kill();
        site.drive.folder().overwrite("start", 0, FormatOneFolder.slot(1000, Disaster.SEGMENT_BYTES));

        site.start();

        assertThat(site.state().oldest()).isZero();
    }

    /** The files {@code time} and {@code founders} had as many values, and a disk may put a write in the wrong place. */
    @Test
    void slotOfAnotherFileIsNoBallotOfTheFirstRelease() {
        Site site = downgradedFollower(true);
        site.drive.folder().overwrite("ballot", 0, FormatOneFolder.slot(1000, 1L << 60, 1, 2, 0, 0, 0, 0));
        site.drive.folder().flipBit("ballot", Drive.SECTOR_BYTES, 0);

        site.start();

        assertThat(site.lastWords).isNull();
        cluster.awaitHealthy();
    }

    private Site downgradedFollower(boolean isFirstRelease) {
        begin(1, false);
        cluster.world.runFor(SECOND);
        Site site = site((leader().id + 1) % 3);
        site.kill();
        downgrade(site, isFirstRelease);
        return site;
    }

    private static void downgrade(Site site, boolean isFirstRelease) {
        if (isFirstRelease) {
            FormatOneFolder.downgradeToFirstRelease(site.drive.folder());
        } else {
            FormatOneFolder.downgrade(site.drive.folder());
        }
    }

    private static void crash(Site site, Crash crash) {
        site.kill();
        switch (crash) {
            case KILL -> {}
            case POWER_LOSS -> site.drive.folder().losePower();
            case GARBLED_SECTORS -> site.drive.folder().losePowerAndGarbleSectors();
        }
    }

    /** The node's state, and the first fields of those files, in whichever format they are. */
    private static Map<String, Object> records(Site site, List<String> others) {
        return inspect(site, files -> {
            Map<String, Object> records = new TreeMap<>();
            records.put("ballot", files.open(HardStateFile.TYPE).read().state());
            Function<Fields, List<Long>> reader =
                    in -> Stream.generate(in::nextLong).limit(3).toList();
            others.forEach(name -> records.put(
                    name, files.open(new RecordType<>(name, reader, null)).read()));
            return records;
        });
    }

    private static <T> T inspect(Site site, Function<SmallFiles, T> look) {
        Program tool = site.host.start("tool");
        T seen = look.apply(
                HardStateFile.inspect(site.drive.mount(tool), tool.host().memory()));
        tool.kill();
        return seen;
    }

    private static long presentSlots(Site site, String name) {
        return slotsOf(site, name).filter(block -> Slot.parse(block) != null).count();
    }

    private static boolean isOfFormatOne(UnsafeBuffer block) {
        return block.getLong(0) == Slot.MAGIC && Slot.parse(block) == null;
    }

    private static Stream<UnsafeBuffer> slotsOf(Site site, String name) {
        byte[] file = site.drive.folder().syncedBytes(name);
        return IntStream.of(0, Drive.SECTOR_BYTES).mapToObj(at -> new UnsafeBuffer(file, at, Drive.SECTOR_BYTES));
    }
}
