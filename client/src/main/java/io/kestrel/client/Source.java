package io.kestrel.client;

import io.kestrel.transport.Feeds;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Session;

/** What an {@link Upstream} knows of one node's or relay's feed. */
final class Source {
    /** From worst to best. */
    enum Fitness {
        SILENT,
        /** It no longer has what is needed, or cannot read it. */
        LACKING,
        /** It has lost touch with the leader, and has nothing more to give. */
        STALE,
        /** It has lost touch with the leader, but has more. */
        USEFUL,
        LEADER,
        FOLLOWER,
        RELAY
    }

    final long address;
    final Handshake handshake;
    Session session;
    long heardNs;
    /** Since when an answer has been owed; {@link Long#MAX_VALUE} if none is. */
    long askedSinceNs = Long.MAX_VALUE;

    long askedNs;
    long serial;
    long oldest;
    long commit;
    int flags;
    long shunnedUntilNs = Long.MIN_VALUE;
    /** The position that it last failed to read. */
    long stuckAt = -1;

    Source(long address, Handshake handshake) {
        this.address = address;
        this.handshake = handshake;
    }

    boolean isSilentFor(long durationNs, long nowNs) {
        return askedSinceNs != Long.MAX_VALUE && nowNs - askedSinceNs >= durationNs;
    }

    boolean has(int flag) {
        return (flags & flag) != 0;
    }

    /** {@code needed} is negative if it is not known yet. */
    Fitness fitness(long needed, long silenceNs, long nowNs) {
        if (session == null || serial == 0 || isSilentFor(silenceNs, nowNs)) {
            return Fitness.SILENT;
        }
        if ((needed >= 0 && needed < oldest) || nowNs < shunnedUntilNs) {
            return Fitness.LACKING;
        }
        if (!has(Feeds.CURRENT)) {
            return commit > Math.max(needed, 0) ? Fitness.USEFUL : Fitness.STALE;
        }
        return has(Feeds.RELAY) ? Fitness.RELAY : has(Feeds.LEADING) ? Fitness.LEADER : Fitness.FOLLOWER;
    }
}
