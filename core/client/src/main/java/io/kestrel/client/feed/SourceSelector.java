package io.kestrel.client.feed;

import io.kestrel.client.feed.FeedSource.Fitness;
import io.kestrel.transport.Address;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Rejection;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** Which of an {@link Upstream}'s sources to read from, which others to keep in touch with, and when all is lost. */
final class SourceSelector {
    static final long SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long GAP_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LACKING_IS_FINAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MISSING_IS_FINAL_NS = TimeUnit.SECONDS.toNanos(3);
    /** While a source is being greeted, which takes three round trips. */
    private static final long MISSING_DESPITE_A_GREETING_NS = 4 * MISSING_IS_FINAL_NS;

    private static final long SETTLING_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long FORGIVEN_NS = TimeUnit.SECONDS.toNanos(10);
    /** About four seconds of the stream at its peak. */
    private static final long EXPIRY_MARGIN_BYTES = 1L << 30;

    private static final long NEVER = Long.MAX_VALUE;

    /** In order of preference. {@link MemberSources} replaces them when the members change. */
    FeedSource[] sources;

    final LagDetector lag;

    private final Fitness ideal;
    private final boolean needsFirst;
    private final boolean avoidsCrowds;

    boolean keepsOrder;

    private FeedSource active;
    private boolean activeHasServed;
    private long needed = -1;
    private long spreadNs;
    private long nowNs;
    private long lackingSinceNs = NEVER;
    private long outOfReachSinceNs = NEVER;
    private long nodeIsBestSinceNs = NEVER;
    private long choseNs;
    /** A clock that stands still while the reader pauses, as no source is then asked anything. The next two times are by it. */
    private long attentiveNs;

    private long missingSinceNs = NEVER;
    private long placeMissingSinceNs = NEVER;
    private long settledNs = Long.MIN_VALUE;

    SourceSelector(
            FeedSource[] sources, boolean wantsRelay, boolean needsFirst, boolean avoidsCrowds, LagDetector lag) {
        this.sources = sources;
        this.lag = lag;
        this.needsFirst = needsFirst;
        this.avoidsCrowds = avoidsCrowds;
        this.ideal = wantsRelay ? Fitness.RELAY : Fitness.FOLLOWER;
        this.active = sources[0];
    }

    FeedSource active() {
        return active;
    }

    /** What all its judgments are about: the position that is needed next, or a negative if that is not known yet. */
    SourceSelector at(long position, long busySpreadNs, long atNs) {
        needed = position;
        spreadNs = busySpreadNs;
        nowNs = atNs;
        return this;
    }

    void restart() {
        lackingSinceNs = NEVER;
        outOfReachSinceNs = NEVER;
        missingSinceNs = NEVER;
        placeMissingSinceNs = NEVER;
        lag.restart();
        for (FeedSource source : sources) {
            source.hasDeclined = false;
            source.hasEverDeclined = false;
            source.missesPlace = false;
        }
    }

    /** The active source has just told its commit position. */
    void onCommit() {
        lag.onCommit(active.commit, needed, nowNs);
        active.crowdedUntilNs = avoidsCrowds && lag.isStranded() ? NEVER : Long.MIN_VALUE;
    }

    /** The active source is too slow. Any other is tried, unless it has lately been found to be no faster. */
    void onTooSlow(long bytesPerSecond) {
        for (FeedSource source : sources) {
            boolean wasFaster = source.slowBytesPerSecond > bytesPerSecond + bytesPerSecond / 4;
            if (wasFaster || nowNs - source.foundSlowNs > FORGIVEN_NS) {
                source.slowBytesPerSecond = -1;
            }
        }
        active.slowBytesPerSecond = bytesPerSecond;
        active.foundSlowNs = nowNs;
    }

    /** A source could not answer the search. Returns true if every node that might has long said that the place is missing. */
    boolean onDeclined(FeedSource declining, boolean isMissing) {
        declining.onStuck(needed, nowNs);
        declining.hasDeclined = true;
        declining.hasEverDeclined = true;
        declining.missesPlace = isMissing;
        boolean anyIsLeft = false;
        for (FeedSource source : sources) {
            anyIsLeft |= fitness(source).compareTo(Fitness.LACKING) > 0;
        }
        for (FeedSource source : sources) {
            source.hasDeclined &= anyIsLeft || source.isShunned(nowNs);
        }
        placeMissingSinceNs =
                anyMayKnowPlace() ? NEVER : Math.min(placeMissingSinceNs, isMissing ? attentiveNs : NEVER);
        return isMissing && isFinal(placeMissingSinceNs);
    }

    FeedSource find(long session) {
        for (FeedSource source : sources) {
            if (source.handshake.id() == session) {
                return source;
            }
        }
        return null;
    }

    Fitness fitness() {
        return fitness(active);
    }

    /** Makes the fittest source the active one. */
    void choose() {
        active.isOvertaken |= active.isOverdue() && anyHasOfferedMoreSince(active.overdueSinceNs);
        if (avoidsCrowds && fitness().compareTo(Fitness.FOLLOWER) < 0) {
            settledNs = nowNs + SETTLING_NS;
        }
        activeHasServed |= avoidsCrowds && fitness() == Fitness.FOLLOWER;
        FeedSource best = active;
        for (FeedSource source : sources) {
            int order = isRecent(source) && !mayExpireSoonerAt(source)
                    ? fitness(source).compareTo(fitness(best))
                    : -1;
            best = order > 0 || (order == 0 && mayReplace(source, best)) ? source : best;
        }
        best = waitsForRelay(best) ? active : best;
        // Otherwise all would stay with whichever relay answered first, and a restarted one would get no readers back.
        boolean firstIsIdeal = ideal == Fitness.RELAY && isRecent(sources[0]) && fitness(sources[0]) == ideal;
        boolean mayLeaveFirst =
                !needsFirst || (fitness(sources[0]) == Fitness.LACKING && sources[0].has(Feeds.CURRENT));
        moveTo(firstIsIdeal || !mayLeaveFirst ? sources[0] : best);
        lackingSinceNs = oldestIfGone() >= 0 ? Math.min(lackingSinceNs, nowNs) : NEVER;
        outOfReachSinceNs = onlyARelayPastItAnswers() ? Math.min(outOfReachSinceNs, nowNs) : NEVER;
        attentiveNs += Math.clamp(nowNs - choseNs, 0, SILENCE_NS);
        choseNs = nowNs;
        missingSinceNs = nobodyHasIt() ? Math.min(missingSinceNs, attentiveNs) : NEVER;
        placeMissingSinceNs = anyMayKnowPlace() ? NEVER : placeMissingSinceNs;
    }

    /** How often to ask a source that is not the active one, or a negative if not at all. */
    long gapNs(FeedSource other, long urgentGapNs, boolean justStarted) {
        if (active.isOverdue()) {
            return urgentGapNs;
        }
        if (mayReplace(other, active)) {
            return nowNs < settledNs ? urgentGapNs : GAP_NS;
        }
        Fitness fitness = fitness();
        if (fitness.compareTo(ideal) < 0 && !(justStarted && fitness == Fitness.SILENT)) {
            return fitness.compareTo(Fitness.USEFUL) < 0 ? urgentGapNs : GAP_NS;
        }
        return other.isLocal || (other == sources[0] && ideal == Fitness.RELAY && other.mayBeRelay()) ? GAP_NS : -1;
    }

    /** If the position needed has long been gone from every node that got past it: the oldest kept. Otherwise -1. */
    long goneBefore() {
        return lackingSinceNs == NEVER || nowNs - lackingSinceNs < LACKING_IS_FINAL_NS ? -1 : oldestIfGone();
    }

    /** Whether the position needed has long been too old for the relays that answer, and no node does. */
    boolean isOutOfReach() {
        return outOfReachSinceNs != NEVER && nowNs - outOfReachSinceNs >= LACKING_IS_FINAL_NS;
    }

    /** If the position needed is gone, and a node says that it has expired: where what has expired ends. Otherwise -1. */
    long expiredBefore() {
        long end = goneBefore() >= 0 ? expiredEnd() : -1;
        return end > needed ? end : -1;
    }

    /** Whether the position needed has not expired, but has long been neither in the cold tier nor on a node that answers. */
    boolean isMissing() {
        return isFinal(missingSinceNs) && nobodyHasIt();
    }

    /** Whether a node that is in touch with a leader answers, but no source that answers can supply what is needed. */
    boolean isUnsupplied() {
        boolean anyIsCurrent = false;
        for (FeedSource source : sources) {
            if (fitness(source) != Fitness.SILENT) {
                boolean isCurrentNode = source.has(Feeds.CURRENT) && !source.has(Feeds.RELAY);
                boolean lacksIt =
                        source.hasEverDeclined || (needed >= 0 && (needed < source.oldest || source.stuckAt == needed));
                if (!lacksIt && (isCurrentNode || source.holds(needed))) {
                    return false;
                }
                anyIsCurrent |= isCurrentNode;
            }
        }
        return anyIsCurrent;
    }

    boolean isUnreadable() {
        List<FeedSource> claiming = Arrays.stream(sources)
                .filter(source -> fitness(source) != Fitness.SILENT && source.holds(needed))
                .toList();
        return !claiming.isEmpty() && claiming.stream().allMatch(source -> source.stuckAt == needed);
    }

    Optional<Rejection> rejection() {
        // Anyone can claim that a key is bad, but one that any source still answers is not. Only a revocation is
        // sealed, so no mere hint may hide it.
        return Arrays.stream(sources)
                .map(source -> source.lacksRoom ? Rejection.NO_ROOM_FOR_FILTER : source.handshake.rejection())
                .filter(Objects::nonNull)
                .filter(why -> why != Rejection.BAD_KEY
                        || Arrays.stream(sources).allMatch(it -> fitness(it) == Fitness.SILENT))
                .min(Comparator.comparing(why -> why != Rejection.REVOKED));
    }

    /** Takes a datagram that the wire has refused to open, as it may answer a version probe. */
    void onRefused(DirectBuffer datagram, int offset, int length) {
        for (FeedSource source : sources) {
            source.handshake.versionProbe().onRefused(datagram, offset, length);
        }
    }

    Optional<String> versionMismatch() {
        return Arrays.stream(sources)
                .flatMap(source -> source.handshake.versionProbe().otherVersions().stream()
                        .map(theirs -> theirs.describeMismatch("the source at " + Address.toString(source.address))))
                .findFirst();
    }

    /**
     * A relay takes longer to let a reader in than a node does, as it needs a ticket. So the readers of a relay that has died give the
     * other relays a moment, instead of all fetching what they have missed from the first node that answers. They wait
     * longer for a relay that has begun to answer, as it may be letting in a whole host's readers at once.
     */
    private boolean waitsForRelay(FeedSource best) {
        boolean hasLostRelay =
                ideal == Fitness.RELAY && needed >= 0 && active.mayBeRelay() && fitness() == Fitness.SILENT;
        if (!hasLostRelay || best.mayBeRelay()) {
            nodeIsBestSinceNs = NEVER;
            return false;
        }
        nodeIsBestSinceNs = Math.min(nodeIsBestSinceNs, nowNs);
        long patienceNs = 0;
        for (FeedSource source : sources) {
            if (source != active && source.mayBeRelay() && !(source.hasOffered() && isRecent(source))) {
                boolean hasBegun = source.ticket.referredNs > nowNs - GAP_NS;
                patienceNs = Math.max(patienceNs, hasBegun ? GAP_NS : SILENCE_NS);
            }
        }
        return nowNs - nodeIsBestSinceNs < patienceNs;
    }

    /** A move costs round trips, in which a node that keeps less than the present source would expire what is needed, and send the reader back. */
    private boolean mayExpireSoonerAt(FeedSource other) {
        return other.oldest > active.oldest
                && !other.has(Feeds.RELAY)
                && active.holds(needed)
                && needed - other.oldest < Math.min(EXPIRY_MARGIN_BYTES, (other.commit - other.oldest) / 2)
                && fitness().compareTo(Fitness.LEADER) >= 0;
    }

    private boolean anyHasOfferedMoreSince(long askedNs) {
        for (FeedSource source : sources) {
            if (source.offerAskedNs >= askedNs
                    && source.holds(needed)
                    && fitness(source).compareTo(Fitness.LEADER) >= 0) {
                return true;
            }
        }
        return false;
    }

    private void moveTo(FeedSource next) {
        if (next != active) {
            // One that is overloaded falls silent now and then, and must not win the reader back while it settles.
            active.crowdedUntilNs = nowNs + Math.max(lag.onMoved(), activeHasServed ? GAP_NS : 0);
            activeHasServed = false;
            active = next;
        }
    }

    /** All that look for a follower hear the same one first, so for a moment each still goes by its own order. */
    private boolean mayReplace(FeedSource other, FeedSource found) {
        return (keepsOrder || nowNs < settledNs)
                && fitness(found) == Fitness.FOLLOWER
                && indexOf(other) < indexOf(found);
    }

    private int indexOf(FeedSource source) {
        int index = 0;
        while (sources[index] != source) {
            index++;
        }
        return index;
    }

    private long expiredEnd() {
        long end = -1;
        for (FeedSource source : sources) {
            end = fitness(source) == Fitness.SILENT ? end : Math.max(end, source.expiredEnd);
        }
        return end;
    }

    /**
     * A node that has not got that far, or cannot read it, has no say: it may be waiting for the very same bytes. Nor has one
     * that supplies nothing of what has expired, as its disk may hang.
     */
    private long oldestIfGone() {
        long oldest = NEVER;
        for (FeedSource source : sources) {
            boolean past = fitness(source) != Fitness.SILENT && source.commit > needed;
            boolean hasSay = source.oldest <= needed ? source.stuckAt != needed : !source.has(Feeds.RELAY);
            if (past && hasSay && !(fitness(source) == Fitness.STALLED && expiredEnd() > needed)) {
                oldest = Math.min(oldest, source.oldest);
            }
        }
        return needed >= 0 && oldest != NEVER && oldest > needed ? oldest : -1;
    }

    private boolean onlyARelayPastItAnswers() {
        boolean anyIsPast = false;
        for (FeedSource source : sources) {
            if (fitness(source) != Fitness.SILENT) {
                if (!source.has(Feeds.RELAY) || source.holds(needed)) {
                    return false;
                }
                anyIsPast |= source.has(Feeds.CURRENT) && needed >= 0 && needed < source.oldest;
            }
        }
        return anyIsPast;
    }

    private boolean isFinal(long sinceNs) {
        if (sinceNs == NEVER) {
            return false;
        }
        boolean anyGreets = false;
        for (FeedSource source : sources) {
            anyGreets |= source.isGreeting();
        }
        return attentiveNs - sinceNs >= (anyGreets ? MISSING_DESPITE_A_GREETING_NS : MISSING_IS_FINAL_NS);
    }

    private boolean anyMayKnowPlace() {
        for (FeedSource source : sources) {
            boolean isNode = fitness(source) != Fitness.SILENT && !source.has(Feeds.RELAY);
            if (isNode && !source.missesPlace && (needed < 0 ? source.has(Feeds.CURRENT) : source.holds(needed))) {
                return true;
            }
        }
        return false;
    }

    private boolean nobodyHasIt() {
        boolean anyMisses = false;
        for (FeedSource source : sources) {
            boolean misses = nowNs < source.missingUntilNs && source.stuckAt == needed;
            boolean answers = fitness(source) != Fitness.SILENT;
            if (!misses && answers && source.holds(needed)) {
                return false;
            }
            anyMisses |= misses
                    || (answers && source.knowsWhatIsMissing && source.expiredEnd <= needed && needed < source.oldest);
        }
        return anyMisses;
    }

    private boolean isRecent(FeedSource source) {
        return nowNs - source.heardNs < 2 * GAP_NS;
    }

    Fitness fitness(FeedSource source) {
        return source.fitness(needed, source == active, SILENCE_NS + 2 * spreadNs, nowNs);
    }
}
