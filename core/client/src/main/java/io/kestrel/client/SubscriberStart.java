package io.kestrel.client;

import io.kestrel.client.feed.LocalStream;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.status.StatusClient;
import io.kestrel.client.subscribe.StartLocator;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.Place;
import io.kestrel.log.TermBuffers;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.concurrent.NanoClock;

/** Finds a {@link Subscriber}'s starting place: in shared memory if it starts live and a source is on this host, and otherwise with a {@link StartLocator}. */
final class SubscriberStart implements AutoCloseable {
    /** Several times what a live start takes. The source on this host may be cut off, and current for seconds yet. */
    private static final long CONFIRMATION_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final boolean isLive;
    private final Via via;
    private final SubscriberSources sources;
    private final LocalStream local;
    private final StartLocator locator;
    private final NanoClock clock;
    private final long createdNs;
    private final Consumer<History> onHistory;
    private final Consumer<Place> onFound;

    /** @param onHistory takes shared memory's history if that is later than the subscriber's, and otherwise null */
    SubscriberStart(
            From from,
            Via via,
            SubscriberSources sources,
            Supplier<StatusClient> statusClients,
            NanoClock clock,
            Consumer<History> onHistory,
            Consumer<Place> onFound) {
        this.isLive = from.kind() == From.Kind.LIVE;
        this.via = via;
        this.sources = sources;
        this.local = sources.local;
        this.locator = new StartLocator(from, statusClients);
        this.clock = clock;
        this.createdNs = clock.nanoTime();
        this.onHistory = onHistory;
        this.onFound = onFound;
    }

    /** Whether the place may not be asked for over UDP. */
    boolean needsSharedMemory() {
        return isLive && via == Via.SHM;
    }

    /** As {@link StartLocator#failIfAbsentWith}. */
    void failIfAbsentWith(KestrelException failure) {
        locator.failIfAbsentWith(failure);
    }

    /** Looks for the place in that history from now on. */
    void enter(History history) {
        locator.enter(history);
    }

    /** Called until the place is found. Returns 0 if there was nothing to do. */
    int poll(long nowNs) {
        if (isLive && (local.terms() != null || local.tryAttach(-1, false, nowNs))) {
            return pollMemory(nowNs);
        }
        if (needsSharedMemory()) {
            return 0;
        }
        Upstream upstream = sources.openUpstream();
        Place place = locator.poll(upstream, nowNs);
        if (place == null) {
            return 0;
        }
        sources.keepToStream(upstream.streamOfPlace());
        onFound.accept(place);
        upstream.follow(sources.ring, place.batch(), nowNs);
        return 1;
    }

    /** Frees what the search holds. A later poll may search again. */
    @Override
    public void close() {
        locator.close();
    }

    /** Waits for a confirmation that is later than the subscriber, as a feed does for one that asks it. */
    private int pollMemory(long nowNs) {
        onHistory.accept(local.laterHistory(nowNs));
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
        onFound.accept(Place.at(end));
        sources.stopUpstream();
        return 1;
    }
}
