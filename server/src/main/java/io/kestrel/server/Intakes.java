package io.kestrel.server;

import io.kestrel.client.Cluster;
import io.kestrel.consensus.Ledger;
import io.kestrel.log.Counter;
import io.kestrel.log.Memory;
import io.kestrel.transport.Address;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Gate;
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
final class Intakes implements Gate.Sessions {
    private static final Logger LOG = LoggerFactory.getLogger(Intakes.class);
    /** Four missed keep-alives. Gateways that crash and come back must not be locked out by their own remains. */
    private static final long CROWDED_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** By slot; null where a slot is free. */
    final List<Intake> slots = new ArrayList<>();

    final List<Intake> inMemory = new ArrayList<>();

    private final Context node;
    private final Lane lane;
    private final Ledger ledger;
    /** Null if it could not be made. */
    private final Memory.Inbox inbox;

    private final int windowBytes;
    private final int maxSessions;
    private final Long2ObjectHashMap<Intake> byId = new Long2ObjectHashMap<>();
    private final SessionCounts counts = new SessionCounts();
    private final Queue<UnsafeBuffer> spareRings = new ArrayDeque<>();

    private int assigned;
    private String loggedTrouble;

    Intakes(Context node, Lane lane, long address, Ledger ledger) {
        this.node = node;
        this.lane = lane;
        this.ledger = ledger;
        this.inbox = openInbox(node.host().memory(), address, node.settings().sessionWindowBytes());
        this.windowBytes = node.settings().sessionWindowBytes();
        this.maxSessions =
                Math.ceilDiv(node.settings().maxSessions(), node.settings().lanes());
    }

    Intake get(long id) {
        return byId.get(id);
    }

    @Override
    public Rejection screen(Grant grant) {
        if (grant.role() != Grant.Role.PUBLISH && grant.role() != Grant.Role.ADMIN) {
            return Rejection.BAD_KEY;
        }
        return ledger.isRevoked(grant.keyId()) ? Rejection.ofRevokedKey(ledger.isRevokedForGood(grant.keyId())) : null;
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
        Intake intake = byId.get(id);
        return intake == null ? null : intake.session;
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
        Intake intake =
                new Intake(session, slot, lane, region, region == null ? takeRings() : null, node.settings(), nowNs);
        slots.set(slot, intake);
        byId.put(session.id(), intake);
        counts.add(intake.keyId());
        if (region != null) {
            inMemory.add(intake);
        }
        node.counters().increment(Counter.SESSIONS_OPENED);
        lane.call(intake);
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
            Intake intake = slots.get(slot);
            if (intake != null && (nowNs - intake.heardNs > timeoutNs || ledger.isRevoked(intake.keyId()))) {
                close(intake);
            }
        }
    }

    void noteKeysInTouch(KeysInTouch keys, long nowNs) {
        for (int slot = 0; slot < slots.size(); slot++) {
            Intake intake = slots.get(slot);
            if (intake != null && intake.udp.inTouchNs() > nowNs - KeysInTouch.WINDOW_NS) {
                keys.add(intake.keyId());
            }
        }
        keys.publish(nowNs);
    }

    void expel(Intake intake) {
        LOG.warn(
                "Closing the session of {}: it sent a malformed, forbidden or unknown request, of type {}",
                Address.toString(intake.session.address()),
                Request.type(intake.pipe.in(), intake.pipe.consumed()));
        node.counters().increment(Counter.SESSIONS_EXPELLED);
        close(intake);
    }

    void close(Intake intake) {
        intake.isClosed = true;
        byId.remove(intake.session.id());
        slots.set(intake.slot, null);
        counts.remove(intake.keyId());
        lane.handoff.queue(intake.slot).onSessionEnded();
        if (intake.region == null) {
            spareRings.add(intake.rings);
        } else {
            inMemory.remove(intake);
            intake.region.close();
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
