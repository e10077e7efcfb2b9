package io.kestrel.client.feed;

import io.kestrel.log.From;
import io.kestrel.log.Place;
import io.kestrel.transport.Session;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.FoundDecoder;
import io.kestrel.transport.wire.SeekEncoder;

/** An {@link Upstream}'s question of where a {@link From} is, and the answer. */
final class SeekRequest {
    /** Null unless the question is open. */
    private From from;

    private Place place;

    /** Stays the same when the source changes, so that a slow answer still counts. */
    private int request;

    void start(From wanted) {
        from = wanted;
        request++;
        place = null;
    }

    void stop() {
        from = null;
    }

    void end(Place answer) {
        place = answer;
        from = null;
    }

    boolean isOn() {
        return from != null;
    }

    Place place() {
        return place;
    }

    /** The position that a source must have to answer, or -1 if that is not known. */
    long needed() {
        return from != null && from.kind() == From.Kind.POSITION ? from.value() : -1;
    }

    void send(Session session, long history, Wire wire, Socket socket) {
        wire.begin(new SeekEncoder())
                .session(session.id())
                .value(from.value())
                .request(request)
                .history(history)
                .client(from.client())
                .kind(from.kind().ordinal());
        session.send(wire, socket);
    }

    /**
     * Takes the open datagram, and returns what it says; null if it does not answer the present question.
     *
     * @param isOfOwnStream its sender is known to serve the reader's stream. No other can end the search.
     */
    Place.Result onFound(Wire wire, boolean isOfOwnStream) {
        FoundDecoder found = new FoundDecoder();
        if (from == null || !wire.read(found) || found.request() != request) {
            return null;
        }
        Place.Result[] results = Place.Result.values();
        boolean known = found.result() >= 0 && found.result() < results.length;
        Place.Result result = known ? results[found.result()] : Place.Result.UNAVAILABLE;
        boolean othersMayKnow = result == Place.Result.UNAVAILABLE
                || result == Place.Result.MISSING
                || (result == Place.Result.EXPIRED && from.kind() == From.Kind.POSITION);
        if (isOfOwnStream && !othersMayKnow) {
            end(new Place(
                    result,
                    found.batch(),
                    found.position(),
                    found.expiredMessages(),
                    found.hasPassedTime() == 1,
                    Math.max(0, found.nextSeq())));
        }
        return result;
    }
}
