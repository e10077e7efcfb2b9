package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Via;
import io.kestrel.client.status.NodeState;
import io.kestrel.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders whose heartbeats get through, though they serve nobody; and troubles that another leader would not mend. */
@ParameterizedClass
@ValueSource(ints = {3, 5})
class FailingLeaderTest {
    private static final long UNTIL_HEALED = 1000 * SECOND;
    /** Room for all that nodes say of themselves, but not for a burst of messages. */
    private static final int NARROW_BYTES = 400;

    @Parameter
    int nodes;

    @Test
    void leaderWhoseLongDatagramsAreLostIsReplaced() {
        Stage stage = new Stage(nodes);
        List<Machine> leader = List.of(stage.leader().machine);

        stage.faults.narrow(leader, machinesOf(stage.followers()), NARROW_BYTES, UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void leaderWithAHungDiskThatReachesOnlyHalfOfItsFollowersIsReplaced() {
        Stage stage = new Stage(nodes);
        List<Member> cutOff = stage.followers().subList(0, nodes / 2);

        stage.faults.partition(List.of(stage.leader().machine), machinesOf(cutOff), UNTIL_HEALED);
        stage.faults.slowDisk(stage.leader(), 12 * SECOND, UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void leaderThatNoClientReachesIsReplaced() {
        Stage stage = new Stage(nodes);

        stage.faults.cut(stage.venue.clientHosts, List.of(stage.leader().machine), UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void leaderThatNoClientHearsIsReplaced() {
        Stage stage = new Stage(nodes);

        stage.faults.cut(List.of(stage.leader().machine), stage.venue.clientHosts, UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void leaderThatGetsNoLongDatagramsFromClientsIsReplaced() {
        Stage stage = new Stage(nodes);

        stage.faults.narrow(stage.venue.clientHosts, List.of(stage.leader().machine), NARROW_BYTES, UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void gatewayOnTheLeadersHostDoesNotKeepItInPlaceWhileAllOthersAreCutOff() {
        Stage stage = new Stage(nodes);
        Gateway.start(stage.venue, stage.leader().machine, Gateway.Load.steady(2), Via.AUTO);
        for (int client = 3; client < 7; client++) {
            Gateway.start(stage.venue, stage.venue.clientHosts.getFirst(), Gateway.Load.steady(client), Via.UDP);
        }

        stage.faults.partition(stage.venue.clientHosts, List.of(stage.leader().machine), UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void dozensOfGatewaysDoNotKeepALeaderThatFourTimesAsManyCannotReach() {
        Stage stage = new Stage(nodes);
        List<Machine> hosts = stage.venue.clientHosts;
        for (int client = 2; client < 250; client++) {
            Gateway.Load quiet = new Gateway.Load(client, 1, false, 5 * SECOND, 1, 0, 5 * SECOND);
            Gateway.start(stage.venue, client < 52 ? hosts.getLast() : hosts.getFirst(), quiet, Via.UDP);
        }
        stage.world.runFor(SECOND);

        stage.faults.partition(List.of(hosts.getFirst()), List.of(stage.leader().machine), UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void oneClientThatIsCutOffDoesNotUnseatALeaderThatServesAnother() {
        Stage stage = new Stage(nodes);
        Machine far = stage.venue.clientHosts.get(1);
        Gateway.start(stage.venue, far, Gateway.Load.steady(2), Via.UDP);

        stage.faults.partition(List.of(far), List.of(stage.leader().machine), UNTIL_HEALED);

        requireKept(stage);
    }

    @Test
    void disksThatAreAllSlowUnseatNobody() {
        Stage stage = new Stage(nodes);

        stage.followers().forEach(member -> stage.faults.slowDisk(member, 6 * SECOND, UNTIL_HEALED));

        requireKept(stage);
    }

    @Test
    void leaderThatNoMajorityCouldDoWithoutIsKept() {
        Stage stage = new Stage(nodes);
        List<Member> followers = stage.followers();
        followers.subList(0, nodes / 2).forEach(Member::kill);

        stage.faults.narrow(List.of(stage.leader().machine), machinesOf(followers), NARROW_BYTES, UNTIL_HEALED);
        stage.world.runFor(3 * SECOND);

        assertThat(followers.getLast().state().role()).isEqualTo(NodeState.Role.FOLLOWER);
        requireKept(stage);
    }

    private static void requireReplacedOnce(Stage stage) {
        Member old = stage.leader();
        int epochs = stage.venue.elections.count();
        stage.world.runFor(4500 * MS);
        assertThat(stage.leader()).isNotSameAs(old);

        stage.awaitService();
        stage.world.runFor(5 * SECOND);
        assertThat(stage.venue.elections.count()).isEqualTo(epochs + 1);
        // A call to a hung disk would otherwise outlast the fault by up to 12 s.
        stage.faults.heal();
        old.program().tasks().stream()
                .filter(task -> task.name().startsWith("disk-"))
                .forEach(task -> task.endHoldAfter(0));
        stage.finish();
    }

    private static void requireKept(Stage stage) {
        int epochs = stage.venue.elections.count();
        stage.world.runFor(8 * SECOND);
        assertThat(stage.venue.elections.count()).isEqualTo(epochs);
        stage.finish();
    }

    private static List<Machine> machinesOf(List<Member> members) {
        return members.stream().map(member -> member.machine).toList();
    }
}
