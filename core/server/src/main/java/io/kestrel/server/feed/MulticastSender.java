package io.kestrel.server.feed;

import io.kestrel.log.CommitTimes;
import io.kestrel.log.Counter;
import io.kestrel.server.link.TrafficClass;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.Secret;
import io.kestrel.transport.SendWindow;
import io.kestrel.transport.SessionKey;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.GroupHeardDecoder;
import io.kestrel.transport.wire.GroupInvitationEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongHashSet;

/**
 * Sends a node's relays one copy of the live stream, by multicast. Each relay keeps its ordinary session. A multicast datagram counts as
 * sent in the session of every member that hears the group, is at that position, and has room for it. Any other member is served by unicast
 * until it is level again, so the group goes at the pace of its fastest member. It belongs to the node's first feed.
 */
final class MulticastSender {
    /** A beacon has no bytes of the stream. It has the full size, so that hearing it shows that the path carries the stream too. */
    private static final long BEACON_POSITION = -1;

    /** Half of the usual time between offers. A member also asks for one after each lull, and needs no new invitation then if it hears the group. */
    private static final long INVITATION_GAP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long NO_PROGRESS_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long LOSS_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long EXCLUSION_NS = TimeUnit.SECONDS.toNanos(1);

    /** A relay's session, as the group sees it. */
    static final class Member {
        private final SubscriberSession reader;
        private final SendWindow window;

        /** The ID of the key under which it has lately heard a beacon, or 0. */
        private long heardKeyId;
        /** The present key, encrypted for this member; null until it has been invited under that key. */
        private byte[] wrappedKey;

        private long invitationDueNs;
        private long acknowledged;
        private long progressedNs;

        // The present period of losses, which starts with a NAK.
        private long lossesSinceNs;
        private long lossesFrom;
        private long lostBytes;
        private int naks;

        private long excludedUntilNs = Long.MIN_VALUE;

        private Member(SubscriberSession reader, SendWindow window) {
            this.reader = reader;
            this.window = window;
        }
    }

    private final Feed feed;
    private final Wire wire;
    private final Key nodeKey;
    private final long address;
    private final RandomGenerator random;
    private final List<Member> members = new ArrayList<>();
    /** The relays' keys that have been given the present group key, including those whose sessions have ended. */
    private final LongHashSet invitedKeyIds = new LongHashSet();

    private final CommonLosses losses;
    private final GroupInvitationEncoder invitation = new GroupInvitationEncoder();
    private final GroupHeardDecoder heard = new GroupHeardDecoder();

    private Secret key;
    private SessionKey groupKey;
    private long keyId;
    private long history;
    private long streamId;
    private long sent;
    private long nowNs;

    MulticastSender(Feed feed, Key nodeKey, long address, RandomGenerator random, long nowNs) {
        this.feed = feed;
        this.wire = feed.wire;
        this.nodeKey = nodeKey;
        this.address = address;
        this.random = random;
        this.losses = new CommonLosses(nowNs);
        renewKey();
    }

    Member add(SubscriberSession reader, SendWindow window) {
        members.add(new Member(reader, window));
        return members.getLast();
    }

    void remove(Member member) {
        members.remove(member);
    }

    boolean hasMembers() {
        return !members.isEmpty();
    }

    /** How far to send to that member by unicast. The group sends what follows. */
    long unicastEnd(Member member, long commit) {
        return listens(member) ? Math.min(commit, sent) : commit;
    }

    /** Follows an offer, and echoes the same time. */
    void invite(Member member, long echoNs) {
        SubscriberSession reader = member.reader;
        renewKeyIfOutdated();
        if (!reader.takesWholeStreamOf(history)
                || !feed.revocationGuard.isOver()
                || feed.subscriberSessions.isRevoked(reader.session.grant())) {
            return;
        }
        if (member.heardKeyId == keyId && feed.nowNs < member.invitationDueNs) {
            return;
        }
        member.invitationDueNs = feed.nowNs + INVITATION_GAP_NS;
        if (member.wrappedKey == null) {
            member.wrappedKey = nodeKey.issue(reader.session.grant()).wrapGroupKey(key);
            invitedKeyIds.add(reader.session.grant().keyId());
        }
        wire.begin(invitation)
                .session(reader.session.id())
                .flow(reader.sender.flow())
                .group(address)
                .keyId(keyId)
                .nextNumber(groupKey.nextNumber())
                .echoNs(echoNs);
        wire.out().putBytes(wire.extend(Secret.WRAPPED_BYTES), member.wrappedKey);
        reader.session.send(wire, feed.socket);
    }

    /** Takes the open datagram, and returns false if it is malformed. */
    boolean onHeard(Member member) {
        boolean isWhole = wire.read(heard);
        member.heardKeyId = isWhole ? heard.keyId() : 0;
        return isWhole;
    }

    /** The member's demand has been applied to its window, and its gaps are next in the wire. This takes them all. */
    void onDemand(Member member, long atNs) {
        nowNs = atNs;
        SendWindow window = member.window;
        if (window.acknowledged() != member.acknowledged) {
            member.acknowledged = window.acknowledged();
            member.progressedNs = nowNs;
        }
        excludeIfMostIsLost(member);
        while (wire.restBytes() >= ReceiveWindow.GAP_BYTES) {
            long from = wire.in().getLong(wire.restOffset());
            long to = wire.in().getLong(wire.restOffset() + Long.BYTES);
            member.lostBytes += to - from;
            // A member that trails hears the group too, and takes the unicast that is on its way for a gap.
            boolean isOnItsWay = to > window.sent() && nowNs - member.progressedNs < NO_PROGRESS_NS;
            if (isOnItsWay || (listens(member) && repairsToGroup(member, from, to))) {
                wire.skip(ReceiveWindow.GAP_BYTES);
            } else {
                window.onGaps(wire, 1);
            }
        }
    }

    /** Returns how many bytes went. */
    int takeTurn(long commit, long atNs) {
        nowNs = atNs;
        renewKeyIfOutdated();
        // Members that have held the group up until it was lapped must read the archive, each for itself.
        sent = sent < feed.terms.floor() ? commit : sent;
        if (commit <= sent) {
            return 0;
        }
        int wantedBytes = 0;
        long furthest = -1;
        for (int i = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (listens(member) && member.window.sent() <= commit) {
                furthest = Math.max(furthest, member.window.sent());
                wantedBytes = Math.max(wantedBytes, member.window.sent() == sent ? member.window.sendable(commit) : 0);
            }
        }
        if (wantedBytes == 0) {
            // The group waits only for members that are level with it, and only if none is further on.
            sent = furthest < sent ? commit : furthest;
            return 0;
        }
        wantedBytes = Math.min(wantedBytes, SubscriberSession.TURN_BYTES);
        int allowedBytes = Math.min(wantedBytes, feed.link.available(TrafficClass.LIVE, nowNs));
        int bytes = send(sent, sent + allowedBytes);
        feed.socket.flush();
        feed.link.onServed(TrafficClass.LIVE, bytes, allowedBytes < wantedBytes, nowNs);
        for (int i = 0; i < members.size(); i++) {
            if (listens(members.get(i))) {
                members.get(i).window.onSentOtherwise(sent, bytes);
            }
        }
        sent += bytes;
        losses.onSent(bytes);
        return bytes;
    }

    /** For each of the feed's sweeps. */
    void sweep() {
        renewKeyIfOutdated();
        // A node that has lost its standing has withdrawn the stream, and must not draw relays to the group.
        if (hasMembers() && !invitedKeyIds.isEmpty() && feed.terms.commit() > 0) {
            wire.begin(feed.supply).session(keyId).position(BEACON_POSITION);
            int paddingBytes = wire.roomWithin(feed.usualDatagramBytes);
            wire.out().setMemory(wire.extend(paddingBytes), paddingBytes, (byte) 0);
            wire.send(feed.socket, address, groupKey);
            feed.socket.flush();
        }
    }

    /** Repairs are for a few gaps. A member that loses much of the group's stream gets on faster if all of it is sent by unicast. */
    private void excludeIfMostIsLost(Member member) {
        if (member.naks > 0 && nowNs - member.lossesSinceNs >= LOSS_PERIOD_NS) {
            if (member.naks > 1 && member.lostBytes > (sent - member.lossesFrom) / 2) {
                member.excludedUntilNs = nowNs + EXCLUSION_NS;
                member.window.goBack();
            }
            member.naks = 0;
        }
        boolean isNak = wire.restBytes() > 0 && listens(member) && member.window.sent() == sent;
        if (isNak && member.naks++ == 0) {
            member.lossesSinceNs = nowNs;
            member.lossesFrom = member.acknowledged;
            member.lostBytes = 0;
        }
    }

    private boolean listens(Member member) {
        return nowNs >= member.excludedUntilNs
                && member.heardKeyId == keyId
                && member.reader.takesWholeStreamOf(history);
    }

    /** Returns whether the group has been sent that gap again, just now or a moment ago. */
    private boolean repairsToGroup(Member member, long from, long to) {
        if (from < feed.terms.floor() || from >= to || to > sent || to - from > SubscriberSession.TURN_BYTES) {
            return false;
        }
        return switch (losses.onNak(member.reader.session.id(), from, to, nowNs)) {
            case REPAIR_ALONE -> false;
            case JUST_REPAIRED -> true;
            case REPAIR_TO_ALL -> {
                int bytes = send(from, to);
                feed.link.onRepairedOutOfTurn(bytes);
                feed.counters.add(Counter.REPAIR_BYTES_SENT, bytes);
                yield bytes == to - from;
            }
        };
    }

    /** Returns how much of that committed range went. It is less than all if the bytes have left memory, or are of a new history. */
    private int send(long from, long to) {
        long position = from;
        while (position < to && feed.revocationGuard.isOver()) {
            CommitTimes.Sample committed = feed.commitTimes.covering(position);
            wire.begin(feed.supply).session(keyId).position(position).committedNs(committed.timeNs);
            int bytes =
                    (int) Math.min(wire.roomWithin(feed.usualDatagramBytes), Math.min(to, committed.end) - position);
            if (position + bytes > feed.terms.commit()
                    || !feed.terms.copy(position, wire.out(), wire.extend(bytes), bytes)
                    || isKeyOutdated()) {
                break;
            }
            wire.send(feed.socket, address, groupKey);
            position += bytes;
        }
        feed.counters.add(Counter.MULTICAST_BYTES_SENT, position - from);
        return (int) (position - from);
    }

    /** A key is for one history of one stream, so a datagram that is replayed can only repeat the right bytes. */
    private boolean isKeyOutdated() {
        return history != feed.terms.historyId() || streamId != feed.terms.streamId();
    }

    /** A turn calls this after the commit position was read, so a revoked relay has no key to anything that follows its revocation. */
    private void renewKeyIfOutdated() {
        boolean isKnownToRevoked = false;
        for (LongHashSet.LongIterator invited = invitedKeyIds.iterator(); invited.hasNext(); ) {
            isKnownToRevoked |= feed.subscriberSessions.isRevoked(invited.nextValue());
        }
        if (isKnownToRevoked || isKeyOutdated()) {
            renewKey();
        }
    }

    private void renewKey() {
        history = feed.terms.historyId();
        streamId = feed.terms.streamId();
        key = Secret.random(random);
        groupKey = SessionKey.ofGroupSender(wire, key);
        keyId = random.nextLong() | 1;
        sent = 0;
        invitedKeyIds.clear();
        members.forEach(member -> member.wrappedKey = null);
    }
}
