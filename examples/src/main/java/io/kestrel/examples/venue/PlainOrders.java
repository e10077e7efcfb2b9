package io.kestrel.examples.venue;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.AccountType;
import quickfix.field.AcctIDSource;
import quickfix.field.ClOrdID;
import quickfix.field.ClOrdLinkID;
import quickfix.field.ComplianceID;
import quickfix.field.Currency;
import quickfix.field.CustOrderCapacity;
import quickfix.field.EncodedText;
import quickfix.field.EncodedTextLen;
import quickfix.field.HandlInst;
import quickfix.field.NoPartyIDs;
import quickfix.field.OrdType;
import quickfix.field.OrderCapacity;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.PriceType;
import quickfix.field.Product;
import quickfix.field.QtyType;
import quickfix.field.SecondaryClOrdID;
import quickfix.field.SecurityType;
import quickfix.field.SettlCurrency;
import quickfix.field.SettlType;
import quickfix.field.SolicitedFlag;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TimeInForce;
import quickfix.field.TransactTime;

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
            SecurityType.FIELD, SecurityType.COMMON_STOCK,
            Product.FIELD, String.valueOf(Product.EQUITY),
            SettlType.FIELD, "0");

    /** Fields that the gateway reads itself, or that change nothing about how an order trades. */
    private static final Set<Integer> ANY_VALUE = Set.of(
            ClOrdID.FIELD,
            Symbol.FIELD,
            quickfix.field.Side.FIELD,
            OrderQty.FIELD,
            Price.FIELD,
            TransactTime.FIELD,
            SecondaryClOrdID.FIELD,
            ClOrdLinkID.FIELD,
            Account.FIELD,
            AcctIDSource.FIELD,
            AccountType.FIELD,
            NoPartyIDs.FIELD,
            HandlInst.FIELD,
            OrderCapacity.FIELD,
            CustOrderCapacity.FIELD,
            ComplianceID.FIELD,
            SolicitedFlag.FIELD,
            Text.FIELD,
            EncodedTextLen.FIELD,
            EncodedText.FIELD);

    private PlainOrders() {}

    static boolean isPlain(Message order) {
        Map<Integer, String> others = new HashMap<>();
        order.iterator().forEachRemaining(field -> others.put(field.getTag(), String.valueOf(field.getObject())));
        others.keySet().removeAll(ANY_VALUE);
        return ONLY_VALUES.entrySet().containsAll(others.entrySet());
    }
}
