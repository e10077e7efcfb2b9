package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.Block;
import io.kestrel.client.GroupMember;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriptionGroup;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Network;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * A group that follows a run, beside a lone subscriber. Each member must get exactly its part of what that one does. One member's handler blocks now
 * and then, so the others keep changing their thread and their reader.
 */
final class GroupAudit {
    private static final long NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    /** Long enough for the member that blocked to have come back. */
    private static final long BLOCK_EVERY_NS = TimeUnit.SECONDS.toNanos(7);

    private record Seen(long position, long number, int client, long seq, long digest) {
        static Seen of(Message m) {
            return new Seen(m.position(), m.number(), m.client(), m.seq(), Diary.digest(m.bytes()));
        }
    }

    private final Venue venue;
    private final Network network;
    private final Diary diary;
    private final List<Seat> seats =
            List.of(new Seat(Filter.ALL), new Blocking(), new Seat(Filter.topic(1)), new OfBlocks());

    GroupAudit(Venue venue, Network network, Diary diary) {
        this.venue = venue;
        this.network = network;
        this.diary = diary;
    }

    /** Reads until {@code end} names a position, and then up to that, unless nothing moves for that long. */
    void run(CompletableFuture<Long> end, long patienceNs) {
        Subscriber.Options options = Subscriber.Options.DEFAULTS;
        try (Subscriber lone = new Subscriber(venue.host, network, venue.cluster, venue.key, From.LIVE, options);
                SubscriptionGroup group = new SubscriptionGroup(venue.host, venue.cluster, venue.key, options)) {
            while (!lone.isLocated() && !end.isDone()) {
                poll(lone);
            }
            seats.forEach(seat -> group.join(From.position(lone.position()), seat.filter, seat));
            long movedNs = System.nanoTime();
            for (long reached = 0; reached < end.getNow(Long.MAX_VALUE); ) {
                poll(lone);
                long all = seats.stream().mapToLong(Seat::compare).reduce(lone.position(), Math::min);
                movedNs = all > reached || !end.isDone() ? System.nanoTime() : movedNs;
                reached = all;
                if (System.nanoTime() - movedNs > patienceNs) {
                    throw new KestrelException("A group or its reference stands still at position " + reached + ".");
                }
            }
        } catch (KestrelException e) {
            diary.write(new Event.Breach(System.nanoTime(), 2, e.getMessage()));
        }
    }

    private void poll(Subscriber lone) {
        if (lone.poll(message -> seats.forEach(seat -> seat.expect(message))) == 0) {
            network.await(NAP_NS);
        }
    }

    private static class Seat implements GroupMember.Handler {
        final Filter filter;
        private final Queue<Seen> due = new ArrayDeque<>();
        private final Queue<Seen> got = new ConcurrentLinkedQueue<>();
        private volatile RuntimeException failure;

        Seat(Filter filter) {
            this.filter = filter;
        }

        void expect(Message message) {
            if (filter.passes(message.client(), message.topic())) {
                due.add(Seen.of(message));
            }
        }

        /** Returns the position of the first message that it still lacks. */
        long compare() {
            if (failure != null) {
                throw new KestrelException("A group's member failed: " + failure.getMessage(), failure);
            }
            for (; !due.isEmpty() && !got.isEmpty(); due.remove(), got.remove()) {
                if (!due.peek().equals(got.peek())) {
                    throw new KestrelException(
                            "A group's member got " + got.peek() + " instead of " + due.peek() + ".");
                }
            }
            return due.isEmpty() ? Long.MAX_VALUE : due.peek().position;
        }

        @Override
        public void onMessage(Message message) {
            got.add(Seen.of(message));
        }

        @Override
        public void onFailure(RuntimeException why) {
            failure = why;
        }
    }

    /** It looks at its message only after the wait, in which the others have read on. */
    private final class Blocking extends Seat {
        private long blockedNs = System.nanoTime() - BLOCK_EVERY_NS / 2;

        Blocking() {
            super(Filter.ALL);
        }

        @Override
        public void onMessage(Message message) {
            if (System.nanoTime() - blockedNs > BLOCK_EVERY_NS) {
                Venue.sleep(
                        TimeUnit.NANOSECONDS.toMillis(venue.cluster.settings().behindAfterNs() / 3));
                blockedNs = System.nanoTime();
            }
            super.onMessage(message);
        }
    }

    private static final class OfBlocks extends Seat implements GroupMember.BlockHandler {
        OfBlocks() {
            super(Filter.ALL);
        }

        @Override
        public void onBlock(Block block) {
            block.forEach(this);
        }
    }
}
