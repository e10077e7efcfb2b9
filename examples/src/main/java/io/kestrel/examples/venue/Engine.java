package io.kestrel.examples.venue;

import io.kestrel.client.Delivery;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Subscription;
import io.kestrel.log.From;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One copy of the matching engine. Every copy numbers its results 1, 2, 3 and publishes them as twins of one client ID,
 * so the cluster keeps whichever copy of each comes first. No copy is the primary, and none needs to know of another.
 */
public final class Engine {
    static final int CLIENT = 1;
    private static final int ORDERS_PER_SNAPSHOT = 200;

    private final Path snapshotFile;
    private final List<Pending> pending = new ArrayList<>();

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
                pending.add(Pending.publish(results, ++seq, result.bytes()));
            }
            if (++handled % ORDERS_PER_SNAPSHOT == 0) {
                save(new Snapshot(order.nextPosition(), seq, book.resting()));
            }
        }
    }

    /** A restart never makes the earlier results again, so they must be in the stream first. */
    private void save(Snapshot snapshot) throws IOException {
        pending.forEach(Pending::position);
        pending.clear();
        snapshot.write(snapshotFile);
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
