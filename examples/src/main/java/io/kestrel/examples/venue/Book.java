package io.kestrel.examples.venue;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Price-time matching, and call auctions. It reads no clock and draws no random number, so the same orders give the same results. */
final class Book {
    static final int NOBODY = -1;

    /** A result, or a resting order, with the client that it belongs to. */
    record Entry(int client, Result result) {
        Entry as(Result.Kind kind, long quantity) {
            return new Entry(client, result.as(kind, quantity));
        }
    }

    /** An order's ID is its position, so among equal prices the lower ID came first. */
    private final Map<Side, NavigableSet<Result>> queues =
            Map.of(Side.BUY, queue(Side.BUY), Side.SELL, queue(Side.SELL));

    private final Map<Long, Entry> byId = new TreeMap<>();
    /** Orders then rest without matching, until {@link #uncross}. */
    private boolean isInAuction;

    List<Entry> apply(long id, int client, Order order) {
        return switch (order) {
            case Order.Limit limit -> match(id, client, limit);
            case Order.Cancel(long target) ->
                byId.containsKey(target) && byId.get(target).client == client
                        ? List.of(cancel(byId.get(target)))
                        : List.of();
            case Order.CancelAll _ -> cancelAllOf(client);
            case Order.Auction _ -> {
                isInAuction = true;
                yield List.of();
            }
        };
    }

    List<Entry> cancelAllOf(int client) {
        List<Entry> own =
                byId.values().stream().filter(order -> order.client == client).toList();
        return own.stream().map(this::cancel).toList();
    }

    /** Ends an auction. All that crosses trades at one price, midway between the last two orders to match. */
    List<Entry> uncross() {
        isInAuction = false;
        List<Entry> results = new ArrayList<>();
        NavigableSet<Result> bids = queues.get(Side.BUY);
        NavigableSet<Result> asks = queues.get(Side.SELL);
        int price = 0;
        long volume = 0;
        while (!bids.isEmpty()
                && !asks.isEmpty()
                && bids.first().price() >= asks.first().price()) {
            long traded = Math.min(bids.first().quantity(), asks.first().quantity());
            price = (int) (((long) bids.first().price() + asks.first().price()) / 2);
            volume += traded;
            results.add(take(bids.first(), traded, Result.Kind.CROSSED));
            results.add(take(asks.first(), traded, Result.Kind.CROSSED));
        }
        results.add(new Entry(NOBODY, new Result(Result.Kind.AUCTION, 0, Side.BUY, price, volume)));
        return results;
    }

    void save(DataOutputStream out) throws IOException {
        out.writeBoolean(isInAuction);
        out.writeInt(byId.size());
        for (Entry order : byId.values()) {
            out.writeInt(order.client);
            out.writeUTF(order.result.text());
        }
    }

    void load(DataInputStream in) throws IOException {
        isInAuction = in.readBoolean();
        for (int left = in.readInt(); left > 0; left--) {
            add(new Entry(in.readInt(), Result.parse(in.readUTF())));
        }
    }

    private List<Entry> match(long id, int client, Order.Limit order) {
        List<Entry> results = new ArrayList<>();
        NavigableSet<Result> opposite = queues.get(order.side().other());
        long left = order.quantity();
        while (!isInAuction && left > 0 && !opposite.isEmpty() && crosses(order, opposite.first())) {
            Result maker = opposite.first();
            long traded = Math.min(left, maker.quantity());
            left -= traded;
            results.add(take(maker, traded, Result.Kind.TRADED));
            results.add(new Entry(client, new Result(Result.Kind.TOOK, id, order.side(), maker.price(), traded)));
        }
        if (left > 0) {
            results.add(add(new Entry(client, new Result(Result.Kind.RESTED, id, order.side(), order.price(), left))));
        }
        return results;
    }

    private Entry cancel(Entry order) {
        return take(order.result, order.result.quantity(), Result.Kind.CANCELLED);
    }

    /** Takes that quantity off a resting order. What is left keeps its turn. */
    private Entry take(Result resting, long quantity, Result.Kind why) {
        queues.get(resting.side()).remove(resting);
        Entry order = byId.remove(resting.order());
        if (quantity < resting.quantity()) {
            add(order.as(Result.Kind.RESTED, resting.quantity() - quantity));
        }
        return order.as(why, quantity);
    }

    private static boolean crosses(Order.Limit taker, Result maker) {
        return taker.side().bestFirst().compare(taker.price(), maker.price()) <= 0;
    }

    private Entry add(Entry order) {
        queues.get(order.result.side()).add(order.result);
        byId.put(order.result.order(), order);
        return order;
    }

    private static NavigableSet<Result> queue(Side side) {
        return new TreeSet<>(
                Comparator.comparing(Result::price, side.bestFirst()).thenComparingLong(Result::order));
    }
}
