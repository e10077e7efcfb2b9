package io.kestrel.client;

import io.kestrel.transport.Address;
import java.util.List;

/**
 * What the cluster file says: who the members are, and their settings.
 *
 * @param nodes each node's first {@link Address}, by node id
 * @param relays addresses of the relays that subscribers should prefer
 */
public record Cluster(long id, List<Long> nodes, List<Long> relays, Settings settings) {
    /** How many ports a node may use, from its own upward: peers (and metrics, over TCP), the feed, then lanes. */
    public static final int PORTS = 20;

    public static final int MAX_LANES = PORTS - 2;

    public Cluster {
        nodes = List.copyOf(nodes);
        relays = List.copyOf(relays);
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

    public long laneAddress(int node, int lane) {
        return nodes.get(node) + 2 + lane;
    }

    /** The name of the shared-memory region in which the source with that feed address keeps its term buffers. */
    public static String streamName(long feedAddress) {
        return Address.host(feedAddress) + "-" + Address.port(feedAddress) + ".stream";
    }

    public static String witnessName(int node) {
        return "node-" + node + ".witness";
    }
}
