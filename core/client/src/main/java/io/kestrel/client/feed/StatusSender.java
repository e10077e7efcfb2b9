package io.kestrel.client.feed;

import io.kestrel.log.Filter;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.FilterTransfer;
import io.kestrel.transport.Host;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandEncoder;
import io.kestrel.transport.wire.OfferDecoder;
import java.util.concurrent.TimeUnit;

/** What an {@link Upstream} tells its sources of its progress, its room and its gaps, and when. */
final class StatusSender {
    private static final long MIN_STATUS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int STATUS_BYTES = 64 << 10;
    /** All members of a multicast group report to one thread, which sends only one copy for all their reports. */
    private static final int GROUP_STATUS_BYTES = 256 << 10;

    private static final long AWAY_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long NEVER = Long.MAX_VALUE;

    private final Host host;
    private final Wire wire;
    private final Socket socket;
    private final FlowReceiver flow;
    private final ReceiveWindow receiveWindow;
    private final StreamFilter filter;
    private final DemandEncoder demand = new DemandEncoder();

    /** How far the reader has handled the stream, or negative if its source is not to be told. */
    long readPosition = -1;
    /** Null unless the sources are to filter the stream. */
    Filter readerFilter;

    boolean isInGroup;
    boolean awaitsLevel;
    /** A source that knows a later list of members sends it. */
    long membersVersion = Long.MAX_VALUE;

    boolean isStandby;
    long relayAddress;

    /** To the active source; 0 unless the reader is a standby, a relay or filtered. */
    long leastRoundTripNs;

    private long provenCommit;
    private long commitProof;
    private long toldProgress;
    private long toldLimit;
    private long toldNs;
    private long lookedNs;
    private boolean wasAway;
    private boolean isDrained;

    StatusSender(Host host, Wire wire, Socket socket, FlowReceiver flow, StreamFilter filter) {
        this.host = host;
        this.wire = wire;
        this.socket = socket;
        this.flow = flow;
        this.receiveWindow = flow.window;
        this.filter = filter;
    }

    /** Every demand repeats the last proof of a commit, so that nodes whose volumes were rolled back learn what they lack. */
    void keepProofOf(OfferDecoder offer) {
        if (offer.commitProof() != 0) {
            provenCommit = offer.commit();
            commitProof = offer.commitProof();
        }
    }

    void onNewFlow() {
        toldLimit = -1;
    }

    /**
     * The reader has looked at its socket. A node must not take the time that it spent on other work for a queue on the link.
     *
     * @param awakeNs a clock that stands still while the reader sleeps, as a datagram would wake it
     */
    void onLook(boolean wasEmpty, long awakeNs) {
        wasAway |= awakeNs - lookedNs > AWAY_NS;
        wasAway &= !wasEmpty || flow.progress() != toldProgress;
        lookedNs = awakeNs;
        isDrained = wasEmpty;
    }

    /** Tells the active source of progress and gaps when it is time, and returns when that is next. */
    long report(FeedSource active, long spreadNs, long nowNs) {
        long news = Math.max(flow.progress() - toldProgress, flow.progress() + flow.roomBytes() - toldLimit);
        // A node times the answers of those that trail, and would take a late one for a queue on its link.
        // A relay does not, and a filtered reader trails by that much between any two turns.
        boolean trails = active.commit - receiveWindow.received() >= STATUS_BYTES
                && (readerFilter == null || !active.has(Feeds.RELAY));
        long statusDueNs = news > 0 ? toldNs + MIN_STATUS_GAP_NS + (trails ? 0 : 2 * spreadNs) : NEVER;
        if (news >= (isInGroup && !trails ? GROUP_STATUS_BYTES : STATUS_BYTES)
                || toldLimit < 0
                || nowNs >= Math.min(statusDueNs, receiveWindow.nakDueNs())) {
            send(active, false, nowNs);
            statusDueNs = NEVER;
        }
        return Math.min(statusDueNs, receiveWindow.nakDueNs());
    }

    /** Asks for as much of the stream as there is room for. */
    void send(FeedSource active, boolean wantsOffer, long nowNs) {
        if (toldLimit < 0) {
            sendFilter(active, 0);
        }
        begin(active, wantsOffer, nowNs)
                .isFiltered(Wire.flag(readerFilter != null))
                .received(receiveWindow.received())
                .reportsPosition(Wire.flag(readPosition >= 0))
                .window(flow.roomBytes());
        receiveWindow.writeGaps(wire, nowNs);
        toldProgress = flow.progress();
        toldLimit = toldProgress + flow.roomBytes();
        toldNs = nowNs;
        wasAway &= !isDrained;
        active.session.send(wire, socket);
    }

    void sendFilter(FeedSource source, int firstPart) {
        if (readerFilter != null) {
            FilterTransfer.send(readerFilter, firstPart, source.session, wire, socket);
        }
    }

    /** Asks only what the source has to offer. */
    void sendWithoutFlow(FeedSource source, boolean isActive, long nowNs) {
        begin(source, true, nowNs)
                .reportsPosition(Wire.flag(isActive && readPosition >= 0))
                .received(-1)
                .window(0);
        source.session.send(wire, socket);
    }

    private DemandEncoder begin(FeedSource source, boolean wantsOffer, long nowNs) {
        source.clock.onAsked(nowNs, host.bootClock().nanoTime() - host.clock().nanoTime());
        // An acknowledgment also waits for a datagram that was overtaken. That is no queue, as a queue keeps the order.
        boolean mayHaveWaited = wasAway || receiveWindow.reorderNs(nowNs) >= AWAY_NS;
        return wire.begin(demand)
                .session(source.session.id())
                .flow(flow.id())
                .history(filter.historyId())
                .readPosition(readPosition)
                .provenCommit(provenCommit)
                .commitProof(commitProof)
                .membersVersion(membersVersion)
                .relayAddress(relayAddress)
                .isStandby(Wire.flag(isStandby))
                .leastRoundTripUs((int) TimeUnit.NANOSECONDS.toMicros(leastRoundTripNs))
                .wantsOffer(Wire.flag(wantsOffer))
                .awaitsLevel(Wire.flag(awaitsLevel))
                .wasAway(Wire.flag(mayHaveWaited))
                .timeNs(nowNs);
    }
}
