package io.kestrel.server.disaster;

import io.kestrel.archive.LogBreak;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Membership;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replica.Founding;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.ArchiveStatus.Span;
import io.kestrel.server.retention.ExpiryChoice;
import io.kestrel.server.retention.HeldRanges;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AnnouncementDecoder;
import io.kestrel.transport.wire.AnnouncementEncoder;
import io.kestrel.transport.wire.ExpiryAnnouncementDecoder;
import io.kestrel.transport.wire.ExpiryAnnouncementEncoder;
import io.kestrel.transport.wire.RevocationsDecoder;
import io.kestrel.transport.wire.RevocationsEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Sends and receives {@link Announcement}s. The messages of elections and of replication are under a key that depends on the
 * history, so nodes of different histories cannot work together. These are how they learn why.
 */
final class Announcer {
    private static final int TICKS_APART_WITH_LEADER = 8;
    private static final int TICKS_UNTIL_ABSENT = 20;

    /** @param echo the nonce of this node that the sender had heard, which shows that it has heard this node as it is now */
    private record Heard(Announcement announcement, long sentNs, long echo, long atNs) {}

    /** It belongs to the announcements with that nonce and history. */
    private record ExpiryPart(long nonce, long history, UndoneOrder order, ExpiryChoice choice) {}

    private final NodeContext node;
    private final PeerChannel peers;
    private final long tickNs;
    private final Heard[] heard;
    private final ExpiryPart[] expiryParts = new ExpiryPart[Membership.SLOTS];
    private final AnnouncementEncoder out = new AnnouncementEncoder();
    private final AnnouncementDecoder in = new AnnouncementDecoder();

    private long sentNs = Long.MIN_VALUE;

    Announcer(NodeContext node, PeerChannel peers) {
        this.node = node;
        this.peers = peers;
        this.tickNs = node.settings().backgroundTickNs();
        this.heard = new Heard[Membership.SLOTS];
    }

    boolean isDue(boolean hasLeader, long nowNs) {
        return sentNs <= nowNs - (hasLeader ? TICKS_APART_WITH_LEADER : 1) * tickNs;
    }

    /** How long a peer may be silent and still count as present. */
    long absentAfterNs() {
        return TICKS_UNTIL_ABSENT * tickNs;
    }

    /** When the last announcement came from that peer, which must have sent one. */
    long heardNs(int slot) {
        return heard[slot].atNs;
    }

    void announceSoon() {
        sentNs = Long.MIN_VALUE;
    }

    /**
     * A peer counts an announcement only if that echoes its nonce, under which its log cannot grow. So an offer to accept a loss
     * holds only for the log that {@code mayFound} has passed.
     */
    void announce(Announcement own, Predicate<Announcement> mayFound, long nowNs) {
        sentNs = nowNs;
        boolean hasExpiryPart = (!own.hasLeader() && knowsOfAnOrder(own))
                || !own.founding().expiry().equals(ExpiryChoice.NONE);
        if (hasExpiryPart) {
            announceExpiry(own);
        }
        Wire wire = peers.wire;
        wire.begin(out)
                .sender(node.id())
                .lastEpoch(own.log().epoch())
                .nonce(own.nonce())
                .timeNs(nowNs)
                .logEnd(own.log().position())
                .commit(own.commit().position())
                .commitEpoch(own.commit().epoch())
                .knownEnd(own.knownEnd())
                .storedEnd(own.stored().position())
                .storedEpoch(own.stored().epoch())
                .cutAt(own.logBreak().position())
                .statedCommit(own.logBreak().statedCommit())
                .hasRemains(Wire.flag(own.logBreak().hasRemains()))
                .wallTimeNs(own.wallTimeNs())
                .disk((byte) own.disk().ordinal())
                .standing(Wire.flag(own.standing()))
                .hasLeader(Wire.flag(own.hasLeader()))
                .owesForkCheck(Wire.flag(own.owesForkCheck()))
                .highestHistory(own.highestHistory())
                .namedVoters((short) own.namedVoters())
                .streamId(own.streamId())
                .provenEnd(own.provenEnd())
                .hasExpiryPart(Wire.flag(hasExpiryPart))
                .fromStore(Wire.flag(own.founding().fromStore()));
        for (int peer = 0; peer < Membership.SLOTS; peer++) {
            out.founders(peer, own.founding().founder(peer));
        }
        own.history().write(wire.out(), wire.extend(own.history().bytes()));
        for (int peer = 0; peer < heard.length; peer++) {
            out.heard(heard[peer] == null ? 0 : heard[peer].announcement.nonce());
            out.acceptsLoss(
                    Wire.flag(own.acceptsLoss() && (heard[peer] == null || mayFound.test(heard[peer].announcement))));
            sendTo(peer);
        }
    }

    /** A node that knows of an order counts only peers that have echoed its nonce, and so have heard of that too. */
    private boolean knowsOfAnOrder(Announcement own) {
        return own.expiry().orderedEnd() > 0
                || Arrays.stream(expiryParts).anyMatch(part -> part != null && part.order.orderedEnd() > 0);
    }

    private void announceExpiry(Announcement own) {
        peers.wire
                .begin(new ExpiryAnnouncementEncoder())
                .sender(node.id())
                .nonce(own.nonce())
                .history(own.history().id())
                .orderedEnd(own.expiry().orderedEnd())
                .heldFrom(own.expiry().held().first().from())
                .heldEnd(own.expiry().held().first().end())
                .joinedFrom(own.expiry().held().joinedFrom())
                .answer((byte) own.expiry().answer().ordinal())
                .choicePosition(own.founding().expiry().position())
                .choiceKeeps(Wire.flag(own.founding().expiry().keeps()));
        for (int peer = 0; peer < heard.length; peer++) {
            sendTo(peer);
        }
    }

    /** As {@link #onDatagram}. */
    boolean onExpiryPart() {
        ExpiryAnnouncementDecoder part = new ExpiryAnnouncementDecoder();
        if (!peers.wire.read(part)) {
            return false;
        }
        // Release 0.3.0 tells of no gap.
        HeldRanges held = part.heldEnd() < 0
                ? HeldRanges.withoutGaps(part.heldFrom())
                : new HeldRanges(new Span(part.heldFrom(), part.heldEnd()), part.joinedFrom());
        expiryParts[MemberList.slotOf(part.sender())] = new ExpiryPart(
                part.nonce(),
                part.history(),
                new UndoneOrder(Math.max(0, part.orderedEnd()), held, StartMode.Expired.of(part.answer())),
                new ExpiryChoice(part.choicePosition(), part.choiceKeeps() > 0));
        return true;
    }

    private void sendTo(int peer) {
        if (peer != node.slot() && node.members().isMember(peer)) {
            peers.send(peer, node.cluster().peerAddress(peer), peers.announcementKey);
        }
    }

    /** Tells the peers of keys that are revoked, and that their logs may lack. */
    void announceRevoked(long[] keyIds) {
        Wire wire = peers.wire;
        for (int next = 0; next < keyIds.length; ) {
            wire.begin(new RevocationsEncoder()).sender(node.id()).epoch(0);
            int end = Math.min(
                    keyIds.length,
                    next
                            + (wire.roomWithin(wire.agreeOn(Wire.USUAL_DATAGRAM_BYTES)) - Wire.TRAILER_BYTES)
                                    / Long.BYTES);
            for (; next < end; next++) {
                wire.out().putLong(wire.extend(Long.BYTES), keyIds[next]);
            }
            for (int peer = 0; peer < heard.length; peer++) {
                sendTo(peer);
            }
        }
    }

    /** The keys in the open datagram, which is a peer's and fresh. */
    long[] readRevoked() {
        Wire wire = peers.wire;
        long[] keyIds = new long[wire.read(new RevocationsDecoder()) ? wire.restBytes() / Long.BYTES : 0];
        Arrays.setAll(keyIds, i -> wire.in().getLong(wire.restOffset() + i * Long.BYTES));
        return keyIds;
    }

    /** Takes the open datagram, which is a peer's and fresh. Returns false if it is malformed. */
    boolean onDatagram(long nowNs) {
        Wire wire = peers.wire;
        History history = wire.read(in) ? History.read(wire.in(), wire.restOffset(), wire.restBytes()) : null;
        if (history == null) {
            return false;
        }
        int sender = MemberList.slotOf(in.sender());
        Heard last = heard[sender];
        ExpiryPart part = in.hasExpiryPart() > 0
                ? expiryParts[sender]
                : new ExpiryPart(in.nonce(), history.id(), UndoneOrder.NONE, ExpiryChoice.NONE);
        boolean isWhole = part != null && part.nonce == in.nonce() && part.history == history.id();
        if (isWhole && (last == null || last.announcement.nonce() != in.nonce() || in.timeNs() > last.sentNs)) {
            heard[sender] = new Heard(decode(history, part), in.timeNs(), in.heard(), nowNs);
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

    int inStanding(History history, long nowNs) {
        int bits = 0;
        for (int id = 0; id < heard.length; id++) {
            Heard peer = heard[id];
            if (isRecent(peer, nowNs)
                    && peer.announcement.standing()
                    && peer.announcement.history().id() == history.id()) {
                bits |= 1 << id;
            }
        }
        return bits;
    }

    /** This node, and the peers of its history that have lately echoed its nonce, by ID. */
    List<Announcement> present(Announcement own, long nowNs) {
        List<Announcement> present = new ArrayList<>();
        for (int id = 0; id < heard.length; id++) {
            Heard peer = heard[id];
            if (id == node.slot()) {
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
        return peer != null
                && node.members().slotOfId(peer.announcement.node()) >= 0
                && nowNs - peer.atNs < absentAfterNs();
    }

    private Announcement decode(History history, ExpiryPart part) {
        List<Long> founders =
                IntStream.range(0, heard.length).mapToObj(in::founders).toList();
        return new Announcement(
                in.sender(),
                in.nonce(),
                new LogEnd(in.lastEpoch(), in.logEnd()),
                new LogEnd(in.commitEpoch(), in.commit()),
                in.knownEnd(),
                new LogBreak(in.cutAt(), in.statedCommit(), false, in.hasRemains() != 0),
                in.wallTimeNs(),
                DiskState.of(in.disk()),
                in.standing() != 0,
                in.hasLeader() != 0,
                in.acceptsLoss() != 0,
                history,
                new Founding(founders, in.fromStore() != 0, null, part.choice),
                new LogEnd(in.storedEpoch(), in.storedEnd()),
                in.owesForkCheck() != 0,
                in.highestHistory(),
                in.namedVoters(),
                in.streamId(),
                in.provenEnd(),
                part.order);
    }
}
