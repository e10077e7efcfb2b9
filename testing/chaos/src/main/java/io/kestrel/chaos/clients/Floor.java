package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Via;
import io.kestrel.log.os.OneInboxMemory;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Wire;
import io.kestrel.transport.os.ForwardingNetwork;
import io.kestrel.transport.os.ForwardingSocket;
import io.kestrel.transport.wire.WelcomeDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** One thread's connections, each with its publishers, which offer at random times. */
final class Floor implements AutoCloseable {
    private static final int OUTBOX_BYTES = 256 << 10;
    private static final long MAX_NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MIN_NAP_NS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long MAX_BACKLOG_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** One connection. */
    static final class Desk {
        final Connection connection;
        final List<Sender> senders = new ArrayList<>();
        final double gapNs;
        long dueNs = System.nanoTime();
        long closesNs = Long.MAX_VALUE;
        boolean wasRelayed;

        Desk(Connection connection, double perSecond) {
            this.connection = connection;
            this.gapNs = 1e9 / perSecond;
        }
    }

    private final Venue venue;
    private final Network network;
    private final Diary diary;
    private final RandomGenerator random;
    private final List<Desk> desks = new ArrayList<>();
    private int publishers;

    Floor(Venue venue, Network network, Diary diary, RandomGenerator random) {
        this.venue = venue;
        this.network = network;
        this.diary = diary;
        this.random = random;
    }

    Desk open(Via via, List<Account> accounts, double perSecond) {
        return open(venue.host, venue.cluster, via, accounts, perSecond);
    }

    /** The connection publishes through the first relay while that runs, and otherwise over UDP. */
    Desk openThroughRelay(List<Account> accounts, double perSecond) {
        if (venue.cluster.relays().isEmpty()) {
            return open(Via.UDP, accounts, perSecond);
        }
        long relay = venue.cluster.relays().getFirst();
        Host beside =
                venue.host.with(new OneInboxMemory(venue.host.memory(), Cluster.inboxName(venue.host.current(relay))));
        return open(beside, venue.cluster.publishingThrough(relay), Via.AUTO, accounts, perSecond);
    }

    private Desk open(Host host, Cluster cluster, Via via, List<Account> accounts, double perSecond) {
        Connection.Options options = new Connection.Options(via, Venue.TIMEOUT_NS, OUTBOX_BYTES);
        boolean twin = accounts.getFirst().habit == Event.Habit.TWIN;
        Desk desk = new Desk(
                new Connection(host, twin ? notingWelcomes(publishers) : network, cluster, venue.key, options),
                perSecond);
        for (Account account : accounts) {
            desk.senders.add(new Sender(venue, diary, random, publishers++, account, desk.connection));
        }
        desks.add(desk);
        return desk;
    }

    /** Returns how many offers were accepted. */
    int cycle(boolean offering) {
        long nowNs = System.nanoTime();
        int accepted = 0;
        for (Desk desk : List.copyOf(desks)) {
            if (nowNs >= desk.closesNs) {
                close(desk);
            } else if (offering) {
                accepted += offerWhatIsDue(desk, nowNs);
            }
        }
        // Nothing leaves a connection until it is polled, so even a killed process's record has all that it sent.
        diary.flush();
        network.select();
        int work = 0;
        long napNs = MAX_NAP_NS;
        for (Desk desk : desks) {
            work += desk.connection.poll();
            if (desk.wasRelayed != desk.connection.isRelayed()) {
                desk.wasRelayed = !desk.wasRelayed;
                (desk.wasRelayed ? venue.movesOntoRelay : venue.movesOffRelay).incrementAndGet();
            }
            napNs = Math.min(napNs, desk.connection.patienceNs());
        }
        if (work == 0) {
            network.await(Math.max(napNs, MIN_NAP_NS));
        }
        return accepted;
    }

    /** Waits for the outstanding answers, and then closes every connection. */
    @Override
    public void close() {
        long endNs = System.nanoTime() + 10 * Venue.TIMEOUT_NS;
        while (System.nanoTime() < endNs
                && desks.stream().flatMap(desk -> desk.senders.stream()).anyMatch(Sender::awaitsAnswer)) {
            cycle(false);
        }
        List.copyOf(desks).forEach(this::close);
    }

    /** A new session has all that is unanswered sent again, which is the one thing besides a new leader that does. */
    private Network notingWelcomes(int publisher) {
        Wire wire = new Wire(venue.cluster.settings().datagramBytes());
        return ForwardingNetwork.wrapping(network, socket -> new ForwardingSocket(socket) {
            @Override
            public int receive(Listener listener) {
                return super.receive((from, buffer, offset, length) -> {
                    if (wire.open(buffer, offset, length) == WelcomeDecoder.TEMPLATE_ID) {
                        diary.write(new Event.Welcomed(System.nanoTime(), publisher));
                    }
                    listener.onDatagram(from, buffer, offset, length);
                });
            }
        });
    }

    private int offerWhatIsDue(Desk desk, long nowNs) {
        int accepted = 0;
        desk.dueNs = Math.max(desk.dueNs, nowNs - MAX_BACKLOG_NS);
        while (desk.dueNs <= nowNs) {
            boolean taken =
                    desk.senders.get(random.nextInt(desk.senders.size())).offer();
            accepted += taken ? 1 : 0;
            desk.dueNs = (taken ? desk.dueNs : nowNs) + 1 + (long) (desk.gapNs * random.nextExponential());
        }
        return accepted;
    }

    private void close(Desk desk) {
        desk.connection.close();
        desk.senders.forEach(Sender::onClosed);
        desks.remove(desk);
    }
}
