package io.kestrel.client.os;

import io.kestrel.client.Cluster;
import io.kestrel.log.Budget;
import io.kestrel.log.os.BootClock;
import io.kestrel.log.os.HostMemory;
import io.kestrel.log.os.KernelTick;
import io.kestrel.transport.Address;
import io.kestrel.transport.Encryption;
import io.kestrel.transport.Host;
import io.kestrel.transport.Impairment;
import io.kestrel.transport.KnownMembers;
import io.kestrel.transport.Network;
import io.kestrel.transport.os.ForwardingNetwork;
import io.kestrel.transport.os.ImpairedNetwork;
import io.kestrel.transport.os.IsolationSwitch;
import io.kestrel.transport.os.Libcrypto;
import io.kestrel.transport.os.UdpNetwork;
import io.kestrel.transport.os.WorkerThread;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.concurrent.NanoClock;

/** This machine, as a {@link Host}. */
public final class Hosts {
    /** This process's, whichever clusters it talks to. */
    public static final Budget BUDGET = new Budget(Runtime.getRuntime().maxMemory());

    private static final long ANY_LOOPBACK_PORT = Address.of(0x7F000001, 0);

    private Hosts() {}

    public static Host of(Cluster cluster) {
        return of(cluster, List.of());
    }

    /** For a process that also talks to addresses from {@link HostNames} which the cluster file does not have. */
    public static Host of(Cluster cluster, List<Long> others) {
        return of(cluster, others, HostNames.SYSTEM);
    }

    static Host of(Cluster cluster, List<Long> others, HostNames names) {
        JvmFlags.require();
        SecureRandom random = new SecureRandom();
        NanoClock clock = System::nanoTime;
        Impairment impairment = cluster.settings().impairment();
        List<Long> peers =
                Stream.concat(addressesOf(cluster).stream(), others.stream()).toList();
        Supplier<Network> links =
                links(resolving(sockets(cluster, others), peers, names), impairment.isolationSwitch());
        Supplier<Network> networks = impairment.touchesDatagrams()
                ? () -> new ImpairedNetwork(links.get(), impairment, clock, random.nextLong())
                : links;
        return new Host(
                clock,
                new BootClock(),
                KernelTick::new,
                new WallClock(clock, InstantSource.system()),
                random,
                new HostMemory(sharedMemoryFolder(cluster)),
                networks,
                WorkerThread::start,
                names::current,
                text -> names.address(Endpoint.parse(text)),
                new KnownMembers(),
                new Encryption(Libcrypto::newCipher, random::nextLong),
                BUDGET);
    }

    /** Every address in that cluster's file. */
    public static List<Long> addressesOf(Cluster cluster) {
        return Stream.of(cluster.nodes(), cluster.addedAddresses(), cluster.relays())
                .flatMap(List::stream)
                .toList();
    }

    /** Where this host keeps that cluster's shared memory. */
    public static Path sharedMemoryFolder(Cluster cluster) {
        return Path.of(
                cluster.settings().sharedMemory(), "kestrel-" + HexFormat.of().toHexDigits(cluster.id()));
    }

    /** Nothing can be reached from another host unless the cluster file or the caller names one. */
    private static Supplier<Network> sockets(Cluster cluster, List<Long> others) {
        boolean local = Stream.of(cluster.nodes(), cluster.relays(), others)
                .flatMap(List::stream)
                .allMatch(Hosts::isLoopback);
        return local ? () -> onLoopback(new UdpNetwork()) : UdpNetwork::new;
    }

    static boolean isLoopback(long address) {
        return Address.ip(address) >>> 24 == 127;
    }

    /** With addresses alone, nothing is put in a datagram's way. */
    private static Supplier<Network> resolving(Supplier<Network> sockets, List<Long> peers, HostNames names) {
        if (peers.stream().noneMatch(Address::isNamed)) {
            return sockets;
        }
        return () -> {
            Network network = sockets.get();
            return new ForwardingNetwork(
                    network,
                    address -> new ResolvingSocket(
                            network.open(Address.isNamed(address) ? names.require(address) : address), names));
        };
    }

    private static Network onLoopback(Network network) {
        return new ForwardingNetwork(network, address -> network.open(address == 0 ? ANY_LOOPBACK_PORT : address));
    }

    private static Supplier<Network> links(Supplier<Network> sockets, String switchFile) {
        if (switchFile.isEmpty()) {
            return sockets;
        }
        IsolationSwitch isolation = IsolationSwitch.watch(Path.of(switchFile));
        return () -> isolation.guard(sockets.get());
    }
}
