package io.kestrel.server.feed;

import io.kestrel.log.Filter;
import io.kestrel.transport.FilterTransfer;
import io.kestrel.transport.Session;

/** Takes one session's filter in, and keeps the reader among the {@link FilteredReaders} if its key allows that filter. A session has only one. */
final class ReaderFilter {
    private final Feed feed;
    private final Session session;

    /** Null until a part has come, and once all have. */
    private FilterTransfer transfer;

    private boolean isRefused;
    private Filter accepted;
    private int reader;
    /** Its share of the ranges for which the feeds have room. */
    private int heldRanges;

    /** How many ranges it last failed to get room for. */
    private int wantedRanges;

    ReaderFilter(Feed feed, Session session) {
        this.feed = feed;
        this.session = session;
    }

    /** Null until the whole filter has come, and has been allowed. */
    Filter accepted() {
        return accepted;
    }

    /** Once it is accepted, the reader's number among the {@link FilteredReaders}. */
    int reader() {
        return reader;
    }

    /** Whether the filter waits for room. One of a single part never does. */
    boolean lacksRoom() {
        return wantedRanges > FilterTransfer.PART_RANGES
                && !feed.feedGroup.hasRoomFor(session.grant().keyId(), wantedRanges);
    }

    /** Takes the open datagram, and returns false if it is malformed or asks for more than the key allows. */
    boolean onPart() {
        if (accepted != null || isRefused || lacksRoom()) {
            return !isRefused;
        }
        if (transfer == null) {
            transfer = FilterTransfer.begin(feed.wire);
            if (transfer == null) {
                return false;
            }
            wantedRanges = transfer.ranges();
            if (lacksRoom() || !hold(wantedRanges)) {
                transfer = null;
                return true;
            }
        }
        boolean isPart = transfer.take(feed.wire);
        if (transfer.isComplete()) {
            accepted = transfer.allowedBy(session.grant());
            transfer = null;
            isRefused = accepted == null;
            reader = isRefused ? 0 : feed.indexes.readers.add(accepted, session.grant());
        }
        return isPart && !isRefused;
    }

    /** The session comes from another feed, which had accepted that filter and has just given up its room for it. If that has gone meanwhile, the reader is asked again. */
    void adopt(Filter filter) {
        if (hold(filter.topics().count() + filter.clients().count())) {
            accepted = filter;
            reader = feed.indexes.readers.add(accepted, session.grant());
        }
    }

    /** The reader has asked for a filtered flow. */
    void askIfIncomplete() {
        if (accepted == null && !isRefused && !lacksRoom()) {
            FilterTransfer.ask(transfer, session, feed.wire, feed.socket);
        }
    }

    void close() {
        if (accepted != null) {
            feed.indexes.readers.remove(reader);
        }
        hold(0);
        transfer = null;
    }

    private boolean hold(int ranges) {
        int counted = ranges > FilterTransfer.PART_RANGES ? ranges : 0;
        if (!feed.feedGroup.holdRanges(session.grant().keyId(), counted - heldRanges)) {
            return false;
        }
        heldRanges = counted;
        wantedRanges = 0;
        return true;
    }
}
