package io.kestrel.client.feed;

import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.wire.OfferDecoder;

/** Keeps an {@link Upstream} to the sources of one stream and one history, and notes what other ones are on offer. */
final class StreamFilter {
    private final SourceSelector selector;

    private long historyId;
    private History latestHistory = History.ORIGINAL;
    private long streamId = StreamId.UNKNOWN;
    private long otherStream = StreamId.UNKNOWN;
    private long firstDoubtNs = Long.MAX_VALUE;

    StreamFilter(SourceSelector selector) {
        this.selector = selector;
    }

    /** The ID of the history that is asked for. */
    long historyId() {
        return historyId;
    }

    History latestHistory() {
        return latestHistory;
    }

    long otherStream() {
        return otherStream;
    }

    /** Whether that source's places and bytes may be taken. */
    boolean isOfOwnStream(FeedSource source) {
        return source.hasOfferedStream(streamId);
    }

    /**
     * Whether a place that this source has found may be taken. The first place decides the reader's stream, and a source with no
     * leader may be one disk of a stream that was given up. So the others first get a moment to answer.
     */
    boolean mayTakePlaceFrom(FeedSource source, long nowNs) {
        if (streamId == StreamId.UNKNOWN && !source.has(Feeds.CURRENT) && selector.sources.length > 1) {
            firstDoubtNs = Math.min(firstDoubtNs, nowNs);
            if (nowNs - firstDoubtNs < SourceSelector.SILENCE_NS) {
                return false;
            }
        }
        return isOfOwnStream(source);
    }

    /** No source is used until it has offered that history. */
    void keepToHistory(long id) {
        historyId = id;
        for (FeedSource source : selector.sources) {
            source.isOfOtherHistory = true;
        }
    }

    void keepToStream(long id) {
        if (StreamId.differ(id, streamId)) {
            latestHistory = History.ORIGINAL;
        }
        streamId = id;
        otherStream = StreamId.UNKNOWN;
        for (FeedSource source : selector.sources) {
            source.isOfOtherHistory |= StreamId.differ(source.streamId, id);
        }
    }

    /** One disk of a dead history must not draw readers away, so only a source with a leader can announce another stream or history. */
    void onOffer(FeedSource source, OfferDecoder offer, History history) {
        source.streamId = offer.streamId();
        boolean isOfOtherStream = StreamId.differ(source.streamId, streamId);
        source.isOfOtherHistory = isOfOtherStream || history.id() != historyId;
        if ((offer.flags() & Feeds.CURRENT) == 0) {
            return;
        }
        otherStream = isOfOtherStream ? source.streamId : StreamId.UNKNOWN;
        if (!isOfOtherStream && history.id() > latestHistory.id() && history.isBegunBy(offer.commit())) {
            latestHistory = history;
            // A history means nothing outside its stream.
            streamId = streamId == StreamId.UNKNOWN ? offer.streamId() : streamId;
        }
    }
}
