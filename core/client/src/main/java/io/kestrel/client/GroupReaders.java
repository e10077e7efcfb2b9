package io.kestrel.client;

import io.kestrel.client.MemberQueue.Rank;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The readers of one {@link SubscriberGroup}: how many there may be, which is polled, which gives up its turn, and which merge. Each
 * holds a socket, a stride of memory and room for what its source sends, so they are limited, and the members beyond the limit take turns.
 */
final class GroupReaders {
    /** Those for live members may be twice as many, as may their searches. */
    static final int MAX_READERS = 64;

    private static final int MAX_SEARCHES = 16;
    /** Replays share one thread, so more than these would only slow each other down. */
    private static final int MAX_SPLIT_REPLAYS = 16;
    /** A turn that comes to nothing is twice as long the next time, so that a slow search ends too. */
    private static final int MAX_DOUBLINGS = 5;

    /** A late member waits only for a replay that is at most some seconds of reading behind it, and not many times its own way to the end. */
    private static final long GATHERING_BYTES = 4L << 30;

    private static final int GATHERING_RATIO = 8;
    /** Readers that are so close have met. A live reader that is further from the end leaves little time to replays. */
    private static final long NEAR_BYTES = 1 << 20;
    /** A live reader that is older than this has failed to move to an earlier one, so it may take that one's members in. */
    private static final long SETTLING_NS = TimeUnit.SECONDS.toNanos(2);

    /** Oldest first. */
    final List<GroupReader> all = new ArrayList<>();

    private final long behindAfterNs;
    private final long harmfulLagNs;
    private final Consumer<GroupReader> onClosed;

    private int backgroundTurn;

    GroupReaders(Cluster cluster, Consumer<GroupReader> onClosed) {
        this.behindAfterNs = cluster.settings().behindAfterNs();
        this.harmfulLagNs = SubscriberGroup.harmfulLagNs(cluster);
        this.onClosed = onClosed;
    }

    /** Returns whether that member's crowd may have a reader now. If not, and one has had its turn, that one's members join the queue. */
    boolean makeRoomFor(GroupMember next, Rank rank, long nowNs) {
        long share = rank.isLive() ? 2 : 1;
        boolean needsSearch = !next.place.isFound()
                && all.stream().filter(GroupReader::isSearching).count() >= share * MAX_SEARCHES;
        if (!needsSearch && all.size() < share * MAX_READERS) {
            return true;
        }
        all.stream()
                .filter(reader -> (reader.isSearching() || !needsSearch) && hasHadItsTurn(reader, next, nowNs))
                .findFirst()
                .ifPresent(GroupReader::giveUpTurn);
        return false;
    }

    /** How many more replays there may be for members that a moving one has not reached in time. */
    int roomForSplits() {
        long replays = all.stream()
                .filter(reader -> !reader.isAside && !reader.isUrgent() && !reader.isStuck())
                .count();
        return (int) Math.min(MAX_SPLIT_REPLAYS - replays, MAX_READERS - all.size());
    }

    /**
     * Strict priority for the live readers. The others take turns in the time that is left, for at most one of the kernel's ticks each.
     *
     * @param owesATurn one of the others is polled even if no time is left
     */
    int poll(boolean owesATurn) {
        int work = 0;
        boolean hasTimeToSpare = true;
        for (int i = 0; i < all.size(); i++) {
            GroupReader reader = all.get(i);
            if (reader.isUrgent() && reader.poll() > 0) {
                work++;
                hasTimeToSpare &= all.size() == 1 || reader.subscriber.lagBytes() < NEAR_BYTES;
            }
        }
        for (int i = 0; i < all.size() && (hasTimeToSpare || owesATurn); i++) {
            backgroundTurn = (backgroundTurn + 1) % all.size();
            GroupReader reader = all.get(backgroundTurn);
            if (!reader.isUrgent() && reader.poll() > 0) {
                return work + 1;
            }
        }
        return work;
    }

    /** Returns how many it has closed. The members stay where they are served until the target's source sends what they want. */
    int merge(boolean isTidying, long nowNs) {
        int closed = 0;
        for (int i = all.size() - 1; i >= 0; i--) {
            GroupReader reader = all.get(i);
            GroupReader target = all.size() > 1 && reader.mayMerge() ? targetFor(i, isTidying, nowNs) : null;
            if (target != null && target.filter.widenFor(reader.filter, nowNs)) {
                target.takeMembersOf(reader);
            }
            if (reader.isEmpty()) {
                all.remove(i).subscriber.close();
                onClosed.accept(reader);
                closed++;
            }
        }
        return closed;
    }

    /** A sound search keeps its turn until it is done. One that the nodes have declined gives way at once to a place that is yet to be tried. */
    private boolean hasHadItsTurn(GroupReader reader, GroupMember next, long nowNs) {
        long ranNs = nowNs - reader.startedNs;
        if (!reader.isStuck()) {
            return !reader.isSearching() && !reader.isUrgent() && ranNs >= behindAfterNs;
        } else if (next.turnsGivenUp == 0) {
            return ranNs >= (reader.isDeclined() ? harmfulLagNs : behindAfterNs);
        }
        return ranNs >= behindAfterNs << Math.min(reader.turnsGivenUp, MAX_DOUBLINGS);
    }

    /**
     * A live reader joins a live one, and a replay a replay. So only a reader that has itself proved level tells its members so. The newer
     * of two live ones moves, as it has fewer members. But its source may always trail a little, so now and then the older may move instead.
     * Nobody waits for a replay that has yet to read anything, as its place may have expired.
     */
    private GroupReader targetFor(int index, boolean isTidying, long nowNs) {
        GroupReader reader = all.get(index);
        Subscriber own = reader.subscriber;
        if (!own.isLive() && nowNs < reader.aloneUntilNs) {
            return null;
        }
        boolean isGathering = !own.isLive() && nowNs < reader.gathersUntilNs;
        long reachBytes = NEAR_BYTES + (isGathering ? Math.min(GATHERING_BYTES, GATHERING_RATIO * own.lagBytes()) : 0);
        for (int i = 0; i < (own.isLive() && !isTidying ? index : all.size()); i++) {
            GroupReader target = all.get(i);
            Subscriber other = target.subscriber;
            long gapBytes = own.cursor.offset() - other.cursor.offset();
            if (i != index
                    && target.mayMerge()
                    && (other.isLive() || other.place.hasBegun())
                    && gapBytes >= 0
                    && gapBytes <= (target.hasKeptOthersWaiting && !other.isLive() ? 0 : reachBytes)
                    && other.isLive() == own.isLive()
                    && other.streamId() == own.streamId()
                    && other.historyStart() == own.historyStart()
                    && (!own.isLive() || other.lagNs() - own.lagNs() <= harmfulLagNs)
                    && (!own.isLive() || i < index || mayTakeOlder(target, reader, nowNs))) {
                return target;
            }
        }
        return null;
    }

    /** Otherwise each newcomer would be asked to fetch a second copy for all the others. */
    private static boolean mayTakeOlder(GroupReader newer, GroupReader older, long nowNs) {
        return nowNs - newer.startedNs >= SETTLING_NS || newer.filter.includes(older.filter);
    }
}
