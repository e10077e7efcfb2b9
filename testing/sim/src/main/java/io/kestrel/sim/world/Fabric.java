package io.kestrel.sim.world;

import io.kestrel.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;

/** The hosts, and everything between their sockets. */
public final class Fabric {
    private static final int MAX_MACHINES = 128;
    /** Ethernet's, IP's and UDP's. */
    private static final int HEADER_BYTES = 42;

    private static final long LOOPBACK_NS = 5 * World.US;
    /** The range of the time that one kernel takes to close a dead process's socket, and the other to wake the watcher. */
    private static final long MIN_RESET_NS = 200 * World.US;

    private static final long MAX_RESET_NS = World.MS;
    private static final long MAX_STRAGGLE_NS = 2 * World.SECOND;

    private final World world;
    private final long latencyNs;
    private final List<Machine> machines = new ArrayList<>();
    private final Link[] links = new Link[MAX_MACHINES * MAX_MACHINES];
    private Predicate<Datagram> passesMulticast = _ -> true;
    private final Long2ObjectHashMap<List<SimSocket>> groups = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<List<SimSocket>> sockets = new Long2ObjectHashMap<>();
    private Weather weather = Weather.CALM;
    private Consumer<Datagram> tap = datagram -> {};
    Consumer<Datagram> readTap = datagram -> {};
    private int routeMtu;

    public Fabric(World world, long latencyNs) {
        this.world = world;
        this.latencyNs = latencyNs;
    }

    public Machine addMachine() {
        machines.add(new Machine(world, this, machines.size()));
        return machines.getLast();
    }

    public List<Machine> machines() {
        return machines;
    }

    /** Shows every datagram as it is sent. */
    public void tap(Consumer<Datagram> listener) {
        tap = listener;
    }

    /** Shows every datagram as a program takes it from its socket. */
    public void tapReads(Consumer<Datagram> listener) {
        readTap = listener;
    }

    public void setWeather(Weather newWeather) {
        weather = newWeather;
    }

    /** Cuts one direction. Cuts add up, and each needs its own {@link #mend}. */
    public void cut(Machine from, Machine to) {
        link(from.index, to.index).cuts++;
    }

    public void mend(Machine from, Machine to) {
        link(from.index, to.index).cuts--;
    }

    /** As a firewall would: nothing from that host reaches that port of another. */
    public void setBlocked(Machine from, long address, boolean isBlocked) {
        Link link = link(from.index, Machine.indexOf(address));
        if (isBlocked) {
            link.blocked.add(address);
        } else {
            link.blocked.remove(address);
        }
    }

    /** What every host's routes claim, whatever the paths carry; 0 for nothing. */
    public int routeMtu() {
        return routeMtu;
    }

    public void setRouteMtu(int mtu) {
        routeMtu = mtu;
    }

    /** As a path with a wrong MTU would: longer datagrams are lost in that direction. */
    public void narrow(Machine from, Machine to, int maxDatagramBytes) {
        link(from.index, to.index).maxDatagramBytes = maxDatagramBytes;
    }

    /** Adds that much to the round trip between two hosts. */
    public void lengthen(Machine one, Machine other, long roundTripNs) {
        link(one.index, other.index).delayNs = roundTripNs / 2;
        link(other.index, one.index).delayNs = roundTripNs / 2;
    }

    /** Loses that share of the datagrams between two hosts, in each direction. */
    public void makeLossy(Machine one, Machine other, double loss) {
        link(one.index, other.index).loss = loss;
        link(other.index, one.index).loss = loss;
    }

    /** A rate of 0 lifts the limit. */
    public void throttle(Machine from, Machine to, long bytesPerSecond, long queueBytes) {
        link(from.index, to.index).bytesPerSecond = bytesPerSecond;
        link(from.index, to.index).queueBytes = queueBytes;
    }

    /** Limits all that the host sends, as its own interface would. A rate of 0 lifts the limit. */
    public void throttle(Machine from, long bytesPerSecond, long queueBytes) {
        throttle(from, from, bytesPerSecond, queueBytes);
    }

    /** Each member's copy of a multicast datagram is lost unless it passes that test. */
    public void filterMulticast(Predicate<Datagram> passes) {
        passesMulticast = passes;
    }

    /** Hands a datagram to whoever has its address by then, whatever is cut. */
    public void deliver(Datagram datagram, long delayNs) {
        world.after(delayNs, () -> {
            List<SimSocket> bound = sockets.get(datagram.to());
            if (bound != null) {
                bound.get(Math.floorMod(Hashing.hash(datagram.from()), bound.size()))
                        .deliver(datagram);
            }
        });
    }

    /** Runs that once a TCP reset from one host has reached the other. The reset is sent once, so a cut or a loss swallows it. */
    public void sendReset(Machine from, Machine to, Runnable onArrival) {
        RandomStream random = world.stream("resets");
        if (link(from.index, to.index).cuts == 0 && !random.chance(weather.loss())) {
            world.after(latencyNs + jitterNs(random) + random.spread(MIN_RESET_NS, MAX_RESET_NS), onArrival);
        }
    }

    void bind(SimSocket socket) {
        List<SimSocket> bound = sockets.computeIfAbsent(socket.address(), (long _) -> new ArrayList<>());
        if (!bound.isEmpty() && !(socket.sharesPort && bound.getFirst().sharesPort)) {
            throw new UncheckedIOException(new IOException(Address.toString(socket.address()) + " is in use"));
        }
        bound.add(socket);
    }

    void join(long group, SimSocket socket) {
        groups.computeIfAbsent(group, (long _) -> new ArrayList<>()).add(socket);
    }

    void unbind(SimSocket socket) {
        groups.values().forEach(members -> members.remove(socket));
        List<SimSocket> bound = sockets.get(socket.address());
        bound.remove(socket);
        if (bound.isEmpty()) {
            sockets.remove(socket.address());
        }
    }

    void send(Datagram datagram) {
        byte[] bytes = datagram.onWire();
        // These bytes are in a tag over the whole datagram, whether or not a salt follows that.
        world.absorb(ByteBuffer.wrap(bytes).getLong(bytes.length - 2 * Long.BYTES) ^ datagram.to());
        tap.accept(datagram);
        int from = Machine.indexOf(datagram.from());
        // A host's link to itself stands for its interface, as what it sends to itself takes no link.
        LongSupplier ownWaitNs = () -> link(from, from).enqueue(bytes.length + HEADER_BYTES, world.nowNs());
        if (Address.isMulticast(datagram.to())) {
            long onceNs = ownWaitNs.getAsLong();
            for (SimSocket member : groups.getOrDefault(datagram.to(), List.of())) {
                Datagram copy = new Datagram(datagram.from(), member.address(), datagram.bytes(), bytes);
                if (passesMulticast.test(copy)) {
                    route(copy, from, () -> onceNs);
                }
            }
        } else {
            route(datagram, from, ownWaitNs);
        }
    }

    private void route(Datagram datagram, int from, LongSupplier ownWaitNs) {
        int to = Machine.indexOf(datagram.to());
        if (from == to) {
            deliver(datagram, LOOPBACK_NS);
        } else if (link(from, to).passes(datagram)) {
            long ownNs = ownWaitNs.getAsLong();
            long waitNs = ownNs < 0 ? ownNs : link(from, to).enqueue(datagram.bytes().length, world.nowNs() + ownNs);
            if (waitNs < 0) {
                world.mark(Mark.LINK_QUEUE_OVERFLOWED);
            } else if (link(from, to).losesNext()) {
                world.mark(Mark.DATAGRAM_LOST);
            } else {
                carry(link(from, to).random, datagram, ownNs + waitNs + latencyNs + link(from, to).delayNs);
            }
        }
    }

    private void carry(RandomStream random, Datagram datagram, long delayNs) {
        if (random.chance(weather.stragglers())) {
            world.mark(Mark.DATAGRAM_STRAGGLED);
            deliver(datagram, random.spread(World.MS, MAX_STRAGGLE_NS));
        }
        if (random.chance(weather.corruption())) {
            world.mark(Mark.DATAGRAM_CORRUPTED);
            deliver(corrupt(random, datagram), delayNs);
        } else if (random.chance(weather.loss())) {
            world.mark(Mark.DATAGRAM_LOST);
        } else {
            deliver(datagram, delayNs + jitterNs(random));
            if (random.chance(weather.duplication())) {
                world.mark(Mark.DATAGRAM_DUPLICATED);
                deliver(datagram, 2 * delayNs + jitterNs(random));
            }
        }
    }

    private long jitterNs(RandomStream random) {
        return weather.jitterNs() == 0 ? 0 : random.nextLong(weather.jitterNs());
    }

    private static Datagram corrupt(RandomStream random, Datagram datagram) {
        int length = datagram.bytes().length;
        byte[] bytes = Arrays.copyOf(datagram.onWire(), random.nextInt(4) == 0 ? 1 + random.nextInt(length) : length);
        int reach = random.nextBoolean() ? Math.min(64, bytes.length) : bytes.length;
        bytes[random.nextInt(reach)] ^= (byte) (1 << random.nextInt(8));
        return new Datagram(datagram.from(), datagram.to(), bytes);
    }

    private Link link(int from, int to) {
        int index = from * MAX_MACHINES + to;
        if (links[index] == null) {
            links[index] = new Link(world.stream("link " + from + " to " + to));
        }
        return links[index];
    }
}
