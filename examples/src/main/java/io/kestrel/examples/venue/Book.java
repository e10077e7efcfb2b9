package io.kestrel.examples.venue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Price-time matching. It reads no clock and draws no random number, so the same orders give the same results. */
final class Book {
    /** An order's ID is its position, so among equal prices the lower ID came first. */
    private final Map<Side, NavigableSet<Result>> queues =
            Map.of(Side.BUY, queue(Side.BUY), Side.SELL, queue(Side.SELL));

    private final Map<Long, Result> byId = new TreeMap<>();

    Book(List<Result> resting) {
        resting.forEach(this::add);
    }

    List<Result> resting() {
        return List.copyOf(byId.values());
    }

    List<Result> apply(long id, Order order) {
        return switch (order) {
            case Order.Limit limit -> match(id, limit);
            case Order.Cancel(long target) -> cancel(target);
        };
    }

    private List<Result> match(long id, Order.Limit order) {
        List<Result> results = new ArrayList<>();
        NavigableSet<Result> opposite = queues.get(order.side().other());
        int left = order.quantity();
        while (left > 0 && !opposite.isEmpty() && crosses(order, opposite.first())) {
            Result maker = remove(opposite.first());
            int traded = Math.min(left, maker.quantity());
            left -= traded;
            results.add(maker.as(Result.Kind.TRADED, traded));
            if (traded < maker.quantity()) {
                add(maker.as(Result.Kind.RESTED, maker.quantity() - traded));
            }
        }
        if (left > 0) {
            results.add(add(new Result(Result.Kind.RESTED, id, order.side(), order.price(), left)));
        }
        return results;
    }

    private List<Result> cancel(long id) {
        Result order = byId.get(id);
        return order == null ? List.of() : List.of(remove(order).as(Result.Kind.CANCELLED, order.quantity()));
    }

    private static boolean crosses(Order.Limit taker, Result maker) {
        return taker.side().bestFirst().compare(taker.price(), maker.price()) <= 0;
    }

    private Result add(Result order) {
        queues.get(order.side()).add(order);
        byId.put(order.order(), order);
        return order;
    }

    private Result remove(Result order) {
        queues.get(order.side()).remove(order);
        byId.remove(order.order());
        return order;
    }

    private static NavigableSet<Result> queue(Side side) {
        return new TreeSet<>(
                Comparator.comparing(Result::price, side.bestFirst()).thenComparingLong(Result::order));
    }
}
