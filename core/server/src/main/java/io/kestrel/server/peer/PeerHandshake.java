package io.kestrel.server.peer;

import io.kestrel.client.Cluster;
import io.kestrel.client.Setting;
import io.kestrel.client.Settings;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.consensus.Membership;
import io.kestrel.log.MemberList;
import io.kestrel.log.StreamId;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Address;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.GreetingDecoder;
import io.kestrel.transport.wire.GreetingEncoder;
import io.kestrel.transport.wire.MembersDecoder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges {@link PeerChallenges} with the peers, by a three-way handshake that is repeated before they expire. The first step proves
 * nothing, so it is only answered. Each later step echoes the challenge of the step before, and is believed if that is current.
 *
 * <p>Greetings are under a key that all the cluster's nodes share, and say what the sender's cluster file holds. So they are also
 * how nodes learn that their files differ. All other datagrams are under keys that depend on the list of founders and on {@code
 * segment}, so nodes that differ in either cannot work together.
 *
 * <p>A greeting also shows which list of members its sender knows, and is answered with any later one. So a node that has been away
 * learns of a leader that is new to it, and one that has been removed learns that.
 */
public final class PeerHandshake {
    private static final Logger LOG = LoggerFactory.getLogger(PeerHandshake.class);
    private static final long MIN_RENEWAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int TRIES_PER_TICK = 4;
    private static final long COMPLAINT_GAP_NS = TimeUnit.SECONDS.toNanos(10);

    private static final byte ASK = 0;
    private static final byte ANSWER = 1;
    private static final byte CONFIRM = 2;

    private final NodeContext node;
    private final PeerChannel peers;
    private final PeerChallenges challenges;
    private final Listener listener;
    private final LongSupplier streamId;
    private final MemberGossip gossip;
    private final SharedKey key;
    private final long members;
    private final SettingDigests digests;
    private final long retryNs;
    private final long renewalNs;
    private final long lifeNs;
    private final GreetingEncoder out = new GreetingEncoder();
    private final GreetingDecoder in = new GreetingDecoder();

    private final long[] askDueNs;
    /** By peer, when the last greeting that was believed came, and the challenge that it echoed. */
    private final long[] heardNs;

    private final long[] heardEchoes;
    private long complaintDueNs = Long.MIN_VALUE;

    /** Hears in which settings each peer differs from this node. */
    public interface Listener {
        /** Takes a bit for the tag of each setting that differs, and returns whether that is a change. */
        boolean onDifferences(int peer, long bits);
    }

    public PeerHandshake(
            NodeContext node, PeerChannel peers, Listener listener, LongSupplier streamId, MemberGossip gossip) {
        this.gossip = gossip;
        this.streamId = streamId;
        long tickNs = node.settings().backgroundTickNs();
        this.node = node;
        this.peers = peers;
        this.challenges = peers.challenges;
        this.listener = listener;
        this.key = node.key()
                .roots()
                .sharedKey(root -> root.derive("greetings", node.cluster().id()));
        this.members = node.cluster().membersChecksum();
        this.digests = new SettingDigests(node.settings());
        this.retryNs = tickNs / TRIES_PER_TICK;
        this.renewalNs = renewalNs(node.settings());
        this.lifeNs = PeerChallenges.lifeNs(tickNs);
        this.askDueNs = new long[Membership.SLOTS];
        this.heardNs = new long[askDueNs.length];
        this.heardEchoes = new long[askDueNs.length];
        Arrays.fill(askDueNs, Long.MIN_VALUE);
        Arrays.fill(heardNs, node.nowNs());
        Arrays.fill(heardEchoes, challenges.issue(node.nowNs() - lifeNs));
    }

    /** How often a node greets each of its peers. */
    public static long renewalNs(Settings settings) {
        return Math.max(MIN_RENEWAL_NS, settings.backgroundTickNs());
    }

    public void poll(long nowNs) {
        for (int peer = 0; peer < askDueNs.length; peer++) {
            if (peer != node.slot() && node.members().isMember(peer) && nowNs >= askDueNs[peer]) {
                askDueNs[peer] = nowNs + retryNs;
                send(ASK, node.cluster().peerAddress(peer), challenges.of(peer), nowNs);
                if (nowNs - heardNs[peer] > lifeNs) {
                    listener.onDifferences(peer, 0);
                }
            }
        }
    }

    /** Takes the open datagram. Returns false if it is malformed or forged. */
    public boolean onDatagram(long from, long nowNs) {
        Wire wire = peers.wire;
        if (!wire.authenticate(key) || !wire.readTrailer() || !wire.read(in)) {
            return false;
        }
        int sender = node.members().slotOfId(in.sender());
        boolean hasSameFounders = in.members() == members;
        boolean isMember = hasSameFounders && sender >= 0;
        if (hasSameFounders && in.sender() == node.id()) {
            return false;
        }
        boolean isCurrent = challenges.isCurrent(wire.echo(), nowNs);
        long address = isMember ? node.cluster().peerAddress(sender) : from;
        if (in.step() == ASK) {
            send(ANSWER, address, in.challenge(), nowNs);
            if (isMember && !isCurrent) {
                // The peer may be a new process, and its confirmation may be lost.
                askDueNs[sender] = Math.min(askDueNs[sender], nowNs + retryNs);
            }
        } else if (isMember ? peers.isFresh(sender, nowNs) : isCurrent) {
            if (in.step() == ANSWER) {
                send(CONFIRM, address, in.challenge(), nowNs);
            }
            if (isMember) {
                onMember(sender, nowNs);
            }
            if (hasSameFounders) {
                tellMembers(address, nowNs);
            } else {
                onStranger(from, nowNs);
            }
        }
        return true;
    }

    /** Takes the open datagram, a list that answers this node's greeting. Returns false if it is malformed or forged. */
    public boolean onMembers(long nowNs) {
        Wire wire = peers.wire;
        MemberList list = wire.authenticate(key) && wire.readTrailer()
                ? MemberDirectory.readDatagram(wire, new MembersDecoder())
                : null;
        if (list != null && challenges.isCurrent(wire.echo(), nowNs)) {
            gossip.onList(list, (int) wire.session(), nowNs);
        }
        return list != null;
    }

    private void tellMembers(long address, long nowNs) {
        MemberList list = StreamId.differ(in.streamId(), streamId.getAsLong()) ? null : gossip.onGreeting(in, nowNs);
        if (list != null) {
            MemberDirectory.beginDatagram(peers.wire, node.id(), list);
            peers.wire.sendToPeer(peers.socket, address, key, in.challenge());
        }
    }

    private void onMember(int sender, long nowNs) {
        long echo = peers.wire.echo();
        if (echo - heardEchoes[sender] < 0) {
            return;
        }
        heardEchoes[sender] = echo;
        heardNs[sender] = nowNs;
        askDueNs[sender] = nowNs + renewalNs;
        if (StreamId.differ(in.streamId(), streamId.getAsLong())) {
            node.greetedBy().remove(in.sender());
            // Without the peer's challenge, nothing else that this node sends it is fresh. The peer does the same.
            if (mayComplain(nowNs)) {
                LOG.error(
                        "Refusing node {}: its folder is of stream {}, and this one of stream {}, as each `kestrel format` founds a new one;"
                                + " keep the unwanted stream's folder aside, and start that node on an empty one",
                        sender,
                        StreamId.toString(in.streamId()),
                        StreamId.toString(streamId.getAsLong()));
            }
            return;
        }
        node.greetedBy().add(in.sender());
        challenges.hold(sender, in.challenge(), peers.wire.commonVersion());

        long differences = digests.readDifferences(peers.wire);
        boolean isNews = listener.onDifferences(sender, differences);
        node.members().onUsableSlots(sender, Cluster.usableSlots(digests.peerLanes()));
        int segmentBytes = node.settings().segmentBytes();
        if (in.segmentBytes() != segmentBytes) {
            if (isNews || mayComplain(nowNs)) {
                LOG.error(
                        "Refusing node {}: its cluster file has segment = {}MiB, and this one {}MiB; give every node the"
                                + " size with which the cluster was founded, as it cannot change",
                        sender,
                        in.segmentBytes() >> 20,
                        segmentBytes >> 20);
            }
        } else if (isNews && differences != 0) {
            LOG.warn(
                    "Node {} has other settings than this one: {}; unless that is meant, give every node the same file",
                    sender,
                    Setting.names(Setting.fromBits(differences)));
        }
    }

    private void onStranger(long from, long nowNs) {
        if (mayComplain(nowNs)) {
            LOG.error(
                    "Refusing node {} at {}: its cluster file lists other members ({} of them, where this one lists {}), and two lists could"
                            + " each elect a leader; give every node the same list, with as many members as at first",
                    in.sender(),
                    Address.toString(from),
                    in.members() >>> Integer.SIZE,
                    node.cluster().members());
        }
    }

    private boolean mayComplain(long nowNs) {
        boolean may = nowNs >= complaintDueNs;
        complaintDueNs = may ? nowNs + COMPLAINT_GAP_NS : complaintDueNs;
        return may;
    }

    private void send(byte step, long address, long echo, long nowNs) {
        Wire wire = peers.wire;
        wire.begin(out)
                .sender(node.id())
                .segmentBytes(node.settings().segmentBytes())
                .members(members)
                .streamId(streamId.getAsLong())
                .challenge(challenges.issue(nowNs))
                .step(step);
        gossip.describeThisNode(out, nowNs);
        digests.appendTo(wire);
        wire.sendToPeer(peers.socket, address, key, echo);
    }
}
