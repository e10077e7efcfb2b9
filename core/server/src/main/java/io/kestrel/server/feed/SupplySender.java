package io.kestrel.server.feed;

import io.kestrel.log.CommitTimes;
import io.kestrel.log.Counter;
import io.kestrel.log.Filter;
import io.kestrel.server.replay.StrideCache;
import io.kestrel.transport.Extracts;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.SendWindow;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandDecoder;

/**
 * Puts the stream into one reader's datagrams: out of memory or the archive, and whole, filtered or lent. Its
 * {@link SubscriberSession} decides when, and how much.
 */
final class SupplySender implements SendWindow.Source {

    /** For a relay that is busy. Each turn wakes the reader, and draws a status from it. */
    private static final int LONG_TURN_BYTES = 4 * SubscriberSession.TURN_BYTES;

    private final Feed feed;
    private final Session session;
    private final SendWindow sendWindow;
    private final boolean isPeer;

    private int flow;
    /** The ID of the history whose bytes the reader expects. */
    private long history;

    private StrideCache.Ticket strides;
    private boolean borrows;
    private boolean isFiltered;
    /** Null until the reader has sent a filter that its key allows. */
    private ExtractSender extracts;
    /** The present turn ends when {@link ExtractSender#sentBytes} reaches this. */
    private long turnEndBytes;

    private long turnCommit;
    private boolean stuck;
    private long missingUntilNs = Long.MIN_VALUE;
    private long nowNs;

    SupplySender(Feed feed, Session session, SendWindow sendWindow) {
        this.feed = feed;
        this.session = session;
        this.sendWindow = sendWindow;
        this.isPeer = session.grant().role() == Grant.Role.NODE;
        this.strides = feed.strides.ticket(session.grant());
    }

    int flow() {
        return flow;
    }

    boolean sendsWholeStreamOf(long historyId) {
        return !isFiltered && history == historyId;
    }

    void setTime(long atNs) {
        nowNs = atNs;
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
        return isFiltered ? extracts != null : session.grant().mayReadEverything();
    }

    /** After the window has taken a demand of the present flow. */
    void onDemand(DemandDecoder demand) {
        borrows = demand.borrows() != 0 && !isFiltered;
        strides.onReceived(sendWindow.acknowledged());
    }

    void keepStride(long atNs) {
        strides.keep(sendWindow.sent(), atNs);
    }

    void releaseStrides() {
        strides.cancel();
    }

    /** Sends one turn's new bytes from before {@code end}, and returns how many went. */
    int advance(long end, int maxBytes) {
        int turnBytes = Math.min(maxBytes, feed.isBusy() ? LONG_TURN_BYTES : SubscriberSession.TURN_BYTES);
        return isFiltered ? advanceFiltered(end, turnBytes) : sendWindow.advance(end, turnBytes, this);
    }

    boolean isStuck() {
        return stuck;
    }

    boolean isMissing() {
        return stuck && nowNs < missingUntilNs;
    }

    /** Takes the open datagram, and returns false if it is malformed or asks for more than the key allows. A session keeps its first filter. */
    boolean onFilter() {
        if (extracts == null) {
            Filter filter = Extracts.readFilter(feed.wire);
            boolean isAllowed = filter != null && session.grant().readable().covers(filter);
            extracts = isAllowed ? new ExtractSender(feed, session, filter) : null;
        }
        return extracts != null;
    }

    @Override
    public int send(long position, int maxBytes) {
        if (!isPeer && !feed.revocationGuard.isOver()) {
            return 0;
        }
        if (isFiltered) {
            return sendFiltered(position, maxBytes);
        }
        CommitTimes.Sample committed = feed.commitTimes.covering(position);

        Wire wire = beginSupply(position, false, committed.timeNs);
        int room = wire.roomWithin(session.datagramBytes());
        // Repairs and probes of the path go one datagram at a time, as the window counts them so.
        boolean isRun = position == sendWindow.sent() && maxBytes > session.datagramBytes();
        // A datagram has one commit time, so old bytes and new ones do not share it.
        int wanted = (int) Math.min(isRun ? maxBytes : Math.min(maxBytes, room), committed.end - position);
        if (!mayHave(position + wanted)) {
            return 0;
        }
        int bytes = sendFromMemory(position, wanted, room);
        return bytes > 0 || history != feed.terms.historyId() ? bytes : replay(position, maxBytes);
    }

    /** Sends datagrams that share the header which has been begun. Returns how far it got before the bytes had left memory. */
    private int sendFromMemory(long position, int wanted, int room) {
        Wire wire = feed.wire;
        int done = 0;
        while (done < wanted) {
            int bytes = Math.min(room, wanted - done);
            if (!feed.terms.copy(position + done, wire.out(), wire.extend(0), bytes)
                    || history != feed.terms.historyId()) {
                break;
            }
            feed.supply.position(position + done);
            wire.extend(bytes);
            session.send(wire, feed.socket);
            wire.extend(-bytes); // Back to the end of the header.
            done += bytes;
        }
        return done;
    }

    /** In this order, because the replicated state knows of a revocation before anything after it is published. */
    private boolean mayHave(long end) {
        return end <= feed.terms.commit() && !feed.subscriberSessions.isRevoked(session.grant());
    }

    /** A filtered reader's turn is measured in what its datagrams hold, which this returns, and not in how much of the stream they cover. */
    private int advanceFiltered(long commit, int turnBytes) {
        long before = extracts.sentBytes();
        turnCommit = commit;
        turnEndBytes = before + turnBytes;
        sendWindow.advance(commit, feed.reader.geometry().strideBytes(), this);
        return (int) (extracts.sentBytes() - before);
    }

    private int sendFiltered(long position, int maxBytes) {
        // As for any reader, the revocation is looked up after the commit position was read, and the history after the
        // copy.
        if (!mayHave(position + maxBytes)) {
            return 0;
        }
        StrideIndex index = position < feed.terms.floor() ? null : feed.indexes.fromMemory(position);
        if (history != feed.terms.historyId()) {
            return 0;
        }
        return index == null ? replay(position, maxBytes) : extract(index, position, maxBytes, false);
    }

    private int extract(StrideIndex index, long position, int maxBytes, boolean isFromArchive) {
        // The index ends before a batch that is damaged.
        stuck = index.end() <= position;
        boolean isRepair = position < sendWindow.sent();
        int budgetBytes = isRepair ? maxBytes : (int) (turnEndBytes - extracts.sentBytes());
        if (stuck || budgetBytes <= 0) {
            return 0;
        }
        long end = Math.min(position + maxBytes, index.end());
        if (sendWindow.resistsRepair()) {
            extracts.suspectNarrowPath(nowNs);
        }
        extracts.label(flow, isFromArchive);
        return extracts.send(index, position, end, budgetBytes, !isRepair && end == turnCommit, nowNs);
    }

    /** Sends as much of one stride as is wanted, in many datagrams or as one loan. */
    private int replay(long position, int wanted) {
        if (position < feed.oldestFor(session)) {
            return 0;
        }
        long stride = feed.reader.geometry().strideStart(position);
        boolean isCold = position < feed.reader.oldest();
        boolean lends = borrows && !isCold && feed.strides.canLend();
        StrideCache.Slot slot = strides.get(stride, isCold, lends, nowNs);
        if (slot == null) {
            return 0;
        }
        stuck = slot.hasFailed();
        missingUntilNs = slot.isMissing() ? nowNs + Feeds.MISSING_LASTS_NS : Long.MIN_VALUE;
        if (stuck) {
            return 0;
        }
        int offset = (int) (position - stride);
        int end = Math.min(offset + wanted, slot.bytes.capacity());
        if (isFiltered) {
            end = offset + extract(feed.indexes.fromArchive(stride, slot.bytes), position, wanted, true);
        } else if (lends) {
            lend(slot, position, end - offset);
        } else {
            supply(slot, stride, offset, end);
        }
        feed.counters.add(Counter.REPLAY_BYTES_SENT, isPeer ? 0 : end - offset);
        return end - offset;
    }

    private void lend(StrideCache.Slot slot, long position, int bytes) {
        feed.wire
                .begin(feed.loan)
                .session(session.id())
                .position(position)
                .stamp(feed.strides.stamp(slot))
                .flow(flow)
                .slot(slot.index)
                .length(bytes)
                .committedNs(feed.commitTimes.covering(position + bytes - 1).timeNs);
        session.send(feed.wire, feed.socket);
    }

    private void supply(StrideCache.Slot slot, long stride, int from, int to) {
        for (int at = from; at < to; ) {
            // A relay passes these times on to readers that are live, so here too old bytes and new share no datagram.
            CommitTimes.Sample committed = feed.commitTimes.covering(stride + at);
            Wire wire = beginSupply(stride + at, true, committed.timeNs);
            int bytes = (int) Math.min(
                    Math.min(to - at, wire.roomWithin(session.datagramBytes())), committed.end - (stride + at));
            wire.out().putBytes(wire.extend(bytes), slot.bytes, at, bytes);
            session.send(wire, feed.socket);
            at += bytes;
        }
    }

    private Wire beginSupply(long position, boolean fromArchive, long committedNs) {
        feed.wire
                .begin(feed.supply)
                .session(session.id())
                .position(position)
                .flow(flow)
                .fromArchive(Wire.flag(fromArchive))
                .committedNs(committedNs);
        return feed.wire;
    }
}
