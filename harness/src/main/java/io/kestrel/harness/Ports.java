package io.kestrel.harness;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Free loopback ports in a row, which no other run on this host is given until this is closed: not before their nodes have
 * started, nor between a node's lives. The claim on each block of ports is a socket at another loopback address, so it is
 * in nobody's way and ends with the process.
 */
public final class Ports implements AutoCloseable {
    /** Below the range from which the kernel hands out ports. */
    private static final int LOWEST = 17_000;

    private static final int HIGHEST = 32_000;
    private static final int BLOCK = Cluster.PORTS;
    private static final int TRIES = 100;
    private static final String USED_AT = "127.0.0.1";
    private static final String CLAIMED_AT = "127.0.0.2";

    private final int first;
    private final List<DatagramSocket> claims = new ArrayList<>();

    private Ports(int first) {
        this.first = first;
    }

    public static Ports claim(int count) {
        for (int tries = 0; tries < TRIES; tries++) {
            Ports ports = claim(
                    BLOCK * ThreadLocalRandom.current().nextInt(LOWEST / BLOCK, (HIGHEST - count) / BLOCK), count);
            if (ports != null) {
                return ports;
            }
        }
        throw new KestrelException("There are not " + count + " free ports in a row; free some.");
    }

    /** Null if any of them is claimed or in use. */
    static Ports claim(int first, int count) {
        Ports ports = new Ports(first);
        try {
            for (int port = first; port < first + count; port += BLOCK) {
                ports.claims.add(new DatagramSocket(new InetSocketAddress(CLAIMED_AT, port)));
            }
            for (int port = first; port < first + count; port++) {
                InetSocketAddress address = new InetSocketAddress(USED_AT, port);
                new DatagramSocket(address).close();
                new ServerSocket(port, 1, address.getAddress()).close();
            }
            return ports;
        } catch (IOException _) {
            ports.close();
            return null;
        }
    }

    public int first() {
        return first;
    }

    /** {@code HOST:PORT} for a node or relay in each of those blocks. */
    public List<String> endpoints(int fromBlock, int toBlock) {
        return IntStream.range(fromBlock, toBlock)
                .mapToObj(block -> USED_AT + ":" + (first + block * BLOCK))
                .toList();
    }

    @Override
    public void close() {
        claims.forEach(DatagramSocket::close);
    }
}
