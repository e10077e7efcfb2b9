package io.kestrel.examples.venue;

import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * What a trader asks for, as text that {@code kestrel sub} can show. An order needs no ID of its own: its position in
 * the stream is unique, and both the trader and the engines are told it.
 */
sealed interface Order {
    /** The most for a quantity, and for a price in cents. */
    int MAX_AMOUNT = 1_000_000;

    /** @param price in cents */
    record Limit(Side side, int price, int quantity) implements Order {
        public Limit {
            if (Math.min(price, quantity) < 1 || Math.max(price, quantity) > MAX_AMOUNT) {
                throw new IllegalArgumentException("A price and a quantity must be from 1 to " + MAX_AMOUNT + ".");
            }
        }
    }

    record Cancel(long order) implements Order {}

    /** Cancels all of the sender's orders. A gateway sends this when its own customer has disconnected. */
    record CancelAll() implements Order {}

    /** Stops matching, and holds an auction after that time. A real venue would take this only from its operator's client ID. */
    record Auction(int millis) implements Order {}

    /** Empty if the bytes are no order, or one out of range. They stay in the stream, so an engine that failed on them would at every start. */
    static Optional<Order> parse(byte[] bytes) {
        String[] words = new String(bytes, StandardCharsets.US_ASCII).split(" ");
        try {
            return Optional.of(
                    switch (words[0]) {
                        case "CANCEL" -> new Cancel(Long.parseLong(words[1]));
                        case "CANCEL_ALL" -> new CancelAll();
                        case "AUCTION" -> new Auction(Integer.parseInt(words[1]));
                        default ->
                            new Limit(Side.valueOf(words[0]), Integer.parseInt(words[1]), Integer.parseInt(words[2]));
                    });
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            return Optional.empty();
        }
    }

    default byte[] bytes() {
        String text = switch (this) {
            case Limit(Side side, int price, int quantity) -> side + " " + price + " " + quantity;
            case Cancel(long order) -> "CANCEL " + order;
            case CancelAll() -> "CANCEL_ALL";
            case Auction(int millis) -> "AUCTION " + millis;
        };
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
