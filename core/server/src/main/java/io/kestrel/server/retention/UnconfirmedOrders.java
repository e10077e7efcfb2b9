package io.kestrel.server.retention;

import io.kestrel.log.TermBuffers;
import io.kestrel.transport.Key;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Holds each {@link ExpiryOrder} from an operator until its key is known to be good. As with Raft's read index, that is once a majority
 * has confirmed a leader after the order came, and this node has all that was committed by then, revocations included. An order lapses
 * with the challenge that it showed, so neither a recording nor a long outage can carry it out later. It belongs to the digest worker's thread.
 */
public final class UnconfirmedOrders {
    private record Held(ExpiryOrder order, long cameNs, long lapsesNs) {}

    private final TermBuffers terms;
    private final LongPredicate isRevoked;
    private final Consumer<ExpiryOrder> taker;
    private final Map<Long, Held> byKey = new TreeMap<>();

    public UnconfirmedOrders(TermBuffers terms, LongPredicate isRevoked, Consumer<ExpiryOrder> taker) {
        this.terms = terms;
        this.isRevoked = isRevoked;
        this.taker = taker;
    }

    /** {@code nowNs} must have been read after the order was received. The nodes' key is never revoked, so its order need not wait. */
    public void add(long keyId, ExpiryOrder order, long nowNs, long lapsesNs) {
        if (nowNs >= lapsesNs) {
            return;
        }
        if (Key.isNodesId(keyId)) {
            taker.accept(order);
        } else {
            byKey.merge(
                    keyId,
                    new Held(order, nowNs, lapsesNs),
                    (first, next) -> first.order.equals(order)
                            ? new Held(order, first.cameNs, Math.max(first.lapsesNs, lapsesNs))
                            : next);
        }
    }

    /** Passes on the orders whose keys have proved good, and drops those that have lapsed or are of revoked keys. */
    public void poll(long nowNs) {
        if (!byKey.isEmpty()) {
            long confirmedNs = terms.confirmedNs();
            byKey.keySet().removeIf(isRevoked::test);
            byKey.values().removeIf(held -> nowNs >= held.lapsesNs);
            byKey.values().stream().filter(held -> confirmedNs > held.cameNs).forEach(held -> taker.accept(held.order));
            byKey.values().removeIf(held -> confirmedNs > held.cameNs);
        }
    }
}
