package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.client.Via;
import io.kestrel.sim.world.RandomStream;
import java.util.ArrayList;
import java.util.List;

/** The clients of a random run. Those that die are replaced. */
final class Crowd {
    private static final int CLIENTS_PER_GATEWAY = 3;
    private static final int MAX_ZOMBIES = 3;

    private final Venue venue;
    private final RandomStream random;
    private final List<Gateway> seats = new ArrayList<>();
    private final int readerCount;

    Crowd(Venue venue) {
        this.venue = venue;
        this.random = venue.world.stream("crowd");
        this.readerCount = 1 + random.nextInt(3);
        int gateways = 1 + random.nextInt(4);
        boolean twins = random.chance(0.3);
        for (int i = 0; i < gateways; i++) {
            Gateway.Load load = new Gateway.Load(
                    i * CLIENTS_PER_GATEWAY,
                    1 + random.nextInt(CLIENTS_PER_GATEWAY),
                    twins && i == 0,
                    gateways * random.spread(3 * MS, 15 * MS),
                    random.oneOf(List.of(8, 30, 30, 100)),
                    random.oneOf(List.of(0.0, 0.01, 0.05)),
                    random.spread(50 * MS, 5 * SECOND));
            seats.add(start(load));
        }
        if (twins) {
            seats.add(start(seats.getFirst().load));
        }
        replaceTheDead();
    }

    void replaceTheDead() {
        seats.replaceAll(gateway -> gateway.isAlive() ? gateway : start(gateway.load));
        if (venue.readers.size() < readerCount) {
            Reader.startAnywhere(venue);
        }
    }

    /** A new process takes over one gateway's client IDs. The old one may not know, and live on. */
    void restartGateway() {
        int seat = random.nextInt(seats.size());
        Gateway old = seats.get(seat);
        if (random.chance(0.5) || venue.gateways.size() >= seats.size() + MAX_ZOMBIES) {
            old.stop(random.chance(0.3));
        }
        seats.set(seat, start(old.load));
    }

    void reconnectAll() {
        seats.forEach(gateway -> gateway.stop(false));
        replaceTheDead();
    }

    void restartReader() {
        if (!venue.readers.isEmpty()) {
            random.oneOf(venue.readers).program.kill();
        }
        Reader.startAnywhere(venue);
    }

    private Gateway start(Gateway.Load load) {
        return Gateway.start(venue, venue.anyHost(random), load, random.chance(0.8) ? Via.AUTO : Via.UDP);
    }
}
