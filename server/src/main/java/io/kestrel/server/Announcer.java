package io.kestrel.server;

import io.kestrel.archive.Cut;
import io.kestrel.consensus.Admissions;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.transport.Address;
import io.kestrel.transport.Seal;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AnnouncementDecoder;
import io.kestrel.transport.wire.AnnouncementEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and receives {@link Announcement}s. All other datagrams between nodes are under a key that depends on the list
 * of members and on the history, so nodes that differ in either cannot work together. These are how they learn why.
 */
final class Announcer {
    private static final Logger LOG = LoggerFactory.getLogger(Announcer.class);
    private static final int TIMEOUTS_APART_WITH_LEADER = 8;
    private static final int TIMEOUTS_UNTIL_ABSENT = 20;
    private static final long COMPLAINT_GAP_NS = TimeUnit.SECONDS.toNanos(10);

    /** @param echo the nonce of this node that the sender had heard, which shows that this is no replay */
    private record Heard(Announcement announcement, long sentNs, long echo, long atNs) {}

    private final Context node;
    private final Peers peers;
    private final Seal seal;
    private final long members;
    private final long timeoutNs;
    private final Heard[] heard;
    private final AnnouncementEncoder out = new AnnouncementEncoder();
    private final AnnouncementDecoder in = new AnnouncementDecoder();

    private long sentNs = Long.MIN_VALUE;
    private long complaintDueNs = Long.MIN_VALUE;
    /** A node that is on no list of ours, and would otherwise never hear why it is ignored; or 0. */
    private long stranger;

    Announcer(Context node, Peers peers) {
        this.node = node;
        this.peers = peers;
        this.seal = new Seal(
                node.key().root().derive("announcements", node.cluster().id()));
        this.members = node.cluster().membersChecksum();
        this.timeoutNs = node.settings().electionTimeoutNs();
        this.heard = new Heard[node.cluster().size()];
    }

    boolean isDue(boolean hasLeader, long nowNs) {
        return sentNs <= nowNs - (hasLeader ? TIMEOUTS_APART_WITH_LEADER : 1) * timeoutNs;
    }

    void announceSoon() {
        sentNs = Long.MIN_VALUE;
    }

    void announce(Announcement own, long nowNs) {
        sentNs = nowNs;
        Wire wire = peers.wire;
        wire.begin(out)
                .sender(node.id())
                .lastEpoch(own.log().epoch())
                .members(members)
                .nonce(own.nonce())
                .timeNs(nowNs)
                .logEnd(own.log().position())
                .commit(own.commit().position())
                .commitEpoch(own.commit().epoch())
                .knownEnd(own.knownEnd())
                .cutAt(own.cut().position())
                .statedCommit(own.cut().statedCommit())
                .wallTimeNs(own.wallTimeNs())
                .disk((byte) own.disk().ordinal())
                .standing(Wire.flag(own.standing()))
                .hasLeader(Wire.flag(own.hasLeader()))
                .acceptsLoss(Wire.flag(own.acceptsLoss()))
                .fromStore(Wire.flag(own.founding().fromStore()));
        for (int peer = 0; peer < Admissions.MAX_NODES; peer++) {
            out.heard(peer, peer < heard.length && heard[peer] != null ? heard[peer].announcement.nonce() : 0);
            out.founders(peer, own.founding().founder(peer));
        }
        own.history().write(wire.out(), wire.extend(own.history().bytes()));
        for (int peer = 0; peer < heard.length; peer++) {
            if (peer != node.id()) {
                wire.send(peers.socket, node.cluster().peerAddress(peer), seal);
            }
        }
        if (stranger != 0) {
            wire.send(peers.socket, stranger, seal);
            stranger = 0;
        }
    }

    /** Takes the open datagram. Returns false if it is malformed or forged. */
    boolean onDatagram(long from, long nowNs) {
        Wire wire = peers.wire;
        if (!wire.read(in) || !wire.bears(seal)) {
            return false;
        }
        if (in.members() != members) {
            onOtherMembers(from, nowNs);
            return true;
        }
        int sender = in.sender();
        History history = History.read(wire.in(), wire.restOffset(), wire.restBytes());
        if (history == null || sender < 0 || sender >= heard.length || sender == node.id()) {
            return false;
        }
        Heard last = heard[sender];
        if (last == null || last.announcement.nonce() != in.nonce() || in.timeNs() > last.sentNs) {
            heard[sender] = new Heard(decode(history), in.timeNs(), in.heard(node.id()), nowNs);
        }
        return true;
    }

    /** The peers that have lately announced another history than that. */
    List<Announcement> ofOtherHistories(History own, long nowNs) {
        return Arrays.stream(heard)
                .filter(peer ->
                        isRecent(peer, nowNs) && peer.announcement.history().id() != own.id())
                .map(Heard::announcement)
                .toList();
    }

    /** Whether a peer has lately announced a leader in that history. */
    boolean hearsOfLeaderIn(History history, long nowNs) {
        return Arrays.stream(heard)
                .filter(peer -> isRecent(peer, nowNs))
                .anyMatch(peer -> peer.announcement.hasLeader()
                        && peer.announcement.history().id() == history.id());
    }

    /** This node, and the peers of its history that have lately echoed its nonce, by ID. */
    List<Announcement> present(Announcement own, long nowNs) {
        List<Announcement> present = new ArrayList<>();
        for (int id = 0; id < heard.length; id++) {
            Heard peer = heard[id];
            if (id == node.id()) {
                present.add(own);
            } else if (isRecent(peer, nowNs)
                    && peer.echo == own.nonce()
                    && peer.announcement.history().id() == own.history().id()) {
                present.add(peer.announcement);
            }
        }
        return present;
    }

    private boolean isRecent(Heard peer, long nowNs) {
        return peer != null && nowNs - peer.atNs < TIMEOUTS_UNTIL_ABSENT * timeoutNs;
    }

    private Announcement decode(History history) {
        List<Long> founders =
                IntStream.range(0, heard.length).mapToObj(in::founders).toList();
        return new Announcement(
                in.sender(),
                in.nonce(),
                new LogEnd(in.lastEpoch(), in.logEnd()),
                new LogEnd(in.commitEpoch(), in.commit()),
                in.knownEnd(),
                new Cut(in.cutAt(), in.statedCommit(), false),
                in.wallTimeNs(),
                DiskState.of(in.disk()),
                in.standing() != 0,
                in.hasLeader() != 0,
                in.acceptsLoss() != 0,
                history,
                new Announcement.Founding(founders, in.fromStore() != 0));
    }

    private void onOtherMembers(long from, long nowNs) {
        stranger = from;
        if (nowNs >= complaintDueNs) {
            complaintDueNs = nowNs + COMPLAINT_GAP_NS;
            LOG.error(
                    "Refusing node {} at {}: its cluster file lists other members ({} of them, where this one lists {}), and two lists could"
                            + " each elect a leader; give every node the same list, with as many members as at first",
                    in.sender(),
                    Address.toString(from),
                    in.members() >>> Integer.SIZE,
                    node.cluster().members());
        }
    }
}
