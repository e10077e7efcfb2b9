package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Two nodes return on a fork while the third, which has the last true copy, is paused. All times are virtual. */
class ForkBesideRunningNodeTest extends ForkScenario {
    private static final int TRUE_MESSAGES = 900;

    /** The epoch in which the true stream's messages are written. */
    private static final int TRUE_EPOCH = 4;

    /** The epoch in which the survivor is paused. */
    private static final int LAST_EPOCH = 14;

    private boolean hasColdTier;
    private Site survivor;
    private List<Site> others;
    private List<Folder> forked;
    private Map<String, byte[]> forkedObjects;

    /**
     * The fork's messages have the true ones' epoch or another, and its last epoch is before, at or after the
     * survivor's.
     */
    static List<Arguments> forks() {
        List<Arguments> forks = new ArrayList<>();
        for (boolean survivorLeads : List.of(false, true)) {
            for (int messages : List.of(TRUE_MESSAGES / 2, 2 * TRUE_MESSAGES)) {
                for (int firstEpoch : List.of(TRUE_EPOCH, TRUE_EPOCH + 2)) {
                    for (int lastEpoch : List.of(firstEpoch, LAST_EPOCH - 1, LAST_EPOCH, LAST_EPOCH + 2)) {
                        forks.add(Arguments.of(survivorLeads, messages, firstEpoch, lastEpoch));
                    }
                }
            }
        }
        return forks;
    }

    @ParameterizedTest
    @MethodSource("forks")
    void survivorKeepsItsMessagesAndServesThemOnceTheLossIsAccepted(
            boolean survivorLeads, int messages, int firstEpoch, int lastEpoch) {
        fork(survivorLeads, messages, firstEpoch, lastEpoch);

        meetTheFork();

        requireTheSurvivorToRestoreTheStream();
    }

    /**
     * The fork's stride has the right positions, checksums and epoch. Each case would cost the survivor a whole
     * segment.
     */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "3, true"})
    void rotIsNotRepairedFromTheForkButLaterFromTheTrueStream(int rottenStrides, boolean hasLostItsHashes) {
        fork(false, 2 * TRUE_MESSAGES, TRUE_EPOCH, LAST_EPOCH);
        List<Folder> current = folders();
        Folder folder = survivor.drive.folder();
        String name = Segments.name(5L * Disaster.SEGMENT_BYTES);
        int strideBytes = cluster.cluster.settings().geometry().strideBytes();
        for (int stride = 0; stride < rottenStrides; stride++) {
            int offset = stride * strideBytes + strideBytes / 2;
            // On every node, so that the rot lasts until the fork comes.
            cluster.sites.forEach(site -> site.drive.folder().flipBit(name, offset, 0));
        }
        byte[] rotten = folder.syncedBytes(name).clone();
        if (hasLostItsHashes) {
            survivor.kill();
            folder.names().stream().filter(file -> file.endsWith(".hashes")).forEach(folder::lose);
            survivor.start();
            cluster.world.runFor(SECOND);
        }

        meetTheFork();

        assertThat(survivor.counter(Counter.DAMAGED_STRIDES)).isPositive();
        assertThat(folder.syncedBytes(name)).isEqualTo(rotten);
        others.forEach(site -> site.comeBackWith(current.get(site.id)));
        cluster.sites.forEach(Site::start);
        byte[] sound = current.get(survivor.id).syncedBytes(name);
        cluster.await("the segment is repaired", () -> Arrays.equals(folder.syncedBytes(name), sound));
    }

    /**
     * A segment with lasting damage and no keyed hashes is put to the peers stride by stride, once a reader asks for
     * it.
     */
    @Test
    void forkDoesNotOutvoteTheSoundStridesOfASegmentThatCannotBeProven() {
        fork(false, 2 * TRUE_MESSAGES, TRUE_EPOCH, LAST_EPOCH);
        long segment = 5L * Disaster.SEGMENT_BYTES;
        Folder folder = survivor.drive.folder();
        survivor.kill();
        cluster.sites.forEach(
                site -> site.drive.folder().flipBit(Segments.name(segment), Disaster.SEGMENT_BYTES - 100, 0));
        folder.names().stream().filter(file -> file.endsWith(".hashes")).forEach(folder::lose);
        survivor.start();
        cluster.world.runFor(SECOND);

        meetTheFork();
        From start = From.position(writer.acknowledged.ceilingKey(segment));
        cluster.new Reader(cluster.outside, start, List.of(cluster.cluster.feedAddress(survivor.id)));
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.trace).anyMatch(line -> line.contains("has other bytes between positions " + segment));
        assertThat(survivor.counter(Counter.FORGED_SEGMENTS)).isZero();
    }

    /** The fork has the nodes' key, so its objects are signed. */
    @Test
    void nodeThatHasLostItsSealsDoesNotRepairRotFromTheForksObjects() {
        hasColdTier = true;
        fork(false, 2 * TRUE_MESSAGES, TRUE_EPOCH, LAST_EPOCH);
        Folder folder = survivor.drive.folder();
        String name = Segments.name(survivor.state().oldest() + Disaster.SEGMENT_BYTES);
        cluster.sites.forEach(Site::kill);
        folder.flipBit(name, Disaster.SEGMENT_BYTES / 8, 0);
        byte[] rotten = folder.syncedBytes(name).clone();
        folder.names().stream().filter(file -> file.endsWith(".imprints")).forEach(folder::lose);
        replaceObjects(forkedObjects);

        survivor.start();
        cluster.world.runFor(10 * SECOND);

        assertThat(survivor.counter(Counter.DAMAGED_STRIDES)).isPositive();
        assertThat(folder.syncedBytes(name)).isEqualTo(rotten);
    }

    /** Leaves all three running on the true stream. */
    private void fork(boolean survivorLeads, int messages, int firstEpoch, int lastEpoch) {
        begin(1, hasColdTier);
        writer.program.kill();
        List<Folder> old = folders();
        Map<String, byte[]> oldObjects = Map.copyOf(cluster.bucket.objects());
        startAllOn(old);
        reachEpoch(firstEpoch);
        cluster.writer(5).publish(messages).program.kill();
        reachEpoch(lastEpoch);
        forked = folders();
        forkedObjects = Map.copyOf(cluster.bucket.objects());
        cluster.sites.forEach(Site::kill);
        replaceObjects(oldObjects);

        cluster.forgetStream();
        startAllOn(old);
        reachEpoch(TRUE_EPOCH);
        writer = cluster.writer(2).publish(TRUE_MESSAGES);
        writer.program.kill();
        reachEpoch(LAST_EPOCH);
        survivor = site((leader().id + (survivorLeads ? 0 : 1)) % 3);
        others = cluster.sites.stream().filter(site -> site.id != survivor.id).toList();
    }

    private void meetTheFork() {
        cluster.sites.forEach(site -> site.mayMeetTwoLeaders = true);
        survivor.host.pause();
        others.forEach(site -> site.comeBackWith(forked.get(site.id)));
        others.forEach(site -> site.start(cluster.cluster, StartMode.TRUST_DISK));
        cluster.world.runFor(2 * SECOND);
        survivor.host.wake(true);
        cluster.world.runFor(8 * SECOND);
    }

    private void requireTheSurvivorToRestoreTheStream() {
        survivor.kill();
        String text = textOf(survivor);
        assertThat(cluster.trace)
                .noneMatch(line -> line.contains("node " + survivor.id) && line.contains("taking theirs"));
        assertThat(writer.acknowledged.values().stream().filter(text::contains)).hasSize(TRUE_MESSAGES);
        others.forEach(Site::wipe);
        acceptTheLossOn(survivor.id);
        requireKept(writer);
    }

    private void reachEpoch(int epoch) {
        while (leader().state().epoch() < epoch) {
            leader().start();
            cluster.world.runFor(SECOND / 4);
            cluster.awaitHealthy();
        }
        assertThat(leader().state().epoch()).isEqualTo(epoch);
        cluster.world.runFor(SECOND);
    }

    private void replaceObjects(Map<String, byte[]> objects) {
        cluster.bucket.objects().clear();
        cluster.bucket.objects().putAll(objects);
    }

    private List<Folder> folders() {
        return cluster.sites.stream().map(Site::backUp).toList();
    }
}
