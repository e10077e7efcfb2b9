package io.kestrel.server.ingress;

import io.kestrel.client.Cluster;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Counter;
import io.kestrel.log.Memory;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.SessionCounts;
import io.kestrel.transport.Acceptor;
import io.kestrel.transport.Address;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Request;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Session;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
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
    private final int maxSessions;
    private final Long2ObjectHashMap<PublisherSession> byId = new Long2ObjectHashMap<>();
    private final SessionCounts counts = new SessionCounts();
    private final Queue<UnsafeBuffer> spareRings = new ArrayDeque<>();

    private int assigned;
    private String loggedTrouble;

    PublisherSessions(NodeContext node, Lane lane, long address, ReplicatedState replicatedState) {
        this.node = node;
        this.lane = lane;
        this.replicatedState = replicatedState;
        this.inbox = openInbox(node.host().memory(), address, node.settings().sessionWindowBytes());
        this.windowBytes = node.settings().sessionWindowBytes();
        this.maxSessions =
                Math.ceilDiv(node.settings().maxSessions(), node.settings().lanes());
    }

    PublisherSession get(long id) {
        return byId.get(id);
    }

    @Override
    public Rejection screen(Grant grant) {
        if (!grant.mayPublish()) {
            return Rejection.BAD_KEY;
        }
        return replicatedState.isRevoked(grant.keyId())
                ? Rejection.ofRevokedKey(replicatedState.isRevokedForGood(grant.keyId()))
                : null;
    }

    @Override
    public int assignPort() {
        assigned = (assigned + 1) % node.settings().lanes();
        return Address.port(node.cluster().laneAddress(node.id(), assigned));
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

    @Override
    public boolean admit(Session session, boolean offersSharedMemory, long nowNs) {
        if (byId.containsKey(session.id())) {
            close(byId.get(session.id()));
        }
        if (byId.size() >= maxSessions) {
            sweep(nowNs, CROWDED_TIMEOUT_NS);
        }
        if (byId.size() >= maxSessions) {
            if (!counts.isOwedAPlace(session.grant().keyId())) {
                return false;
            }
            long greediest = counts.greediestKey();
            close(slots.reversed().stream()
                    .filter(it -> it.keyId() == greediest)
                    .findFirst()
                    .orElseThrow());
        }
        int slot = slots.indexOf(null);
        if (slot < 0) {
            slot = slots.size();
            slots.add(null);
        }
        Memory.Region region = offersSharedMemory ? takeRegion(session) : null;
        PublisherSession publisherSession = new PublisherSession(
                session, slot, lane, region, region == null ? takeRings() : null, node.settings(), nowNs);
        slots.set(slot, publisherSession);
        byId.put(session.id(), publisherSession);
        counts.add(publisherSession.keyId());
        if (region != null) {
            inMemory.add(publisherSession);
        }
        node.counters().increment(Counter.SESSIONS_OPENED);
        lane.call(publisherSession);
        return true;
    }

    @Override
    public boolean sharesMemory(long id) {
        return byId.get(id).region != null;
    }

    /** Lets go of those that have fallen silent, or whose key has been revoked and which the sequencer ignores. */
    void sweep(long nowNs) {
        sweep(nowNs, Feeds.SESSION_TIMEOUT_NS);
        String trouble = inbox == null ? null : inbox.trouble();
        if (trouble != null && !trouble.equals(loggedTrouble)) {
            LOG.warn("{}", trouble);
        }
        loggedTrouble = trouble;
    }

    private void sweep(long nowNs, long timeoutNs) {
        for (int slot = 0; slot < slots.size(); slot++) {
            PublisherSession publisherSession = slots.get(slot);
            if (publisherSession != null
                    && (nowNs - publisherSession.heardNs > timeoutNs
                            || replicatedState.isRevoked(publisherSession.keyId()))) {
                close(publisherSession);
            }
        }
    }

    void noteKeysInTouch(ConnectedKeys keys, long nowNs) {
        for (int slot = 0; slot < slots.size(); slot++) {
            PublisherSession publisherSession = slots.get(slot);
            if (publisherSession != null && publisherSession.udp.inTouchNs() > nowNs - ConnectedKeys.WINDOW_NS) {
                keys.add(publisherSession.keyId());
            }
        }
        keys.publish(nowNs);
    }

    void expel(PublisherSession publisherSession) {
        LOG.warn(
                "Closing the session of {}: it sent a malformed, forbidden or unknown request, of type {}",
                Address.toString(publisherSession.session.address()),
                Request.type(publisherSession.pipe.in(), publisherSession.pipe.consumed()));
        node.counters().increment(Counter.SESSIONS_EXPELLED);
        close(publisherSession);
    }

    void close(PublisherSession publisherSession) {
        publisherSession.isClosed = true;
        byId.remove(publisherSession.session.id());
        slots.set(publisherSession.slot, null);
        counts.remove(publisherSession.keyId());
        lane.sequencerPipe.queue(publisherSession.slot).account.onSessionEnded();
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

    private UnsafeBuffer takeRings() {
        UnsafeBuffer rings = spareRings.poll();
        return rings != null ? rings : node.host().memory().allocate(windowBytes + Answer.ringBytes(windowBytes));
    }

    private Memory.Region takeRegion(Session session) {
        Secret proof = Key.proof(node.key().root(), session.grant());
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
