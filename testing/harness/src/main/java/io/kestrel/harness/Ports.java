package io.kestrel.harness;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Free loopback ports in a row, which no other run on this host is given until this is closed: not before their nodes have
 * started, nor between a node's lives. The claim on each block of ports is a socket at another loopback address, so it is
 * in nobody's way and ends with the process.
 */
public final class Ports implements AutoCloseable {
    /** From the first port to before the second. */
    record Range(int lowest, int highest) {}

    private static final Path KERNEL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final Range USUAL = new Range(17_000, 32_000);
    private static final Range ALL = new Range(2_000, 65_000);
    private static final int LEAST_ROOM = 2_000;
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
        Range range = outside(kernelRange());
        for (int tries = 0; tries < TRIES; tries++) {
            Ports ports = claim(
                    BLOCK
                            * ThreadLocalRandom.current()
                                    .nextInt(Math.ceilDiv(range.lowest, BLOCK), (range.highest - count) / BLOCK),
                    count);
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

    /** The kernel may give any port of its range to a client's socket, and a node could then not start. */
    static Range outside(Range kernel) {
        return Stream.of(USUAL, new Range(kernel.highest, ALL.highest), new Range(ALL.lowest, kernel.lowest))
                .filter(range -> range.highest <= kernel.lowest || range.lowest >= kernel.highest)
                .filter(range -> range.highest - range.lowest >= LEAST_ROOM)
                .findFirst()
                .orElse(USUAL);
    }

    private static Range kernelRange() {
        try (BufferedReader file = Files.newBufferedReader(KERNEL_RANGE)) {
            String[] ends = file.readLine().trim().split("\\s+", 2);
            return new Range(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]) + 1);
        } catch (IOException _) {
            return new Range(USUAL.highest, ALL.highest);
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
