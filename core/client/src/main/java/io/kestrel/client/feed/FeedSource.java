package io.kestrel.client.feed;

import io.kestrel.log.StreamId;
import io.kestrel.transport.CausalClock;
import io.kestrel.transport.ExpiredEnd;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Key;
import io.kestrel.transport.Session;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.OfferDecoder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** What an {@link Upstream} knows of one node's or relay's feed. */
final class FeedSource {
    /** The one score by which sources are compared, from worst to best. It is what a source offers, less any demotion for what it did. */
    enum Fitness {
        SILENT,
        /** It no longer has what is needed, or cannot read it. */
        LACKING,
        /** It has lost touch with the leader, and has nothing more to give. */
        STALE,
        /** It has lately had more, and supplied none of it. */
        STALLED,
        /** It has lost touch with the leader, but has more; or it is too slow for a catch-up. */
        USEFUL,
        LEADER,
        /** It has lately left this reader behind. */
        CROWDED_FOLLOWER,
        FOLLOWER,
        /** Better than a node, whose link the publishers depend on, and which the whole tree would not fit on. */
        TRAILING_RELAY,
        RELAY
    }

    private static final Fitness[] FITNESSES = Fitness.values();
    private static final long SHUN_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long MAX_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(500);

    static final long FULL_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long FIRST_AVOIDED_NS = TimeUnit.SECONDS.toNanos(8);
    private static final long MAX_AVOIDED_NS = TimeUnit.MINUTES.toNanos(2);

    final long address;
    final Handshake handshake;
    final RelayTicket ticket;
    final SourceClock clock = new SourceClock();
    final int[] relays = new int[Feeds.MAX_HOPS];

    Session session;
    long heardNs;
    long serial;
    long oldest;
    long commit;

    /** Only what is before this may be called expired; negative if the source cannot tell. */
    long expiredEnd = -1;

    /** Whether the source also knows that whatever else it lacks is missing. */
    boolean knowsWhatIsMissing;

    /** As its session was told. */
    int segmentBytes;

    /** When the question was sent that its last offer answered. */
    long offerAskedNs = Long.MIN_VALUE;

    int flags;
    boolean isUnconfirmed;

    /** The earliest that its last offer can have been sent, by this host's monotonic clock and by its boot clock. */
    long offeredNs;

    long offeredBootNs = Long.MIN_VALUE;

    /** What was left of its lease then. */
    long currentForNs;

    /** All that the cluster had committed before this time, by this host's clock, is before {@link #commit}. */
    long confirmedNs = Long.MIN_VALUE;

    /** The reader is a relay, and this source takes the stream from it. */
    boolean isDownstream;
    /** Its last offer said that it has no room for this reader's filter. */
    boolean lacksRoom;

    /** As its last offer named it. */
    long streamId;
    /** Its last offer was of another history than the reader's, or of another stream. */
    boolean isOfOtherHistory;
    /** The position that it last failed to read. */
    long stuckAt = -1;
    /** Until then, that is taken to be because its cold tier has lost it. */
    long missingUntilNs = Long.MIN_VALUE;

    /** What it supplied in a second, when that was too little to gain on the stream; negative unless it has been found so. */
    long slowBytesPerSecond = -1;

    long foundSlowNs;

    /** It could not answer the present search, and is not asked again until the others have failed too. */
    boolean hasDeclined;

    /** It has failed to answer the present search at least once. */
    boolean hasEverDeclined;

    /** Its last answer to the present search was that the place is missing. */
    boolean missesPlace;

    /** It is a standby that the reader has not asked for. It may be far away, so it is used only while no voter will do. */
    boolean isLastResort;

    /** A late reader has found its shared memory on this host, and may ride its sweeps. */
    boolean isLocal;

    /** Since when its answer has been late; {@link Long#MAX_VALUE} unless it is. */
    long overdueSinceNs = Long.MAX_VALUE;

    /** By fitness: until when the source counts as no fitter than that, whatever it offers. */
    private final long[] demotedUntilNs = new long[FITNESSES.length];

    private final CausalClock exchanges = new CausalClock();

    /** Since when an answer has been owed; {@link Long#MAX_VALUE} if none is. */
    private long askedSinceNs = Long.MAX_VALUE;

    /** The least that its last offer can have taken, which leaves out any wait for this reader. */
    long roundTripNs;

    /** The least time in which it has ever answered, which leaves out queues and pauses. */
    long leastRoundTripNs = MAX_ROUND_TRIP_NS;

    /** Whether the reader has ever watched its socket in vain for much of a long round trip. Otherwise it may only poll seldom. */
    boolean hasTakenLong;

    /** It had no place. Until then a reader that is served elsewhere does not ask again, so that a free place goes to one that is not. */
    long fullUntilNs = Long.MIN_VALUE;

    private long avoidedNs = FIRST_AVOIDED_NS;
    private long askedNs;

    FeedSource(long address, long sessionId, Key key, Wire wire, Socket socket) {
        this.address = address;
        this.handshake = new Handshake(sessionId, key, key.read(), address, wire, socket);
        this.ticket = new RelayTicket(key, handshake, address, wire, socket);
        Arrays.fill(demotedUntilNs, Long.MIN_VALUE);
    }

    /** Ends the session with a relay for which no node has vouched lately. */
    void checkTicket(long nowNs) {
        if (ticket.expire(nowNs)) {
            session = null;
        }
    }

    /** Shakes hands if need be. Returns true if it can be asked and has not been for that long; the caller then must. */
    boolean beginAsking(long gapNs, long nowNs) {
        checkTicket(nowNs);
        ticket.renewIfDue(nowNs);
        if (!hasSession(nowNs) || isSilentFor(2 * SourceSelector.SILENCE_NS, nowNs)) {
            handshake.start(nowNs);
            handshake.poll(false, nowNs);
        }
        if (session == null || nowNs - askedNs < gapNs) {
            return false;
        }
        askedSinceNs = Math.min(askedSinceNs, nowNs);
        if (!hasSession(nowNs)) {
            return false;
        }
        askedNs = nowNs;
        return true;
    }

    /** A source forgets a reader that has not asked for long, and would count a datagram of that session as malformed. */
    private boolean hasSession(long nowNs) {
        return session != null && nowNs - askedNs <= Feeds.SESSION_TIMEOUT_NS;
    }

    void askSoon(long nowNs) {
        askedNs = nowNs - SourceSelector.GAP_NS;
    }

    void onSession(Session opened, int itsSegmentBytes, long nowNs) {
        session = opened;
        fullUntilNs = Long.MIN_VALUE;
        segmentBytes = itsSegmentBytes;
        serial = 0;
        exchanges.forget();
        clock.forget();
        onAnswer();
        askSoon(nowNs);
    }

    /** It owes no answer any more. */
    void onAnswer() {
        askedSinceNs = Long.MAX_VALUE;
        overdueSinceNs = Long.MAX_VALUE;
        demote(Fitness.SILENT, Long.MIN_VALUE);
    }

    long askedSinceNs() {
        return askedSinceNs;
    }

    boolean isOverdue() {
        return overdueSinceNs != Long.MAX_VALUE;
    }

    void onStuck(long position, long nowNs) {
        shun(nowNs);
        stuckAt = position;
        missingUntilNs = has(Feeds.MISSING) ? nowNs + Feeds.MISSING_LASTS_NS : Long.MIN_VALUE;
    }

    /** Each return to a source that is still stalled costs the reader its patience, so it backs off exponentially. */
    void onStalled(long nowNs) {
        demote(Fitness.STALLED, nowNs + avoidedNs);
        avoidedNs = Math.min(MAX_AVOIDED_NS, 2 * avoidedNs);
    }

    /** Replaces any earlier demotion to that fitness. No relay is taken for a crowded follower, as its readers would then crowd the nodes. */
    void demote(Fitness ceiling, long untilNs) {
        boolean applies = ceiling != Fitness.CROWDED_FOLLOWER || !has(Feeds.RELAY);
        demotedUntilNs[ceiling.ordinal()] = applies ? untilNs : Long.MIN_VALUE;
    }

    void onProgress() {
        demote(Fitness.STALLED, Long.MIN_VALUE);
    }

    void shun(long nowNs) {
        demote(Fitness.LACKING, nowNs + SHUN_NS);
    }

    boolean isShunned(long nowNs) {
        return nowNs < demotedUntilNs[Fitness.LACKING.ordinal()];
    }

    void onOffer(OfferDecoder offer, long socketEmptyNs, long nowNs, long bootNs) {
        serial = offer.serial();
        long echoAgeNs = TimeUnit.MICROSECONDS.toNanos(Math.max(0, -offer.spreadUs()));
        // An offer that was not asked for does not show that the source still hears this reader.
        if (echoAgeNs == 0) {
            heardNs = nowNs;
            onAnswer();
            handshake.abandon();
        }
        oldest = offer.oldest();
        commit = offer.commit();
        expiredEnd = ExpiredEnd.certain(offer.expiredSegments()) * segmentBytes;
        knowsWhatIsMissing = offer.expiredSegments() >= 0;
        flags = offer.flags();
        lacksRoom = offer.lacksRoom() == 1;
        offerAskedNs = offer.echoNs();
        roundTripNs = Math.clamp(socketEmptyNs - offerAskedNs - echoAgeNs, 0, MAX_ROUND_TRIP_NS);
        leastRoundTripNs = Math.clamp(nowNs - offerAskedNs, 0, leastRoundTripNs);
        clock.onAnswer(offerAskedNs, offer.bootTimeNs() - echoAgeNs);
        offeredBootNs = Math.min(bootNs, clock.toLocalNs(offer.bootTimeNs()));
        offeredNs = nowNs - (bootNs - offeredBootNs);
        currentForNs = TimeUnit.MILLISECONDS.toNanos(offer.currentForMs());
        exchanges.onAnswer(offer.echoNs(), offer.timeNs());
        confirmedNs = offer.confirmedAgoMs() < 0
                ? Long.MIN_VALUE
                : exchanges.localNsBefore(offer.timeNs() - TimeUnit.MILLISECONDS.toNanos(offer.confirmedAgoMs()));
    }

    /** Tells it to forget this reader. */
    void leave(Wire wire, Socket socket, long nowNs) {
        if (hasSession(nowNs)) {
            session.sayBye(wire, socket);
        }
        session = null;
        onAnswer();
    }

    /** A distant source is given time to answer, whatever the duration. */
    private boolean isSilentFor(long durationNs, long nowNs) {
        return askedSinceNs != Long.MAX_VALUE && nowNs - askedSinceNs >= Math.max(durationNs, 2 * roundTripNs);
    }

    /** Until an offer has come in this session, the times in its datagrams cannot be understood. */
    boolean hasOffered() {
        return serial != 0;
    }

    /**
     * Whether its places and bytes may be taken for that stream's. Only an offer names the stream, and a source that has published
     * nothing may not know its own yet.
     */
    boolean hasOfferedStream(long id) {
        return hasOffered() && (streamId != StreamId.UNKNOWN || commit > 0) && !StreamId.differ(streamId, id);
    }

    /** Whether it has begun to answer, and has yet to say what it has. */
    boolean isGreeting() {
        return handshake.isChallenged() || (session != null && !hasOffered());
    }

    boolean comesThrough(int relay) {
        for (int hop = 0; hop < relays.length; hop++) {
            if (relays[hop] == relay) {
                return true;
            }
        }
        return false;
    }

    boolean holds(long position) {
        return oldest <= position && position < commit;
    }

    /** True too for a source that has not said what it is. */
    boolean mayBeRelay() {
        return flags == 0 || has(Feeds.RELAY);
    }

    boolean has(int flag) {
        return (flags & flag) != 0;
    }

    /** {@code needed} is negative if it is not known yet. */
    Fitness fitness(long needed, boolean isActive, long silenceNs, long nowNs) {
        Fitness offered = isSilentFor(silenceNs, nowNs) ? Fitness.SILENT : offeredFitness(needed, isActive);
        int rank = 0;
        while (rank < offered.ordinal() && nowNs >= demotedUntilNs[rank]) {
            rank++;
        }
        return FITNESSES[rank];
    }

    private Fitness offeredFitness(long needed, boolean isActive) {
        if (session == null || !hasOffered() || isOfOtherHistory || isDownstream) {
            return Fitness.SILENT;
        }
        if ((needed >= 0 && needed < oldest) || hasDeclined || lacksRoom) {
            return Fitness.LACKING;
        }
        if (!has(Feeds.CURRENT)) {
            if (has(Feeds.RELAY) && has(Feeds.MOVING) && needed >= 0 && (isActive || commit > needed)) {
                return Fitness.TRAILING_RELAY;
            }
            return commit > Math.max(needed, 0) ? Fitness.USEFUL : Fitness.STALE;
        }
        if (slowBytesPerSecond >= 0 || isLastResort) {
            return Fitness.USEFUL;
        }
        return has(Feeds.RELAY) ? Fitness.RELAY : has(Feeds.LEADING) ? Fitness.LEADER : Fitness.FOLLOWER;
    }
}
