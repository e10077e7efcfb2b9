package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.client.Event.Kind;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.CarryingDecoder;
import io.kestrel.transport.wire.PieceDecoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No message follows its gateway's {@code closed}, though it came in an earlier session than the notice did. */
class ReplacedSessionTest {

    /** The old session's messages wait for the sequencer. A connection whose first gateway has changed is sent to the next lane. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void closingOvertakesNoMessageOfTheSessionBefore(int lanes) {
        Rig rig = new Rig(
                Rig.realisticSettings(Map.of(), SECOND).toBuilder().lanes(lanes).build());
        List<Event> events = StreamEventsTest.listen(rig);
        List<Long> positions = new ArrayList<>();
        rig.subscribe(
                rig.outside.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS,
                message -> positions.add(message.position()));
        Machine host = rig.fabric.addMachine();
        Machine leader = rig.hosts.get(rig.leader());
        Sender inFirstSlot = new Sender(rig, rig.outside, 3).awaitOpen();
        Sender first = new Sender(rig, host, rig.key(Grant.Role.PUBLISH, 1, 2), 1, true).awaitOpen();
        inFirstSlot.program.execute(inFirstSlot.connection::close);
        Wire wire = new Wire(rig.cluster.settings().datagramBytes());
        Set<Integer> lostTypes = new HashSet<>(Set.of(CarryingDecoder.TEMPLATE_ID));
        rig.fabric.cut(host, leader);
        rig.tap(datagram -> {
            boolean isToLeader = Address.ip(datagram.from()) == Address.ip(host.address(0))
                    && Address.ip(datagram.to()) == Address.ip(leader.address(0));
            if (isToLeader
                    && !lostTypes.contains(wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length))) {
                rig.fabric.deliver(datagram, 0);
            }
        });
        Publisher gateway = first.connection.publisher(2, first);
        rig.await("it is open", () -> gateway.state() == Publisher.State.OPEN);

        first.publish(1000);
        rig.drives.forEach(drive -> drive.slowBy(5 * MS));
        rig.holdAtLeader("core", 700 * MS);
        IntStream.range(0, 100)
                .forEach(_ -> assertThat(gateway.offer(new UnsafeBuffer(new byte[1000]), 0, 1000))
                        .isEqualTo(Publisher.Offer.ACCEPTED));
        rig.world.runFor(3 * MS);
        lostTypes.add(PieceDecoder.TEMPLATE_ID);
        rig.world.runFor(340 * MS);
        first.program.execute(first.connection::close);
        rig.world.runFor(10 * SECOND);

        List<Event> own = events.stream().filter(event -> event.client() == 2).toList();
        assertThat(own).map(Event::kind).containsExactly(Kind.OPENED, Kind.CLOSED);
        assertThat(positions).allMatch(position -> position < own.getLast().position());
    }
}
