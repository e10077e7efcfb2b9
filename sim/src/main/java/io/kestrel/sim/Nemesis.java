package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;

import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Weather;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which fault strikes whom, and when. Each seed has only some kinds, because in a mix of all of them the crude
 * ones would keep the subtle ones from ever mattering. Some faults wait for a {@link Moment}.
 */
final class Nemesis {
    private static final long CHORE_GAP_NS = 10 * MS;

    private final Venue venue;
    private final World world;
    private final Crowd crowd;
    private final Strikes strikes;
    private final List<Fault> kinds = new ArrayList<>();
    private final Weather climate;
    private final long meanGapNs;
    private final double aimedShare;
    private final Map<Moment, Fault> traps = new HashMap<>();
    private boolean active = true;

    Nemesis(Venue venue, Crowd crowd) {
        this.venue = venue;
        this.world = venue.world;
        this.crowd = crowd;
        this.climate = world.chance(0.5) ? Weather.CALM : Weather.random(world, 0.05);
        this.meanGapNs = world.spread(25 * MS, 250 * MS);
        this.strikes = new Strikes(venue, crowd, climate, world.spread(100 * MS, SECOND));
        this.aimedShare = world.oneOf(List.of(0.0, 0.5, 0.9));
        double share = world.oneOf(List.of(0.1, 0.2, 0.4, 1.0));
        while (kinds.isEmpty()) {
            Arrays.stream(Fault.values()).filter(kind -> world.chance(share)).forEach(kinds::add);
        }
    }

    void start() {
        world.note("faults: %s in %s", kinds, climate);
        venue.fabric.setWeather(climate);
        venue.aim(this::onMoment);
        world.after(world.random().nextLong(3 * meanGapNs), this::deal);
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
        if (world.chance(aimedShare)) {
            traps.put(world.oneOf(List.of(Moment.values())), world.oneOf(kinds));
        }
        if (!world.chance(aimedShare / 2)) {
            strikes.strike(world.oneOf(kinds), victim());
        }
        world.after(world.random().nextLong(2 * meanGapNs), this::deal);
    }

    private void onMoment(Moment moment, Member member) {
        if (moment == Moment.ELECTED) {
            strikes.onElected(member);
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
            if (strikes.mayRestart(member)) {
                member.start();
            }
            if ((kinds.contains(Fault.RESTORE) || kinds.contains(Fault.AMBUSH)) && world.chance(0.04)) {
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
