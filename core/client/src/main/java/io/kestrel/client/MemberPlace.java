package io.kestrel.client;

import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;

/** Where a {@link GroupMember} is in the stream: all that a reader needs in order to go on for it exactly where another has stopped. */
final class MemberPlace {
    static final long UNPLACED = -1;

    private static final long ANY_TIME = Long.MIN_VALUE;

    /** Members whose starts are equal can begin on one reader. The history is null for those that need a search. */
    record Start(From from, Bookmark bookmark, long streamId, History history, boolean isLive) {}

    /** Null unless it resumes from one. */
    final Bookmark resumedFrom;

    private final From from;

    /** Everything before this has been handled or was not wanted. While the member is served, its reader may be further on. */
    long position = UNPLACED;

    long streamId;
    /** The history in which it was last served, and so in which its position is valid. */
    History history;

    /** It wants no entry that is stamped before this, wherever its position is. A source that filters sends no stamps, so it may hold for long. */
    long notBeforeNs;

    /** If so, it is owed a notice before any stale entry. */
    boolean isLive;
    /** For how long it had had no source when it left its last reader. */
    long waitedNs;

    MemberPlace(From from, Bookmark resumedFrom) {
        this.from = from;
        this.resumedFrom = resumedFrom;
        this.notBeforeNs = from.kind() == From.Kind.TIME ? from.value() : ANY_TIME;
    }

    boolean isFound() {
        return position != UNPLACED;
    }

    /** Whether it is at the end of the stream, or is to start there. */
    boolean isAtTheEnd() {
        return isFound() ? isLive : from.kind() == From.Kind.LIVE;
    }

    boolean awaitsTime() {
        return notBeforeNs != ANY_TIME;
    }

    /** The entry at that position is late enough, and stamps never go back. */
    void onTimeReached(long entryPosition) {
        notBeforeNs = ANY_TIME;
        position = Math.max(position, entryPosition);
    }

    Start start(Geometry geometry) {
        return isFound()
                ? new Start(From.position(strideStart(geometry)), null, streamId, history, isLive)
                : new Start(from, resumedFrom, 0, null, false);
    }

    /** What a subscriber is made with that is then to {@link #begin} here. */
    From from() {
        return isFound() ? From.position(position) : from;
    }

    /**
     * Before that subscriber's first poll. A place that has been found needs no search, and shows the group's pass. A search does not, as a node that is
     * out of touch must not choose a new member's stream.
     */
    void begin(Subscriber subscriber, long pass, Geometry geometry) {
        if (isFound()) {
            subscriber.keepToStream(streamId);
            subscriber.sources.showPass(pass);
            subscriber.place.goOnFrom(history, strideStart(geometry), position, isLive);
        } else if (resumedFrom != null) {
            subscriber.place.expect(resumedFrom);
        }
    }

    /** Once it is found: its position in the log's own terms. */
    long offset() {
        return history.offsetOf(position);
    }

    /** Once it is found: where a reader of its own would begin. */
    long strideStart(Geometry geometry) {
        return geometry.strideStart(offset());
    }
}
