package io.kestrel.server.sequencer;

import io.kestrel.consensus.ClientRecord;
import io.kestrel.consensus.ClientTable;
import io.kestrel.consensus.Departures;
import io.kestrel.consensus.Quorum;
import io.kestrel.log.Chain;
import io.kestrel.log.Frame;
import io.kestrel.server.ingress.LaneDirectory;
import io.kestrel.server.ingress.PresenceSessions;
import io.kestrel.server.ingress.SequencerPipe;
import io.kestrel.server.ingress.SocketProgress;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.GatewayReports;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Address;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;

/**
 * Appends the events that no request causes: that a gateway has closed or fallen silent, and that a requested time has passed.
 *
 * <p>A gateway is silent once a timeout of {@link ObservedTime} has passed at every socket that its reports depend on. If they are
 * known to reach the presence port, that port is enough, and no overload of the lanes matters. Any other gateway, such as one of
 * release 0.3.0, depends on the lanes as well.
 */
public final class EventWriter {
    /** Any publisher can ask for time events, so their rate is bounded. */
    private static final long MIN_TIME_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(50);
    /** The client table is reviewed in slices, so that no message waits behind a large one. */
    private static final int CLIENTS_PER_CYCLE = 64;

    /** A handshake takes so many more polls than a report does, and a gateway need poll only once in a timeout. */
    private static final int HANDSHAKE_POLLS = 3;
    /** The JDK keeps a name's address for 30 s, and a client asks it again each second. */
    private static final long NAME_CACHE_NS = TimeUnit.SECONDS.toNanos(31);

    private final Sequencer sequencer;
    private final PresenceSessions presence;
    private final ObservedTime portTime;
    private final ObservedTime laneTime;
    private final ClientTable clients;
    private final Chain chain;
    private final GatewayReports reports;
    private final Quorum quorum;
    private final EpochNanoClock stamps;
    private final long timeoutNs;
    /** A node starts with no sessions, and may have a new address. Until then, a live gateway may be unable to report to it. */
    private final long reachableNs;

    /** The clients that need no such allowance, as a session had named them when this node was elected. */
    private final Set<Integer> connected;

    private long lookDueNs;
    /** The index of the next client to review. It is beyond the table between two reviews. The first starts at once, as the lanes believe only the holders that it lists. */
    private int nextClient;

    private long timeDueNs = Long.MAX_VALUE;
    private long timeAllowedNs = Long.MIN_VALUE;

    public EventWriter(
            NodeContext node,
            Replica replica,
            SequencerPipe[] lanes,
            Sequencer sequencer,
            GatewayReports reports,
            Quorum quorum,
            EpochNanoClock stamps) {
        this.sequencer = sequencer;
        this.clients = replica.replicatedState.clients();
        this.chain = replica.chain;
        this.reports = reports;
        this.quorum = quorum;
        this.stamps = stamps;
        this.timeoutNs = node.settings().gatewayTimeoutNs();
        long nowNs = node.nowNs();
        this.lookDueNs = nowNs + LOOK_NS;
        long returnNs = HANDSHAKE_POLLS * timeoutNs
                + (Address.isNamed(node.cluster().laneAddress(node.id(), 0)) ? NAME_CACHE_NS : 0);
        LaneDirectory directory = lanes[0].directory;
        this.presence = directory.presence;
        this.portTime = new ObservedTime(nowNs, presence.progress);
        this.laneTime = new ObservedTime(
                nowNs, Arrays.stream(lanes).map(lane -> lane.progress).toArray(SocketProgress[]::new));
        this.reachableNs = directory.inTouchSinceNs(nowNs) + returnNs;
        this.connected = reachableNs > nowNs ? directory.namedClients() : Set.of();
        clients.setFenceListener(this::watch);
    }

    /** Returns 0 if there is no reason to call again before {@link #dueNs}. */
    public int poll(long nowNs) {
        if (nowNs >= lookDueNs) {
            lookDueNs = nowNs + LOOK_NS;
            advanceObservedTime(nowNs);
        }
        if (nowNs >= timeDueNs || reports.hasEarlierTime) {
            writeTimeIfDue(nowNs);
        }
        if (reports.hasClosings && nextClient == Integer.MAX_VALUE) {
            reports.hasClosings = false;
            nextClient = 0;
        }
        return nextClient == Integer.MAX_VALUE ? 0 : reviewSlice(nowNs);
    }

    /** When the next time event is due, or {@link Long#MAX_VALUE}. */
    public long dueNs() {
        return timeDueNs;
    }

    private void advanceObservedTime(long nowNs) {
        long majorityHeardNs = quorum.heardNs(nowNs);
        boolean hasPassed = portTime.advance(majorityHeardNs);
        hasPassed |= laneTime.advance(majorityHeardNs);
        nextClient = hasPassed && nextClient == Integer.MAX_VALUE ? 0 : nextClient;
    }

    private int reviewSlice(long nowNs) {
        for (int left = CLIENTS_PER_CYCLE; left > 0 && nextClient < clients.size(); left--) {
            ClientRecord client = clients.at(nextClient++);
            GatewayReports.Holder known = reports.holders.get(client.id());
            if (!client.hasDeparted() || (known != null && !client.hasClosed() && known.isClosed())) {
                review(client, known, nowNs);
            } else if (known == null) {
                // A silent gateway may return, and ask for the time or close.
                watch(client);
            }
        }
        sequencer.flushRecords();
        nextClient = nextClient < clients.size() ? nextClient : Integer.MAX_VALUE;
        return nextClient == Integer.MAX_VALUE ? 0 : 1;
    }

    /** A departure that finds no room is appended by a later review. */
    private void review(ClientRecord client, GatewayReports.Holder known, long nowNs) {
        GatewayReports.Holder holder = known == null ? watch(client) : known;
        long allowanceNs = known == null && !connected.contains(client.id()) ? Math.max(0, reachableNs - nowNs) : 0;
        boolean isHeard = holder.isHeard || holder.lastSeq != client.lastSeq();
        if (isHeard) {
            holder.isHeard = false;
            holder.lastSeq = client.lastSeq();
            holder.heardNs = portTime.at(nowNs) + allowanceNs;
        }
        if (holder.isTwins() ? holder.hasTwinOnLanesOnly : isHeard) {
            holder.hasTwinOnLanesOnly = false;
            holder.heardByLanesNs = laneTime.at(nowNs) + allowanceNs;
        }
        boolean isClosed = holder.isClosed();
        if ((isClosed || isSilent(client, holder)) && sequencer.hasRoomForEvent()) {
            Departures.append(sequencer.appender(), client, isClosed);
        }
    }

    /** Twins may be of different releases, so it proves nothing of the others that one of them reaches the presence port. */
    private boolean isSilent(ClientRecord client, GatewayReports.Holder holder) {
        return portTime.passedSince(holder.heardNs) >= timeoutNs
                && (laneTime.passedSince(holder.heardByLanesNs) >= timeoutNs
                        || (!holder.isTwins() && presence.hasHeard(client.id(), client.token())));
    }

    private GatewayReports.Holder watch(ClientRecord client) {
        GatewayReports.Holder holder = new GatewayReports.Holder(client);
        reports.holders.put(client.id(), holder);
        return holder;
    }

    private void writeTimeIfDue(long nowNs) {
        reports.hasEarlierTime = false;
        if (nowNs >= timeAllowedNs && reports.earliestWantedTimeNs() <= stampNs()) {
            timeAllowedNs = nowNs + MIN_TIME_GAP_NS;
            if (sequencer.hasRoomForTimeEvent()) {
                sequencer.appender().claim(Frame.TIME_EVENT, 0, 0, 0);
                sequencer.flushRecords();
                reports.onTimeWritten(chain.timeNs());
            }
        }
        long wantedNs = reports.earliestWantedTimeNs();
        // The wall clock may step, so a long wait is worked out again at each look.
        timeDueNs = wantedNs == Long.MAX_VALUE
                ? Long.MAX_VALUE
                : Math.max(timeAllowedNs, nowNs + Math.min(wantedNs - stampNs(), LOOK_NS));
    }

    /** The timestamp that a batch would get now. */
    private long stampNs() {
        return Math.max(chain.timeNs(), stamps.nanoTime());
    }
}
