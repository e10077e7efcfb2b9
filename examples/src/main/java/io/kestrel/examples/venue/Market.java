package io.kestrel.examples.venue;

import io.kestrel.client.Delivery;
import io.kestrel.service.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What a subscriber of the results knows: the depth of the book, and the trades. It never sees an order. */
final class Market {
    private static final int ROWS = 8;

    private final Map<Side, TreeMap<Integer, Long>> depth =
            Map.of(Side.BUY, new TreeMap<>(Side.BUY.bestFirst()), Side.SELL, new TreeMap<>(Side.SELL.bestFirst()));
    private final List<Result> trades = new ArrayList<>();
    private long results;
    private Result auction;

    /** Until the subscription is closed. Any publisher can use the market's topic, so only the engine's client ID counts. */
    void follow(Iterable<Delivery> subscription) {
        for (Delivery message : subscription) {
            if (message.client() == Engine.CLIENT
                    && Receipt.ofOutput(Output.of(message).bytes()).isEmpty()) {
                apply(Result.of(message));
            }
        }
    }

    synchronized long results() {
        return results;
    }

    synchronized List<Result> trades() {
        return List.copyOf(trades);
    }

    synchronized boolean isEmpty() {
        return depth.values().stream().allMatch(Map::isEmpty);
    }

    /** The last auction's volume and price, if there has been one. */
    synchronized Optional<String> auction() {
        return Optional.ofNullable(auction).map(last -> last.quantity() + " at " + price(last.price()));
    }

    synchronized String summary() {
        return results + " results, " + trades.size() + " trades";
    }

    synchronized List<String> picture() {
        String row = "%7s %8s | %-8s %-7s      %s";
        List<Map.Entry<Integer, Long>> bids = List.copyOf(depth.get(Side.BUY).entrySet());
        List<Map.Entry<Integer, Long>> asks = List.copyOf(depth.get(Side.SELL).entrySet());
        List<String> lines = new ArrayList<>(List.of(row.formatted("size", "bid", "ask", "size", "latest trades")));
        for (int i = 0; i < ROWS; i++) {
            lines.add(row.formatted(
                    i < bids.size() ? bids.get(i).getValue() : "",
                    i < bids.size() ? price(bids.get(i).getKey()) : "",
                    i < asks.size() ? price(asks.get(i).getKey()) : "",
                    i < asks.size() ? asks.get(i).getValue() : "",
                    i < trades.size() ? describe(trades.reversed().get(i)) : ""));
        }
        return lines;
    }

    private synchronized void apply(Result result) {
        results++;
        if (result.kind() == Result.Kind.AUCTION || result.kind() == Result.Kind.TOOK) {
            auction = result.kind() == Result.Kind.AUCTION ? result : auction;
            return;
        }
        long change = result.kind() == Result.Kind.RESTED ? result.quantity() : -result.quantity();
        depth.get(result.side()).merge(result.price(), change, (size, more) -> size + more == 0 ? null : size + more);
        if (result.isTrade()) {
            trades.add(result);
        }
    }

    private static String describe(Result trade) {
        String verb = trade.side() == Side.SELL ? "bought" : "sold";
        return "%-6s %3d at %s".formatted(verb, trade.quantity(), price(trade.price()));
    }

    private static String price(int cents) {
        return String.format(Locale.ROOT, "%.2f", cents / 100.0);
    }
}
