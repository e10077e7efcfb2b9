package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Network;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Two subscribers that follow a run: one that its source filters, and one that reads everything and filters here. Both must end with the same messages and events. */
final class FilterAudit {
    private static final int TOPIC = 1;
    private static final long NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Venue venue;
    private final Network network;
    private final Diary diary;

    FilterAudit(Venue venue, Network network, Diary diary) {
        this.venue = venue;
        this.network = network;
        this.diary = diary;
    }

    /** Reads until {@code end} names a position, and then up to that, unless nothing moves for that long. */
    void run(CompletableFuture<Long> end, long patienceNs) {
        try (Side whole = new Side(From.LIVE, Via.AUTO, Filter.ALL)) {
            while (!whole.subscriber.isLocated() && !end.isDone()) {
                napIfIdle(whole.poll());
            }
            try (Side filtered = new Side(From.position(whole.subscriber.position()), Via.UDP, Filter.topic(TOPIC))) {
                compare(whole, filtered, end, patienceNs);
            }
        } catch (KestrelException e) {
            diary.write(new Event.Breach(System.nanoTime(), 2, e.getMessage()));
        }
    }

    private void compare(Side whole, Side filtered, CompletableFuture<Long> end, long patienceNs) {
        long movedNs = System.nanoTime();
        for (long reached = 0; reached < end.getNow(Long.MAX_VALUE); ) {
            napIfIdle(whole.poll() + filtered.poll());
            long both = Math.min(whole.subscriber.position(), filtered.subscriber.position());
            SortedMap<Long, String> due = whole.seen.headMap(both);
            SortedMap<Long, String> got = filtered.seen.headMap(both);
            if (!due.equals(got)) {
                throw new KestrelException("A filtered subscriber differs from the stream between positions " + reached
                        + " and " + both + ".");
            }
            due.clear();
            got.clear();
            movedNs = both > reached || !end.isDone() ? System.nanoTime() : movedNs;
            reached = both;
            if (System.nanoTime() - movedNs > patienceNs) {
                throw new KestrelException(
                        "A filtered subscriber or its reference stands still at position " + reached + ".");
            }
        }
    }

    private void napIfIdle(int work) {
        if (work == 0) {
            network.await(NAP_NS);
        }
    }

    private final class Side implements Subscriber.Handler, AutoCloseable {
        final Subscriber subscriber;
        final NavigableMap<Long, String> seen = new TreeMap<>();

        Side(From from, Via via, Filter filter) {
            Subscriber.Options options = new Subscriber.Options(via, List.of()).with(filter.withEvents());
            subscriber = new Subscriber(venue.host, network, venue.cluster, venue.key, from, options);
        }

        int poll() {
            return subscriber.poll(this);
        }

        @Override
        public void onMessage(Message m) {
            if (m.topic() == TOPIC) {
                seen.put(
                        m.position(),
                        List.of(m.number(), m.client(), m.seq(), m.timeNs(), Diary.digest(m.bytes()))
                                .toString());
            }
        }

        @Override
        public void onEvent(io.kestrel.client.Event event) {
            seen.put(event.position(), event.toString());
        }

        @Override
        public void close() {
            subscriber.close();
        }
    }
}
