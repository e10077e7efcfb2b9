package io.kestrel.examples.venue;

import io.kestrel.client.Delivery;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscription;
import io.kestrel.log.From;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What a new engine makes of the orders from their start. The live run must have given exactly this. */
record Replay(List<Result> results) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    static Replay of(Kestrel orders, long count) {
        Book book = new Book(List.of());
        List<Result> results = new ArrayList<>();
        for (Delivery order : first(count, orders)) {
            Order.parse(order.bytes()).ifPresent(parsed -> results.addAll(book.apply(order.position(), parsed)));
        }
        return new Replay(results);
    }

    List<Result> trades() {
        return results.stream().filter(Result::isTrade).toList();
    }

    /** Whether the stream starts with these results, each under its own number. */
    boolean isIn(Kestrel stream) {
        List<Delivery> published = first(results.size(), stream);
        return IntStream.range(0, results.size())
                .allMatch(i -> published.get(i).seq() == i + 1
                        && Result.parse(published.get(i).bytes()).equals(results.get(i)));
    }

    private static List<Delivery> first(long count, Kestrel stream) {
        List<Delivery> messages = new ArrayList<>();
        try (Subscription subscription = stream.subscribe(From.START)) {
            while (messages.size() < count) {
                messages.add(subscription
                        .next(PATIENCE)
                        .orElseThrow(() -> new KestrelException("The stream has only " + messages.size() + " of "
                                + count + " messages; please report this.")));
            }
        }
        return messages;
    }
}
