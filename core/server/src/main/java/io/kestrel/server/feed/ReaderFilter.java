package io.kestrel.server.feed;

import io.kestrel.log.Filter;
import io.kestrel.transport.FilterTransfer;
import io.kestrel.transport.Session;

/** Takes one session's filter in, and keeps the reader among the {@link FilteredReaders} if its key allows that filter. A session has only one. */
final class ReaderFilter {
    static final int NONE = -1;

    private final Feed feed;
    private final Session session;

    /** Null until a part has come, and once all have. */
    private FilterTransfer transfer;

    private boolean isRefused;
    private int reader = NONE;
    /** Its share of the ranges for which the feeds have room. */
    private int heldRanges;

    ReaderFilter(Feed feed, Session session) {
        this.feed = feed;
        this.session = session;
    }

    /** Its number among the {@link FilteredReaders}, or {@link #NONE}. */
    int reader() {
        return reader;
    }

    /** Takes the open datagram, and returns false if it is malformed or asks for more than the key allows. */
    boolean onPart() {
        if (reader != NONE || isRefused) {
            return !isRefused;
        }
        if (transfer == null) {
            transfer = FilterTransfer.begin(feed.wire);
            if (transfer == null) {
                return false;
            }
            heldRanges = transfer.ranges() > FilterTransfer.PART_RANGES ? transfer.ranges() : 0;
            if (!feed.feedGroup.holdRanges(heldRanges)) {
                close();
                return true;
            }
        }
        boolean isPart = transfer.take(feed.wire);
        if (transfer.isComplete()) {
            Filter filter = transfer.allowedBy(session.grant());
            transfer = null;
            isRefused = filter == null;
            reader = isRefused ? NONE : feed.indexes.readers.add(filter, session.grant());
        }
        return isPart && !isRefused;
    }

    /** The reader has asked for a filtered flow. */
    void askIfIncomplete() {
        if (reader == NONE && !isRefused && session.version() >= FilterTransfer.SINCE_VERSION) {
            FilterTransfer.ask(transfer, session, feed.wire, feed.socket);
        }
    }

    void close() {
        if (reader != NONE) {
            feed.indexes.readers.remove(reader);
        }
        feed.feedGroup.holdRanges(-heldRanges);
        heldRanges = 0;
        transfer = null;
        reader = NONE;
    }
}
