package io.kestrel.server.retention;

import io.kestrel.log.TermBuffers;
import io.kestrel.transport.Key;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Holds each {@link ExpiryOrder} from an operator until its key is known to be good. As with Raft's read index, that is once a majority
 * has confirmed a leader after the order came, and this node has all that was committed by then, revocations included. It belongs to
 * the digest worker's thread.
 */
public final class UnconfirmedOrders {
    private record Held(ExpiryOrder order, long cameNs) {}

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
    public void add(long keyId, ExpiryOrder order, long nowNs) {
        if (Key.isNodesId(keyId)) {
            taker.accept(order);
        } else {
            byKey.merge(keyId, new Held(order, nowNs), (first, next) -> first.order.equals(order) ? first : next);
        }
    }

    /** Passes on the orders whose keys have proved good, and drops those of revoked keys. */
    public void poll() {
        if (!byKey.isEmpty()) {
            long confirmedNs = terms.confirmedNs();
            byKey.keySet().removeIf(isRevoked::test);
            byKey.values().stream().filter(held -> confirmedNs > held.cameNs).forEach(held -> taker.accept(held.order));
            byKey.values().removeIf(held -> confirmedNs > held.cameNs);
        }
    }
}
