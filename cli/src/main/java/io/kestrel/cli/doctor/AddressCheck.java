package io.kestrel.cli.doctor;

import io.kestrel.cli.cluster.Diagnosis;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.Endpoint;
import io.kestrel.transport.Address;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Finds addresses at which a server could start, but could never be reached by the rest of its cluster.
 *
 * @param nodes the nodes' addresses, as this host resolves them
 * @param isOwn whether an address is one of this host's
 */
public record AddressCheck(List<Long> nodes, LongPredicate isOwn) {
    private static final String CHECK = "addresses";

    /** The first byte of the lowest multicast address. Reserved addresses and the broadcast address lie above. */
    private static final int FIRST_MULTICAST = 224;

    public static AddressCheck onThisHost(List<Long> nodes) {
        return new AddressCheck(nodes, AddressCheck::canBind);
    }

    Diagnosis ofAllNodes() {
        for (int id = 0; id < nodes.size(); id++) {
            Diagnosis diagnosis = ofNode(id);
            if (diagnosis.level() != Diagnosis.Level.OK) {
                return diagnosis;
            }
        }
        long own = nodes.stream().filter(isOwn::test).count();
        return own > 0
                ? Diagnosis.ok(CHECK, "this host has " + own + " of the " + nodes.size() + " nodes' addresses")
                : Diagnosis.warn(
                        CHECK,
                        "this host has no node's address",
                        "to run a node here, bring its address up or correct the cluster file");
    }

    Diagnosis ofNode(int id) {
        return ofNode(id, nodes.get(id));
    }

    public Diagnosis ofNode(int id, long address) {
        if (!Address.isResolved(address)) {
            return Diagnosis.warn(
                    CHECK, "the name of node " + id + " has no IPv4 address", "add it to DNS or /etc/hosts");
        }
        Diagnosis alone = of("node " + id, address);
        for (int other = 0; other < nodes.size() && alone.level() == Diagnosis.Level.OK; other++) {
            if (other != id && sharePorts(address, nodes.get(other))) {
                return Diagnosis.warn(
                        CHECK,
                        "nodes " + id + " and " + other + " would share ports at " + Address.host(address),
                        "correct the name that is out of date, or leave each node " + Cluster.PORTS + " ports");
            }
        }
        return alone;
    }

    /** A relay for its own host alone may listen on loopback, if it asks for that in so many words. */
    public Diagnosis ofRelay(Endpoint listen, long address) {
        boolean meansLoopback =
                isLoopback(address) && (listen.isLiteral() || listen.host().equals("localhost"));
        return meansLoopback ? Diagnosis.ok(CHECK, "the relay serves this host") : of("the relay " + listen, address);
    }

    private Diagnosis of(String server, long address) {
        String seen = server + " is at " + Address.host(address);
        if (Address.ip(address) >>> 24 >= FIRST_MULTICAST) {
            return Diagnosis.fail(
                    CHECK,
                    seen + ", which is not the address of one host",
                    "write the address at which others reach its host");
        }
        if (isLoopback(address) && nodes.stream().anyMatch(this::isOnAnotherHost)) {
            return Diagnosis.fail(
                    CHECK,
                    seen + ", a loopback address that the cluster's other hosts cannot reach",
                    "give its name the host's real address in /etc/hosts, or write that address instead");
        }
        return Diagnosis.ok(CHECK, seen);
    }

    private boolean isOnAnotherHost(long address) {
        return Address.isResolved(address) && !isLoopback(address) && !isOwn.test(address);
    }

    private static boolean sharePorts(long one, long other) {
        return Address.ip(one) == Address.ip(other)
                && Math.abs(Address.port(one) - Address.port(other)) < Cluster.PORTS;
    }

    private static boolean isLoopback(long address) {
        return InetAddress.ofLiteral(Address.host(address)).isLoopbackAddress();
    }

    private static boolean canBind(long address) {
        try (DatagramSocket socket = new DatagramSocket(0, InetAddress.ofLiteral(Address.host(address)))) {
            return socket.isBound();
        } catch (SocketException _) {
            return false;
        }
    }
}
