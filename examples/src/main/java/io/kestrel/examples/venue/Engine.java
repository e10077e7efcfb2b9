package io.kestrel.examples.venue;

import io.kestrel.client.Delivery;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Subscription;
import io.kestrel.log.From;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * One copy of the matching engine. Every copy numbers its results 1, 2, 3 and publishes them as twins of one client ID,
 * so the cluster keeps whichever copy of each comes first. No copy is the primary, and none needs to know of another.
 * A copy whose result differs from the one in the stream is shut out, and exits.
 */
public final class Engine {
    static final int CLIENT = 1;
    private static final int ORDERS_PER_SNAPSHOT = 200;

    private final Path snapshotFile;
    /** Results are settled in order, on a thread of their own, as the next order may be long in coming. */
    private final Executor settler =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

    private CompletableFuture<Void> settled = CompletableFuture.completedFuture(null);

    private Engine(Path snapshotFile) {
        this.snapshotFile = snapshotFile;
    }

    /** The arguments are the demo's folder and this copy's snapshot file. It runs until its stdin ends. */
    public static void main(String[] args) throws IOException {
        Venue venue = new Venue(Path.of(args[0]));
        Thread.ofPlatform().daemon().start(Engine::exitAtEndOfInput);
        try (Kestrel orders = venue.orders().reader();
                Kestrel results = venue.results().writer()) {
            new Engine(Path.of(args[1])).run(orders, results.twin(CLIENT));
        }
    }

    private void run(Kestrel orders, Gateway results) throws IOException {
        Snapshot snapshot = Snapshot.read(snapshotFile);
        Book book = new Book(snapshot.resting());
        long seq = snapshot.results();
        long handled = 0;
        // Not From.START, the oldest order that is kept: an empty book is right only before the very first.
        From from = snapshot.position() == 0 ? From.number(1) : From.position(snapshot.position());
        Subscription subscription = orders.subscribe(from);
        System.out.println("resumes at position " + snapshot.position() + ", result " + (seq + 1));
        for (Delivery order : subscription) {
            List<Result> made = Order.parse(order.bytes())
                    .map(parsed -> book.apply(order.position(), parsed))
                    .orElse(List.of());
            for (Result result : made) {
                Pending pending = Pending.publish(results, ++seq, result.bytes());
                settled = CompletableFuture.runAsync(() -> settleOrExit(pending), settler);
            }
            if (++handled % ORDERS_PER_SNAPSHOT == 0) {
                save(new Snapshot(order.nextPosition(), seq, book.resting()));
            }
        }
    }

    /** A restart never makes the earlier results again, so they must be in the stream first. */
    private void save(Snapshot snapshot) throws IOException {
        settled.join();
        snapshot.write(snapshotFile);
    }

    private static void settleOrExit(Pending result) {
        try {
            result.settle();
        } catch (RuntimeException e) {
            System.err.println(e.getMessage());
            System.exit(1);
        }
    }

    private static void exitAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            System.err.println("stdin failed: " + e.getMessage());
        }
        System.exit(0);
    }
}
