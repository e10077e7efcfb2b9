package io.kestrel.server.feed;

import io.kestrel.log.CommitTimes;
import io.kestrel.log.Counter;
import io.kestrel.server.replay.StrideCache;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.JumboFrames;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.SendWindow;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandDecoder;
import io.kestrel.transport.wire.ExtractEncoder;
import io.kestrel.transport.wire.SeatRequestDecoder;
import io.kestrel.transport.wire.SupplyEncoder;

/**
 * Puts the stream into one reader's datagrams: out of memory or the archive, and whole or filtered. Its
 * {@link SubscriberSession} decides when, and how much. The send window counts bytes sent, and all else goes by the stream's
 * positions. This translates between the two, which differ only for a filtered reader.
 */
final class SupplySender implements SendWindow.Source {

    /**
     * For a relay that is busy, as each turn wakes the reader, and draws a status from it. Also for filtered readers, so that those of busy
     * topics get as far in a round as the others, and go on sharing their indexes.
     */
    private static final int LONG_TURN_BYTES = 4 * SubscriberSession.TURN_BYTES;

    final ReaderFilter filter;

    private final Feed feed;
    private final Session session;
    private final SendWindow sendWindow;
    private final SentLedger ledger;
    private final JumboFrames jumbo = new JumboFrames(this::routePayloadBytes);
    private final int usualDatagramBytes;
    private final boolean isPeer;

    private int flow;
    /** The ID of the history whose bytes the reader expects. */
    private long history;

    private StrideCache.Ticket strides;
    private boolean isFiltered;
    /** Of a filtered flow; null until the reader has sent a filter that its key allows. */
    private ExtractSender extracts;

    private long turnEnd;
    private long turnCommit;
    private boolean isFromArchive;
    private boolean stuck;
    private long missingUntilNs = Long.MIN_VALUE;

    SupplySender(Feed feed, Session session, SendWindow sendWindow) {
        this.feed = feed;
        this.session = session;
        this.sendWindow = sendWindow;
        this.ledger = new SentLedger(feed.budget);
        this.usualDatagramBytes = Math.min(session.datagramBytes(), feed.usualDatagramBytes);
        sendWindow.setDatagramBytes(usualDatagramBytes);
        this.filter = new ReaderFilter(feed, session);
        this.isPeer = session.grant().role() == Grant.Role.NODE;
        this.strides = feed.strides.ticket(session.grant());
    }

    int flow() {
        return flow;
    }

    long history() {
        return history;
    }

    boolean isFiltered() {
        return isFiltered;
    }

    /** How far the stream has been sent. */
    long sent() {
        return ledger.positionOf(sendWindow.sent());
    }

    /** As {@link #sent}, or further if a filter has passed nothing since. */
    long examined() {
        return isFiltered && extracts != null ? Math.max(sent(), extracts.heldBackEnd()) : sent();
    }

    /** Whether the windows let anything out now. */
    boolean maySend(long commit) {
        return sendWindow.sendable(ledger.offsetOf(commit)) > 0 && ledger.makeRoom();
    }

    /** As {@link SendWindow#dueAt}. A reader whose ledger is full waits for its next status. */
    long dueAt(long commit) {
        return ledger.makeRoom() ? ledger.positionOf(sendWindow.dueAt(ledger.offsetOf(commit))) : TurnSchedule.NEVER;
    }

    void markAsStandby() {
        strides.cancel();
        strides = feed.strides.ticketOfStandby();
    }

    /** Begins the flow that the demand names, and returns whether the reader's key allows it. */
    boolean startFlow(DemandDecoder demand) {
        flow = demand.flow();
        history = demand.history();
        isFiltered = demand.isFiltered() != 0;
        stuck = false;
        ledger.restart();
        jumbo.restart(usualDatagramBytes - overheadBytes());
        sendWindow.restartAt(Math.max(0, demand.received()));
        if (!isFiltered) {
            return session.grant().mayReadEverything();
        }
        extracts = filter.accepted() == null
                ? null
                : new ExtractSender(feed, session, ledger, jumbo, filter.reader(), flow);
        if (demand.wantsOffer() != 0) {
            filter.askIfIncomplete();
        }
        return extracts != null;
    }

    /** Takes a demand of the present flow, apart from its gaps. Returns how many more bytes it acknowledges of those that were sent. */
    long onDemand(DemandDecoder demand, int maxWindowBytes) {
        long received = ledger.offsetOf(demand.received());
        long news = Math.max(0, Math.min(received, sendWindow.sent()) - sendWindow.acknowledged());
        sendWindow.onStatus(received, Math.min(demand.window(), maxWindowBytes));
        if (isFiltered) {
            sendWindow.narrowTo(received, Math.min(demand.window(), maxWindowBytes));
        }
        jumbo.onAcknowledged(received);
        ledger.forgetBefore(sendWindow.acknowledged());
        strides.onReceived(ledger.positionOf(sendWindow.acknowledged()));
        return news;
    }

    /** Takes the gaps that are next in the wire. */
    void onGaps() {
        jumbo.onLoss(feed.nowNs);
        for (Wire wire = feed.wire; wire.restBytes() >= ReceiveWindow.GAP_BYTES; wire.skip(ReceiveWindow.GAP_BYTES)) {
            long from = wire.in().getLong(wire.restOffset());
            long to = wire.in().getLong(wire.restOffset() + Long.BYTES);
            sendWindow.onGap(ledger.offsetOf(from), ledger.offsetAfter(to));
        }
    }

    /** Answers the reader's request for a seat in a sweep. Only a reader that could be sent the whole stream gets one. */
    void onSeatRequest(SeatRequestDecoder request) {
        boolean isAllowed = session.grant().mayReadEverything()
                && feed.revocationGuard.isOver()
                && mayHave(0)
                && request.position() >= 0;
        int sweep = isAllowed ? strides.rider.askForSeat(request.position(), request.history(), feed.nowNs) : -1;
        feed.wire.begin(feed.seat).session(session.id()).sweep(sweep);
        session.send(feed.wire, feed.socket);
    }

    void keepStride() {
        strides.keep(sent(), feed.nowNs);
    }

    void releaseStrides() {
        strides.cancel();
    }

    /** Sends one turn's new bytes from before {@code end}, and returns how many went. */
    int advance(long end, int maxBytes) {
        boolean isLong = isFiltered || feed.meter.isBusy();
        int turnBytes = Math.min(maxBytes, isLong ? LONG_TURN_BYTES : SubscriberSession.TURN_BYTES);
        if (!isFiltered) {
            return sendWindow.advance(end, turnBytes, this);
        }
        // However little a filter passes, a turn looks through only a few strides.
        turnCommit = end;
        turnEnd = Math.min(
                end,
                sent()
                        + (long) StrideIndexes.TURN_STRIDES
                                * feed.reader.geometry().strideBytes());
        // The headers of runs can make an extract longer than its range.
        long available = ledger.offsetOf(end) + session.datagramBytes();
        return turnEnd > sent() ? sendWindow.advance(available, turnBytes, this) : 0;
    }

    boolean isStuck() {
        return stuck;
    }

    boolean isMissing() {
        return stuck && feed.nowNs < missingUntilNs;
    }

    void trim() {
        ledger.trim();
        sendWindow.trim();
    }

    void close() {
        ledger.close();
        releaseStrides();
        filter.close();
    }

    @Override
    public int send(long position, int maxBytes) {
        if (!isPeer && !feed.revocationGuard.isOver()) {
            return 0;
        }
        if (isFiltered) {
            return sendFiltered(position, maxBytes);
        }
        // A datagram has one commit time, so old bytes and new ones do not share it. That holds for a replay too, as a
        // relay passes these times on to readers that are live.
        CommitTimes.Sample committed = feed.commitTimes.covering(position);
        long committedNs = committed.timeNs;
        boolean isRun = isRun(position, maxBytes);
        long end = Math.min(position + (isRun ? maxBytes : Math.min(maxBytes, jumbo.usualBytes())), committed.end);
        if (!mayHave(end)) {
            return 0;
        }
        int bytes = supply(position, end, null, committedNs);
        StrideCache.Slot slot = bytes == 0 && history == feed.terms.historyId() ? archived(position) : null;
        if (slot != null) {
            bytes = supply(position, Math.min(end, feed.reader.geometry().strideEnd(position)), slot, committedNs);
            feed.counters.add(Counter.REPLAY_BYTES_SENT, isPeer ? 0 : bytes);
        }
        return bytes;
    }

    /** Sends that range from a stride of the archive, or without one from memory, for as long as it is there. Returns how many bytes went. */
    private int supply(long from, long to, StrideCache.Slot slot, long committedNs) {
        Wire wire = feed.wire;
        wire.begin(feed.supply)
                .session(session.id())
                .flow(flow)
                .fromArchive(Wire.flag(slot != null))
                .committedNs(committedNs);
        long at = from;
        while (at < to) {
            int bytes =
                    (int) (to - at > jumbo.usualBytes() ? Math.min(to - at, jumbo.allowedBytes(feed.nowNs)) : to - at);
            if (slot != null) {
                int offset = (int) (at - feed.reader.geometry().strideStart(at));
                wire.out().putBytes(wire.extend(0), slot.bytes, offset, bytes);
            } else if (!feed.terms.copy(at, wire.out(), wire.extend(0), bytes) || history != feed.terms.historyId()) {
                break;
            }
            feed.supply.position(at);
            wire.extend(bytes);
            session.send(wire, feed.socket);
            wire.extend(-bytes); // Back to the end of the header.
            jumbo.onSent(at, bytes);
            at += bytes;
        }
        return (int) (at - from);
    }

    /** Repairs and probes of a narrow path go one usual datagram at a time, as the window counts them so. */
    private boolean isRun(long offset, int maxBytes) {
        return offset == sendWindow.sent() && maxBytes > usualDatagramBytes;
    }

    private int routePayloadBytes() {
        int routeBytes = feed.network().routeMtu(session.address()) - Wire.IP_AND_UDP_HEADER_BYTES;
        return Math.min(session.datagramBytes(), routeBytes) - overheadBytes();
    }

    private int overheadBytes() {
        return Wire.HEADER_BYTES
                + Wire.TAG_BYTES
                + (isFiltered ? ExtractEncoder.BLOCK_LENGTH : SupplyEncoder.BLOCK_LENGTH);
    }

    /** In this order, because the replicated state knows of a revocation before anything after it is published. */
    private boolean mayHave(long end) {
        return end <= feed.terms.commit() && !feed.subscriberSessions.isRevoked(session.grant());
    }

    /** Returns how many bytes of the send window it has covered, from that offset on. A repair stays within one earlier datagram. */
    private int sendFiltered(long offset, int maxBytes) {
        boolean isRepair = offset < sendWindow.sent();
        long repairEnd = Math.min(offset + maxBytes, ledger.datagramEnd(offset));
        long position = ledger.positionOf(offset);
        long end = isRepair ? ledger.positionOf(repairEnd) : turnEnd;
        // As for any reader, the revocation is looked up after the commit position was read, and the history after the
        // copy.
        StrideIndex index =
                (isRepair || (position < end && ledger.makeRoom())) && mayHave(end) ? indexOf(position) : null;
        if (index == null || history != feed.terms.historyId()) {
            return 0;
        }
        // The index ends before a batch that is damaged.
        stuck = index.end() <= position || (isRepair && index.end() < end);
        if (stuck) {
            return 0;
        }
        extracts.readFrom(index, isFromArchive, maxBytes, isRun(offset, maxBytes));
        int bytes = (int) (repairEnd - offset);
        if (isRepair) {
            extracts.repair(position, end);
        } else {
            end = Math.min(end, index.end());
            bytes = extracts.send(offset, end, end == turnCommit);
        }
        feed.counters.add(Counter.REPLAY_BYTES_SENT, isFromArchive ? bytes : 0);
        return bytes;
    }

    /** Null if that position's stride is not at hand. */
    private StrideIndex indexOf(long position) {
        if (feed.indexes.mustWait(position)) {
            return null;
        }
        StrideIndex index = position < feed.terms.floor() ? null : feed.indexes.fromMemory(position);
        isFromArchive = index == null;
        StrideCache.Slot slot = isFromArchive && history == feed.terms.historyId() ? archived(position) : null;
        return slot == null
                ? index
                : feed.indexes.fromArchive(feed.reader.geometry().strideStart(position), slot.bytes);
    }

    /** That position's stride from the archive; null if it is not at hand. */
    private StrideCache.Slot archived(long position) {
        if (position < feed.oldestFor(session)) {
            return null;
        }
        long stride = feed.reader.geometry().strideStart(position);
        StrideCache.Slot slot = strides.get(stride, position < feed.reader.oldest(), feed.nowNs);
        if (slot == null) {
            return null;
        }
        stuck = slot.hasFailed();
        missingUntilNs = slot.isMissing() ? feed.nowNs + Feeds.MISSING_LASTS_NS : Long.MIN_VALUE;
        return stuck ? null : slot;
    }
}
