package io.kestrel.checks;

import static io.kestrel.checks.Rig.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.log.Memory;
import io.kestrel.service.ServiceCopy;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A refusal to open ends a publisher, so it must rest on a measurement of the room from after that publisher asked. */
class StaleRoomTest {
    private final Rig rig = new Rig();
    private final List<String> alerts = new ArrayList<>();
    private long firstPosition;

    @Test
    void publisherThatFindsNoRoomToOpenSaysWhyItHasEnded() {
        fillDisks();
        Publisher publisher = new Sender(rig, rig.outside, 2).publisher;
        rig.await("it is refused", () -> publisher.state() == Publisher.State.REFUSED);

        assertThat(publisher.endedBy()).contains(Failure.FULL);
    }

    @Test
    void serviceThatFindsNoRoomToOpenWaitsForIt(@TempDir Path snapshots) {
        fillDisks();
        Program program = rig.outside.start("service");
        ServiceCopy copy = startService(program, program.host(), snapshots);
        rig.world.runFor(12 * SECOND);
        assertThat(alerts).singleElement().asString().contains("no room");

        rig.drives.forEach(Drive::makeRoom);

        rig.await("it publishes", () -> copy.matchedOutputs() > 0);
    }

    @Test
    void serviceThatCouldNotAskForTheTimeAlertsThoughNoOutputWaits(@TempDir Path snapshots) {
        fillDisks();
        firstPosition = rig.nodes[rig.leader()].state().commit();
        Program program = rig.outside.start("service");
        startService(program, program.host(), snapshots);

        rig.world.runFor(25 * SECOND);

        assertThat(alerts).singleElement().asString().contains("no room");
    }

    @Test
    void serviceTakesNoMoreMemoryWhileItWaitsForRoom(@TempDir Path snapshots) {
        fillDisks();
        Program program = rig.outside.start("service");
        Memory memory = program.host().memory();
        List<Object> allocations = new ArrayList<>();
        Memory counted = (Memory) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Memory.class}, (_, method, arguments) -> {
                    if (method.getName().startsWith("allocate")) {
                        allocations.add(arguments[0]);
                    }
                    return method.invoke(memory, arguments);
                });
        startService(program, program.host().with(counted), snapshots);
        rig.world.runFor(2 * SECOND);
        assertThat(allocations).isNotEmpty();
        allocations.clear();

        rig.world.runFor(10 * SECOND);

        assertThat(alerts).singleElement().asString().contains("no room");
        assertThat(allocations).isEmpty();
    }

    @Test
    void newPublisherIsNotRefusedForALackOfRoomThatEndedBeforeItAsked() {
        fillDisks();
        assertThat(open(2)).isEqualTo(Publisher.State.REFUSED);

        // On every node, or the leader would give way to a follower that has seen the room.
        Arrays.stream(rig.programs)
                .flatMap(program -> program.tasks().stream())
                .filter(task -> task.name().equals("disk-housekeeping"))
                .forEach(task -> task.hold(SECOND / 2));
        rig.drives.forEach(Drive::makeRoom);

        assertThat(open(3)).isEqualTo(Publisher.State.OPEN);
    }

    private ServiceCopy startService(Program program, Host host, Path snapshots) {
        ServiceCopy.Access access =
                new ServiceCopy.Access(host, rig.cluster, rig.key(Grant.Role.PUBLISH_SUBSCRIBE, 900));
        ServiceCopy copy = new ServiceCopy(
                new ServiceCopy.Setup(access, access, 900, firstPosition, snapshots),
                new ServiceLimitsTest.Answering(),
                alerts::add);
        copy.promote();
        program.run(copy);
        return copy;
    }

    private void fillDisks() {
        Sender first = new Sender(rig, rig.outside, 1).awaitOpen();
        // A full disk still takes fences in the first three quarters of the last segment.
        while (rig.nodes[rig.leader()].state().commit() < SEGMENT_BYTES * 7 / 8) {
            first.publish(1);
        }
        rig.drives.forEach(drive -> drive.fill(0));
        rig.world.runFor(SECOND);
    }

    private Publisher.State open(int client) {
        Publisher publisher = new Sender(rig, rig.outside, client).publisher;
        rig.await("the publisher is answered", () -> publisher.state() != Publisher.State.OPENING);
        return publisher.state();
    }
}
