package io.kestrel.client.feed;

import io.kestrel.client.feed.FeedSource.Fitness;
import io.kestrel.transport.Feeds;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** Which of an {@link Upstream}'s sources to read from, and which others to keep in touch with. Both go by one score, their {@link Fitness}. */
final class SourceSelector {
    static final long SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long GAP_NS = TimeUnit.MILLISECONDS.toNanos(500);
    static final long SETTLING_NS = TimeUnit.MILLISECONDS.toNanos(200);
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

    /** What all judgments are about: the position that is needed next, or a negative if that is not known yet. */
    long needed = -1;

    long nowNs;

    private FeedSource active;
    private boolean activeHasServed;
    private long spreadNs;
    private long nodeIsBestSinceNs = NEVER;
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

    SourceSelector at(long position, long busySpreadNs, long atNs) {
        needed = position;
        spreadNs = busySpreadNs;
        nowNs = atNs;
        return this;
    }

    /** The active source has just told its commit position. */
    void onCommit() {
        lag.onCommit(active.commit, needed, nowNs);
        active.demote(Fitness.CROWDED_FOLLOWER, avoidsCrowds && lag.isStranded() ? NEVER : Long.MIN_VALUE);
    }

    void forgetLag() {
        lag.restart();
        active.demote(Fitness.CROWDED_FOLLOWER, Long.MIN_VALUE);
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

    boolean isServed() {
        return fitness().compareTo(Fitness.STALE) >= 0;
    }

    /** Makes the fittest source the active one. */
    void choose() {
        if (active.isOverdue() && anyHasOfferedMoreSince(active.overdueSinceNs)) {
            active.demote(Fitness.SILENT, NEVER);
        }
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
    }

    /** How often to ask a source that is not the active one, or a negative if not at all. */
    long gapNs(FeedSource other, long urgentGapNs, boolean justStarted) {
        if (active.isOverdue()) {
            return urgentGapNs;
        }
        if (nowNs < other.fullUntilNs && fitness().compareTo(Fitness.LEADER) >= 0) {
            return -1;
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

    /** Takes a datagram that the wire has refused to open, as it may answer a version probe. */
    void onRefused(DirectBuffer datagram, int offset, int length) {
        for (FeedSource source : sources) {
            source.handshake.versionProbe().onRefused(datagram, offset, length);
        }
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
            active.demote(Fitness.CROWDED_FOLLOWER, nowNs + Math.max(lag.onMoved(), activeHasServed ? GAP_NS : 0));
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

    private boolean isRecent(FeedSource source) {
        return nowNs - source.heardNs < 2 * GAP_NS;
    }

    Fitness fitness(FeedSource source) {
        return source.fitness(needed, source == active, SILENCE_NS + 2 * spreadNs, nowNs);
    }
}
