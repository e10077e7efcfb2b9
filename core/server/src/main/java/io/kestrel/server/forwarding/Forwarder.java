package io.kestrel.server.forwarding;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.publish.NodeSession;
import io.kestrel.log.Memory;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Socket;
import io.kestrel.transport.TunnelRegion;
import io.kestrel.transport.Wire;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread of a relay that forwards its host's gateways. It takes the regions that they offer, and keeps a {@link LaneLink} with each
 * lane that one of them asks for. It holds nothing that matters: numbers, resending and acknowledgments stay between gateway and leader.
 */
public final class Forwarder extends AbstractWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Forwarder.class);

    /** How often it beats, and looks for offers and failed links. */
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MIN_NAP_NS = TimeUnit.MICROSECONDS.toNanos(20);

    /** Taking a region maps its pages, and messages wait meanwhile. */
    private static final int OFFERS_PER_TICK = 32;

    /** Bounds the memory that processes without a session can have the relay map. */
    private static final int MAX_UNNAMED_TUNNELS = 256;

    private record LaneId(int node, int lane) {}

    private final Host host;
    private final Supplier<Cluster> cluster;
    private final Key key;
    private final Socket socket;
    private final Wire wire;
    private final Memory.Inbox inbox;
    private final int windowBytes;
    private final Socket.Listener receiver = this::onDatagram;
    private final Map<LaneId, LaneLink> linksByLane = new LinkedHashMap<>();

    /** A gateway writes its request just after it offers the region, so a region that has none yet is kept for one tick. */
    private final List<TunnelRegion> early = new ArrayList<>();

    private LaneLink[] links = {};
    private long nowNs;
    private long busyNs;
    private long tickDueNs;
    private String loggedTrouble;
    private volatile int tunnels;

    /** Gateways find it by the relay's address. {@code cluster} gives the present members. */
    public Forwarder(Host host, Network network, Supplier<Cluster> cluster, Key key, long relayAddress) {
        super("forwarder", network);
        if (key.grant().role() != Grant.Role.FORWARD
                || key.clusterId() != cluster.get().id()) {
            throw new KestrelException(
                    "This key cannot forward gateways; make one with `kestrel key add --role forward`.");
        }
        this.host = host;
        this.cluster = cluster;
        this.key = key;
        this.socket = network.open(0);
        this.wire = new Wire(host, cluster.get().settings().datagramBytes());
        this.windowBytes = cluster.get().settings().sessionWindowBytes();
        this.inbox = host.memory().openInbox(Cluster.inboxName(relayAddress), TunnelRegion.bytes(windowBytes));
        this.busyNs = host.clock().nanoTime();
        this.tickDueNs = busyNs;
    }

    /** For any thread: how many tunnels are open. A gateway's connection has one for each node. */
    public int tunnels() {
        return tunnels;
    }

    @Override
    public int doWork() {
        nowNs = host.clock().nanoTime();
        socket.receive(receiver);
        int work = 0;
        for (LaneLink link : links) {
            work += link.poll(nowNs) ? 1 : 0;
        }
        if (nowNs >= tickDueNs) {
            tickDueNs = nowNs + TICK_NS;
            tick();
        }
        socket.flush();
        busyNs = work > 0 ? nowNs : busyNs;
        return work;
    }

    /** Nothing wakes the relay when a gateway writes to shared memory, so it naps, for longer the longer it is idle. */
    @Override
    public long patienceNs() {
        return links.length == 0 ? TICK_NS : Math.clamp((nowNs - busyNs) / 8, MIN_NAP_NS, LaneLink.IDLE_SWEEP_GAP_NS);
    }

    /** After the thread has stopped. The gateways go direct at once. */
    @Override
    public void close() {
        inbox.close();
        early.forEach(TunnelRegion::close);
        linksByLane.values().forEach(LaneLink::close);
        socket.flush();
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        for (int i = 0; i < links.length && type != Wire.MALFORMED; i++) {
            if (links[i].session.handshake.id() == wire.session()) {
                links[i].session.onDatagram(type, nowNs);
            }
        }
    }

    private void tick() {
        if (linksByLane.values().removeIf(this::closeIfFailed)) {
            links = linksByLane.values().toArray(LaneLink[]::new);
        }
        takeOffers();
        int open = 0;
        for (LaneLink link : links) {
            link.beat(nowNs);
            link.setOtherNodeLeads(isOnlyOtherNodeInUse(link.session.node));
            open += link.tunnels();
        }
        tunnels = open;
        warnOnce(inbox.trouble());
    }

    private boolean isOnlyOtherNodeInUse(int node) {
        boolean isAnyInUse = false;
        for (LaneLink link : links) {
            if (link.isInUse(nowNs) && link.session.node == node) {
                return false;
            }
            isAnyInUse |= link.isInUse(nowNs);
        }
        return isAnyInUse;
    }

    private boolean closeIfFailed(LaneLink link) {
        if (!link.hasFailed(nowNs)) {
            return false;
        }
        Rejection rejection = link.session.handshake.rejection();
        if (rejection != null) {
            warnOnce("Gateways publish directly, because a node refuses the relay's --forward-key: "
                    + rejection.advice());
        } else if (link.isStarved()) {
            warnOnce(
                    "Gateways publish directly for a moment, because this relay keeps waiting for a core; give it one of its own.");
        }
        link.close();
        return true;
    }

    private void takeOffers() {
        while (!early.isEmpty()) {
            route(early.removeLast());
        }
        Memory.Region offered;
        for (int i = 0; i < OFFERS_PER_TICK && (offered = inbox.takeNext()) != null; i++) {
            TunnelRegion region = new TunnelRegion(offered, windowBytes);
            if (region.sessionId() == 0) {
                early.add(region);
            } else {
                route(region);
            }
        }
    }

    /** A gateway names a member and a lane, and never an address, so it cannot make the relay send anywhere else. */
    private void route(TunnelRegion region) {
        LaneId id = new LaneId(region.node(), region.lane());
        boolean isWanted = region.sessionId() != 0
                && region.name() == TunnelRegion.UNNAMED
                && cluster.get().ids().contains(id.node)
                && id.lane >= 0
                && id.lane < Cluster.MAX_LANES;
        if (isWanted && linkTo(id).unnamedTunnels() < MAX_UNNAMED_TUNNELS) {
            linkTo(id).add(region);
        } else {
            region.close();
        }
    }

    private LaneLink linkTo(LaneId id) {
        if (!linksByLane.containsKey(id)) {
            NodeSession session = NodeSession.ofRelay(host, cluster.get(), id.node, id.lane, key, wire, socket);
            linksByLane.put(id, new LaneLink(session, nowNs));
            links = linksByLane.values().toArray(LaneLink[]::new);
        }
        return linksByLane.get(id);
    }

    private void warnOnce(String trouble) {
        if (trouble != null && !trouble.equals(loggedTrouble)) {
            loggedTrouble = trouble;
            LOG.warn("{}", trouble);
        }
    }
}
