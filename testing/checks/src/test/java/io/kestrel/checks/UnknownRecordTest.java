package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.Appender;
import io.kestrel.log.UnknownFormatException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leader appends a record of a type that this release does not have, as a leader of a later release would. */
class UnknownRecordTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);

    @Test
    void followersAndSubscribersSkipAnOptionalRecord() throws ReflectiveOperationException {
        append(200);
        sender.publish(1);
        Receiver receiver = new Receiver(rig);

        rig.await("both messages are delivered", () -> receiver.positions.size() == 2);
        assertThat(receiver.positions).isEqualTo(sender.positions);
    }

    @Test
    void mandatoryRecordStopsFollowersAndAStartByName() throws ReflectiveOperationException {
        int leader = rig.leader();
        List<Throwable> deaths = new ArrayList<>();
        List.of(rig.programs).forEach(program -> program.mayDieOf(deaths::add));

        append(100);
        rig.world.runFor(20 * MS);
        rig.programs[leader].kill();

        assertThat(deaths).hasSize(2).allMatch(UnknownFormatException.class::isInstance);
        assertThatThrownBy(() -> rig.start(leader)).hasMessageContaining("a record of type 100");
    }

    private void append(int type) throws ReflectiveOperationException {
        ((Appender) Fields.get(rig.nodes[rig.leader()], "consensusWorker.roles.leader.sequencer.appender"))
                .claim(type, 1, 1, 0);
    }
}
