package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;

import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Weather;
import io.kestrel.sim.world.World;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which fault strikes whom, and when. Each seed has only some kinds, because in a mix of all of them the crude
 * ones would keep the subtle ones from ever mattering. Some faults wait for a {@link Moment}.
 */
final class Nemesis {
    private static final long CHORE_GAP_NS = 10 * MS;
    private static final double SWARM_SHARE = 0.5;

    private final Venue venue;
    private final World world;
    /** No draw from this stream depends on what the cluster does, so a seed deals the same faults to any build. */
    private final RandomStream schedule;

    private final RandomStream chores;
    private final Crowd crowd;
    private final Strikes strikes;
    private final Mix mix;
    private final Weather climate;
    private final Map<Moment, Dealt> traps = new HashMap<>();
    private boolean active = true;
    private long lastDealNs;

    /** A fault, and the stream that decides its victim and its severity. */
    private record Dealt(Fault kind, RandomStream random) {}

    Nemesis(Venue venue, Crowd crowd) {
        this.venue = venue;
        this.world = venue.world;
        this.crowd = crowd;
        this.schedule = world.stream("fault schedule");
        this.chores = world.stream("chores");
        this.climate = schedule.chance(0.5) ? Weather.CALM : Weather.random(schedule, 0.05);
        this.strikes = new Strikes(venue, crowd, climate, schedule.spread(100 * MS, SECOND));
        boolean isSwarm = schedule.chance(SWARM_SHARE);
        this.mix = isSwarm ? Mix.swarm(schedule) : Mix.broad(schedule);
        if (isSwarm) {
            world.mark(Mark.SWARM_RUN);
        }
    }

    /** @param durationNs how long faults are dealt. {@link #stop} may come later, as a run waits for the calls under way. */
    void start(long durationNs) {
        lastDealNs = world.nowNs() + durationNs;
        world.note("faults: %s in %s", mix, climate);
        venue.fabric.setWeather(climate);
        venue.aim(this::onMoment);
        world.after(schedule.nextLong(3 * mix.meanGapNs()), this::deal);
        doChores();
    }

    /** Ends all passing trouble. What is dead stays dead. */
    void stop() {
        world.note("the faults end");
        active = false;
        venue.aim(null);
        strikes.stop();
        venue.fabric.setWeather(Weather.CALM);
    }

    private void deal() {
        if (!active || world.nowNs() > lastDealNs) {
            return;
        }
        if (schedule.chance(mix.aimedShare())) {
            traps.put(schedule.oneOf(mix.moments()), nextFault());
        }
        if (!schedule.chance(mix.aimedShare() / 2)) {
            Dealt fault = nextFault();
            strikes.strike(fault.kind, victim(fault), fault.random);
        }
        world.after(schedule.nextLong(2 * mix.meanGapNs()), this::deal);
    }

    private Dealt nextFault() {
        Fault kind = schedule.oneOf(mix.kinds());
        world.note("deals %s", kind);
        return new Dealt(kind, world.stream("fault"));
    }

    private void onMoment(Moment moment, Member member) {
        strikes.onMoment(moment, member);
        if (moment == Moment.TRUNCATED
                && mix.needsBackups()
                && world.stream("backup").chance(0.5)) {
            // Truncation writes nothing, so this copy has the tail that was dropped.
            strikes.backUp(member);
        }
        Dealt fault = traps.remove(moment);
        if (fault != null) {
            world.after(fault.random.spread(1, 2000) * US, () -> {
                if (active) {
                    world.mark(Mark.FAULT_AIMED);
                    strikes.strike(fault.kind, fault.random.chance(0.75) ? member : victim(fault), fault.random);
                }
            });
        }
    }

    /** Restarts what has died, takes backups, and now and then asks who leads. */
    private void doChores() {
        if (!active) {
            return;
        }
        for (Member member : venue.members) {
            strikes.restartIfDue(member);
            if (mix.needsBackups() && chores.chance(0.04)) {
                strikes.backUp(member);
            }
        }
        if (chores.chance(0.1)) {
            venue.startRelays();
            crowd.replaceTheDead();
        }
        if (chores.chance(0.05)) {
            strikes.askWhoLeads();
        }
        world.after(chores.nextLong(2 * CHORE_GAP_NS), this::doChores);
    }

    private Member victim(Dealt fault) {
        Member anyone = fault.random.oneOf(venue.members);
        return fault.random.chance(0.5) ? anyone : venue.leader().orElse(anyone);
    }
}
