package io.kestrel.examples.venue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Optional;

/**
 * A request may end with a note, as in {@code BUY 10100 5 #note}. The engine then repeats the request on the sender's topic, just before its
 * results. So a gateway can rebuild all that it knows of its orders from that one topic, and also learns when a request had no result.
 */
record Receipt(Optional<Order> order, String note) {
    private static final String PREFIX = "RECEIVED ";
    private static final String BEFORE_NOTE = " #";
    private static final int MAX_REQUEST_BYTES = 1024;

    /** The engine's output for that request, unless it has no note or is too long. */
    static Optional<byte[]> forRequest(byte[] request) {
        return ofRequest(request).map(_ -> (PREFIX + new String(request, US_ASCII)).getBytes(US_ASCII));
    }

    static Optional<Receipt> ofRequest(byte[] request) {
        String text = new String(request, US_ASCII);
        int end = text.indexOf(BEFORE_NOTE);
        return end < 0 || request.length > MAX_REQUEST_BYTES
                ? Optional.empty()
                : Optional.of(new Receipt(Order.parse(request), text.substring(end + BEFORE_NOTE.length())));
    }

    /** Empty if the output is a {@link Result}. */
    static Optional<Receipt> ofOutput(byte[] output) {
        String text = new String(output, US_ASCII);
        return text.startsWith(PREFIX)
                ? ofRequest(text.substring(PREFIX.length()).getBytes(US_ASCII))
                : Optional.empty();
    }

    /** The request for which the engine gives this receipt. */
    byte[] request() {
        return (order.map(it -> new String(it.bytes(), US_ASCII)).orElse("NOTHING") + BEFORE_NOTE + note)
                .getBytes(US_ASCII);
    }
}
