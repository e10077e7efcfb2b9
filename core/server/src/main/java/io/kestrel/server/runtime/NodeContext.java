package io.kestrel.server.runtime;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.MemberList;
import io.kestrel.server.link.LinkScheduler;
import io.kestrel.server.link.MeteredSocket;
import io.kestrel.transport.Address;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What all the parts of one node share.
 *
 * @param id the name by which people and datagrams know this node; arrays by node go by its {@link #slot}
 * @param greetedBy the IDs of the members whose last greeting showed this node's founders, and no other stream. Whoever else answers
 *     at a member's address may be of the cluster from which this node's log was restored
 */
public record NodeContext(
        Host host,
        MemberDirectory directory,
        Membership members,
        Key key,
        int id,
        Counters counters,
        LinkScheduler link,
        OutdatedClients outdatedClients,
        ProvenCommit provenCommit,
        Set<Integer> greetedBy) {
    public NodeContext(Host host, Cluster cluster, Key key, int id, Counters counters) {
        this(
                host,
                new MemberDirectory(host, cluster),
                new Membership(cluster.memberList()),
                key,
                id,
                counters,
                new LinkScheduler(
                        cluster.settings().datagramBytes(),
                        cluster.settings().catchUpPriority(),
                        counters,
                        host.clock().nanoTime()),
                new OutdatedClients(key),
                new ProvenCommit(),
                ConcurrentHashMap.newKeySet());
    }

    /** With the members as they are now. */
    public Cluster cluster() {
        return directory.cluster();
    }

    /** That of a node with this one's founders. */
    public Identity identity(long stream, long history) {
        return new Identity(cluster().membersChecksum(), stream, history);
    }

    public int slot() {
        return MemberList.slotOf(id);
    }

    public boolean isVoter() {
        return members.isVoter(slot());
    }

    /** A datagram to that node waited so long in queues. If the two share a host, none of them was the link's. Nor does the path to a standby count, which may be long and narrow. */
    public void onQueueTo(int peer, long queueNs, long nowNs) {
        if (members.isVoter(peer) && isVoter()) {
            boolean isApart = Address.ip(cluster().peerAddress(peer))
                    != Address.ip(cluster().peerAddress(id));
            link.onPeerQueue(isApart ? queueNs : 0, nowNs);
        }
    }

    /** A socket whose traffic counts against the link. */
    public Socket open(Network network, long address) {
        return new MeteredSocket(network.open(address), link);
    }

    public Settings settings() {
        return cluster().settings();
    }

    public Geometry geometry() {
        return cluster().settings().geometry();
    }

    public long nowNs() {
        return host.clock().nanoTime();
    }

    /** Reads the committed stream from the other members. A standby may be far away, so it is used only while no voter will do. */
    public Upstream peerUpstream(Network network) {
        List<Long> standbys = cluster().memberList().standbyIds().stream()
                .map(cluster()::feedAddress)
                .toList();
        List<Long> feeds = new ArrayList<>(cluster().feeds(0, host.random()));
        feeds.addAll(standbys);
        feeds.remove(Long.valueOf(cluster().feedAddress(id)));
        Upstream upstream = new Upstream(host, network, settings(), key, feeds, false);
        upstream.useAsLastResort(standbys);
        if (!isVoter()) {
            upstream.markAsStandby();
        }
        return upstream;
    }
}
