package io.kestrel.sim;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.check.Reading;
import io.kestrel.sim.check.Timeliness;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;

/** A process with one subscriber. */
final class LoneReader extends Reader {
    private final Reading check;
    private final Timeliness timeliness;
    private final Subscriber subscriber;

    LoneReader(Venue venue, Machine machine, From from, Subscriber.Options options) {
        super(venue, machine, options);
        this.check = new Reading(world, venue.chronicle, from, options.filter(), program.toString());
        this.timeliness =
                new Timeliness(venue.commits, machine, venue.plan.settings().behindAfterNs(), from, check);
        this.subscriber =
                new Subscriber(program.host(), network(), venue.cluster, keyFor(options.filter()), from, options);
    }

    @Override
    Via via() {
        return subscriber.via();
    }

    @Override
    boolean lacksSource() {
        return subscriber.lacksSource();
    }

    @Override
    long position() {
        return subscriber.isLocated() ? subscriber.position() : -1;
    }

    @Override
    boolean isFinished() {
        return !isAlive() || check.hasReachedTheEnd();
    }

    @Override
    public int doWork() {
        try {
            long before = world.count(Mark.DELIVERED);
            int work = subscriber.poll(timeliness);
            if (subscriber.isLocated()) {
                check.onPosition(subscriber.position());
            }
            if (world.count(Mark.DELIVERED) > before && subscriber.via() == Via.SHM) {
                world.mark(Mark.DELIVERED_THROUGH_MEMORY);
            }
            return work;
        } catch (KestrelException error) {
            checkError(error, check, subscriber.isLocated(), subscriber.position());
            subscriber.close();
            program.kill();
            return 0;
        }
    }

    @Override
    public long patienceNs() {
        return subscriber.patienceNs();
    }

    @Override
    public String toString() {
        return check + " via " + subscriber.via() + " at "
                + (subscriber.isLocated() ? subscriber.position() : "no position");
    }
}
