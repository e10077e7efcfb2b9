package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.Connection;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.ReadLimit;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;

/**
 * Two subscribers that follow a run: one that its source filters by a large set, and one that reads everything and filters here. Both must end
 * with the same messages and events. The first has a key for that set alone. A third has another such key, which is revoked after a while.
 */
final class FilterAudit {
    /** Two of the four topics that are in use, and many that are not. */
    private static final Filter WANTED =
            Filter.ofTopics(LongStream.range(0, 500).map(half -> 2 * half + 1).toArray());

    private static final long REVOKE_AFTER_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Venue venue;
    private final Network network;
    private final Diary diary;
    private final long startNs = System.nanoTime();

    /** Null until the revocation has been asked for. */
    private CompletableFuture<Void> revocation;

    FilterAudit(Venue venue, Network network, Diary diary) {
        this.venue = venue;
        this.network = network;
        this.diary = diary;
    }

    /** Reads until {@code end} names a position, and then up to that, unless nothing moves for that long. */
    void run(CompletableFuture<Long> end, long patienceNs) {
        try (Side whole = new Side(venue.key, From.LIVE, Via.AUTO, Filter.ALL)) {
            while (!whole.subscriber.isLocated() && !end.isDone()) {
                napIfIdle(whole.poll());
            }
            From from = From.position(whole.subscriber.position());
            try (Side filtered = new Side(limitedKey(), from, Via.UDP, WANTED);
                    Side doomed = new Side(limitedKey(), from, Via.UDP, WANTED);
                    Connection operator = new Connection(
                            venue.host, network, venue.cluster, venue.key, Connection.Options.DEFAULTS)) {
                compare(whole, filtered, () -> revokeInTime(doomed, operator), end, patienceNs);
            }
        } catch (KestrelException e) {
            diary.write(new Event.Breach(System.nanoTime(), 2, e.getMessage()));
        }
    }

    private Key limitedKey() {
        if (venue.nodeKey == null) {
            return venue.key;
        }
        long id = venue.nodeKey.newKeyId(venue.host.random());
        // With every client's messages, as those bring the gateways' events.
        ReadLimit limit = ReadLimit.of(WANTED.topics(), true, id);
        return venue.nodeKey.issue(new Grant(id, Grant.Role.SUBSCRIBE, 0, Integer.MAX_VALUE, limit));
    }

    private int revokeInTime(Side doomed, Connection operator) {
        boolean isDue = venue.nodeKey != null && System.nanoTime() - startNs > REVOKE_AFTER_NS;
        if (isDue && (revocation == null || revocation.isCompletedExceptionally())) {
            revocation = operator.revoke(doomed.keyId).thenRun(doomed::onRevoked);
        }
        doomed.seen.clear();
        return operator.poll() + doomed.poll();
    }

    private void compare(
            Side whole, Side filtered, IntSupplier otherWork, CompletableFuture<Long> end, long patienceNs) {
        long movedNs = System.nanoTime();
        for (long reached = 0; reached < end.getNow(Long.MAX_VALUE); ) {
            napIfIdle(whole.poll() + filtered.poll() + otherWork.getAsInt());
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

        final long keyId;
        private long revokedNs = Long.MAX_VALUE;

        Side(Key key, From from, Via via, Filter filter) {
            keyId = key.grant().keyId();
            Subscriber.Options options = new Subscriber.Options(via, List.of()).with(filter.withEvents());
            subscriber = new Subscriber(venue.host, network, venue.cluster, key, from, options);
        }

        /** The nodes share this host's clock, so a message with a later timestamp follows the revocation. */
        void onRevoked() {
            revokedNs = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
        }

        int poll() {
            return subscriber.poll(this);
        }

        @Override
        public void onMessage(Message m) {
            if (m.timeNs() > revokedNs) {
                throw new KestrelException("A revoked key was sent the later message at " + m.position() + ".");
            }
            if (WANTED.passes(m.client(), m.topic())) {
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
