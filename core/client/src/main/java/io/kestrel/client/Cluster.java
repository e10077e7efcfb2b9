package io.kestrel.client;

import io.kestrel.transport.Address;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * What the cluster file says: who the members are, and their settings.
 *
 * @param nodes each node's first {@link Address}, by node id
 * @param relays addresses of the relays that subscribers should prefer
 * @param members each node's {@code HOST:PORT} as the file has it, which is the same wherever the file is read
 */
public record Cluster(long id, List<Long> nodes, List<Long> relays, Settings settings, List<String> members) {
    /** How many ports a node may use, from its own upward: peers (and metrics, over TCP), the feed, lanes, further feeds, the digest worker, replicators. */
    public static final int PORTS = 20;

    private static final int MAX_NODES = 5;

    private static final int MAX_FEEDS = 4;
    public static final int MAX_LANES = PORTS - 2 - MAX_FEEDS - MAX_NODES;

    public Cluster {
        nodes = List.copyOf(nodes);
        relays = List.copyOf(relays);
        members = List.copyOf(members);
    }

    /** For nodes that are named by their addresses. */
    public Cluster(long id, List<Long> nodes, List<Long> relays, Settings settings) {
        this(id, nodes, relays, settings, nodes.stream().map(Address::toString).toList());
    }

    /** A checksum of the list of members. Nodes work together only if theirs are equal. */
    public long membersChecksum() {
        CRC32C crc = new CRC32C();
        crc.update(String.join(",", members).getBytes(StandardCharsets.UTF_8));
        return (long) members.size() << Integer.SIZE | crc.getValue();
    }

    public int size() {
        return nodes.size();
    }

    public long peerAddress(int node) {
        return nodes.get(node);
    }

    public long feedAddress(int node) {
        return nodes.get(node) + 1;
    }

    /** {@link #feedAddress}, and then those to which it sends a crowd of readers on. There are no more than lanes. */
    public List<Long> feedAddresses(int node) {
        return IntStream.range(0, Math.min(MAX_FEEDS, settings.lanes()))
                .mapToObj(feed -> feed == 0 ? feedAddress(node) : laneAddress(node, MAX_LANES - 1) + feed)
                .toList();
    }

    public long laneAddress(int node, int lane) {
        return nodes.get(node) + 2 + lane;
    }

    /** Where a node answers for its archive. */
    public long notaryAddress(int node) {
        return nodes.get(node) + 1 + MAX_LANES + MAX_FEEDS;
    }

    /** Where a leader hears from that follower about the flow of its log. */
    public long replicatorAddress(int leader, int follower) {
        return nodes.get(leader) + PORTS - MAX_NODES + follower;
    }

    /** Some of the relays and then all the nodes, each in random order, so that readers spread themselves. */
    public List<Long> feeds(int maxRelays, RandomGenerator random) {
        List<Long> someRelays = new ArrayList<>(relays);
        List<Long> ofNodes = new ArrayList<>(
                IntStream.range(0, size()).mapToObj(this::feedAddress).toList());
        Collections.shuffle(someRelays, random);
        Collections.shuffle(ofNodes, random);
        List<Long> feeds = new ArrayList<>(someRelays.subList(0, Math.min(maxRelays, someRelays.size())));
        feeds.addAll(ofNodes);
        return feeds;
    }

    /** The name of the shared-memory region in which the source with that feed address keeps its term buffers. */
    public static String streamName(long feedAddress) {
        return Address.host(feedAddress) + "-" + Address.port(feedAddress) + ".stream";
    }

    /** The name of the region in which the feed with that address lends out strides. */
    public static String loansName(long feedAddress) {
        return Address.host(feedAddress) + "-" + Address.port(feedAddress) + ".loans";
    }

    /** The name of the inbox in which the lane with that address takes publishers' pipes. */
    public static String inboxName(long laneAddress) {
        return Address.host(laneAddress) + "-" + Address.port(laneAddress) + ".inbox";
    }

    public static String witnessName(int node) {
        return "node-" + node + ".witness";
    }
}
