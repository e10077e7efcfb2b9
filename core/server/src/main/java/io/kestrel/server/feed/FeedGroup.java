package io.kestrel.server.feed;

import io.kestrel.client.Settings;
import io.kestrel.log.Budget;
import io.kestrel.server.census.ReaderCensus;
import io.kestrel.server.runtime.SessionCounts;
import io.kestrel.server.runtime.SessionRefusals;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Secret;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Long2LongCounterMap;

/**
 * What the feeds of one node or relay share. A node's first feed has the well-known port, and deals new readers out to the others'
 * ports. It deals subscribers a crowd at a time, so that a few readers keep one thread busy. A relay's feeds all have one address, and the kernel deals; a
 * {@link FeedBalancer} then evens out their shares.
 */
public final class FeedGroup {
    private static final int CROWD = 64;

    /** What a session holds. Places beyond {@code max_sessions} are kept for peers that must catch up, and for relays, which take readers over. */
    enum Place {
        OF_PEER,
        OF_RELAY,
        COMMON
    }

    private static final int PLACES_FOR_PEERS = 64;
    private static final int PLACES_FOR_RELAYS = 256;

    /** So many idle sessions may give way at each sweep. A reader that is turned away asks again several times a second. */
    private static final int MAX_TURNED_AWAY = 64;

    /** A session can be closed only by its own feed, so one that displaces it is let in first. */
    private static final int MAX_DISPLACING = 16;
    /** Of the filters that take more than one datagram. */
    private static final int MAX_FILTER_RANGES = 4_000_000;

    /** The most heap that a range takes, in its filter and in a feed's table. */
    private static final long RANGE_BYTES = 24;

    /** How many feeds there are. */
    final int feeds;

    final Secret cookies;
    final ReaderCensus census;
    final SessionRefusals refusals;
    final ForwardingLimit forwardingLimit;
    final FreshTickets freshTickets;

    // A relay's receiver writes these three.
    /** The relay's ID, and then those of the relays that its stream has come through; empty on a node. No array changes once it is here. */
    public volatile int[] path = {};

    /** The feed from which the relay takes the stream. */
    public volatile long source;

    public volatile boolean sourceIsInTouch;

    private final List<Long> addresses;
    private final int maxSessions;
    private final Budget budget;
    private final SessionCounts clients = new SessionCounts();

    private final Long2LongCounterMap rangesByKey = new Long2LongCounterMap(0);
    private final AtomicLong offers = new AtomicLong();
    /** By feed: its sessions with relays and peers at its last count, and those that it has been dealt since. */
    private final int[] copies;

    private int nextCopyFeed;
    private int peers;
    private int relays;
    /** How many of the readers that found no place have yet to have one freed for them. */
    private int turnedAway;

    private int busyFeeds;
    private long dealt;
    private int filterRanges;

    public FeedGroup(Host host, Settings settings, List<Long> addresses, ReaderCensus census) {
        this(host, settings, addresses, addresses.size(), census);
    }

    /** For feeds that may share an address. */
    public FeedGroup(Host host, Settings settings, List<Long> addresses, int feeds, ReaderCensus census) {
        this.feeds = feeds;
        this.budget = host.budget();
        this.census = census;
        this.cookies = Secret.random(host.random());
        this.refusals = new SessionRefusals("subscribers", settings.maxSessions());
        this.freshTickets = new FreshTickets(host.clock().nanoTime());
        this.forwardingLimit = new ForwardingLimit(host.clock().nanoTime());
        this.addresses = addresses;
        this.copies = new int[addresses.size()];
        this.maxSessions = settings.maxSessions();
    }

    /** With the places that are kept, and those of sessions that are about to be displaced. */
    static int mostSessions(Settings settings) {
        return settings.maxSessions() + PLACES_FOR_PEERS + PLACES_FOR_RELAYS + MAX_DISPLACING;
    }

    /**
     * It counts challenges, not sessions: readers that come all at once are challenged before any has a session. A busy
     * feed is passed over if there is another.
     */
    synchronized int assignPort(boolean keepsCopy) {
        if (keepsCopy) {
            return Address.port(addresses.get(dealCopy()));
        }
        while (Integer.bitCount(busyFeeds) < addresses.size() && isBusy(nextFeed())) {
            dealt += CROWD - dealt % CROWD;
        }
        int feed = nextFeed();
        dealt++;
        return Address.port(addresses.get(feed));
    }

    /** The feeds count together, as a reader ignores an offer whose serial is below the last, and may move between them. */
    long nextOfferSerial() {
        return offers.incrementAndGet();
    }

    boolean isFirst(long feedAddress) {
        return numberOf(feedAddress) == 0;
    }

    /** That feed has counted the sessions that it has with relays and peers. */
    synchronized void setCopies(long feedAddress, int sessions) {
        copies[numberOf(feedAddress)] = sessions;
    }

    synchronized void setBusy(long feedAddress, boolean isBusy) {
        int bit = 1 << numberOf(feedAddress);
        busyFeeds = isBusy ? busyFeeds | bit : busyFeeds & ~bit;
    }

    /** Null if there is none. */
    synchronized Place takePlace(Grant grant) {
        if (grant.role() == Grant.Role.NODE) {
            boolean free = peers + Math.min(clients.total(), maxSessions) < maxSessions + PLACES_FOR_PEERS;
            peers += free ? 1 : 0;
            return free ? Place.OF_PEER : null;
        }
        if (grant.role() == Grant.Role.RELAY && relays < PLACES_FOR_RELAYS) {
            relays++;
            return Place.OF_RELAY;
        }
        if (!isFull() || (clients.total() < maxSessions + MAX_DISPLACING && clients.isOwedAPlace(grant.keyId()))) {
            clients.add(grant.keyId());
            return Place.COMMON;
        }
        turnedAway = Math.min(MAX_TURNED_AWAY, turnedAway + 1);
        return null;
    }

    synchronized void leavePlace(Place place, Grant grant) {
        switch (place) {
            case OF_PEER -> peers--;
            case OF_RELAY -> relays--;
            case COMMON -> {
                clients.remove(grant.keyId());
                turnedAway = Math.max(0, turnedAway - 1);
            }
        }
    }

    /** Whether a reader has been turned away, for whom no common place has been left since. */
    synchronized boolean isPlaceWanted() {
        return turnedAway > 0;
    }

    private boolean isFull() {
        return peers + clients.total() >= maxSessions;
    }

    /**
     * Whether that key's filters may have so many more ranges. As with dynamic thresholds in a switch's buffer, a key may hold no more than
     * would stay free. One key thus takes at most half of the room, and two take a third each.
     */
    synchronized boolean hasRoomFor(long keyId, int ranges) {
        long freeRanges = Math.min(MAX_FILTER_RANGES - filterRanges, budget.unreservedBytes() / RANGE_BYTES);
        return rangesByKey.get(keyId) + ranges <= freeRanges - ranges;
    }

    /** Reserves room for that many more ranges, or gives it back for fewer. Returns false if the budget has none. */
    synchronized boolean holdRanges(long keyId, int ranges) {
        Budget.Need need = Budget.Need.ofHeap(Math.abs(ranges) * RANGE_BYTES);
        if (ranges <= 0) {
            budget.release(need);
        } else if (budget.reserve(need).isPresent()) {
            return false;
        }
        filterRanges += ranges;
        rangesByKey.addAndGet(keyId, ranges);
        return true;
    }

    /** The key that must give up a place, if more are taken than there are. */
    synchronized OptionalLong keyToDisplace() {
        return clients.total() > maxSessions ? OptionalLong.of(clients.greediestKey()) : OptionalLong.empty();
    }

    /**
     * A relay or peer needs up to a whole thread, and its session never moves. So it goes to the feed with the fewest such sessions. The
     * idle ones count too, as all of them begin to flow at once when another node fails. See journal/dealing-relays.md.
     */
    private int dealCopy() {
        int first = nextCopyFeed;
        int lightest = first;
        for (int i = 1; i < copies.length; i++) {
            int feed = (first + i) % copies.length;
            lightest = weightOf(feed) < weightOf(lightest) ? feed : lightest;
        }
        copies[lightest]++;
        nextCopyFeed = (lightest + 1) % copies.length;
        return lightest;
    }

    /** A feed that subscribers keep busy counts as having a copy. Of two with as many, the busy one is the heavier. */
    private int weightOf(int feed) {
        return isBusy(feed) ? 2 * Math.max(1, copies[feed]) + 1 : 2 * copies[feed];
    }

    private boolean isBusy(int feed) {
        return (busyFeeds >> feed & 1) != 0;
    }

    /** By its port, as a socket has the address that a host's name resolves to. A relay's one address stands for all its feeds. */
    private int numberOf(long feedAddress) {
        int feed = addresses.size() - 1;
        while (feed > 0 && Address.port(addresses.get(feed)) != Address.port(feedAddress)) {
            feed--;
        }
        return feed;
    }

    private int nextFeed() {
        return (int) (dealt / CROWD % addresses.size());
    }
}
