package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.status.StatusClient;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import org.junit.jupiter.api.Test;

/** Where {@code sub --to TIME} stops on a quiet stream. All times are virtual. */
class StampedEndTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();

    @Test
    void timeIsNotOverWhileAnEarlierMessageWaitsForItsCommit() {
        for (int id = 0; id < Rig.NODES; id++) {
            if (id != rig.leader()) {
                rig.programs[id].tasks().stream()
                        .filter(task -> task.name().equals("disk-writer"))
                        .forEach(task -> task.hold(400 * MS));
            }
        }
        sender.offer();
        rig.world.runFor(10 * MS);

        StatusClient statusClient = askAbout(0);

        rig.await("the time is over", () -> statusClient.stampedEnd().isPresent());
        rig.await("the message is acknowledged", () -> !sender.positions.isEmpty());
        assertThat(statusClient.stampedEnd().getAsLong()).isGreaterThan(sender.positions.get(1L));
    }

    @Test
    void timeIsNotOverUntilTheLeadersClockHasReachedIt() {
        StatusClient statusClient = askAbout(3 * SECOND);
        rig.world.runFor(2 * SECOND);
        sender.publish(1);

        assertThat(statusClient.stampedEnd()).isEmpty();

        assertThat(rig.world.runUntil(() -> statusClient.stampedEnd().isPresent(), 2 * SECOND))
                .isTrue();
        assertThat(statusClient.stampedEnd().getAsLong()).isGreaterThan(sender.positions.get(1L));
    }

    private StatusClient askAbout(long fromNowNs) {
        long nowNs = rig.programs[rig.leader()].host().wallClock().nanoTime();
        Program program = rig.outside.start("sub");
        Network network = program.host().networks().get();
        StatusClient statusClient =
                new StatusClient(program.host(), network, rig.cluster, rig.key(Grant.Role.SUBSCRIBE, 0));
        statusClient.askWhereTimeEnds(nowNs + fromNowNs);
        Rig.run(program, network, statusClient::poll);
        return statusClient;
    }
}
