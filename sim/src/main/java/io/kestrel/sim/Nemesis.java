package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;

import io.kestrel.sim.world.Mark;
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
    private final Crowd crowd;
    private final Strikes strikes;
    private final Mix mix;
    private final Weather climate;
    private final Map<Moment, Fault> traps = new HashMap<>();
    private boolean active = true;

    Nemesis(Venue venue, Crowd crowd) {
        this.venue = venue;
        this.world = venue.world;
        this.crowd = crowd;
        this.climate = world.chance(0.5) ? Weather.CALM : Weather.random(world, 0.05);
        this.strikes = new Strikes(venue, crowd, climate, world.spread(100 * MS, SECOND));
        this.mix = world.chance(SWARM_SHARE) ? Mix.swarm(world) : Mix.broad(world);
    }

    void start() {
        world.note("faults: %s in %s", mix, climate);
        venue.fabric.setWeather(climate);
        venue.aim(this::onMoment);
        world.after(world.random().nextLong(3 * mix.meanGapNs()), this::deal);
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
        if (!active) {
            return;
        }
        if (world.chance(mix.aimedShare())) {
            traps.put(world.oneOf(mix.moments()), world.oneOf(mix.kinds()));
        }
        if (!world.chance(mix.aimedShare() / 2)) {
            strikes.strike(world.oneOf(mix.kinds()), victim());
        }
        world.after(world.random().nextLong(2 * mix.meanGapNs()), this::deal);
    }

    private void onMoment(Moment moment, Member member) {
        strikes.onMoment(moment, member);
        if (moment == Moment.TRUNCATED && mix.needsBackups() && world.chance(0.5)) {
            // Truncation writes nothing, so this copy has the tail that was dropped.
            strikes.backUp(member);
        }
        Fault kind = traps.remove(moment);
        if (kind != null) {
            world.after(world.spread(1, 2000) * US, () -> {
                if (active) {
                    world.mark(Mark.FAULT_AIMED);
                    strikes.strike(kind, world.chance(0.75) ? member : victim());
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
            if (mix.needsBackups() && world.chance(0.04)) {
                strikes.backUp(member);
            }
        }
        if (world.chance(0.1)) {
            venue.startRelays();
            crowd.replaceTheDead();
        }
        if (world.chance(0.05)) {
            strikes.askWhoLeads();
        }
        world.after(world.random().nextLong(2 * CHORE_GAP_NS), this::doChores);
    }

    private Member victim() {
        Member anyone = world.oneOf(venue.members);
        return world.chance(0.5) ? anyone : venue.leader().orElse(anyone);
    }
}
