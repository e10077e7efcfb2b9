package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.TailCopy;
import io.kestrel.sim.world.Mark;
import org.junit.jupiter.api.Test;

/** The end of a random run must not blame the cluster for a fault that was dealt in its last moment. */
class AftermathTest {
    private final Stage stage = new Stage(3);

    @Test
    void nodeThatStopsJustAfterTheFaultsIsStartedAgain() {
        failASyncAsTheFaultsEnd();

        stage.finish();

        assertThat(stage.world.count(Mark.STOPPED_BY_DISK)).isOne();
        assertThat(stage.venue.members).allMatch(Member::isRunning);
    }

    @Test
    void bareMajorityDoesNotCountOnANodeThatIsAboutToStop() {
        failASyncAsTheFaultsEnd();

        new Aftermath(stage.venue).requireServiceFromBareMajority();

        assertThat(stage.world.count(Mark.BARE_MAJORITY_SERVED)).isOne();
    }

    private void failASyncAsTheFaultsEnd() {
        Member victim = stage.leader();
        // The sync of the tail's copy fails, and the writer hears of that only after the faults have ended.
        victim.drive.watchLast(write -> {
            boolean isTail = write.file().equals(TailCopy.FILE);
            if (isTail) {
                stage.faults.failDisk(victim, 1, 0, SECOND);
                victim.program().tasks().stream()
                        .filter(task -> task.name().equals("disk-writer"))
                        .forEach(task -> task.hold(3 * MS));
            }
            return !isTail;
        });
        stage.await("a sync fails", () -> stage.world.count(Mark.DISK_CALL_FAILED) > 0);
        assertThat(victim.isRunning()).isTrue();

        stage.faults.heal();
    }
}
