package io.kestrel.examples.venue;

import io.kestrel.client.Delivery;
import io.kestrel.service.Output;
import java.nio.charset.StandardCharsets;

/** One change to the book. {@code order} and {@code side} are those of the resting order. */
record Result(Kind kind, long order, Side side, int price, long quantity) {
    enum Kind {
        RESTED,
        TRADED,
        CANCELLED,
        /** The incoming order's half of a trade. Only its own client is sent this. */
        TOOK,
        /** Filled in an auction, at the price of the {@link #AUCTION} that follows. */
        CROSSED,
        /** An auction's price and volume. */
        AUCTION
    }

    static Result of(Delivery message) {
        return parse(new String(Output.of(message).bytes(), StandardCharsets.US_ASCII));
    }

    static Result parse(String text) {
        String[] words = text.split(" ");
        return new Result(
                Kind.valueOf(words[0]),
                Long.parseLong(words[1]),
                Side.valueOf(words[2]),
                Integer.parseInt(words[3]),
                Long.parseLong(words[4]));
    }

    Result as(Kind newKind, long newQuantity) {
        return new Result(newKind, order, side, price, newQuantity);
    }

    boolean isTrade() {
        return kind == Kind.TRADED;
    }

    String text() {
        return kind + " " + order + " " + side + " " + price + " " + quantity;
    }

    byte[] bytes() {
        return text().getBytes(StandardCharsets.US_ASCII);
    }
}
