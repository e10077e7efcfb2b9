package io.kestrel.server.feed;

import io.kestrel.log.CommitTimes;
import io.kestrel.log.Counter;
import io.kestrel.log.Filter;
import io.kestrel.log.Marker;
import io.kestrel.server.census.ReaderCensus;
import io.kestrel.server.link.ReaderDelay;
import io.kestrel.server.link.TrafficClass;
import io.kestrel.server.replay.StrideCache;
import io.kestrel.transport.Address;
import io.kestrel.transport.DigestTag;
import io.kestrel.transport.Extracts;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.LongPath;
import io.kestrel.transport.SendWindow;
import io.kestrel.transport.Session;
import io.kestrel.transport.TokenBucket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandDecoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One reader's session with a feed: "send from position P", out of memory or the archive, wherever P happens to be. */
final class SubscriberSession implements SendWindow.Source {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriberSession.class);
    static final int TURN_BYTES = 62_000;
    private static final int GATHER_BYTES = TURN_BYTES / 2;
    /** A shorter turn would waste too much of the link on the half chunk that it repeats on average. */
    private static final int MIN_CHUNKS = 6;

    private static final int REPAIR_TURN_BYTES = 16 << 10;
    private static final long FREE_REPAIR_BYTES_PER_SECOND = 256 << 10;
    private static final long REPAIR_BURST_BYTES = 2 << 20;

    /** Half of all datagrams. The link's scheduler keeps a crowd from taking its own overflow for that. */
    private static final double MOST_PATH_LOSS = 1;

    private static final long JOINING_NS = TimeUnit.SECONDS.toNanos(1);
    /** Beyond any stream, and low enough that adding a window to it cannot overflow. */
    private static final long MAX_POSITION = Long.MAX_VALUE / 2;

    final Session session;
    final ReaderCensus.Entry listing;
    /** Null unless the feed multicasts, and this is a relay. */
    final MulticastSender.Member member;

    /** Its number in the feed's {@link TurnSchedule}. */
    int index;

    long heardNs;
    int flow;
    /** It has asked where the stream ends, and has had no answer yet. */
    boolean awaitsEnd;

    private final Feed feed;
    private final SendWindow sendWindow = new SendWindow(MOST_PATH_LOSS);
    /** Earned by getting on, so that a reader that only ever asks again gets a trickle, but one that lost much does not. */
    private final TokenBucket repairs;

    private final ReaderDelay.Path path = new ReaderDelay.Path();
    private final boolean isPeer;
    private final boolean takesLink;
    private final boolean takesChunks;

    /** The ID of the history whose bytes the reader expects. */
    private long history;

    /** How far the reader has handled the stream; negative if it does not say, as a node does not. */
    private long readPosition = -1;

    private StrideCache.Ticket strides;
    private boolean isStandby;

    /** As a standby or a relay has measured it; 0 for any other reader. */
    private long leastRoundTripNs;

    private boolean flowing;
    private boolean borrows;
    private boolean isFiltered;
    /** Null until the reader has sent a filter that its key allows. */
    private ExtractSender extracts;

    /** The present turn ends when {@link ExtractSender#sentBytes} reaches this. */
    private long turnEndBytes;

    private long turnCommit;

    private boolean stuck;
    private long missingUntilNs = Long.MIN_VALUE;
    private boolean wasThrottled;
    private long nowNs;
    private long turnDueNs = Long.MIN_VALUE;
    /** The turn whose round trip is being timed, if its position is not negative. */
    private long timedPosition = -1;

    private long timedSinceNs;
    /** The most that may count as lost to a full link. After an outage, far more is repaired than the last turn sent. */
    private int freshBytes;

    private long joinedNs;

    SubscriberSession(Session session, Feed feed, long nowNs) {
        this.session = session;
        this.feed = feed;
        this.heardNs = nowNs;
        this.listing = feed.feedGroup.census.open(session.grant(), session.address(), nowNs);
        this.isPeer = session.grant().role() == Grant.Role.NODE;
        this.strides = feed.strides.ticket(session.grant());
        this.takesLink = feed.takesLink(session);
        this.takesChunks = feed.digests != null
                && session.datagramBytes() == feed.wire.datagramBytes()
                && MIN_CHUNKS * feed.supplyBytes <= TURN_BYTES;
        this.member = feed.multicastsTo(session.grant()) ? feed.multicast.add(this, sendWindow) : null;
        sendWindow.setDatagramBytes(session.datagramBytes());
        this.repairs = new TokenBucket(FREE_REPAIR_BYTES_PER_SECOND, REPAIR_BURST_BYTES, nowNs);
    }

    long sent() {
        return sendWindow.sent();
    }

    boolean isFlowing() {
        return flowing;
    }

    boolean takesWholeStreamOf(long historyId) {
        return flowing && !isFiltered && history == historyId;
    }

    boolean isStuck() {
        return stuck;
    }

    boolean isMissing() {
        return stuck && nowNs < missingUntilNs;
    }

    boolean needsArchive() {
        return flowing && sendWindow.sent() < feed.terms.floor();
    }

    /** Whether this is a reader of shared memory, which has the session only to say that it is behind. */
    boolean onlyReports() {
        return !flowing && readPosition >= 0;
    }

    /** Whether what the reader must handle next, when it last said, has left memory or is stale. A last marker is no message. */
    boolean isBehind() {
        return readPosition >= 0
                && readPosition < feed.terms.commit() - Marker.BATCH_BYTES
                && (readPosition < feed.terms.floor() || feed.isStale(readPosition + Marker.BATCH_BYTES));
    }

    /** Null if what it is sent does not wait for the link. */
    TrafficClass trafficClass() {
        if (!takesLink) {
            return null;
        }
        if (isPeer && !isStandby) {
            return TrafficClass.CATCH_UP;
        }
        boolean trails =
                sendWindow.sent() < feed.recentFrom() && !session.grant().keepsCopy();
        return trails ? TrafficClass.BULK : nowNs < joinedNs ? TrafficClass.JOINING : TrafficClass.LIVE;
    }

    /** Whether it could use a turn, though nothing may come to say so. */
    boolean isWaiting(long commit) {
        return flowing && !stuck && (sendWindow.needsRepair() || sendWindow.sendable(commit) > 0);
    }

    void leaveQueues() {
        strides.cancel();
        timedPosition = -1;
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

    /** The demand's gaps are next in the wire. */
    void onDemand(DemandDecoder demand, long atNs) {
        nowNs = atNs;
        if (demand.received() > MAX_POSITION) {
            return;
        }
        if (isPeer && !isStandby && demand.isStandby() != 0) {
            isStandby = true;
            strides.cancel();
            strides = feed.strides.ticketOfStandby();
        }
        leastRoundTripNs = session.grant().keepsCopy() ? TimeUnit.MICROSECONDS.toNanos(demand.leastRoundTripUs()) : 0;
        sendWindow.pace(leastRoundTripNs, atNs);
        if (demand.flow() > flow || (demand.flow() == flow && !flowing)) {
            flow = demand.flow();
            history = demand.history();
            isFiltered = demand.isFiltered() != 0;
            flowing = demand.received() >= 0
                    && (isFiltered ? extracts != null : session.grant().mayReadEverything());
            stuck = false;
            joinedNs = atNs + JOINING_NS;
            leaveQueues();
            sendWindow.restartAt(Math.max(0, demand.received()));
        }
        if (demand.flow() == flow) {
            readPosition = demand.reportsPosition() != 0 ? demand.readPosition() : -1;
            // A reader of shared memory asks for no bytes, and is listed by its page.
            listing.onReport(flowing ? readPosition : -1, demand.relayAddress(), atNs);
        }
        if (demand.flow() == flow && flowing) {
            borrows = demand.borrows() != 0 && !isFiltered;
            long received = Math.max(sendWindow.acknowledged(), Math.min(demand.received(), sendWindow.sent()));
            repairs.spend(sendWindow.acknowledged() - received);
            sendWindow.onStatus(
                    demand.received(), Math.min(demand.window(), feed.subscriberSessions.windowBytesFor(this)));
            strides.onReceived(sendWindow.acknowledged());
            if (timedPosition >= 0 && demand.received() > timedPosition) {
                timedPosition = -1;
                // A reader that is gathered for is slow to answer on purpose.
                long gatheredNs = trafficClass() == TrafficClass.BULK ? 0 : 2 * feed.subscriberSessions.gatherNs();
                if (demand.wasAway() == 0) {
                    feed.link.onReaderRoundTrip(path, showsLink() ? atNs - timedSinceNs : 0, gatheredNs, atNs);
                } else {
                    feed.link.onUntimedAnswer();
                }
            }
            boolean hasGaps = feed.wire.restBytes() > 0;
            if (member != null) {
                feed.multicast.onDemand(member, atNs);
            }
            if (hasGaps) {
                feed.counters.increment(Counter.NAKS_RECEIVED);
                sendWindow.onGaps(feed.wire, Integer.MAX_VALUE);
                // At once, unless the link is short of room: with thousands of readers, its turn may be a long way off.
                if (!takesLink || !feed.link.isNarrow()) {
                    int bytes = repair(REPAIR_TURN_BYTES);
                    if (takesLink) {
                        feed.link.onRepairedOutOfTurn(bytes);
                    }
                }
            }
        }
    }

    /** Returns how many bytes went. A little that is new waits for more, until {@code gatherNs} after the last. */
    int takeTurn(long commit, long gatherNs, int maxBytes, long atNs) {
        if (!flowing) {
            return 0;
        }
        nowNs = atNs;
        sendWindow.pace(leastRoundTripNs, atNs);
        int repaired = sendWindow.needsRepair() ? repair(Math.min(maxBytes, REPAIR_TURN_BYTES)) : 0;
        if (isGathering(commit)) {
            return repaired;
        }
        long position = sendWindow.sent();
        // A full turn ends with a chunk, so that the next repeats nothing.
        long turnEnd = takesChunks ? feed.digests.chunkStart(position + TURN_BYTES) : position + TURN_BYTES;
        int turnBytes = (int) Math.min(maxBytes - repaired, turnEnd - position);
        long end = member == null ? commit : feed.multicast.unicastEnd(member, commit);
        int fresh = isFiltered ? advanceFiltered(commit, turnBytes) : sendWindow.advance(end, turnBytes, this);
        if (fresh > 0) {
            turnDueNs = atNs + gatherNs;
            freshBytes = Math.min(TURN_BYTES, freshBytes + fresh);
            if (timedPosition < 0 && takesLink) {
                timedPosition = position;
                timedSinceNs = atNs;
            }
        }
        return repaired + fresh;
    }

    /** Just after a turn: says when another could make any difference, if no demand comes first. */
    void scheduleNextTurn(TurnSchedule schedule, long commit) {
        long dueCommit;
        long dueNs = takesLink && flowing && nowNs < joinedNs ? joinedNs : TurnSchedule.NEVER;
        if (!flowing) {
            dueCommit = TurnSchedule.NEVER;
        } else if (sendWindow.needsRepair()) {
            dueCommit = TurnSchedule.AT_ONCE;
        } else if (isGathering(commit)) {
            dueCommit = sendWindow.sent() + GATHER_BYTES;
            dueNs = Math.min(dueNs, turnDueNs);
        } else {
            dueCommit = sendWindow.dueAt(commit);
        }
        schedule.set(index, dueCommit, dueNs);
    }

    private boolean isGathering(long commit) {
        return nowNs < turnDueNs && commit - sendWindow.sent() < GATHER_BYTES;
    }

    /**
     * Whether its delays and losses are a signal for the node's link. A leader's answers to publishers take the same way out. Nothing
     * urgent takes a follower's, so there it takes several readers to tell a full link from a slow reader.
     */
    private boolean showsLink() {
        return takesLink && (feed.leads() || !feed.terms.isCurrent(nowNs) || feed.subscriberSessions.areSeveral());
    }

    void keepStride(long atNs) {
        strides.keep(sendWindow.sent(), atNs);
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
        // A datagram has one commit time, so old bytes and new ones do not share it.
        int chunkedBytes = sendChunks(position, Math.min(position + maxBytes, committed.end), committed.timeNs);
        if (chunkedBytes > 0) {
            return chunkedBytes;
        }
        Wire wire = beginSupply(position, false, committed.timeNs);
        int bytes =
                (int) Math.min(Math.min(maxBytes, wire.roomWithin(session.datagramBytes())), committed.end - position);
        if (!mayHave(position + bytes)) {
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

    /** In this order, because the replicated state knows of a revocation before anything after it is published. */
    private boolean mayHave(long end) {
        return end <= feed.terms.commit() && !feed.subscriberSessions.isRevoked(session.grant());
    }

    /**
     * Sends new bytes as whole chunks, whose digests all readers share, and returns how far that got beyond {@code position}; or 0 if it cannot.
     * The first chunk may repeat what the reader has, because a short datagram would make the kernel send the rest as a second message.
     */
    private int sendChunks(long position, long limit, long committedNs) {
        if (!takesChunks || position != sendWindow.sent()) {
            return 0;
        }
        ChunkDigests digests = feed.digests;
        long start = digests.chunkStart(position);
        long end = digests.chunkStart(limit);
        if (limit - position < (long) MIN_CHUNKS * digests.chunkBytes || !digests.covers(start, end) || !mayHave(end)) {
            return 0;
        }
        Wire wire = beginSupply(start, false, committedNs);
        feed.supply.hasDigestTag(Wire.flag(true));
        int trailingAt = wire.extend(DigestTag.DIGEST_BYTES);
        for (; start < end; start += digests.chunkBytes) {
            feed.supply.position(start);
            digests.copyDigest(start, wire.out(), trailingAt);
            int length = DigestTag.finish(wire, session.seal(), digests.chunkBytes);
            if (!feed.terms.copy(start, wire.out(), trailingAt, digests.chunkBytes)
                    || history != feed.terms.historyId()) {
                break;
            }
            feed.socket.send(session.address(), wire.out(), 0, length);
        }
        return (int) Math.max(0, start - position);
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

    private int repair(int maxBytes) {
        // One loss on a long path can exceed any allowance, and the pace limits those repairs.
        boolean isPaced = LongPath.isLong(leastRoundTripNs);
        int own = isStandby || isPaced ? Integer.MAX_VALUE : repairs.available(nowNs);
        if (own == 0 && !wasThrottled) {
            wasThrottled = true;
            feed.counters.increment(Counter.NAKERS_THROTTLED);
            LOG.warn(
                    "Throttling the reader at {} (key {}): it asks for too many repairs",
                    Address.toString(session.address()),
                    session.grant().keyId());
        }
        int allowed = isPaced ? own : Math.min(own, feed.repairs.available(nowNs));
        int bytes = allowed < feed.wire.datagramBytes() && (wasThrottled || allowed == 0)
                ? 0
                : sendWindow.repair(Math.min(maxBytes, Math.max(allowed, feed.wire.datagramBytes())), this);
        repairs.spend(bytes);
        feed.repairs.spend(isPaced ? 0 : bytes);
        if (bytes > 0 && showsLink()) {
            // What waits for a repair is late for another reason than a queue.
            timedPosition = -1;
            int lostBytes = Math.min(bytes, freshBytes);
            freshBytes -= lostBytes;
            feed.link.onReaderLoss(path, lostBytes, nowNs);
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
