package io.kestrel.server;

import io.kestrel.log.CommitTimes;
import io.kestrel.log.Counter;
import io.kestrel.server.replay.StrideCache;
import io.kestrel.transport.Address;
import io.kestrel.transport.Budget;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Outflow;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandDecoder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One reader's session with a feed: "send from position P", out of memory or the archive, wherever P happens to be. */
final class Outlet implements Outflow.Source {
    private static final Logger LOG = LoggerFactory.getLogger(Outlet.class);
    private static final int TURN_BYTES = 62_000;
    private static final int GATHER_BYTES = TURN_BYTES / 2;
    private static final int REPAIR_TURN_BYTES = 16 << 10;
    private static final long FREE_REPAIR_BYTES_PER_SECOND = 256 << 10;
    private static final long REPAIR_BURST_BYTES = 2 << 20;
    /** Beyond any stream, and low enough that adding a window to it cannot overflow. */
    private static final long MAX_POSITION = Long.MAX_VALUE / 2;

    final Session session;
    long heardNs;
    int flow;

    private final Feed feed;
    private final Outflow outflow = new Outflow();
    /** Earned by getting on, so that a reader that only ever asks again gets a trickle, but one that lost much does not. */
    private final Budget repairs;

    private final StrideCache.Ticket strides;
    private final Stragglers.Ticket straggler;
    private final boolean isPeer;
    private final boolean yields;

    /** The ID of the history whose bytes the reader expects. */
    private long history;

    private boolean flowing;
    private boolean borrows;
    private boolean stuck;
    private long missingUntilNs = Long.MIN_VALUE;
    private boolean wasThrottled;
    private long nowNs;
    private long turnDueNs = Long.MIN_VALUE;

    Outlet(Session session, Feed feed, long nowNs) {
        this.session = session;
        this.feed = feed;
        this.heardNs = nowNs;
        this.isPeer = session.grant().role() == Grant.Role.NODE;
        this.strides = feed.strides.ticket(session.grant());
        this.straggler = feed.stragglers.ticket(this);
        this.yields = feed.mustYield(session);
        this.repairs = new Budget(FREE_REPAIR_BYTES_PER_SECOND, REPAIR_BURST_BYTES, nowNs);
    }

    long sent() {
        return outflow.sent();
    }

    boolean isFlowing() {
        return flowing;
    }

    boolean isStuck() {
        return stuck;
    }

    boolean isMissing() {
        return stuck && nowNs < missingUntilNs;
    }

    boolean isBehind() {
        return flowing && outflow.sent() < feed.terms.floor();
    }

    boolean straggles() {
        return yields && outflow.sent() < feed.recentFrom();
    }

    /** Whether it could use a turn, though nothing may come to say so. */
    boolean isWaiting(long commit) {
        return flowing && !stuck && (outflow.needsRepair() || outflow.sendable(commit) > 0);
    }

    void leaveQueues() {
        strides.cancel();
        straggler.cancel();
    }

    /** The demand's gaps are next in the wire. */
    void onDemand(DemandDecoder demand, long atNs) {
        nowNs = atNs;
        if (demand.received() > MAX_POSITION) {
            return;
        }
        if (demand.flow() > flow || (demand.flow() == flow && !flowing)) {
            flow = demand.flow();
            history = demand.history();
            flowing = demand.received() >= 0;
            stuck = false;
            leaveQueues();
            outflow.restartAt(Math.max(0, demand.received()));
        }
        if (demand.flow() == flow && flowing) {
            borrows = demand.borrows() != 0;
            repairs.spend(-Math.max(0, Math.min(demand.received(), outflow.sent()) - outflow.acknowledged()));
            outflow.onStatus(demand.received(), Math.min(demand.window(), feed.outlets.windowBytesFor(this)));
            strides.onReceived(outflow.acknowledged());
            straggler.onReceived(demand.received(), atNs);
            if (feed.wire.restBytes() > 0) {
                feed.counters.increment(Counter.NAKS_RECEIVED);
                outflow.onGaps(feed.wire, Integer.MAX_VALUE);
                // At once: with thousands of readers, its turn may be a long way off.
                repair();
            }
        }
    }

    /** Returns how many bytes went. A little that is new waits for more, until {@code gatherNs} after the last. */
    int takeTurn(long commit, long gatherNs, long atNs) {
        if (!flowing) {
            return 0;
        }
        nowNs = atNs;
        int repaired = outflow.needsRepair() ? repair() : 0;
        if (straggles()) {
            if (outflow.sendable(commit) > 0) {
                straggler.askForTurn();
            }
            return repaired;
        }
        if (atNs < turnDueNs && commit - outflow.sent() < GATHER_BYTES) {
            return repaired;
        }
        int fresh = advance(commit, TURN_BYTES, atNs);
        turnDueNs = fresh > 0 ? atNs + gatherNs : turnDueNs;
        return repaired + fresh;
    }

    /** Sends what is new, and returns how many bytes went. */
    int advance(long commit, int maxBytes, long atNs) {
        nowNs = atNs;
        return outflow.advance(commit, Math.min(maxBytes, TURN_BYTES), this);
    }

    void keepStride(long atNs) {
        strides.keep(outflow.sent(), atNs);
    }

    @Override
    public int send(long position, int maxBytes) {
        if (!isPeer && !feed.absence.isOver()) {
            return 0;
        }
        CommitTimes.Sample committed = feed.commitTimes.covering(position);
        Wire wire = beginSupply(position, false, committed.timeNs);
        // A datagram has one commit time, so old bytes and new ones do not share it.
        int bytes = (int) Math.min(Math.min(maxBytes, wire.room()), committed.end - position);
        // In this order: the ledger knows of a revocation before anything after it is published.
        if (position + bytes > feed.terms.commit() || feed.outlets.isRevoked(session.grant())) {
            return 0;
        }
        boolean inMemory = feed.terms.copy(position, wire.out(), wire.extend(0), bytes);
        if (history != feed.terms.historyId()) {
            return 0;
        }
        if (!inMemory) {
            return replay(position, maxBytes);
        }
        wire.extend(bytes);
        session.send(wire, feed.socket);
        return bytes;
    }

    private int repair() {
        int own = repairs.available(nowNs);
        if (own == 0 && !wasThrottled) {
            wasThrottled = true;
            feed.counters.increment(Counter.NAKERS_THROTTLED);
            LOG.warn(
                    "Throttling the reader at {} (key {}): it asks for too many repairs",
                    Address.toString(session.address()),
                    session.grant().keyId());
        }
        int allowed = Math.min(own, feed.repairs.available(nowNs));
        int bytes = allowed < feed.wire.datagramBytes() && (wasThrottled || allowed == 0)
                ? 0
                : outflow.repair(Math.min(REPAIR_TURN_BYTES, Math.max(allowed, feed.wire.datagramBytes())), this);
        repairs.spend(bytes);
        feed.repairs.spend(bytes);
        if (bytes > 0 && straggles()) {
            straggler.onRepaired(bytes, nowNs);
        }
        feed.counters.add(Counter.REPAIR_BYTES_SENT, bytes);
        return bytes;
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
        if (lends) {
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
            int bytes = (int) Math.min(Math.min(to - at, wire.room()), committed.end - (stride + at));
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
