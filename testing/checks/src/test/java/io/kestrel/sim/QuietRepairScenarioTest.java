package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.sim.check.Holder;
import org.junit.jupiter.api.Test;

/** A follower's files must become whole on its disk, though no later write comes to sync or replace them. */
class QuietRepairScenarioTest {
    private final Stage stage = new Stage(Plan.plain(3, 16 << 10));
    private final Member follower = stage.followers().getFirst();

    @Test
    void rotInTheUnfinishedLastStrideIsFoundAndRewritten() {
        stopPublishingAfter(1);

        stage.damage.flipBit(follower, stage.venue.chronicle.end() - 1);

        awaitWholeStream();
    }

    @Test
    void repairThatAKillLeftUnsyncedIsSyncedAfterTheRestart() {
        stopPublishingAfter(8);
        killAtNextWriteTo(Holder.segmentName(0));
        stage.damage.flipBit(follower, 1000);
        stage.await("the follower is killed in its repair", () -> !follower.isRunning());

        follower.start();

        awaitWholeStream();
    }

    @Test
    void sealThatAKillLeftUnsyncedIsSyncedAfterTheRestart() {
        stage.awaitSegments(2);
        killAtNextWriteTo(".imprints");
        stage.await("the follower is killed while it records a seal", () -> !follower.isRunning());
        stage.gateway.stop(true);

        follower.start();

        stage.await("the seal is synced", () -> stage.venue.chronicle.isSealedOn(follower.holder));
    }

    @Test
    void oldestSegmentIsFetchedAgainThoughTheRecordOfTheStartIsLostWithIt() {
        stopPublishingAfter(8);
        stage.damage.cutSegment(follower, 0, true, false);
        follower.drive.folder().lose("start");

        follower.start();

        awaitWholeStream();
    }

    private void stopPublishingAfter(int segments) {
        stage.awaitSegments(segments);
        stage.gateway.stop(true);
        stage.world.runFor(500 * MS);
    }

    /** The kill comes after the write has taken effect, and before its sync. */
    private void killAtNextWriteTo(String fileSuffix) {
        follower.drive.watchLast(write -> {
            boolean isAwaited = write.file().endsWith(fileSuffix);
            if (isAwaited) {
                follower.drive.crashAfter(1, follower::kill);
            }
            return !isAwaited;
        });
    }

    private void awaitWholeStream() {
        stage.await("the follower has synced the whole stream", () -> follower.firstLacking(Long.MAX_VALUE) < 0);
    }
}
