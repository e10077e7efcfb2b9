package io.kestrel.examples.venue;

import java.util.Map;
import java.util.Set;
import quickfix.Message;
import quickfix.field.CashOrderQty;
import quickfix.field.Currency;
import quickfix.field.DiscretionInst;
import quickfix.field.DiscretionOffsetValue;
import quickfix.field.EffectiveTime;
import quickfix.field.ExecInst;
import quickfix.field.ExpireDate;
import quickfix.field.ExpireTime;
import quickfix.field.MaxFloor;
import quickfix.field.MaxShow;
import quickfix.field.MinQty;
import quickfix.field.NoStipulations;
import quickfix.field.NoTradingSessions;
import quickfix.field.OrdType;
import quickfix.field.OrderPercent;
import quickfix.field.OrderQty2;
import quickfix.field.ParticipationRate;
import quickfix.field.PegOffsetValue;
import quickfix.field.Price2;
import quickfix.field.PriceType;
import quickfix.field.QtyType;
import quickfix.field.SettlCurrency;
import quickfix.field.SettlDate;
import quickfix.field.SettlDate2;
import quickfix.field.SettlType;
import quickfix.field.Spread;
import quickfix.field.StopPx;
import quickfix.field.TargetStrategy;
import quickfix.field.TimeInForce;
import quickfix.field.Yield;

/** The one kind of order that the engine knows. A FIX field that asks for another price, size, time or way of trading must not be ignored. */
final class PlainOrders {
    /** Fields that may be left out, or have this value. */
    private static final Map<Integer, String> ONLY_VALUES = Map.of(
            OrdType.FIELD, String.valueOf(OrdType.LIMIT),
            TimeInForce.FIELD, String.valueOf(TimeInForce.DAY),
            Currency.FIELD, FixGateway.CURRENCY,
            SettlCurrency.FIELD, FixGateway.CURRENCY,
            PriceType.FIELD, String.valueOf(PriceType.PER_UNIT),
            QtyType.FIELD, String.valueOf(QtyType.UNITS),
            SettlType.FIELD, "0");

    private static final Set<Integer> UNSUPPORTED = Set.of(
            ExecInst.FIELD,
            MinQty.FIELD,
            MaxFloor.FIELD,
            MaxShow.FIELD,
            StopPx.FIELD,
            EffectiveTime.FIELD,
            ExpireTime.FIELD,
            ExpireDate.FIELD,
            NoTradingSessions.FIELD,
            CashOrderQty.FIELD,
            OrderPercent.FIELD,
            OrderQty2.FIELD,
            Price2.FIELD,
            SettlDate.FIELD,
            SettlDate2.FIELD,
            NoStipulations.FIELD,
            Spread.FIELD,
            Yield.FIELD,
            PegOffsetValue.FIELD,
            DiscretionInst.FIELD,
            DiscretionOffsetValue.FIELD,
            TargetStrategy.FIELD,
            ParticipationRate.FIELD);

    private PlainOrders() {}

    static boolean isPlain(Message order) {
        return UNSUPPORTED.stream().noneMatch(order::isSetField)
                && ONLY_VALUES.entrySet().stream()
                        .allMatch(only -> order.getOptionalString(only.getKey())
                                .map(only.getValue()::equals)
                                .orElse(true));
    }
}
