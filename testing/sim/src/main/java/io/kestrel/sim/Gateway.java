package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.client.Connection;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Via;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;

/** A process that publishes in bursts, as one or more client IDs over one connection. */
final class Gateway extends Actor {
    private static final long LAST_WORD_GAP_NS = 5 * MS;

    final Load load;
    final List<Desk> desks = new ArrayList<>();

    private final Connection connection;
    private final RandomStream timers = world.stream("timers");
    /** What was acknowledged to desks that have been replaced. */
    private long formerlyAcknowledged;

    private long burstDueNs;
    private boolean finishing;
    private boolean wasRelayed;

    /**
     * What a gateway does, and its successor after it.
     *
     * @param retries the share of offers that repeat a used number
     */
    record Load(int firstClient, int clients, boolean twin, long gapNs, int maxBurst, double retries, long timeoutNs) {
        static Load steady(int client) {
            return new Load(client, 1, false, 2 * MS, 4, 0, 5 * SECOND);
        }
    }

    private Gateway(Venue venue, Machine machine, Load load, Via via) {
        super(venue, machine, "gateway " + load.firstClient);
        this.load = load;
        Key key = venue.key(Grant.Role.PUBLISH, load.firstClient, load.firstClient + load.clients - 1);
        venue.keyChanges.onGateway(key);
        Connection.Options options = new Connection.Options(via, load.timeoutNs, OUTBOX_BYTES);
        this.connection = new Connection(program.host(), network(), venue.forwarders.clusterFor(machine), key, options);
        for (int i = 0; i < load.clients; i++) {
            desks.add(new Desk(venue, connection, load.firstClient + i, load.twin));
        }
    }

    static Gateway start(Venue venue, Machine machine, Load load, Via via) {
        Gateway gateway = new Gateway(venue, machine, load, via);
        venue.world.note("%s starts", gateway.program);
        gateway.program.run(gateway);
        venue.gateways.add(gateway);
        return gateway;
    }

    Via via() {
        return connection.via();
    }

    boolean isRelayed() {
        return connection.isRelayed();
    }

    long acknowledged() {
        long sum = formerlyAcknowledged;
        for (Desk desk : desks) {
            sum += desk.check.acknowledged();
        }
        return sum;
    }

    /** From now on each client ID only sees to it that one more message is acknowledged. */
    void finish() {
        finishing = true;
        burstDueNs = 0;
        desks.forEach(Desk::resume);
        network().wake();
    }

    boolean isFinished() {
        return !isAlive() || desks.stream().allMatch(Desk::isFinished);
    }

    /** Exits, in good order or not. */
    void stop(boolean orderly) {
        if (isAlive()) {
            world.note("%s stops", program);
            if (orderly) {
                desks.forEach(desk -> venue.chronicle.events().onClosing(desk.client()));
                program.execute(connection::close);
            }
            program.kill();
            desks.forEach(desk -> desk.check.onGone());
        }
    }

    @Override
    public int doWork() {
        long nowNs = world.nowNs();
        if (nowNs >= burstDueNs) {
            burst();
        }
        long before = acknowledged();
        int work = connection.poll();
        for (Desk desk : desks) {
            desk.noticeOpening();
            desk.check.requireAnswersWithin(load.timeoutNs, nowNs);
        }
        if (acknowledged() > before) {
            if (wasRelayed && !isRelayed()) {
                world.mark(Mark.LEFT_ITS_RELAY);
            }
            wasRelayed = isRelayed();
            if (wasRelayed) {
                world.mark(Mark.ACKNOWLEDGED_THROUGH_RELAY);
            } else if (via() == Via.SHM) {
                world.mark(Mark.ACKNOWLEDGED_THROUGH_MEMORY);
            }
            if (venue.isAiming()) {
                venue.leader().ifPresent(leader -> venue.announce(Moment.ACKNOWLEDGED, leader));
            }
        }
        return work;
    }

    @Override
    public long patienceNs() {
        return Math.min(connection.patienceNs(), burstDueNs - world.nowNs());
    }

    /** A publisher that is shut out, or told to open again, is replaced by a new one once it has all its outcomes. */
    private void rejoin() {
        for (int i = 0; i < desks.size(); i++) {
            Desk old = desks.get(i);
            if (old.mustOpenAgain() && old.isFinished()) {
                try {
                    desks.set(i, new Desk(venue, connection, load.firstClient + i, load.twin));
                    formerlyAcknowledged += old.check.acknowledged();
                } catch (KestrelException outboxIsFull) {
                    return;
                }
            }
        }
    }

    private void burst() {
        rejoin();
        if (finishing) {
            desks.forEach(Desk::sayLastWord);
            burstDueNs = isFinished() ? Long.MAX_VALUE : world.nowNs() + LAST_WORD_GAP_NS;
            return;
        }
        for (long left = random.spread(1, load.maxBurst + 1); left > 0; left--) {
            Desk desk = random.oneOf(desks);
            if (random.chance(load.retries)) {
                desk.retry();
                if (timers.chance(0.3)) {
                    desk.requestTimeIn(timers.spread(MS, 200 * MS));
                }
            } else {
                desk.publish();
            }
        }
        burstDueNs = world.nowNs() + random.nextLong(2 * load.gapNs);
    }

    @Override
    public String toString() {
        return program + " via " + via() + ": " + desks;
    }
}
