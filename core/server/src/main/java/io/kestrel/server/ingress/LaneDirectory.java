package io.kestrel.server.ingress;

import io.kestrel.client.Settings;
import io.kestrel.server.runtime.SessionRefusals;
import io.kestrel.transport.Secret;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/** What a node's lanes share in order to send a new client to the right one: how full each is, and where each gateway has its place. */
public final class LaneDirectory {
    /** The key is part of a gateway's identity, so that no key can take another's place by naming its client ID. */
    record Gateway(long keyId, int client) {}

    /** Each lane has so many further places, for operators' commands. Those can end a shortage, as by revoking a key. */
    static final int KEPT_PLACES = 4;

    public final PresenceSessions presence;

    final Secret cookies;
    final SessionRefusals refusals;
    final int placesPerLane;
    final SessionSuccession succession = new SessionSuccession();

    /** By lane: the time from which it has a place to give. */
    private final AtomicLongArray roomFromNs;

    private final AtomicInteger turn = new AtomicInteger();
    private final Map<Gateway, GatewayPlace> places = new ConcurrentHashMap<>();

    private volatile long firstInTouchNs = Long.MAX_VALUE;

    public LaneDirectory(Settings settings, Secret cookies) {
        this.cookies = cookies;
        this.presence = new PresenceSessions(settings);
        this.refusals = new SessionRefusals("publishers", settings.maxSessions());
        this.placesPerLane = Math.ceilDiv(settings.maxSessions(), settings.lanes());
        this.roomFromNs = new AtomicLongArray(settings.lanes());
    }

    /** When this process was first in touch with a leader, and so a member that clients could find; or now, if it has yet to be. */
    public long inTouchSinceNs(long nowNs) {
        return Math.min(firstInTouchNs, nowNs);
    }

    /** The client IDs that the sessions have named. A connection names only one of its gateways. */
    public Set<Integer> namedClients() {
        Set<Integer> clients = new HashSet<>();
        for (Gateway gateway : places.keySet()) {
            clients.add(gateway.client);
        }
        return clients;
    }

    void onInTouch(long nowNs) {
        firstInTouchNs = inTouchSinceNs(nowNs);
    }

    /** A gateway goes back to the lane of its last session, unless that lives and there is room elsewhere. Others go round robin. */
    int chooseLane(Gateway gateway, long nowNs) {
        GatewayPlace last = places.get(gateway);
        if (last != null && (!last.isKnownToLive(nowNs) || isFull(nowNs))) {
            return last.lane;
        }
        int lane = nextLane();
        for (int tried = 0; tried < roomFromNs.length() && isFull(lane, nowNs); tried++) {
            lane = nextLane();
        }
        return lane;
    }

    boolean isFull(long nowNs) {
        for (int lane = 0; lane < roomFromNs.length(); lane++) {
            if (!isFull(lane, nowNs)) {
                return false;
            }
        }
        return true;
    }

    void setRoomFrom(int lane, long timeNs) {
        roomFromNs.set(lane, timeNs);
    }

    /** That of the gateway's latest session, or null. */
    GatewayPlace placeOf(Gateway gateway) {
        return places.get(gateway);
    }

    void add(GatewayPlace place) {
        places.put(place.gateway, place);
    }

    void remove(GatewayPlace place) {
        places.remove(place.gateway, place);
    }

    private boolean isFull(int lane, long nowNs) {
        return nowNs <= roomFromNs.get(lane);
    }

    private int nextLane() {
        return Math.floorMod(turn.incrementAndGet(), roomFromNs.length());
    }
}
