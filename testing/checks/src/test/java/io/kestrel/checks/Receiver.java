package io.kestrel.checks;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A real subscriber in a {@link Rig}, which notes where each number was delivered. */
final class Receiver {
    final Key key;
    final Program program;
    final Map<Long, Long> positions = new TreeMap<>();

    Receiver(Rig rig) {
        this(rig, List.of());
    }

    Receiver(Rig rig, List<Long> feeds) {
        this.key = rig.key(Grant.Role.SUBSCRIBE, 0);
        this.program = rig.outside.start("subscriber");
        Rig.subscribe(
                program,
                rig.cluster,
                key,
                From.START,
                new Subscriber.Options(Via.AUTO, feeds),
                message -> positions.put(message.seq(), message.position()));
    }
}
