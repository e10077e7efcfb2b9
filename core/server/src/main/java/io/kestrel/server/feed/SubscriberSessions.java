package io.kestrel.server.feed;

import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Counter;
import io.kestrel.server.link.TrafficClass;
import io.kestrel.transport.Acceptor;
import io.kestrel.transport.Address;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReferralEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * A feed's readers: who is let in, and whose turn it is. A few are sent whatever there is, at once. A crowd's bytes are
 * gathered into fewer turns, the longer the larger it is.
 */
final class SubscriberSessions implements Acceptor.Sessions {
    /** The first stands for the readers that do not wait for the link. */
    private static final TrafficClass[] CLASSES = {
        null, TrafficClass.CATCH_UP, TrafficClass.LIVE, TrafficClass.JOINING, TrafficClass.BULK
    };

    private static final int TURNS_PER_CYCLE = 32;
    private static final int PROMPT_READERS = 16;

    /** Several times what a short turn costs here and at the reader, so that both have time for the bytes. */
    private static final int SPREAD_US_PER_READER = 20;

    /** What a crowd may have on its way, in all. A repair waits behind that, so any backlog is better kept here. */
    private static final int CROWD_WINDOW_BYTES = 8 << 20;

    /** Filtered readers differ tenfold in what they need, and most leave their share unused. */
    private static final int FILTERED_SHARES = 4;

    private static final int MIN_WINDOW_BYTES = 64 << 10;

    private final Feed feed;
    private final ReplicatedState replicatedState;
    private final int segmentBytes;
    private final Long2ObjectHashMap<SubscriberSession> byId = new Long2ObjectHashMap<>();
    private final List<SubscriberSession> inTurn = new ArrayList<>();
    /** Those of them that are relays. */
    private final List<SubscriberSession> relays = new ArrayList<>();
    /** By the index in {@link #inTurn}. */
    private final TurnSchedule schedule = new TurnSchedule();
    /** For each class: the last reader that sent, and whether any has been of that class since the last sweep. */
    private final int[] lastTurns = new int[CLASSES.length];

    private final boolean[] isInUse = new boolean[CLASSES.length];

    private volatile boolean isPrompt;
    private volatile long gatherNs;
    private boolean waitsForLink;
    private int nextRelay;
    private int readers;
    private int readersOfMemory;
    private int readersBehind;

    SubscriberSessions(Feed feed, ReplicatedState replicatedState, int segmentBytes) {
        this.feed = feed;
        this.replicatedState = replicatedState;
        this.segmentBytes = segmentBytes;
    }

    @Override
    public int segmentBytes() {
        return segmentBytes;
    }

    /** Null if there is no such session. */
    SubscriberSession get(long id) {
        return byId.get(id);
    }

    /** For any thread: whether there are readers, and so few that each commit should wake the feed. */
    boolean isPrompt() {
        return isPrompt;
    }

    /** For any thread: how long a little that is new waits for more; 0 unless there is a crowd. */
    long gatherNs() {
        return gatherNs;
    }

    int readers() {
        return readers;
    }

    boolean areSeveral() {
        return readers > 2;
    }

    /** How long a round of all the readers may take. */
    int spreadUs() {
        return Math.max(readers * SPREAD_US_PER_READER, (int) TimeUnit.NANOSECONDS.toMicros(gatherNs));
    }

    /** The most that this reader may have on its way. One that trails is held by a rate, and may be far away. On a long path a share counts for each millisecond. */
    int windowBytesFor(SubscriberSession subscriberSession) {
        boolean inCrowd = readers > PROMPT_READERS
                && !subscriberSession.session.grant().keepsCopy()
                && !subscriberSession.needsArchive();
        long shares = 1 + TimeUnit.NANOSECONDS.toMillis(subscriberSession.longRoundTripNs());
        shares *= subscriberSession.sender.isFiltered() ? FILTERED_SHARES : 1;
        return inCrowd && subscriberSession.trafficClass() != TrafficClass.BULK
                ? (int) Math.min(Integer.MAX_VALUE, shares * Math.max(MIN_WINDOW_BYTES, CROWD_WINDOW_BYTES / readers))
                : Integer.MAX_VALUE;
    }

    /** Whether the last turns ended for want of the link. */
    boolean waitsForLink() {
        return waitsForLink;
    }

    /** Returns how many bytes went. */
    int takeTurns(long commit, long nowNs) {
        waitsForLink = false;
        int bytes = feed.multicast == null ? 0 : feed.multicast.takeTurn(commit, nowNs);
        for (int index = 0; index < CLASSES.length; index++) {
            bytes += isInUse[index] ? takeTurns(index, commit, nowNs) : 0;
        }
        return bytes;
    }

    /** Round robin within one class. The next call starts after the last reader that sent. */
    private int takeTurns(int index, long commit, long nowNs) {
        TrafficClass traffic = CLASSES[index];
        int allowedBytes = traffic == null ? Integer.MAX_VALUE : feed.link.available(traffic, nowNs);
        int bytes = serveRelaysFirst(traffic, allowedBytes / 2, commit, nowNs);
        boolean wantsMore = false;
        int first = lastTurns[index] + 1;
        for (int turns = 0, turn = schedule.firstOfRound(first, commit, horizonNs(allowedBytes, nowNs));
                turn != TurnSchedule.NONE && turns < TURNS_PER_CYCLE;
                turn = schedule.nextOfRound(turn, first, commit, horizonNs(allowedBytes - bytes, nowNs))) {
            SubscriberSession subscriberSession = inTurn.get(turn);
            if (subscriberSession.trafficClass() != traffic) {
                noteClassOf(subscriberSession);
            } else if (allowedBytes - bytes >= feed.supplyBytes) {
                int wholeBytes = (allowedBytes - bytes) / feed.supplyBytes * feed.supplyBytes;
                int sent = subscriberSession.takeTurn(commit, gatherNs, wholeBytes, nowNs);
                if (sent > 0) {
                    bytes += sent;
                    turns++;
                    lastTurns[index] = turn;
                }
                wantsMore |= sent >= wholeBytes;
                // One that has changed its class stays due, so that the next pass finds that class in use.
                if (subscriberSession.trafficClass() == traffic) {
                    subscriberSession.scheduleNextTurn(schedule, commit);
                }
            } else if (subscriberSession.isWaiting(commit)) {
                // Otherwise the disk would be read for a whole stride at each short turn.
                subscriberSession.sender.keepStride();
                wantsMore = true;
            }
        }
        if (traffic != null && (bytes > 0 || wantsMore)) {
            feed.socket.flush();
            feed.link.onServed(traffic, bytes, wantsMore, nowNs);
            waitsForLink |= wantsMore;
        }
        return bytes;
    }

    /**
     * In a crowd's round, a relay would get so little that it could not take that crowd over. So in each cycle the relays
     * first have twice as many turns as there are other readers, up to a round's. Returns how many bytes went.
     */
    private int serveRelaysFirst(TrafficClass traffic, int allowedBytes, long commit, long nowNs) {
        int bytes = 0;
        int mostTurns = Math.min(TURNS_PER_CYCLE, 2 * (readers - relays.size()));
        for (int turns = 0, idle = 0; turns < mostTurns && idle < relays.size(); turns++) {
            nextRelay = (nextRelay + 1) % relays.size();
            SubscriberSession relay = relays.get(nextRelay);
            int wholeBytes = (allowedBytes - bytes) / feed.supplyBytes * feed.supplyBytes;
            boolean mayGo = wholeBytes > 0 && relay.trafficClass() == traffic;
            int sent = mayGo ? relay.takeTurn(commit, gatherNs, wholeBytes, nowNs) : 0;
            idle = sent > 0 ? 0 : idle + 1;
            bytes += sent;
        }
        return bytes;
    }

    /** Once the link's allowance is spent, readers that are still gathering count too, as the link must hear that they want more. */
    private long horizonNs(int allowedBytes, long nowNs) {
        return allowedBytes >= feed.supplyBytes ? nowNs : TurnSchedule.ANY_TIME;
    }

    /** That reader has said what it wants, which may have given it work. */
    void onDemand(SubscriberSession subscriberSession) {
        if (subscriberSession.isFlowing()) {
            schedule.set(subscriberSession.index, TurnSchedule.AT_ONCE, TurnSchedule.NEVER);
        }
    }

    boolean anyIsWaiting(long commit) {
        for (int i = -1; (i = schedule.nextDue(i + 1, commit, TurnSchedule.ANY_TIME)) != TurnSchedule.NONE; ) {
            if (inTurn.get(i).isWaiting(commit)) {
                return true;
            }
        }
        return false;
    }

    /** Counts the readers, and ends the sessions that are silent, whose keys have been revoked, or that must give way to others. */
    void sweep(long nowNs) {
        int behind = 0;
        int flowing = 0;
        int reporting = 0;
        int copies = 0;
        Arrays.fill(isInUse, false);
        OptionalLong displaced = feed.feedGroup.keyToDisplace();
        for (int i = inTurn.size() - 1; i >= 0; i--) {
            SubscriberSession subscriberSession = inTurn.get(i);
            behind += subscriberSession.isBehind() ? 1 : 0;
            flowing += subscriberSession.isFlowing() ? 1 : 0;
            reporting += subscriberSession.onlyReports() ? 1 : 0;
            copies += subscriberSession.session.grant().keepsCopy() ? 1 : 0;
            noteClassOf(subscriberSession);
            boolean isGreedy = displaced.isPresent()
                    && displaced.getAsLong()
                            == subscriberSession.session.grant().keyId();
            boolean givesWay = subscriberSession.checkIdle(nowNs) && feed.feedGroup.isPlaceWanted();
            boolean isDisplaced = subscriberSession.place == FeedGroup.Place.COMMON && (isGreedy || givesWay);
            boolean isSilent = nowNs - subscriberSession.heardNs > Feeds.SESSION_TIMEOUT_NS;
            if (isSilent) {
                subscriberSession.listing.onTimedOut();
            }
            if (isDisplaced || isSilent || screen(subscriberSession.session.grant()) != null) {
                close(subscriberSession);
                displaced = feed.feedGroup.keyToDisplace();
            } else {
                subscriberSession.sender.trim();
                feed.offers.offerUnasked(subscriberSession);
            }
        }
        feed.socket.flush();
        feed.feedGroup.setCopies(feed.socket.address(), copies);
        feed.counters.add(Counter.SUBSCRIBERS, flowing + reporting - readers - readersOfMemory);
        feed.counters.add(Counter.SUBSCRIBERS_BEHIND, behind - readersBehind);
        readers = flowing;
        readersOfMemory = reporting;
        readersBehind = behind;
        // A relay's readers are spread over all its feeds from the first one on, so they count together.
        long crowd = feed.isRelay() ? feed.counters.get(Counter.SUBSCRIBERS) : readers;
        long leastNs = TimeUnit.MICROSECONDS.toNanos((long) readers * SPREAD_US_PER_READER);
        long loadedNs = feed.indexes.readers.numbers() > 0 ? feed.meter.paceAfter(gatherNs) : 0;
        gatherNs = crowd > PROMPT_READERS && readers > 0 ? Math.max(leastNs, loadedNs) : 0;
        onChanged();
    }

    boolean isRevoked(Grant grant) {
        return isRevoked(grant.keyId());
    }

    boolean isRevoked(long keyId) {
        return replicatedState.isRevoked(keyId);
    }

    void closeAll() {
        while (!inTurn.isEmpty()) {
            close(inTurn.getFirst());
        }
    }

    void close(SubscriberSession subscriberSession) {
        byId.remove(subscriberSession.session.id());
        inTurn.remove(subscriberSession.index);
        relays.remove(subscriberSession);
        for (int i = subscriberSession.index; i < inTurn.size(); i++) {
            inTurn.get(i).index = i;
        }
        schedule.reset(inTurn.size());
        subscriberSession.close();
        if (subscriberSession.member != null) {
            feed.multicast.remove(subscriberSession.member);
        }
        feed.auth.onClosed(subscriberSession.session);
        feed.feedGroup.leavePlace(subscriberSession.place, subscriberSession.session.grant());
        onChanged();
    }

    @Override
    public Rejection screen(Grant grant) {
        if (!grant.maySubscribe() || feed.auth.isRetired(grant.keyId())) {
            return Rejection.BAD_KEY;
        }
        return isRevoked(grant) ? Rejection.ofRevokedKey(replicatedState.isRevokedForGood(grant.keyId())) : null;
    }

    @Override
    public boolean canVouchFor(Grant grant, long pass) {
        return feed.revocationGuard.isInTouch() || feed.auth.admitsOutOfTouch(grant, pass);
    }

    @Override
    public long passFor(Grant grant) {
        return feed.auth.passFor(grant);
    }

    @Override
    public void refer(long id, long from) {
        Grant relay = feed.auth.relay();
        feed.wire
                .begin(new ReferralEncoder())
                .session(id)
                .relayKeyId(relay == null ? 0 : relay.keyId())
                .relayFirstClient(relay == null ? 0 : relay.firstClient())
                .relayLastClient(relay == null ? 0 : relay.lastClient())
                .isRelay(Wire.flag(relay != null));
        feed.wire.send(feed.socket, from, feed.hintKey);
    }

    @Override
    public int assignPort(Grant grant, int gateway) {
        return feed.multicastsTo(grant)
                ? Address.port(feed.socket.address())
                : feed.feedGroup.assignPort(grant.keepsCopy());
    }

    @Override
    public Session find(long id) {
        SubscriberSession subscriberSession = byId.get(id);
        return subscriberSession == null ? null : subscriberSession.session;
    }

    @Override
    public boolean admit(Session session, boolean offersSharedMemory, long nowNs) {
        if (byId.containsKey(session.id())) {
            close(byId.get(session.id()));
        }
        FeedGroup.Place place = feed.feedGroup.takePlace(session.grant());
        if (place == null) {
            feed.feedGroup.refusals.onRefused(feed.counters, nowNs);
            return false;
        }
        feed.auth.onAdmitted(session);
        SubscriberSession subscriberSession = new SubscriberSession(session, place, feed, nowNs);
        byId.put(session.id(), subscriberSession);
        subscriberSession.index = inTurn.size();
        inTurn.add(subscriberSession);
        if (session.grant().role() == Grant.Role.RELAY) {
            relays.add(subscriberSession);
        }
        schedule.add(subscriberSession.index);
        noteClassOf(subscriberSession);
        onChanged();
        return true;
    }

    @Override
    public boolean sharesMemory(long id) {
        return false;
    }

    private void noteClassOf(SubscriberSession subscriberSession) {
        TrafficClass traffic = subscriberSession.trafficClass();
        isInUse[traffic == null ? 0 : traffic.ordinal() + 1] = true;
    }

    private void onChanged() {
        isPrompt = (gatherNs == 0 && !inTurn.isEmpty()) || (feed.multicast != null && feed.multicast.hasMembers());
    }
}
