package io.kestrel.server.feed;

import io.kestrel.log.Budget;
import io.kestrel.log.Counter;
import io.kestrel.log.Marker;
import io.kestrel.server.census.ReaderCensus;
import io.kestrel.server.link.ReaderDelay;
import io.kestrel.server.link.TrafficClass;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.LongPath;
import io.kestrel.transport.SendWindow;
import io.kestrel.transport.Session;
import io.kestrel.transport.TokenBucket;
import io.kestrel.transport.wire.DemandDecoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One reader's session with a feed: what it has asked for, when it gets a turn or a repair, and what its answers say about the link. */
final class SubscriberSession {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriberSession.class);
    static final int TURN_BYTES = 62_000;
    private static final int GATHER_BYTES = TURN_BYTES / 2;
    private static final int MAX_GATHER_SPAN = StrideIndexes.TURN_STRIDES << 20;

    private static final int REPAIR_TURN_BYTES = 16 << 10;
    private static final long FREE_REPAIR_BYTES_PER_SECOND = 256 << 10;
    private static final long REPAIR_BURST_BYTES = 2 << 20;

    /** Half of all datagrams. The link's scheduler keeps a crowd from taking its own overflow for that. */
    private static final double MOST_PATH_LOSS = 1;

    private static final long JOINING_NS = TimeUnit.SECONDS.toNanos(1);

    /** Time enough for a reader that has been let in to send its filter, find its place and choose this source. */
    private static final long IDLE_NS = TimeUnit.SECONDS.toNanos(2);

    /** Beyond any stream, and low enough that adding a window to it cannot overflow. */
    private static final long MAX_POSITION = Long.MAX_VALUE / 2;

    final Session session;
    final FeedGroup.Place place;
    final SupplySender sender;
    final ReaderCensus.Entry listing;
    /** Null unless the feed multicasts, and this is a relay. */
    final MulticastSender.Member member;

    /** Its number in the feed's {@link TurnSchedule}. */
    int index;

    long heardNs;
    /** The time in its latest demand, and whether that said that it is not live. */
    long askedNs = Long.MIN_VALUE;

    boolean awaitsLevel;

    /** If it {@link #awaitsLevel}: when that demand came, by this host's boot clock. */
    long askedBootNs;

    /** It has asked where the stream ends, and has had no answer yet. */
    boolean awaitsEnd;

    private final Feed feed;
    private final SendWindow sendWindow;
    private final Budget.Loan gapLoan;
    /** Earned by getting on, so that a reader that only ever asks again gets a trickle, but one that lost much does not. */
    private final TokenBucket repairs;

    private final ReaderDelay.Path path = new ReaderDelay.Path();
    private final boolean isPeer;
    private final boolean takesLink;

    /** How far the reader has handled the stream; negative if it does not say, as a node does not. */
    private long readPosition = -1;

    private boolean isStandby;

    /** If it has a relay's key: it is not that relay's live copy, which says where it listens. */
    private boolean isSweep;

    /** As a standby, a relay or a filtered reader has measured it; 0 for any other reader. */
    private long leastRoundTripNs;

    private boolean flowing;

    private boolean wasThrottled;
    private long nowNs;
    private long turnDueNs = Long.MIN_VALUE;
    /** How much of the stream is likely to yield {@link #GATHER_BYTES}, by the last turn. */
    private int gatherSpan = GATHER_BYTES;
    /** The turn whose round trip is being timed, if its position is not negative. */
    private long timedPosition = -1;

    private long timedSinceNs;
    /** The most that may count as lost to a full link. After an outage, far more is repaired than the last turn sent. */
    private int freshBytes;

    private long joinedNs;

    /** When it was admitted, or last found in use. */
    private long usedNs;

    SubscriberSession(Session session, FeedGroup.Place place, Feed feed, long nowNs) {
        this.place = place;
        this.usedNs = nowNs;
        this.session = session;
        this.feed = feed;
        this.heardNs = nowNs;
        this.listing = feed.feedGroup.census.open(session.grant(), session.address(), nowNs);
        this.isPeer = session.grant().role() == Grant.Role.NODE;
        this.gapLoan = feed.budget.newLoan();
        this.sendWindow = new SendWindow(MOST_PATH_LOSS, gapLoan);
        this.sender = new SupplySender(feed, session, sendWindow);
        this.takesLink = feed.takesLink(session);
        this.member = feed.multicastsTo(session.grant()) ? feed.multicast.add(this, sendWindow) : null;
        this.repairs = new TokenBucket(FREE_REPAIR_BYTES_PER_SECOND, REPAIR_BURST_BYTES, nowNs);
    }

    /** Gives back all that it has reserved and borrowed. */
    void close() {
        sender.close();
        listing.close();
        gapLoan.resize(0);
    }

    long sent() {
        return sender.sent();
    }

    /** 0 unless it is long. */
    long longRoundTripNs() {
        return LongPath.isLong(leastRoundTripNs) ? leastRoundTripNs : 0;
    }

    boolean isFlowing() {
        return flowing;
    }

    boolean readsHistory(long historyId) {
        return flowing && sender.history() == historyId;
    }

    boolean takesWholeStreamOf(long historyId) {
        return readsHistory(historyId) && !sender.isFiltered();
    }

    boolean needsArchive() {
        return flowing && sent() < feed.terms.floor();
    }

    /** Whether this is a reader of shared memory, which has the session only to say that it is behind. */
    boolean onlyReports() {
        return !flowing && readPosition >= 0;
    }

    /** For each sweep: whether the reader has long had this feed only as a spare source. */
    boolean checkIdle(long atNs) {
        usedNs = flowing || onlyReports() || feed.seekService.owesAnswerTo(this) ? atNs : usedNs;
        return atNs - usedNs >= IDLE_NS;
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
        boolean trails = sent() < feed.meter.recentFrom();
        return trails && !session.grant().keepsCopy()
                ? TrafficClass.BULK
                : nowNs < joinedNs || (trails && isSweep) ? TrafficClass.JOINING : TrafficClass.LIVE;
    }

    /** Whether it could use a turn, though nothing may come to say so. */
    boolean isWaiting(long commit) {
        return flowing && !sender.isStuck() && (sendWindow.needsRepair() || sender.maySend(commit));
    }

    void leaveQueues() {
        sender.releaseStrides();
        timedPosition = -1;
    }

    /** The demand's gaps are next in the wire. */
    void onDemand(DemandDecoder demand, long atNs) {
        nowNs = atNs;
        if (demand.received() > MAX_POSITION) {
            return;
        }
        if (isPeer && !isStandby && demand.isStandby() != 0) {
            isStandby = true;
            sender.markAsStandby();
        }
        boolean mayBePaced = session.grant().keepsCopy() || demand.isFiltered() != 0;
        leastRoundTripNs = mayBePaced ? TimeUnit.MICROSECONDS.toNanos(demand.leastRoundTripUs()) : 0;
        sendWindow.pace(leastRoundTripNs, atNs);
        // One loss on a long path can take a whole window. The round trip is only the reader's word, so it must still
        // earn that.
        repairs.setBurst(LongPath.isLong(leastRoundTripNs) ? LongPath.WINDOW_BYTES : REPAIR_BURST_BYTES);
        if (demand.flow() > sender.flow() || (demand.flow() == sender.flow() && !flowing)) {
            flowing = sender.startFlow(demand) && demand.received() >= 0;
            joinedNs = atNs + JOINING_NS;
            leaveQueues();
        }
        if (demand.flow() == sender.flow()) {
            readPosition = demand.reportsPosition() != 0 ? demand.readPosition() : -1;
            // A reader of shared memory asks for no bytes, and is listed by its page.
            isSweep = !isPeer && demand.relayAddress() == 0;
            listing.onReport(flowing ? readPosition : -1, demand.relayAddress(), atNs);
        }
        if (demand.flow() == sender.flow() && flowing) {
            repairs.spend(-sender.onDemand(demand, feed.subscriberSessions.windowBytesFor(this)));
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
                sender.onGaps();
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
        long position = sent();
        long examined = sender.examined();
        long end = member == null ? commit : feed.multicast.unicastEnd(member, commit);
        int fresh = sender.advance(end, maxBytes - repaired);
        long covered = sender.examined() - examined;
        if (covered > 0) {
            turnDueNs = atNs + gatherNs;
            int gatherBytes = sender.isFiltered() ? TURN_BYTES * 7 / 8 : GATHER_BYTES;
            gatherSpan = Math.clamp(gatherBytes * covered / Math.max(1, fresh), GATHER_BYTES, MAX_GATHER_SPAN);
        }
        if (fresh > 0) {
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
            dueCommit = sender.examined() + gatherSpan;
            dueNs = Math.min(dueNs, turnDueNs);
        } else {
            dueCommit = sender.dueAt(commit);
        }
        schedule.set(index, dueCommit, dueNs);
    }

    private boolean isGathering(long commit) {
        return nowNs < turnDueNs && commit - sender.examined() < gatherSpan;
    }

    /**
     * Whether its delays and losses are a signal for the node's link. A leader's answers to publishers take the same way out. Nothing
     * urgent takes a follower's, so there it takes several readers to tell a full link from a slow reader.
     */
    private boolean showsLink() {
        return takesLink && (feed.leads() || !feed.terms.isCurrent(nowNs) || feed.subscriberSessions.areSeveral());
    }

    private int repair(int maxBytes) {
        // One loss on a long path would use up the budget that all other readers share.
        boolean isPaced = LongPath.isLong(leastRoundTripNs) && session.grant().keepsCopy();
        int own = isStandby ? Integer.MAX_VALUE : repairs.available(nowNs);
        if (own == 0 && !wasThrottled) {
            wasThrottled = true;
            feed.counters.increment(Counter.NAKERS_THROTTLED);
            LOG.warn(
                    "Throttling the reader at {} (key {}): it asks for too many repairs",
                    Address.toString(session.address()),
                    session.grant().keyId());
        }
        int allowed = isPaced ? own : Math.min(own, feed.repairs.available(nowNs));
        int bytes = allowed < feed.usualDatagramBytes && (wasThrottled || allowed == 0)
                ? 0
                : sendWindow.repair(Math.min(maxBytes, Math.max(allowed, feed.usualDatagramBytes)), sender);
        repairs.spend(bytes);
        feed.repairs.spend(isPaced ? 0 : bytes);
        if (bytes > 0 && showsLink()) {
            // What waits for a repair is late for another reason than a queue.
            timedPosition = -1;
            int lostBytes = Math.min(bytes, freshBytes);
            freshBytes -= lostBytes;
            // Repairs that are lost in turn are no outage's, and would otherwise pass for bytes that got through.
            feed.link.onReaderLoss(path, sendWindow.resistsRepair() ? bytes : lostBytes, nowNs);
        }
        feed.counters.add(Counter.REPAIR_BYTES_SENT, bytes);
        return bytes;
    }
}
