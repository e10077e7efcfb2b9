package io.kestrel.sim.check;

import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;

/** Checks that one subscriber is told that it is behind when it is, and no earlier than the {@link QuestionDelays} allow. It passes all on to another check. */
public final class Timeliness implements Subscriber.Handler {
    private final CommitHistory commits;
    private final Machine host;
    private final long behindAfterNs;
    private final Subscriber.Handler next;

    /** A replay is owed nothing until it is seen to be live, which it is once it has been told that it caught up. */
    private boolean live;

    public Timeliness(CommitHistory commits, Machine host, long behindAfterNs, From from, Subscriber.Handler next) {
        this.commits = commits;
        this.host = host;
        this.behindAfterNs = behindAfterNs;
        this.next = next;
        this.live = from.kind() == From.Kind.LIVE;
    }

    @Override
    public void onMessage(Message message) {
        // Each hop may round the age down by an eighth, and a follower may date a commit as it hears of it.
        long owedAfterNs = behindAfterNs + behindAfterNs / 2 + 50 * World.MS;
        long position = message.position();
        if (live && commits.ageNs(position) > owedAfterNs) {
            throw new Violation(
                    "%s was not told that it fell behind, and got the message at %d after %d ms",
                    next, position, commits.ageNs(position) / World.MS);
        }
        next.onMessage(message);
    }

    @Override
    public void onEvent(Event event) {
        next.onEvent(event);
    }

    @Override
    public void onFellBehind(long position) {
        long excessNs = commits.greatestExcessNs(position, host);
        if (commits.greatestAgeNs(position) < behindAfterNs - excessNs && !commits.hasLeftSomeMemory(position)) {
            throw new Violation(
                    "%s was told that it fell behind at %d, which is in memory and %d ms old; delay and drift explain %d ms",
                    next, position, commits.ageNs(position) / World.MS, excessNs / World.MS);
        }
        live = false;
        next.onFellBehind(position);
    }

    @Override
    public void onCaughtUp(long position) {
        live = true;
        next.onCaughtUp(position);
    }
}
