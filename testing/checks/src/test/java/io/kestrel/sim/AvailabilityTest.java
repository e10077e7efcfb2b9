package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * When the cluster serves, and when it waits. No disk is damaged and a majority runs, so plain Raft would always serve.
 * Here a rebooted node has no witness, and does not count until it has been admitted again.
 */
class AvailabilityTest {
    @Test
    void threeWaitWithOneFollowerDownAndTheOtherRebooted() {
        Stage stage = new Stage(3);
        List<Member> followers = stage.followers();
        followers.get(0).kill();
        reboot(followers.get(1));
        assertThat(serves(stage)).isFalse();
    }

    @Test
    void threeServeWithOneFollowerDownAndTheOtherRestartedAfterItsWitnessWasUnlinked() {
        Stage stage = new Stage(3);
        List<Member> followers = stage.followers();
        followers.get(1).unlinkWitness();
        stage.world.runFor(SECOND);
        assertThat(followers.get(1).hasWitness())
                .as("the witness was made again")
                .isTrue();
        followers.get(0).kill();
        followers.get(1).kill();
        followers.get(1).start();
        assertThat(serves(stage)).isTrue();
    }

    @Test
    void threeWaitIfTheLeaderDiesBeforeARebootedFollowerIsAdmitted() {
        Stage stage = new Stage(3);
        Member leader = stage.leader();
        Member follower = stage.followers().getFirst();
        follower.losePower();
        stage.awaitSegments(2);
        follower.start();
        leader.kill();
        assertThat(serves(stage)).isFalse();
    }

    @Test
    void threeWaitIfTwoReturnFromATotalLossOfPower() {
        Stage stage = new Stage(3);
        stage.venue.members.forEach(Member::losePower);
        stage.venue.members.subList(0, 2).forEach(Member::start);
        assertThat(serves(stage)).isFalse();
    }

    @Test
    void threeServeWithTwoRebootedTogether() {
        Stage stage = new Stage(3);
        stage.followers().forEach(AvailabilityTest::reboot);
        assertThat(serves(stage)).isTrue();
    }

    @Test
    void fiveWaitIfFourReturnFromATotalLossOfPower() {
        Stage stage = new Stage(5);
        stage.venue.members.forEach(Member::losePower);
        stage.venue.members.subList(0, 4).forEach(Member::start);
        assertThat(serves(stage)).isFalse();
    }

    @Test
    void fiveWaitWithOneDownAndTwoRebootedTogether() {
        Stage stage = new Stage(5);
        List<Member> followers = stage.followers();
        followers.get(0).kill();
        reboot(followers.get(1));
        reboot(followers.get(2));
        assertThat(serves(stage)).isFalse();
    }

    @Test
    void fiveServeWithOneDownAndOneRebooted() {
        Stage stage = new Stage(5);
        List<Member> followers = stage.followers();
        followers.get(0).kill();
        reboot(followers.get(1));
        assertThat(serves(stage)).isTrue();
    }

    private static void reboot(Member member) {
        member.losePower();
        member.start();
    }

    /** Whether new messages are committed within 10 s. */
    private static boolean serves(Stage stage) {
        stage.world.runFor(20 * MS);
        long before = stage.venue.chronicle.end();
        return stage.world.runUntil(() -> stage.venue.chronicle.end() > before + 2000, 10 * SECOND);
    }
}
