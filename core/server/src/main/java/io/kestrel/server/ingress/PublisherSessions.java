package io.kestrel.server.ingress;

import io.kestrel.client.Cluster;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Counter;
import io.kestrel.log.Memory;
import io.kestrel.server.ingress.LaneDirectory.Gateway;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.SessionCounts;
import io.kestrel.transport.Acceptor;
import io.kestrel.transport.Acceptor.Vacancy;
import io.kestrel.transport.Address;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.PresencePace;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Request;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Session;
import io.kestrel.transport.TextWords;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A lane's sessions: who is let in, with what memory, and who is let go. */
final class PublisherSessions implements Acceptor.Sessions {
    private static final Logger LOG = LoggerFactory.getLogger(PublisherSessions.class);
    /** Four missed keep-alives. Gateways that crash and come back must not be locked out by their own remains. */
    private static final long CROWDED_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** By slot; null where a slot is free. */
    final List<PublisherSession> slots = new ArrayList<>();

    final List<PublisherSession> inMemory = new ArrayList<>();

    private final NodeContext node;
    private final Lane lane;
    private final ReplicatedState replicatedState;
    /** Null if it could not be made. */
    private final Memory.Inbox inbox;

    private final int windowBytes;
    private final int laneIndex;
    private final LaneDirectory directory;
    private final Long2ObjectHashMap<PublisherSession> byId = new Long2ObjectHashMap<>();
    private final DepartedSessions departed;
    final SessionCounts counts = new SessionCounts();
    private final Queue<UnsafeBuffer> spareRings = new ArrayDeque<>();
    private final WideWindows wideWindows;

    /** Closed sessions whose requests the sequencer has yet to take or drop. */
    private final List<PublisherSession> draining = new ArrayList<>();

    /** The sessions that have one of the {@link LaneDirectory#KEPT_PLACES}. */
    private final List<PublisherSession> inKeptPlaces = new ArrayList<>();

    /** No session was last heard before this. */
    private long oldestHeardNs;

    private long sweptNs;
    private String loggedTrouble;

    PublisherSessions(
            NodeContext node, Lane lane, int laneIndex, LaneDirectory directory, ReplicatedState replicatedState) {
        long address = node.cluster().laneAddress(node.id(), laneIndex);
        this.node = node;
        this.lane = lane;
        this.replicatedState = replicatedState;
        this.inbox = openInbox(node.host().memory(), address, node.settings().sessionWindowBytes());
        this.windowBytes = node.settings().sessionWindowBytes();
        this.wideWindows = new WideWindows(node.host().memory(), windowBytes);
        this.laneIndex = laneIndex;
        this.directory = directory;
        this.departed =
                new DepartedSessions(directory.placesPerLane, node.settings().gatewayTimeoutNs());
        this.oldestHeardNs = node.nowNs();
        this.sweptNs = oldestHeardNs;
        publishRoom();
    }

    PublisherSession get(long id) {
        return byId.get(id);
    }

    /** The last session of that ID to have ended lately; null if there is none, or its key is revoked. */
    PublisherSession departed(long id) {
        PublisherSession ended = departed.get(id);
        return ended == null || replicatedState.isRevoked(ended.keyId()) ? null : ended;
    }

    @Override
    public Rejection screen(Grant grant) {
        if (!grant.mayPublish() && grant.role() != Grant.Role.FORWARD) {
            return Rejection.BAD_KEY;
        }
        return replicatedState.isRevoked(grant.keyId())
                ? Rejection.ofRevokedKey(replicatedState.isRevokedForGood(grant.keyId()))
                : null;
    }

    /** A relay stays with the lane that it has asked, since its gateways' sessions are there. */
    @Override
    public int assignPort(Grant grant, int gateway) {
        int chosen = grant.role() == Grant.Role.FORWARD
                ? laneIndex
                : directory.chooseLane(new Gateway(grant.keyId(), gateway), node.nowNs());
        return Address.port(node.cluster().laneAddress(node.id(), chosen));
    }

    @Override
    public int windowBytes() {
        return windowBytes;
    }

    @Override
    public Session find(long id) {
        PublisherSession publisherSession = byId.get(id);
        return publisherSession == null ? null : publisherSession.session;
    }

    /** In a full lane, the first to give way are sessions that have long been silent, then the gateway's own dead one, then one of the key with the most. */
    @Override
    public Vacancy makeRoom(Grant grant, int gateway, long nowNs) {
        if (isFull() && nowNs - oldestHeardNs > CROWDED_TIMEOUT_NS) {
            closeIf(session -> nowNs - session.heardNs > CROWDED_TIMEOUT_NS, nowNs);
        }
        if (gateway == Handshake.ONLY_COMMANDS
                && grant.mayAdminister()
                && inKeptPlaces.size() < LaneDirectory.KEPT_PLACES) {
            return Vacancy.FREE;
        }
        GatewayPlace last = isFull() ? directory.placeOf(new Gateway(grant.keyId(), gateway)) : null;
        if (last != null && last.lane == laneIndex) {
            switch (last.contest(nowNs)) {
                case ALIVE -> {}
                case UNDECIDED -> {
                    lane.probe(last.holder);
                    return Vacancy.PENDING;
                }
                case DEAD -> {
                    node.counters().increment(Counter.SESSIONS_REPLACED);
                    close(last.holder);
                }
            }
        }
        if (isFull() && counts.isOwedAPlace(grant.keyId())) {
            long greediest = counts.greediestKey();
            slots.reversed().stream()
                    .filter(it -> it != null && it.keyId() == greediest && !inKeptPlaces.contains(it))
                    .findFirst()
                    .ifPresent(this::close);
        }
        if (isFull() && directory.isFull(nowNs)) {
            directory.refusals.onRefused(node.counters(), nowNs);
        }
        return isFull() ? Vacancy.NONE : Vacancy.FREE;
    }

    @Override
    public int fullEpoch() {
        Leadership leadership = lane.sequencerPipe.leadership;
        return leadership != null && directory.isFull(node.nowNs()) ? leadership.epoch : 0;
    }

    @Override
    public void onCarrying(long id, int gateway) {
        PublisherSession holder = byId.get(id);
        forgetPlace(holder);
        if (gateway >= 0) {
            holder.place = new GatewayPlace(new Gateway(holder.keyId(), gateway), laneIndex, holder);
            directory.add(holder.place);
        }
    }

    @Override
    public boolean admit(Session session, boolean offersSharedMemory, long nowNs) {
        admit(session, offersSharedMemory && session.grant().mayPublish() ? takeRegion(session) : null, null, nowNs);
        return true;
    }

    @Override
    public boolean admitThroughRelay(Session session, long tunnelName, long nowNs) {
        PublisherSession old = byId.get(session.id());
        LaneTunnel claimed = null;
        if (old != null && old.offeredTunnel != null && old.offeredTunnel.isClaimedBy(tunnelName)) {
            claimed = old.offeredTunnel;
            old.offeredTunnel = null;
        }
        admit(session, null, claimed, nowNs);
        return true;
    }

    /** With neither a region nor a tunnel, the session's pipe goes over UDP. */
    private void admit(Session session, Memory.Region region, LaneTunnel tunnel, long nowNs) {
        if (byId.containsKey(session.id())) {
            close(byId.get(session.id()));
        }
        int slot = slots.indexOf(null);
        if (slot < 0) {
            slot = slots.size();
            slots.add(null);
        }
        UnsafeBuffer rings = region == null ? takeRings() : null;
        PublisherSession publisherSession;
        if (tunnel != null) {
            publisherSession = new RelayedSession(session, slot, lane, tunnel, rings, node.settings(), nowNs);
            lane.markDirty(publisherSession);
        } else if (session.grant().role() == Grant.Role.FORWARD) {
            publisherSession = new RelaySession(
                    session,
                    slot,
                    lane,
                    this,
                    rings,
                    node.settings(),
                    node.host().random(),
                    nowNs);
        } else {
            publisherSession = new PublisherSession(session, slot, lane, region, rings, null, node.settings(), nowNs);
        }
        if (isFull()) {
            inKeptPlaces.add(publisherSession);
        }
        slots.set(slot, publisherSession);
        byId.put(session.id(), publisherSession);
        directory.succession.add(publisherSession);
        counts.add(publisherSession.keyId());
        publisherSession.capShare = new CapShare(node.key().newestIdOf(publisherSession.keyId()));
        directory.presence.onOpened(session, nowNs);
        node.outdatedClients().onOpened(session);
        publishRoom();
        if (region != null) {
            inMemory.add(publisherSession);
        }
        node.counters().increment(Counter.SESSIONS_OPENED);
        long gatewayTimeoutNs = node.settings().gatewayTimeoutNs();
        if (session.grant().mayPublish() && PresencePace.gapNs(gatewayTimeoutNs) < PresencePace.MAX_GAP_NS) {
            publisherSession.tellGatewayTimeout(gatewayTimeoutNs);
            lane.markDirty(publisherSession);
        }
        long[] folderWords = TextWords.of(node.settings().sharedMemory());
        if (session.grant().mayPublish() && region == null && tunnel == null && folderWords.length > 0) {
            publisherSession.tellSharedMemory(folderWords);
            lane.markDirty(publisherSession);
        }
        lane.call(publisherSession);
    }

    @Override
    public boolean sharesMemory(long id) {
        return byId.get(id).pipe != byId.get(id).udp;
    }

    /**
     * Lets go of those that have fallen silent or been replaced, or whose key has been revoked and which the sequencer ignores. Silence
     * counts only while this node is in touch with a leader, so that a gateway needs no handshake to report after an outage.
     */
    void sweep(boolean isInTouch, long nowNs) {
        if (isInTouch) {
            directory.onInTouch(nowNs);
        }
        for (int slot = 0; slot < slots.size(); slot++) {
            PublisherSession session = slots.get(slot);
            if (session != null) {
                session.measureRate(nowNs - sweptNs);
                session.silenceNs =
                        Math.min(nowNs - session.heardNs, session.silenceNs + (isInTouch ? nowNs - sweptNs : 0));
            }
        }
        sweptNs = nowNs;
        closeIf(session -> session.silenceNs > Feeds.SESSION_TIMEOUT_NS || session.isReplaced, nowNs);
        forgetDrained();
        wideWindows.sweep(slots, lane);
        departed.sweep(nowNs);
        String trouble = inbox == null ? null : inbox.trouble();
        if (trouble != null && !trouble.equals(loggedTrouble)) {
            LOG.warn("{}", trouble);
        }
        loggedTrouble = trouble;
    }

    private void closeIf(Predicate<PublisherSession> isOver, long nowNs) {
        oldestHeardNs = nowNs;
        for (int slot = 0; slot < slots.size(); slot++) {
            PublisherSession publisherSession = slots.get(slot);
            if (publisherSession != null
                    && (isOver.test(publisherSession) || replicatedState.isRevoked(publisherSession.keyId()))) {
                close(publisherSession);
            } else if (publisherSession != null) {
                oldestHeardNs = Math.min(oldestHeardNs, publisherSession.heardNs);
            }
        }
        publishRoom();
    }

    /** A relay's key is left out. It links to a node only when a gateway asks, so its absence says nothing of that node. */
    void noteKeysInTouch(ConnectedKeys keys, long nowNs) {
        for (int slot = 0; slot < slots.size(); slot++) {
            PublisherSession publisherSession = slots.get(slot);
            if (publisherSession != null
                    && publisherSession.session.grant().mayPublish()
                    && publisherSession.udp.inTouchNs() > nowNs - ConnectedKeys.WINDOW_NS) {
                keys.add(publisherSession.keyId());
            }
        }
        keys.publish(nowNs);
    }

    void expel(PublisherSession publisherSession) {
        LOG.warn(
                "Closing the session of {}, with key {}: it sent a malformed, forbidden or unknown request, of type {}",
                Address.toString(publisherSession.session.address()),
                HexFormat.of().toHexDigits(publisherSession.keyId()),
                Request.type(publisherSession.pipe.in(), publisherSession.pipe.consumed()));
        node.counters().increment(Counter.SESSIONS_EXPELLED);
        close(publisherSession);
    }

    void close(PublisherSession publisherSession) {
        publisherSession.isClosed = true;
        publisherSession.onClosed();
        byId.remove(publisherSession.session.id());
        inKeptPlaces.remove(publisherSession);
        departed.add(publisherSession, node.nowNs());
        publishRoom();
        forgetPlace(publisherSession);
        slots.set(publisherSession.slot, null);
        counts.remove(publisherSession.keyId());
        directory.presence.onClosed(publisherSession.session);
        node.outdatedClients().onClosed(publisherSession.session);
        lane.sequencerPipe.queue(publisherSession.slot).account.onSessionEnded();
        if (publisherSession.stopForwarding().getAsBoolean()) {
            directory.succession.remove(publisherSession);
        } else {
            draining.add(publisherSession);
        }
        if (publisherSession.region == null) {
            spareRings.add(publisherSession.rings);
        } else {
            inMemory.remove(publisherSession);
            publisherSession.region.close();
        }
        node.counters().increment(Counter.SESSIONS_CLOSED);
    }

    void closeAll() {
        List.copyOf(inMemory).forEach(this::close);
        if (inbox != null) {
            inbox.close();
        }
    }

    private void forgetDrained() {
        for (int i = draining.size() - 1; i >= 0; i--) {
            if (draining.get(i).stopForwarding().getAsBoolean()) {
                directory.succession.remove(draining.remove(i));
            }
        }
    }

    private boolean isFull() {
        return byId.size() - inKeptPlaces.size() >= directory.placesPerLane;
    }

    private void publishRoom() {
        directory.setRoomFrom(laneIndex, isFull() ? oldestHeardNs + CROWDED_TIMEOUT_NS : Long.MIN_VALUE);
    }

    private void forgetPlace(PublisherSession holder) {
        if (holder.place != null) {
            directory.remove(holder.place);
            holder.place = null;
        }
    }

    private UnsafeBuffer takeRings() {
        UnsafeBuffer rings = spareRings.poll();
        return rings != null
                ? rings
                : node.host().memory().allocateForSession(windowBytes + Answer.ringBytes(windowBytes));
    }

    private Memory.Region takeRegion(Session session) {
        Secret proof = node.key().issue(session.grant()).write();
        return inbox == null ? null : inbox.take(Session.regionName(proof, session.id(), session.attempt()));
    }

    private static Memory.Inbox openInbox(Memory memory, long laneAddress, int windowBytes) {
        try {
            return memory.openInbox(
                    Cluster.inboxName(laneAddress), MemoryPipe.regionBytes(windowBytes, Answer.ringBytes(windowBytes)));
        } catch (UncheckedIOException e) {
            LOG.warn("Publishers on this host must use UDP: {}", e.getMessage());
            return null;
        }
    }
}
