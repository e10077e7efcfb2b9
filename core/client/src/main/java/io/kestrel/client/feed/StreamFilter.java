package io.kestrel.client.feed;

import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.wire.OfferDecoder;
import java.util.Arrays;

/** Keeps an {@link Upstream} to the sources of one stream and one history, and notes what other ones are on offer. */
final class StreamFilter {
    private final SourceSelector selector;
    /** An operator must be able to read what a node has even while there is no majority. */
    private final boolean isOperator;

    private long historyId;
    private History latestHistory = History.ORIGINAL;
    private long streamId = StreamId.UNKNOWN;
    private long otherStream = StreamId.UNKNOWN;
    private long firstDoubtNs = Long.MAX_VALUE;
    private boolean hasMetCurrentSource;
    /** The owner has read nothing yet. */
    boolean isNewReader;

    StreamFilter(SourceSelector selector, boolean isOperator) {
        this.isOperator = isOperator;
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
     * leader may be one disk of a stream that was given up. So the others first get a moment to answer, and a node that has met no
     * majority since its start counts only for a reader that has named no other source.
     */
    boolean mayTakePlaceFrom(FeedSource source, long nowNs) {
        return (!isUndecided() || source.has(Feeds.CURRENT) || isBestOnOffer(source, nowNs)) && isOfOwnStream(source);
    }

    /** A loss keeps the stream's ID, so that alone does not decide the history. A node with no leader lets in no other new reader than an operator. */
    private boolean isUndecided() {
        return streamId == StreamId.UNKNOWN || (isOperator && isNewReader);
    }

    private boolean isBestOnOffer(FeedSource source, long nowNs) {
        firstDoubtNs = Math.min(firstDoubtNs, nowNs);
        return selector.sources.length == 1
                || (isConfirmed(source) && nowNs - firstDoubtNs >= SourceSelector.SILENCE_NS);
    }

    /** Another source's word for the same stream will do, as the unconfirmed one may be alone in holding the place. */
    private boolean isConfirmed(FeedSource source) {
        return !source.isUnconfirmed
                || Arrays.stream(selector.sources)
                        .anyMatch(other -> other.hasOffered()
                                && !other.isUnconfirmed
                                && !other.isOfOtherHistory
                                && other.streamId == source.streamId);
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

    /**
     * One disk of a dead history must not draw readers away, so only a source with a leader can announce another stream or history. If
     * none has one, an operator who has not read anything yet takes a source's history on the same terms as its stream.
     */
    void onOffer(FeedSource source, OfferDecoder offer, History history, long nowNs) {
        source.streamId = offer.streamId();
        source.isUnconfirmed = (offer.flags() & Feeds.UNCONFIRMED) != 0;
        boolean isOfOtherStream = StreamId.differ(source.streamId, streamId);
        source.isOfOtherHistory = isOfOtherStream || history.id() != historyId;
        boolean isCurrent = (offer.flags() & Feeds.CURRENT) != 0;
        if (isCurrent) {
            hasMetCurrentSource = true;
            otherStream = isOfOtherStream ? source.streamId : StreamId.UNKNOWN;
        }
        boolean isFirstChoice = isOperator && isUndecided() && !hasMetCurrentSource;
        if (!isOfOtherStream
                && history.id() > latestHistory.id()
                && history.isBegunBy(offer.commit())
                && (isCurrent || (isFirstChoice && isBestOnOffer(source, nowNs)))) {
            latestHistory = history;
            // A history means nothing outside its stream.
            streamId = streamId == StreamId.UNKNOWN ? offer.streamId() : streamId;
        }
    }
}
