package io.kestrel.moldudp64;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Serves requests for what the line's ring lacks, as after a relay's restart or for a receiver that starts late. Another thread reads
 * one chunk of the feed at a time, so the line never waits for a node's archive.
 */
final class Backfill {
    static final int MAX_CHUNKS = 16;
    static final int MAX_WAITING = 4096;

    @FunctionalInterface
    interface Loader {
        /** A chunk that starts with that message, or none if it cannot be read. Nothing from {@code end} on is needed. */
        CompletableFuture<Optional<PacketRing>> load(long first, long end);
    }

    @FunctionalInterface
    interface Replier {
        void reply(long to, long sessionStart, PacketRing source, long first, int wanted);
    }

    private record Request(long from, long sessionStart, long first, int wanted, long end) {}

    private final Loader loader;
    private final Counts counts;
    private final List<PacketRing> chunks = new ArrayList<>();
    /** The chunk that is being loaded is for the first of these. */
    private final Deque<Request> waiting = new ArrayDeque<>();

    private CompletableFuture<Optional<PacketRing>> loading;

    Backfill(Loader loader, Counts counts) {
        this.loader = loader;
        this.counts = counts;
    }

    void ask(long from, long sessionStart, long first, int wanted, long end, Replier replier) {
        for (int i = 0; i < chunks.size(); i++) {
            if (chunks.get(i).holds(first)) {
                chunks.addFirst(chunks.remove(i));
                replier.reply(from, sessionStart, chunks.getFirst(), first, wanted);
                return;
            }
        }
        if (waiting.size() == MAX_WAITING) {
            counts.add(MoldCounter.REQUESTS_REFUSED, 1);
        } else {
            waiting.add(new Request(from, sessionStart, first, wanted, end));
        }
    }

    void poll(Replier replier) {
        if (loading != null && loading.isDone()) {
            settle(loading.join().orElse(null), waiting.element().first, replier);
            loading = null;
        }
        if (loading == null && !waiting.isEmpty()) {
            loading = loader.load(waiting.element().first, waiting.element().end);
        }
    }

    private void settle(PacketRing chunk, long first, Replier replier) {
        for (int left = waiting.size(); left > 0; left--) {
            Request request = waiting.remove();
            if (chunk != null && chunk.holds(request.first)) {
                replier.reply(request.from, request.sessionStart, chunk, request.first, request.wanted);
            } else if (request.first == first) {
                counts.add(MoldCounter.REQUESTS_REFUSED, 1);
            } else {
                waiting.add(request);
            }
        }
        if (chunk != null) {
            chunks.addFirst(chunk);
        }
        if (chunks.size() > MAX_CHUNKS) {
            chunks.removeLast();
        }
    }
}
