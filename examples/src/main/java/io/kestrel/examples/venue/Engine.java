package io.kestrel.examples.venue;

import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceRunner;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The matching engine, with cancel-on-disconnect and timed auctions. Each result goes to the market's topic, and again to the topic of the
 * client whose order it concerns, for that client's drop copy. {@link ServiceRunner} does the rest: standbys, numbering, timers and snapshots.
 */
public final class Engine implements Service {
    static final int CLIENT = 900;
    /** Beyond every client ID, as those are topics too. */
    static final long MARKET_TOPIC = 1L << 32;

    private static final long UNCROSS = 1;

    private final Book book = new Book();

    /** The arguments are the demo's folder and the folder of snapshots. It runs until its stdin ends. */
    public static void main(String[] args) {
        ServiceRunner runner = new Venue(Path.of(args[0]))
                .engine(Path.of(args[1]))
                .snapshotEvery(Duration.ofSeconds(1))
                .start(Engine::new);
        System.out.println("resumes at position " + runner.startPosition() + ", with its book and timers");
        Thread.ofPlatform().daemon().start(() -> {
            var _ = IO.readln();
            runner.close();
        });
        runner.join();
    }

    @Override
    public void onMessage(Message message, Context context) {
        byte[] request = message.bytes();
        Receipt.forRequest(request).ifPresent(receipt -> context.emit(message.client(), receipt));
        Order.parse(request).ifPresent(order -> {
            if (order instanceof Order.Auction(int millis)) {
                context.schedule(UNCROSS, context.timeNs() + TimeUnit.MILLISECONDS.toNanos(millis));
            }
            publish(book.apply(message.position(), message.client(), order), context);
        });
    }

    @Override
    public void onEvent(Event event, Context context) {
        publish(book.cancelAllOf(event.client()), context);
    }

    @Override
    public void onTimer(long id, Context context) {
        List<Book.Entry> changes = book.uncross();
        publish(changes, context);
        // Each client that traded needs the auction's price, and may be unable to read the market's topic.
        changes.stream()
                .map(Book.Entry::client)
                .filter(client -> client != Book.NOBODY)
                .distinct()
                .forEach(client ->
                        context.emit(client, changes.getLast().result().bytes()));
    }

    @Override
    public void save(DataOutputStream out) throws IOException {
        book.save(out);
    }

    @Override
    public void load(DataInputStream in, int version) throws IOException {
        book.load(in);
    }

    private static void publish(List<Book.Entry> changes, Context context) {
        for (Book.Entry change : changes) {
            if (change.result().kind() != Result.Kind.TOOK) {
                context.emit(MARKET_TOPIC, change.result().bytes());
            }
            if (change.client() != Book.NOBODY) {
                context.emit(change.client(), change.result().bytes());
            }
        }
    }
}
