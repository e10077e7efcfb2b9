package io.kestrel.client;

import io.kestrel.client.feed.LocalStream;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.subscribe.ContinuityCheck;
import io.kestrel.client.subscribe.StartLocator;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.Place;
import io.kestrel.log.StreamId;
import io.kestrel.log.TermBuffers;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Finds a {@link Subscriber}'s starting place: in shared memory if it starts live and a source is on this host, and otherwise with a {@link StartLocator}.
 * From then on it keeps the subscriber to one stream, and takes it into a later history only if that has all that was delivered.
 */
final class SubscriberPlace implements AutoCloseable {
    /** Several times what a live start takes. The source on this host may be cut off, and current for seconds yet. */
    private static final long CONFIRMATION_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final From from;
    private final SubscriberSources sources;
    private final LocalStream local;
    private final Cursor cursor;
    private final StartLocator locator;
    private final NanoClock clock;
    private final long createdNs;

    /** Null while it is being looked for. */
    private Place start;
    /** A batch has been read, so the starting place is fixed. */
    private boolean hasBegun;
    /** The history has changed, and no batch of the new one has been joined to what was read before. */
    private boolean isUnjoined;

    SubscriberPlace(From from, SubscriberSources sources, NanoClock clock) {
        this.from = from;
        this.sources = sources;
        this.local = sources.local;
        this.cursor = sources.cursor;
        this.locator = new StartLocator(from, sources.statusClients);
        this.clock = clock;
        this.createdNs = clock.nanoTime();
    }

    /** Before the first poll of a subscriber that starts at {@link Bookmark#from}. */
    void expect(Bookmark bookmark) {
        sources.keepToStream(bookmark.streamId());
        cursor.expect(bookmark);
        locator.failIfAbsentWith(new UnmatchedBookmarkException(bookmark.position()));
    }

    /**
     * Before the first poll: takes over from another subscriber of this process, with no search. Every stride starts with a batch.
     *
     * @param wasLive if so, it owes its handler a notice before any stale message
     */
    void goOnFrom(History history, long stride, long position, boolean wasLive) {
        enter(history);
        startAt(new Place(Place.Result.FOUND, stride, history.offsetOf(position)), wasLive);
    }

    boolean isFound() {
        return start != null;
    }

    /** The start of the stream can expire, and a bookmark can be false, so those are fixed only by a batch. */
    boolean isFixed() {
        return isFound() && (hasBegun || from.kind() != From.Kind.START) && !cursor.awaitsBookmark();
    }

    boolean hasBegun() {
        return hasBegun;
    }

    /** Once it is found: as {@link Place#hasPassedTime}. */
    boolean hasPassedTime() {
        return start.hasPassedTime();
    }

    /** Whether it waits only for a leader's confirmation, and not for any search of a disk or a store. */
    boolean startsLive() {
        return from.kind() == From.Kind.LIVE;
    }

    /** Whether the place has yet to be found, and may not be asked for over UDP. */
    boolean awaitsSharedMemory() {
        return !isFound() && startsLive() && sources.via == Via.SHM;
    }

    /** The start of the stream has moved on between being found and being read. */
    void findAgain() {
        start = null;
        locator.enter(cursor.history());
    }

    void onBatchJoined() {
        isUnjoined = false;
        hasBegun = true;
    }

    /** A batch does not join. If it is a new history's first, the subscriber has read from a cluster that ran on old copies. */
    void onBatchBroken() {
        if (isUnjoined) {
            throw lost(cursor.history());
        }
    }

    /** A subscriber that has no position yet may have learned the earlier stream's history from a relay, and forgets that. */
    void turnToStream(long id) {
        if (isFound() || sources.streamId() != StreamId.UNKNOWN) {
            sources.directory.forget();
            throw ContinuityCheck.otherStream(sources.streamId(), id);
        }
        cursor.forgetHistory();
        locator.enter(cursor.history());
        sources.upstream().keepToStream(id);
        sources.keepToHistory(cursor.history().id());
    }

    /** Returns whether a source has turned out to be of another history, so that reading had to begin again. */
    boolean followHistory(long nowNs) {
        if (isFound() && local.terms() != null && !local.isOfOwnHistory()) {
            enter(local.laterHistory(nowNs));
            sources.leaveMemory(nowNs);
            return true;
        }
        Upstream upstream = sources.upstream();
        boolean isLater = upstream != null && enter(upstream.latestHistory());
        if (isLater && isFound() && local.terms() == null) {
            upstream.follow(sources.ring, sources.chain.position(), nowNs);
        }
        return isLater;
    }

    /** Called until the place is found. Returns 0 if there was nothing to do. */
    int poll(long nowNs) {
        boolean isLive = startsLive();
        if (isLive && (local.terms() != null || local.tryAttach(-1, false, nowNs))) {
            return pollMemory(nowNs);
        }
        if (awaitsSharedMemory() && !local.hasUnlistedRelay(nowNs)) {
            return 0;
        }
        Upstream upstream = sources.openUpstream();
        Place place = locator.poll(upstream, nowNs);
        if (place == null) {
            return 0;
        }
        sources.keepToStream(upstream.streamOfPlace());
        startAt(place, isLive);
        upstream.follow(sources.ring, place.batch(), nowNs);
        return 1;
    }

    /** Frees what the search holds. A later poll may search again. */
    @Override
    public void close() {
        locator.close();
    }

    /** Returns false, and does nothing, unless that history is a later one. It may be null. */
    private boolean enter(History later) {
        if (later == null || later.id() <= cursor.history().id()) {
            return false;
        }
        if (!cursor.enter(later)) {
            throw lost(later);
        }
        isUnjoined = isFound();
        cursor.backlog.onNewHistory();
        locator.enter(later);
        sources.keepToHistory(later.id());
        return true;
    }

    private KestrelException lost(History history) {
        long position = cursor.position();
        return StartLocator.lost("This subscriber's position " + position, From.position(position), history);
    }

    private void startAt(Place place, boolean isLive) {
        start = place;
        locator.close();
        cursor.startAt(place.position(), isLive);
        sources.chain.startAt(place.batch());
        local.setReadPosition(place.batch(), clock.nanoTime());
    }

    /** Waits for a confirmation that is later than the subscriber, as a feed does for one that asks it. */
    private int pollMemory(long nowNs) {
        enter(local.laterHistory(nowNs));
        TermBuffers terms = local.terms();
        long confirmedNs = terms.confirmedNs();
        long end = terms.confirmedEnd();
        boolean isByAnotherClock = confirmedNs > clock.nanoTime();
        boolean isOverdue = confirmedNs <= createdNs && nowNs - createdNs > CONFIRMATION_PATIENCE_NS;
        if (isByAnotherClock || isOverdue || !terms.isCurrent(nowNs) || !local.isOfOwnHistory()) {
            local.closeForAWhile(nowNs);
            return 1;
        }
        if (confirmedNs <= createdNs) {
            return 0;
        }
        sources.keepToStream(terms.streamId());
        startAt(Place.at(end), true);
        sources.stopUpstream();
        return 1;
    }
}
