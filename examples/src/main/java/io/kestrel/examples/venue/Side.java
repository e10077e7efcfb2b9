package io.kestrel.examples.venue;

import java.util.Comparator;

/** Which side of the book an order is on. */
enum Side {
    BUY,
    SELL;

    Side other() {
        return this == BUY ? SELL : BUY;
    }

    /** Puts this side's best price first. */
    Comparator<Integer> bestFirst() {
        return this == BUY ? Comparator.reverseOrder() : Comparator.naturalOrder();
    }
}
