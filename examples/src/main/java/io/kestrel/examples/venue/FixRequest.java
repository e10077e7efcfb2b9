package io.kestrel.examples.venue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrigClOrdID;
import quickfix.field.Symbol;

/**
 * What the gateway must remember of a FIX order or cancel in order to answer it. It travels through the engine as a {@link Receipt}'s note.
 *
 * @param origClOrdId the order to cancel, or empty for a new order
 * @param run the time in milliseconds at which the session's numbers were last reset. A MsgSeqNum names a request only within one run.
 */
record FixRequest(
        int msgSeqNum, String clOrdId, String origClOrdId, String symbol, char side, Problem problem, long run) {
    /** Of a request that release 0.2.0 published. */
    static final long UNKNOWN_RUN = 0;

    static final int MAX_TEXT_LENGTH = 64;

    /** The longest ClOrdID with which a malformed request's note still fits a {@link Receipt}. */
    private static final int MAX_REPORTED_LENGTH = 128;

    /** Why the gateway rejects a request. */
    enum Problem {
        NONE(OrdRejReason.OTHER, ""),
        DUPLICATE(OrdRejReason.DUPLICATE_ORDER, "This ClOrdID has been used; choose a new one."),
        SYMBOL(OrdRejReason.UNKNOWN_SYMBOL, "This venue trades only " + FixGateway.SYMBOL + "."),
        UNSUPPORTED(
                OrdRejReason.UNSUPPORTED_ORDER_CHARACTERISTIC,
                "Send a plain limit order for the day, in " + FixGateway.CURRENCY + ", to buy or to sell."),
        QUANTITY(OrdRejReason.INCORRECT_QUANTITY, "OrderQty must be a whole number from 1 to 1000000."),
        PRICE(OrdRejReason.OTHER, "Price must be in whole cents, from 0.01 to 10000.00."),
        IN_DOUBT(
                OrdRejReason.STALE_ORDER,
                "This resend was not entered, as the original may have been; reconcile it with the venue."),
        MALFORMED(
                OrdRejReason.OTHER,
                "This request got a Reject before the last reset; mend it, and choose a new ClOrdID."),
        CLOSED(OrdRejReason.EXCHANGE_CLOSED, "This order came after the session had closed.");

        final int ordRejReason;
        final String text;

        Problem(int ordRejReason, String text) {
            this.ordRejReason = ordRejReason;
            this.text = text;
        }
    }

    /** Empty if another program wrote the note. It stays in the stream, so a gateway that failed on it would at every start. */
    static Optional<FixRequest> parse(String note) {
        try {
            List<String> words = Stream.of(note.split(" "))
                    .map(word -> URLDecoder.decode(word, ISO_8859_1))
                    .toList();
            return Optional.of(new FixRequest(
                    Integer.parseInt(words.get(0)),
                    words.get(1),
                    words.get(2),
                    words.get(3),
                    words.get(4).charAt(0),
                    Problem.valueOf(words.get(5)),
                    words.size() > 6 ? Long.parseLong(words.get(6)) : UNKNOWN_RUN));
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            return Optional.empty();
        }
    }

    /** What a report can repeat of a message that got a Reject. Empty unless that is an order or a cancel, with a ClOrdID to report under. */
    static Optional<FixRequest> ofMalformed(String message, int msgSeqNum, long run) {
        String type = textOf(message, MsgType.FIELD, 1).orElse("");
        boolean isCancel = type.equals(MsgType.ORDER_CANCEL_REQUEST);
        char side = textOf(message, quickfix.field.Side.FIELD, 1)
                .filter(text -> text.matches("[1-9A-G]"))
                .map(text -> text.charAt(0))
                .orElse(quickfix.field.Side.UNDISCLOSED);
        return textOf(message, ClOrdID.FIELD, MAX_REPORTED_LENGTH)
                .filter(_ -> isCancel || type.equals(MsgType.ORDER_SINGLE))
                .map(clOrdId -> new FixRequest(
                        msgSeqNum,
                        clOrdId,
                        isCancel
                                ? textOf(message, OrigClOrdID.FIELD, MAX_TEXT_LENGTH)
                                        .orElse("NONE")
                                : "",
                        textOf(message, Symbol.FIELD, MAX_TEXT_LENGTH).orElse("[N/A]"),
                        side,
                        Problem.MALFORMED,
                        run));
    }

    /** From the message's text, as QuickFIX/J stops parsing at the first fault. */
    private static Optional<String> textOf(String message, int tag, int maxLength) {
        return FixText.field(message, tag).filter(text -> !text.isEmpty() && text.length() <= maxLength);
    }

    FixRequest with(Problem other) {
        return new FixRequest(msgSeqNum, clOrdId, origClOrdId, symbol, side, other, run);
    }

    String note() {
        return Stream.of(
                        Integer.toString(msgSeqNum),
                        clOrdId,
                        origClOrdId,
                        symbol,
                        Character.toString(side),
                        problem.name(),
                        Long.toString(run))
                .map(word -> URLEncoder.encode(word, ISO_8859_1))
                .collect(Collectors.joining(" "));
    }

    boolean isCancel() {
        return !origClOrdId.isEmpty();
    }
}
