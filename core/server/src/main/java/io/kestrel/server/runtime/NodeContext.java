package io.kestrel.server.runtime;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.feed.Upstream;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.server.link.LinkScheduler;
import io.kestrel.server.link.MeteredSocket;
import io.kestrel.transport.Address;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.util.ArrayList;
import java.util.List;

/** What all the parts of one node share. */
public record NodeContext(
        Host host, Cluster cluster, Membership members, Key key, int id, Counters counters, LinkScheduler link) {
    public NodeContext(Host host, Cluster cluster, Key key, int id, Counters counters) {
        this(
                host,
                cluster,
                new Membership(cluster.size()),
                key,
                id,
                counters,
                new LinkScheduler(
                        cluster.settings().datagramBytes(),
                        cluster.settings().catchUpPriority(),
                        counters,
                        host.clock().nanoTime()));
    }

    /** A datagram to that node waited so long in queues. If the two share a host, none of them was the link's. */
    public void onQueueTo(int peer, long queueNs, long nowNs) {
        boolean isApart = Address.ip(cluster.peerAddress(peer)) != Address.ip(cluster.peerAddress(id));
        link.onPeerQueue(isApart ? queueNs : 0, nowNs);
    }

    /** A socket whose traffic counts against the link. */
    public Socket open(Network network, long address) {
        return new MeteredSocket(network.open(address), link);
    }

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
    public Upstream peerUpstream(Network network) {
        List<Long> feeds = new ArrayList<>(cluster.feeds(0, host.random()));
        feeds.remove(Long.valueOf(cluster.feedAddress(id)));
        return new Upstream(host, network, settings(), key, feeds, false);
    }
}
