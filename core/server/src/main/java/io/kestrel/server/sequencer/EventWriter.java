package io.kestrel.server.sequencer;

import io.kestrel.consensus.ClientRecord;
import io.kestrel.consensus.ClientTable;
import io.kestrel.consensus.Departures;
import io.kestrel.consensus.Quorum;
import io.kestrel.log.Chain;
import io.kestrel.log.Frame;
import io.kestrel.server.ingress.ConnectedKeys;
import io.kestrel.server.ingress.LaneDirectory;
import io.kestrel.server.ingress.SequencerPipe;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.GatewayReports;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Address;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;

/**
 * Appends the events that no request causes: that a gateway has closed or fallen silent, and that a requested time has passed.
 *
 * <p>Silence is measured in <i>observed time</i>, which starts with this leader's epoch and runs only while every lane is reading its
 * socket and a majority is answering. So neither an election nor a pause of this node is blamed on a gateway.
 * While a lane's socket overflows, that time runs slowly. It does not stop, or an overload would hide a dead gateway for good.
 */
public final class EventWriter {
    /** Twice the time between a lane's reports. A longer step was a stall, which is not observed time. */
    private static final long MAX_STEP_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** With 1, as many of a live gateway's reports would get through as usual. But a dropped packet may hold many datagrams. */
    private static final int SLOWDOWN_PER_DROP = 16;

    private static final int MAX_SLOWDOWN = 32;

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
    private final SequencerPipe[] lanes;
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

    private long observedNs;
    private long listenedUntilNs;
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
        this.lanes = lanes;
        this.clients = replica.replicatedState.clients();
        this.chain = replica.chain;
        this.reports = reports;
        this.quorum = quorum;
        this.stamps = stamps;
        this.timeoutNs = node.settings().gatewayTimeoutNs();
        this.listenedUntilNs = node.nowNs();
        this.lookDueNs = listenedUntilNs + LOOK_NS;
        long returnNs = HANDSHAKE_POLLS * timeoutNs
                + (Address.isNamed(node.cluster().laneAddress(node.id(), 0)) ? NAME_CACHE_NS : 0);
        LaneDirectory directory = lanes[0].directory;
        this.reachableNs = directory.inTouchSinceNs(listenedUntilNs) + returnNs;
        this.connected = reachableNs > listenedUntilNs ? directory.namedClients() : Set.of();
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
        long untilNs = Math.min(ConnectedKeys.listenedUntilNs(lanes), quorum.heardNs(nowNs));
        if (untilNs > listenedUntilNs) {
            double drops = 0;
            for (SequencerPipe lane : lanes) {
                drops = Math.max(drops, lane.dropsPerDatagram);
            }
            int slowdown = 1 + (int) Math.min(MAX_SLOWDOWN - 1, SLOWDOWN_PER_DROP * drops);
            observedNs += Math.min(untilNs - listenedUntilNs, MAX_STEP_NS) / slowdown;
            listenedUntilNs = untilNs;
            nextClient = nextClient == Integer.MAX_VALUE ? 0 : nextClient;
        }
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
        if (holder.isHeard || holder.lastSeq != client.lastSeq()) {
            holder.isHeard = false;
            holder.lastSeq = client.lastSeq();
            holder.heardNs = observedNs
                    + Math.min(nowNs - listenedUntilNs, 2 * MAX_STEP_NS)
                    + (known == null && !connected.contains(client.id()) ? Math.max(0, reachableNs - nowNs) : 0);
        }
        boolean isClosed = holder.isClosed();
        if ((isClosed || observedNs - holder.heardNs >= timeoutNs) && sequencer.hasRoomForEvent()) {
            Departures.append(sequencer.appender(), client, isClosed);
        }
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
