package io.kestrel.examples.venue;

import static io.kestrel.examples.venue.FixRequest.MAX_TEXT_LENGTH;

import io.kestrel.client.Delivery;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.examples.venue.FixRequest.Problem;
import io.kestrel.log.Filter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.agrona.IoUtil;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.ClOrdID;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.Symbol;

/**
 * Publishes one FIX session's orders and cancels, each once.
 *
 * <p>The store on disk counts a message as received only after it has been sequenced here. If the gateway dies in between, the counterparty sends the message
 * again, and the next gateway recognises it, having read its own requests back from the stream. A rejected request is published too, without an
 * order, so that its answer has a fixed place among the others.
 *
 * <p>A gateway that has lost its copy of the requests may not recognise a resend. It then enters none, until an original shows that the resends are over.
 */
final class FixOrderEntry {
    private static final int BAD_AMOUNT = 0;
    private static final CompletableFuture<Long> NO_ORDER = CompletableFuture.completedFuture(-1L);

    private record RequestId(String clOrdId, int msgSeqNum, long run) {}

    final RequestPipeline pipeline;
    /** The position of the first request with each ClOrdID. */
    private final Map<String, CompletableFuture<Long>> byClOrdId = new HashMap<>();

    private final Set<RequestId> published = new HashSet<>();
    private final StreamCopy requests;
    private final Path doubtFile;
    private boolean doubtsResends;
    private boolean hasStarted;

    /**
     * Takes the client ID over, at which the engine cancels what an earlier gateway left in the book.
     *
     * @param doubtFile exists for as long as the counterparty may resend a request that the copy has lost
     */
    FixOrderEntry(Kestrel orders, int client, Path copyFile, Path doubtFile) throws IOException {
        this.doubtFile = doubtFile;
        doubtsResends = Files.exists(doubtFile);
        Gateway gateway = orders.gateway(client);
        pipeline = new RequestPipeline(gateway);
        requests = new StreamCopy(orders, Filter.client(client), copyFile, this::recall);
        requests.readThrough(gateway.lastSequenced() == 0 ? 0 : orders.messageCount());
        hasStarted = true;
    }

    /** Keeps the copy of the requests up to date for the next start, and never returns. */
    void followRequests() {
        requests.follow(() -> {});
    }

    CompletableFuture<Long> cancelAll() {
        return pipeline.add(CompletableFuture.completedFuture(new Order.CancelAll().bytes()));
    }

    /**
     * The result completes once the request is in the stream. QuickFIX/J turns each of the checked exceptions into a reject.
     *
     * @param run as in {@link FixRequest}
     * @param isClosed whether the session has closed, so that a new order is rejected
     */
    CompletableFuture<?> onMessage(Message message, long run, boolean isClosed)
            throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        FixRequest given = read(message, run);
        boolean isTooLate = isClosed && !given.isCancel() && given.problem() == Problem.NONE;
        FixRequest request = isTooLate ? given.with(Problem.CLOSED) : given;
        FieldMap header = message.getHeader();
        boolean isResent = (isSet(header, PossResend.FIELD) && byClOrdId.containsKey(request.clOrdId()))
                || (isSet(header, PossDupFlag.FIELD) && isPublished(request));
        if (!isResent) {
            CompletableFuture<Optional<Order>> order = request.problem() == Problem.NONE
                    ? order(request, message).thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.empty());
            remember(request, pipeline.add(order.thenApply(it -> new Receipt(it, request.note()).request())));
        }
        if (doubtsResends && !mayBeResent(message)) {
            doubtsResends = false;
            // A file that stays only makes the next gateway as careful.
            var _ = pipeline.latest().thenRun(() -> IoUtil.delete(doubtFile.toFile(), true));
        }
        return pipeline.latest();
    }

    /**
     * Publishes a request that got a Reject, unless its ClOrdID is in use. That uses the ClOrdID up, so no order can be entered under it while the
     * report is on its way.
     */
    CompletableFuture<?> rejectInStream(FixRequest malformed) {
        if (!byClOrdId.containsKey(malformed.clOrdId())) {
            FixRequest request = doubtsResends && !malformed.isCancel() ? malformed.with(Problem.IN_DOUBT) : malformed;
            byte[] bytes = new Receipt(Optional.empty(), request.note()).request();
            remember(request, pipeline.add(CompletableFuture.completedFuture(bytes)));
        }
        return byClOrdId.get(malformed.clOrdId());
    }

    private boolean isPublished(FixRequest request) {
        return LongStream.of(request.run(), FixRequest.UNKNOWN_RUN)
                .anyMatch(run -> published.contains(new RequestId(request.clOrdId(), request.msgSeqNum(), run)));
    }

    /** Once the entry has started, it remembers each request as it publishes it. */
    private void recall(Delivery message) {
        if (!hasStarted) {
            Receipt.ofRequest(message.bytes())
                    .flatMap(receipt -> FixRequest.parse(receipt.note()))
                    .ifPresent(request -> remember(request, CompletableFuture.completedFuture(message.position())));
        }
    }

    private FixRequest read(Message message, long run) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        boolean isCancel = switch (message.getHeader().getString(MsgType.FIELD)) {
            case MsgType.ORDER_SINGLE -> false;
            case MsgType.ORDER_CANCEL_REQUEST -> true;
            default -> throw new UnsupportedMessageType();
        };
        String clOrdId = text(message, ClOrdID.FIELD);
        Problem problem = isCancel ? Problem.NONE : problemOf(message);
        return new FixRequest(
                message.getHeader().getInt(MsgSeqNum.FIELD),
                clOrdId,
                isCancel ? text(message, OrigClOrdID.FIELD) : "",
                text(message, Symbol.FIELD),
                message.getChar(quickfix.field.Side.FIELD),
                byClOrdId.containsKey(clOrdId) ? Problem.DUPLICATE : problem,
                run);
    }

    /** A cancel names its order by position, so it waits until that order is in the stream. */
    private CompletableFuture<Order> order(FixRequest request, Message message) {
        Side side = request.side() == quickfix.field.Side.BUY ? Side.BUY : Side.SELL;
        return request.isCancel()
                ? byClOrdId.getOrDefault(request.origClOrdId(), NO_ORDER).thenApply(Order.Cancel::new)
                : CompletableFuture.completedFuture(new Order.Limit(side, cents(message), quantity(message)));
    }

    private void remember(FixRequest request, CompletableFuture<Long> position) {
        byClOrdId.putIfAbsent(request.clOrdId(), position);
        published.add(new RequestId(request.clOrdId(), request.msgSeqNum(), request.run()));
    }

    private Problem problemOf(Message order) throws FieldNotFound {
        char side = order.getChar(quickfix.field.Side.FIELD);
        if (!order.getString(Symbol.FIELD).equals(FixGateway.SYMBOL)) {
            return Problem.SYMBOL;
        }
        if (!PlainOrders.isPlain(order) || (side != quickfix.field.Side.BUY && side != quickfix.field.Side.SELL)) {
            return Problem.UNSUPPORTED;
        }
        if (quantity(order) == BAD_AMOUNT) {
            return Problem.QUANTITY;
        }
        if (cents(order) == BAD_AMOUNT) {
            return Problem.PRICE;
        }
        return doubtsResends && mayBeResent(order) ? Problem.IN_DOUBT : Problem.NONE;
    }

    private static boolean mayBeResent(Message message) throws FieldNotFound {
        return isSet(message.getHeader(), PossDupFlag.FIELD) || isSet(message.getHeader(), PossResend.FIELD);
    }

    private static int cents(Message order) {
        return amount(order, Price.FIELD, 2);
    }

    private static int quantity(Message order) {
        return amount(order, OrderQty.FIELD, 0);
    }

    private static int amount(Message order, int tag, int decimals) {
        return order.getOptionalString(tag)
                .filter(text -> text.length() <= MAX_TEXT_LENGTH && text.matches("\\d+\\.?\\d*|\\.\\d+"))
                .map(text -> new BigDecimal(text).movePointRight(decimals).stripTrailingZeros())
                .filter(amount -> amount.scale() <= 0 && amount.compareTo(BigDecimal.valueOf(Order.MAX_AMOUNT)) <= 0)
                .map(BigDecimal::intValue)
                .orElse(BAD_AMOUNT);
    }

    private static String text(Message message, int tag) throws FieldNotFound, IncorrectTagValue {
        String text = message.getString(tag);
        if (text.isEmpty() || text.length() > MAX_TEXT_LENGTH) {
            throw new IncorrectTagValue(tag);
        }
        return text;
    }

    private static boolean isSet(FieldMap header, int flag) throws FieldNotFound {
        return header.isSetField(flag) && header.getBoolean(flag);
    }
}
