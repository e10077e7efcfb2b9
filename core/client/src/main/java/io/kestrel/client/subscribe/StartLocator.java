package io.kestrel.client.subscribe;

import io.kestrel.client.KestrelException;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.Place;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Asks the feeds where a {@link io.kestrel.client.Subscriber} is to start, until the answer can be trusted. */
public final class StartLocator implements AutoCloseable {
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long ASKED = Long.MAX_VALUE;

    private final From from;
    private final Supplier<StatusClient> statusClients;

    private History history = History.ORIGINAL;
    private StatusClient statusClient;
    private KestrelException ifAbsent;

    /** Where a confirmed leader first said that the stream ends. A source that trails would never reach what it says later. */
    private long confirmedEnd = Long.MAX_VALUE;

    private long seekDueNs = Long.MIN_VALUE;

    public StartLocator(From from, Supplier<StatusClient> statusClients) {
        this.from = from;
        this.statusClients = statusClients;
    }

    /** The place was once in the stream, so if it is past the end or inside a message, that is what to throw. */
    public void failIfAbsentWith(KestrelException failure) {
        ifAbsent = failure;
    }

    /** Asks afresh, in that history. */
    public void enter(History later) {
        history = later;
        seekDueNs = Long.MIN_VALUE;
    }

    /**
     * Null until the place has been found.
     *
     * @throws KestrelException if it is not in the stream
     */
    public Place poll(Upstream upstream, long nowNs) {
        if (nowNs >= seekDueNs) {
            seekDueNs = ASKED;
            upstream.seekFirstPlace(inLog(), nowNs);
        }
        upstream.poll(0, nowNs);
        if (statusClient != null) {
            statusClient.poll();
        }
        Place place = upstream.place();
        if (place == null || seekDueNs != ASKED) {
            return null;
        }
        return switch (place.result()) {
            case FOUND -> place;
            case AHEAD -> {
                retryAhead(place, nowNs);
                yield null;
            }
            case EXPIRED -> throw expired(place);
            case MISSING -> throw missing("The place where this subscriber is to start");
            case NOT_A_MESSAGE, UNAVAILABLE ->
                throw absent("Position " + from.value()
                        + " is not the start of a message; use one that an acknowledgment or a delivery named.");
        };
    }

    @Override
    public void close() {
        if (statusClient != null) {
            statusClient.close();
            statusClient = null;
        }
    }

    private KestrelException absent(String why) {
        return ifAbsent == null ? new KestrelException(why) : ifAbsent;
    }

    private ExpiredException expired(Place place) {
        long oldestNumber =
                place.expiredMessages() == 0 ? 0 : place.expiredMessages() + history.shiftAt(place.position()) + 1;
        return new ExpiredException(history.positionOf(place.position()), oldestNumber);
    }

    public static KestrelException missing(String what) {
        return new KestrelException(
                what + " is missing or damaged in the cold tier, if there is one, and no node within reach has it;"
                        + " have it restored, or read from a node that keeps more, which may be down."
                        + " `kestrel verify` names what is missing.");
    }

    public static KestrelException lost(String what, From place, History history) {
        History.Jump next = history.jumpAfter(place);
        return new LostException(
                what + " is in a part of the stream that was lost; rebuild from before the loss, or go on from"
                        + " position " + next.position() + " (message " + next.firstNumber()
                        + "), where the cluster's new history starts.");
    }

    private From inLog() {
        boolean isPosition = from.kind() == From.Kind.POSITION;
        if (from.value() < 0 || !(isPosition || from.kind() == From.Kind.NUMBER)) {
            return from;
        }
        long value = isPosition ? history.offsetOf(from.value()) : history.countOf(from.value());
        if (value == History.LOST) {
            throw lost((isPosition ? "Position " : "Message ") + from.value(), from, history);
        }
        return new From(from.kind(), value);
    }

    /** The source may be behind, so only one that has all that a confirmed leader has committed can say where it ends. */
    private void retryAhead(Place place, long nowNs) {
        statusClient = statusClient == null ? statusClients.get() : statusClient;
        seekDueNs = nowNs + RETRY_NS;
        statusClient.confirmedLeader().ifPresent(leader -> confirmedEnd = Math.min(confirmedEnd, leader.commit()));
        if (confirmedEnd <= history.positionOf(place.position())) {
            if (from.kind() == From.Kind.SEQ) {
                throw new NotYetSequencedException(
                        "The stream has no message " + from.value() + " of client " + from.client()
                                + " so far; `kestrel clients` shows each client's last number.",
                        place.nextSeq());
            }
            throw absent(
                    from.kind() == From.Kind.NUMBER
                            ? "Message " + from.value()
                                    + " is past the end of the stream; start at or before the next to come."
                            : "That is past the end of the stream, which is at position "
                                    + history.positionOf(place.position()) + "; start at or before it.");
        }
    }
}
