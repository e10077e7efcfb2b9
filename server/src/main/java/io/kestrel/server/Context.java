package io.kestrel.server;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.Upstream;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.List;

/** What all the parts of one node share. */
public record Context(Host host, Cluster cluster, Key key, int id, Counters counters) {
    public Settings settings() {
        return cluster.settings();
    }

    public Geometry geometry() {
        return cluster.settings().geometry();
    }

    public long nowNs() {
        return host.clock().nanoTime();
    }

    /** Reads the committed stream from the other nodes. */
    Upstream peerUpstream(Network network) {
        List<Long> feeds = new ArrayList<>(cluster.feeds(0, host.random()));
        feeds.remove(Long.valueOf(cluster.feedAddress(id)));
        return new Upstream(host, network, settings(), key, feeds, false);
    }
}
