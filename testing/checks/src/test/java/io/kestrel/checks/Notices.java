package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import java.util.ArrayList;
import java.util.List;

/** A live subscriber in a {@link Rig} that is tied to one feed, and records its messages and notices in order. */
final class Notices implements Subscriber.Handler {
    final Program program;
    final Subscriber subscriber;
    final List<String> seen = new ArrayList<>();
    private final Rig rig;

    Notices(Rig rig, Machine host, long feed) {
        this.rig = rig;
        this.program = host.start("subscriber");
        this.subscriber =
                rig.subscribe(program, From.LIVE, new Subscriber.Options(Via.AUTO, List.of(feed), true), this);
        rig.await("the subscriber has found its place", subscriber::isLocated);
        rig.world.runFor(2 * SECOND);
    }

    /** Waits for a message, and returns all that has been seen. */
    List<String> awaitMessage() {
        rig.await("the subscriber has a message", () -> seen.contains("message"));
        return seen;
    }

    @Override
    public void onMessage(Message message) {
        seen.add("message");
    }

    @Override
    public void onFellBehind(long position) {
        seen.add("behind");
    }
}
