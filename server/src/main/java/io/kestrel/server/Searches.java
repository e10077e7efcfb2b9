package io.kestrel.server;

import io.kestrel.log.From;
import io.kestrel.log.Place;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.ReadRequest;
import io.kestrel.transport.wire.FoundEncoder;
import io.kestrel.transport.wire.SeekDecoder;
import java.util.ArrayList;
import java.util.List;

/** Tells a feed's readers where to start. Each has one search at a time, and asks again if it gets no answer. */
final class Searches {
    private static final int MAX_PENDING = 16;

    private record Search(Outlet outlet, int request, From from, ReadRequest<Place> lookup) {}

    private final Feed feed;
    private final ArchiveReader archive;
    private final List<Search> pending = new ArrayList<>();

    Searches(Feed feed, ArchiveReader archive) {
        this.feed = feed;
        this.archive = archive;
    }

    /** Takes the open datagram. Returns false if it is malformed. */
    boolean onSeek(Outlet outlet, long nowNs) {
        SeekDecoder seek = new SeekDecoder();
        From.Kind[] kinds = From.Kind.values();
        if (!feed.wire.read(seek) || seek.kind() < 0 || seek.kind() >= kinds.length) {
            return false;
        }
        if (hasRoomFor(outlet) && seek.history() == feed.terms.historyId()) {
            From from = new From(kinds[seek.kind()], seek.value());
            ReadRequest<Place> lookup = from.kind() == From.Kind.LIVE
                    ? ReadRequest.done(Place.at(feed.terms.commit()))
                    : archive.find(from, feed.network());
            Search search = new Search(outlet, seek.request(), from, lookup);
            if (!answer(search, nowNs)) {
                pending.add(search);
            }
        }
        return true;
    }

    void poll(long nowNs) {
        for (int i = 0; i < pending.size(); ) {
            if (answer(pending.get(i), nowNs)) {
                pending.remove(i);
            } else {
                i++;
            }
        }
    }

    private boolean hasRoomFor(Outlet outlet) {
        return pending.stream().noneMatch(search -> search.outlet == outlet)
                && pending.stream().filter(search -> !search.lookup.isCold()).count() < MAX_PENDING;
    }

    /** Only a current source knows where the stream ends. A time that has not come yet is found there. */
    private boolean answer(Search search, long nowNs) {
        if (!search.lookup.isDone()) {
            return false;
        }
        Place place = search.lookup.result();
        From.Kind kind = search.from.kind();
        boolean aboutEnd = kind == From.Kind.LIVE || place.result() == Place.Result.AHEAD;

        boolean knowsEnd = feed.terms.isCurrent(nowNs) && feed.terms.commit() != 0;
        boolean unfit = aboutEnd && !knowsEnd;
        place = aboutEnd && kind == From.Kind.TIME ? Place.at(place.position()) : place;
        feed.wire
                .begin(new FoundEncoder())
                .session(search.outlet.session.id())
                .batch(place.batch())
                .position(place.position())
                .request(search.request)
                .result((unfit ? Place.Result.UNAVAILABLE : place.result()).ordinal());
        search.outlet.session.send(feed.wire, feed.socket);
        return true;
    }
}
