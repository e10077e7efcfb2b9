package io.kestrel.client.feed;

import io.kestrel.client.KestrelException;
import io.kestrel.client.feed.FeedSource.Fitness;
import io.kestrel.log.Geometry;
import io.kestrel.transport.Address;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Rejection;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Why an {@link Upstream}'s sources do not supply what it needs, as of its last poll. */
public final class SourceDiagnosis {
    private static final long LACKING_IS_FINAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MISSING_IS_FINAL_NS = TimeUnit.SECONDS.toNanos(3);
    /** While a source is being greeted, which takes three round trips. */
    private static final long MISSING_DESPITE_A_GREETING_NS = 4 * MISSING_IS_FINAL_NS;

    private static final long NEVER = Long.MAX_VALUE;

    private final SourceSelector selector;
    private final int segmentBytes;

    private long lackingSinceNs = NEVER;
    private long outOfReachSinceNs = NEVER;
    private long reviewedNs;
    /** A clock that stands still while the reader pauses, as no source is then asked anything. The next two times are by it. */
    private long attentiveNs;

    private long missingSinceNs = NEVER;
    private long placeMissingSinceNs = NEVER;

    SourceDiagnosis(SourceSelector selector, int segmentBytes) {
        this.selector = selector;
        this.segmentBytes = segmentBytes;
    }

    /** If the position needed has long been gone from every node that got past it: the oldest kept. Otherwise -1. */
    public long goneBefore() {
        return lackingSinceNs == NEVER || selector.nowNs - lackingSinceNs < LACKING_IS_FINAL_NS ? -1 : oldestIfGone();
    }

    /** Whether the position needed has been gone from every node that got past it, for long enough that all have had their say. */
    public boolean seemsGone() {
        return lackingSinceNs <= selector.nowNs - SourceSelector.SETTLING_NS;
    }

    /** Whether the position needed has long been too old for the relays that answer, and no node does. */
    public boolean isOutOfReach() {
        return outOfReachSinceNs != NEVER && selector.nowNs - outOfReachSinceNs >= LACKING_IS_FINAL_NS;
    }

    /** If the position needed is gone, and a node says that it has expired: where what has expired ends. Otherwise -1. */
    public long expiredBefore() {
        long end = goneBefore() >= 0 ? expiredEnd() : -1;
        return end > selector.needed ? end : -1;
    }

    /** Whether the position needed has not expired, but has long been neither in the cold tier nor on a node that answers. */
    public boolean isMissing() {
        return isFinal(missingSinceNs) && nobodyHasIt();
    }

    /** Whether a node that is in touch with a leader answers, but no source that answers can supply what is needed. */
    public boolean isUnsupplied() {
        boolean anyIsCurrent = false;
        for (FeedSource source : selector.sources) {
            if (selector.fitness(source) != Fitness.SILENT) {
                boolean isCurrentNode = source.has(Feeds.CURRENT) && !source.has(Feeds.RELAY);
                boolean lacksIt = source.hasEverDeclined
                        || (selector.needed >= 0
                                && (selector.needed < source.oldest || source.stuckAt == selector.needed));
                if (!lacksIt && (isCurrentNode || source.holds(selector.needed))) {
                    return false;
                }
                anyIsCurrent |= isCurrentNode;
            }
        }
        return anyIsCurrent;
    }

    /** Whether {@link #expiredBefore} only waits for the other sources to have their say. */
    public boolean seemsExpired() {
        return oldestIfGone() >= 0 && expiredEnd() > selector.needed;
    }

    /** A sentence for when it {@link #isUnsupplied}. */
    public String whyUnsupplied() {
        if (seemsExpired()) {
            return "A node says that this part of the stream has expired, and no other that answers has it.";
        }
        return "The nodes that answer cannot supply this part of the stream, which may be only on a member that is down,"
                + " or in a cold store that is out of reach; check `kestrel status`.";
    }

    /** Whether some sources answer and claim the position needed, and each of them has said that it cannot read it. */
    public boolean isUnreadable() {
        List<FeedSource> claiming = Arrays.stream(selector.sources)
                .filter(source -> selector.fitness(source) != Fitness.SILENT && source.holds(selector.needed))
                .toList();
        return !claiming.isEmpty() && claiming.stream().allMatch(source -> source.stuckAt == selector.needed);
    }

    /** What a source has claimed to be wrong with this reader, if any has: a hint for an error message. */
    public Optional<Rejection> rejection() {
        // Anyone can claim that a key is bad, but one that any source still answers is not. Only a revocation is
        // sealed, so no mere hint may hide it.
        return Arrays.stream(selector.sources)
                .map(source -> source.lacksRoom ? Rejection.NO_ROOM_FOR_FILTER : source.handshake.rejection())
                .filter(Objects::nonNull)
                .filter(why -> why != Rejection.BAD_KEY
                        || Arrays.stream(selector.sources).allMatch(it -> selector.fitness(it) == Fitness.SILENT))
                .min(Comparator.comparing(why -> why != Rejection.REVOKED));
    }

    /** Whether {@link #rejection} is a revocation. This allocates nothing. */
    public boolean isKeyRevoked() {
        for (FeedSource source : selector.sources) {
            if (source.handshake.rejection() == Rejection.REVOKED) {
                return true;
            }
        }
        return false;
    }

    /** Whether a node that is in touch with a leader has lately answered with another history than the one that this keeps to. */
    public boolean hearsOfOtherHistory() {
        return Arrays.stream(selector.sources)
                .anyMatch(source -> source.isOfOtherHistory
                        && source.has(Feeds.CURRENT)
                        && selector.nowNs - source.heardNs < 2 * SourceSelector.GAP_NS);
    }

    public void requireSameStrides() {
        KestrelException mismatch = strideMismatch();
        if (mismatch != null) {
            throw mismatch;
        }
    }

    /** Null if there is none. Small segments have small strides, and a reader can follow only its own. The source may be the one that is wrong, so only a node with a leader counts. */
    public KestrelException strideMismatch() {
        FeedSource active = selector.active();
        boolean isNode = active != null && active.hasOffered() && !active.has(Feeds.RELAY) && active.has(Feeds.CURRENT);
        return isNode && Geometry.strideBytesOf(active.segmentBytes) != Geometry.strideBytesOf(segmentBytes)
                ? otherSegments(active.segmentBytes, segmentBytes)
                : null;
    }

    /** For a tool that works on whole segments. Any source that has some of the stream knows their size. */
    public void requireSameSegments() {
        for (FeedSource source : selector.sources) {
            if (source.hasOffered()
                    && !source.isOfOtherHistory
                    && source.commit > 0
                    && source.segmentBytes != segmentBytes) {
                throw otherSegments(source.segmentBytes, segmentBytes);
            }
        }
    }

    public static KestrelException otherSegments(long nodesBytes, int segmentBytes) {
        return new KestrelException(
                "The nodes have segments of " + nodesBytes + " bytes, and this reader's cluster file says "
                        + segmentBytes + "; give it the nodes' setting of segment.");
    }

    /** A clause for an error message, if no source serves this reader and one speaks another wire version. */
    public Optional<String> versionMismatch() {
        return Arrays.stream(selector.sources)
                .filter(_ -> !selector.isServed())
                .flatMap(source -> source.handshake.versionProbe().otherVersions().stream()
                        .map(theirs -> theirs.describeMismatch("the source at " + Address.toString(source.address))))
                .findFirst();
    }

    void restart() {
        lackingSinceNs = NEVER;
        outOfReachSinceNs = NEVER;
        missingSinceNs = NEVER;
        placeMissingSinceNs = NEVER;
        for (FeedSource source : selector.sources) {
            source.hasDeclined = false;
            source.hasEverDeclined = false;
            source.missesPlace = false;
        }
    }

    /** Follows each choice of a source. */
    void review() {
        lackingSinceNs = oldestIfGone() >= 0 ? Math.min(lackingSinceNs, selector.nowNs) : NEVER;
        outOfReachSinceNs = onlyARelayPastItAnswers() ? Math.min(outOfReachSinceNs, selector.nowNs) : NEVER;
        attentiveNs += Math.clamp(selector.nowNs - reviewedNs, 0, SourceSelector.SILENCE_NS);
        reviewedNs = selector.nowNs;
        missingSinceNs = nobodyHasIt() ? Math.min(missingSinceNs, attentiveNs) : NEVER;
        placeMissingSinceNs = anyMayKnowPlace() ? NEVER : placeMissingSinceNs;
    }

    /** A source could not answer the search. Returns true if every node that might has long said that the place is missing. */
    boolean onDeclined(FeedSource declining, boolean isMissing) {
        declining.onStuck(selector.needed, selector.nowNs);
        declining.hasDeclined = true;
        declining.hasEverDeclined = true;
        declining.missesPlace = isMissing;
        boolean anyIsLeft = false;
        for (FeedSource source : selector.sources) {
            anyIsLeft |= selector.fitness(source).compareTo(Fitness.LACKING) > 0;
        }
        for (FeedSource source : selector.sources) {
            source.hasDeclined &= anyIsLeft || source.isShunned(selector.nowNs);
        }
        placeMissingSinceNs =
                anyMayKnowPlace() ? NEVER : Math.min(placeMissingSinceNs, isMissing ? attentiveNs : NEVER);
        return isMissing && isFinal(placeMissingSinceNs);
    }

    private long expiredEnd() {
        long end = -1;
        for (FeedSource source : selector.sources) {
            end = selector.fitness(source) == Fitness.SILENT ? end : Math.max(end, source.expiredEnd);
        }
        return end;
    }

    /**
     * A node that has not got that far, or cannot read it, has no say: it may be waiting for the very same bytes. Nor has one
     * that supplies nothing of what has expired, as its disk may hang.
     */
    private long oldestIfGone() {
        long oldest = NEVER;
        for (FeedSource source : selector.sources) {
            boolean past = selector.fitness(source) != Fitness.SILENT && source.commit > selector.needed;
            boolean hasSay =
                    source.oldest <= selector.needed ? source.stuckAt != selector.needed : !source.has(Feeds.RELAY);
            if (past && hasSay && !(selector.fitness(source) == Fitness.STALLED && expiredEnd() > selector.needed)) {
                oldest = Math.min(oldest, source.oldest);
            }
        }
        return selector.needed >= 0 && oldest != NEVER && oldest > selector.needed ? oldest : -1;
    }

    private boolean onlyARelayPastItAnswers() {
        boolean anyIsPast = false;
        for (FeedSource source : selector.sources) {
            if (selector.fitness(source) != Fitness.SILENT) {
                if (!source.has(Feeds.RELAY) || source.holds(selector.needed)) {
                    return false;
                }
                anyIsPast |= source.has(Feeds.CURRENT) && selector.needed >= 0 && selector.needed < source.oldest;
            }
        }
        return anyIsPast;
    }

    private boolean isFinal(long sinceNs) {
        if (sinceNs == NEVER) {
            return false;
        }
        boolean anyGreets = false;
        for (FeedSource source : selector.sources) {
            anyGreets |= source.isGreeting();
        }
        return attentiveNs - sinceNs >= (anyGreets ? MISSING_DESPITE_A_GREETING_NS : MISSING_IS_FINAL_NS);
    }

    private boolean anyMayKnowPlace() {
        for (FeedSource source : selector.sources) {
            boolean isNode = selector.fitness(source) != Fitness.SILENT && !source.has(Feeds.RELAY);
            if (isNode
                    && !source.missesPlace
                    && (selector.needed < 0 ? source.has(Feeds.CURRENT) : source.holds(selector.needed))) {
                return true;
            }
        }
        return false;
    }

    private boolean nobodyHasIt() {
        boolean anyMisses = false;
        for (FeedSource source : selector.sources) {
            boolean misses = selector.nowNs < source.missingUntilNs && source.stuckAt == selector.needed;
            boolean answers = selector.fitness(source) != Fitness.SILENT;
            if (!misses && answers && source.holds(selector.needed)) {
                return false;
            }
            anyMisses |= misses
                    || (answers
                            && source.knowsWhatIsMissing
                            && source.expiredEnd <= selector.needed
                            && selector.needed < source.oldest);
        }
        return anyMisses;
    }
}
