package io.kestrel.server.feed;

import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Place;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.ReadRequest;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.FoundEncoder;
import io.kestrel.transport.wire.SeekDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Tells a feed's readers where to start. Each has one search at a time, and asks again if it gets no answer. */
final class SeekService {
    private static final int MAX_PENDING = 16;

    private record Search(SubscriberSession subscriberSession, int request, From from, ReadRequest<Place> lookup) {}

    private record LiveStart(SubscriberSession subscriberSession, int request, long history, long askedNs) {}

    private final Feed feed;
    private final ArchiveReader archive;
    private final List<Search> pending = new ArrayList<>();
    private final Queue<LiveStart> liveStarts = new ArrayDeque<>();

    SeekService(Feed feed, ArchiveReader archive) {
        this.feed = feed;
        this.archive = archive;
    }

    /** Takes the open datagram, which came no later than that time. Returns false if it is malformed. */
    boolean onSeek(SubscriberSession subscriberSession, long nowNs) {
        SeekDecoder seek = new SeekDecoder();
        From.Kind[] kinds = From.Kind.values();
        if (!feed.wire.read(seek) || seek.kind() < 0 || seek.kind() >= kinds.length) {
            return false;
        }
        if (seek.history() != feed.terms.historyId()) {
            return true;
        }
        From from = new From(kinds[seek.kind()], seek.value(), seek.client());
        // Even whether a client has used a number is for those alone who may read its messages.
        if (from.kind() == From.Kind.SEQ
                && (from.client() < 0
                        || !subscriberSession.session.grant().readable().covers(Filter.client(from.client())))) {
            return false;
        }
        if (from.kind() == From.Kind.LIVE) {
            if (!subscriberSession.awaitsEnd) {
                subscriberSession.awaitsEnd = true;
                liveStarts.add(new LiveStart(subscriberSession, seek.request(), seek.history(), nowNs));
            }
        } else if (hasRoomFor(subscriberSession)) {
            Search search = new Search(subscriberSession, seek.request(), from, archive.find(from, feed.network()));
            if (!answer(search, nowNs)) {
                pending.add(search);
            }
        }
        return true;
    }

    /** Nothing wakes the feed when a confirmation comes. */
    boolean awaitsConfirmation() {
        return !liveStarts.isEmpty();
    }

    void poll(long nowNs) {
        while (!liveStarts.isEmpty() && answer(liveStarts.element(), nowNs)) {
            liveStarts.remove().subscriberSession.awaitsEnd = false;
        }
        for (int i = 0; i < pending.size(); ) {
            if (answer(pending.get(i), nowNs)) {
                pending.remove(i);
            } else {
                i++;
            }
        }
    }

    /** Whether this thread will yet use that session's key, which no other thread may do meanwhile. */
    boolean owesAnswerTo(SubscriberSession subscriberSession) {
        return subscriberSession.awaitsEnd || isSearchingFor(subscriberSession);
    }

    private boolean isSearchingFor(SubscriberSession subscriberSession) {
        return pending.stream().anyMatch(search -> search.subscriberSession == subscriberSession);
    }

    private boolean hasRoomFor(SubscriberSession subscriberSession) {
        return !isSearchingFor(subscriberSession)
                && pending.stream().filter(search -> !search.lookup.isCold()).count() < MAX_PENDING;
    }

    /**
     * As with Raft's read index, the end of the stream is told only once a majority has confirmed the leader after the
     * question came. A source that has just been cut off gets no confirmation, and declines when its lease ends.
     */
    private boolean answer(LiveStart start, long nowNs) {
        boolean isConfirmed = feed.terms.confirmedNs() > start.askedNs;
        long end = feed.terms.confirmedEnd();
        boolean mayKnow = feed.terms.isCurrent(nowNs) && feed.terms.historyId() == start.history;
        if (mayKnow && !isConfirmed) {
            return false;
        }
        send(
                start.subscriberSession,
                start.request,
                mayKnow ? Place.at(end) : Place.failure(Place.Result.UNAVAILABLE, 0));
        return true;
    }

    /** A time that has not come yet is found at the end of a current source. That may be early, as the reader goes by the stamps. */
    private boolean answer(Search search, long nowNs) {
        if (!search.lookup.isDone()) {
            return false;
        }
        Place place = search.lookup.result();
        boolean hasPassedTime = search.from.kind() == From.Kind.TIME && place.result() == Place.Result.FOUND;
        if (place.result() == Place.Result.AHEAD) {
            if (!feed.terms.isCurrent(nowNs) || feed.terms.commit() == 0) {
                place = Place.failure(Place.Result.UNAVAILABLE, 0);
            } else if (search.from.kind() == From.Kind.TIME) {
                place = Place.at(place.position());
            }
        }
        send(search.subscriberSession, search.request, hasPassedTime ? Place.ofPassedTime(place.batch()) : place);
        return true;
    }

    private void send(SubscriberSession subscriberSession, int request, Place place) {
        feed.wire
                .begin(new FoundEncoder())
                .session(subscriberSession.session.id())
                .batch(place.batch())
                .position(place.position())
                .request(request)
                .result(place.result().ordinal())
                .expiredMessages(place.expiredMessages())
                .hasPassedTime(Wire.flag(place.hasPassedTime()))
                .nextSeq(place.nextSeq());
        subscriberSession.session.send(feed.wire, feed.socket);
    }
}
