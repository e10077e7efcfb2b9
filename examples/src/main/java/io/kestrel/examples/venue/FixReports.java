package io.kestrel.examples.venue;

import io.kestrel.client.Delivery;
import io.kestrel.service.Output;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import quickfix.Message;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TransactTime;
import quickfix.fix44.ExecutionReport;
import quickfix.fix44.OrderCancelReject;

/**
 * Turns the engine's outputs for one client into FIX reports. Each output gives at most one, which depends on the outputs alone. So a replay gives
 * the same reports, and an output's position identifies its report.
 */
final class FixReports {
    static final String NO_ORDER_ID = "NONE";

    /** An order, as its owner has been told of it. */
    private static final class OrderState {
        final String id;
        final FixRequest request;
        final int quantity;
        long filled;
        long filledCents;
        char status;

        OrderState(String id, FixRequest request, int quantity, char status) {
            this.id = id;
            this.request = request;
            this.quantity = quantity;
            this.status = status;
        }

        static OrderState rejected(FixRequest request) {
            return new OrderState(NO_ORDER_ID, request, 0, OrdStatus.REJECTED);
        }
    }

    private final BiConsumer<Message, Delivery> outbox;
    private final Map<Long, OrderState> orders = new HashMap<>();
    private final Map<String, OrderState> byClOrdId = new HashMap<>();
    /** Fills that wait for the auction's price. */
    private final List<Delivery> crossed = new ArrayList<>();
    /** The cancel that the next output answers, or null. */
    private FixRequest cancel;

    /** @param outbox takes each report with its output, in the stream's order */
    FixReports(BiConsumer<Message, Delivery> outbox) {
        this.outbox = outbox;
    }

    void onOutput(Delivery output) {
        Receipt.ofOutput(Output.of(output).bytes())
                .ifPresentOrElse(receipt -> onReceipt(receipt, output), () -> onResult(Result.of(output), output));
    }

    private void onReceipt(Receipt receipt, Delivery output) {
        FixRequest request = FixRequest.parse(receipt.note()).orElse(null);
        if (request == null) {
            return;
        }
        Order order = receipt.order().orElse(null);
        if (order instanceof Order.Limit limit) {
            long id = Output.of(output).inputPosition();
            orders.put(id, new OrderState(Long.toString(id), request, limit.quantity(), OrdStatus.NEW));
            byClOrdId.put(request.clOrdId(), orders.get(id));
            Message report = report(orders.get(id), ExecType.NEW);
            report.setDecimal(Price.FIELD, price(limit.price()));
            send(report, output);
        } else if (order instanceof Order.Cancel(long id)
                && orders.containsKey(id)
                && !Output.of(output).isLastOfTopic()) {
            cancel = request;
        } else if (request.isCancel()) {
            send(cancelReject(request), output);
        } else {
            Message report = report(orderNamed(request.clOrdId(), request), ExecType.REJECTED);
            report.setInt(OrdRejReason.FIELD, request.problem().ordRejReason);
            report.setString(Text.FIELD, request.problem().text);
            send(report, output);
        }
    }

    private void onResult(Result result, Delivery output) {
        if (result.kind() != Result.Kind.AUCTION && !orders.containsKey(result.order())) {
            System.err.println("Client " + output.topic() + " gets no FIX report of \"" + result.text()
                    + "\", as this gateway knows no such order; reconcile it by hand.");
            return;
        }
        switch (result.kind()) {
            case RESTED -> {}
            case TRADED, TOOK -> fill(output, result.price());
            case CROSSED -> crossed.add(output);
            case AUCTION -> {
                crossed.forEach(fill -> fill(fill, result.price()));
                crossed.clear();
            }
            case CANCELLED -> cancelled(orders.get(result.order()), output);
        }
    }

    private void cancelled(OrderState order, Delivery output) {
        order.status = OrdStatus.CANCELED;
        Message report = report(order, ExecType.CANCELED);
        if (cancel == null) {
            report.setString(Text.FIELD, "Cancelled on disconnect.");
        } else {
            report.setString(ClOrdID.FIELD, cancel.clOrdId());
            report.setString(OrigClOrdID.FIELD, cancel.origClOrdId());
            cancel = null;
        }
        send(report, output);
    }

    private void fill(Delivery output, int cents) {
        Result fill = Result.of(output);
        OrderState order = orders.get(fill.order());
        order.filled += fill.quantity();
        order.filledCents += cents * fill.quantity();
        order.status = order.filled == order.quantity ? OrdStatus.FILLED : OrdStatus.PARTIALLY_FILLED;
        Message report = report(order, ExecType.TRADE);
        report.setDecimal(LastQty.FIELD, BigDecimal.valueOf(fill.quantity()));
        report.setDecimal(LastPx.FIELD, price(cents));
        send(report, output);
    }

    private void send(Message report, Delivery output) {
        report.setField(
                new TransactTime(LocalDateTime.ofInstant(Instant.EPOCH.plusNanos(output.timeNs()), ZoneOffset.UTC)));
        outbox.accept(report, output);
    }

    private static Message report(OrderState order, char execType) {
        Message report = new ExecutionReport();
        report.setString(OrderID.FIELD, order.id);
        report.setString(ClOrdID.FIELD, order.request.clOrdId());
        report.setChar(ExecType.FIELD, execType);
        report.setChar(OrdStatus.FIELD, order.status);
        report.setString(Symbol.FIELD, order.request.symbol());
        report.setChar(quickfix.field.Side.FIELD, order.request.side());
        report.setInt(OrderQty.FIELD, order.quantity);
        report.setDecimal(CumQty.FIELD, BigDecimal.valueOf(order.filled));
        long leaves = order.status == OrdStatus.CANCELED ? 0 : order.quantity - order.filled;
        report.setDecimal(LeavesQty.FIELD, BigDecimal.valueOf(leaves));
        report.setDecimal(
                AvgPx.FIELD,
                price(order.filledCents).divide(BigDecimal.valueOf(Math.max(1, order.filled)), MathContext.DECIMAL64));
        return report;
    }

    /** In a rejection, OrderID and OrdStatus describe the order that has that ClOrdID, whatever is wrong with the request. */
    private OrderState orderNamed(String clOrdId, FixRequest rejected) {
        return byClOrdId.getOrDefault(clOrdId, OrderState.rejected(rejected));
    }

    private Message cancelReject(FixRequest request) {
        OrderState order = orderNamed(request.origClOrdId(), request);
        int reason = switch (request.problem()) {
            case DUPLICATE -> CxlRejReason.DUPLICATE_CLORDID_RECEIVED;
            case MALFORMED -> CxlRejReason.OTHER;
            default ->
                order.status == OrdStatus.REJECTED ? CxlRejReason.UNKNOWN_ORDER : CxlRejReason.TOO_LATE_TO_CANCEL;
        };
        Message reject = new OrderCancelReject();
        reject.setString(OrderID.FIELD, order.id);
        reject.setString(ClOrdID.FIELD, request.clOrdId());
        reject.setString(OrigClOrdID.FIELD, request.origClOrdId());
        reject.setChar(OrdStatus.FIELD, order.status);
        reject.setChar(CxlRejResponseTo.FIELD, CxlRejResponseTo.ORDER_CANCEL_REQUEST);
        reject.setInt(CxlRejReason.FIELD, reason);
        return reject;
    }

    private static BigDecimal price(long cents) {
        return BigDecimal.valueOf(cents, 2);
    }
}
