package io.kestrel.examples.venue;

import io.kestrel.client.Gateway;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A gateway that sends random orders around a drifting price, and cancels each that has rested too long. */
final class Trader {
    private static final int MAX_OPEN_ORDERS = 40;
    private static final int MAX_RETRIES = 10;
    private static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(3);

    private final Gateway gateway;
    private final Answers answers;
    private final RandomGenerator random = new SplittableRandom();
    private final Queue<Long> open = new ArrayDeque<>();
    private final AtomicLong acknowledged;

    Trader(Gateway gateway, Answers answers, AtomicLong acknowledged) {
        this.gateway = gateway;
        this.answers = answers;
        this.acknowledged = acknowledged;
    }

    void tradeWhile(BooleanSupplier marketIsOpen) {
        while (marketIsOpen.getAsBoolean()) {
            open.add(send(nextOrder()));
            if (open.size() > MAX_OPEN_ORDERS) {
                long oldest = open.remove();
                if (!answers.isDone(oldest)) {
                    send(new Order.Cancel(oldest));
                }
            }
            LockSupport.parkNanos(PAUSE_NS);
        }
    }

    private Order nextOrder() {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        int fair = 10_000 + (int) (20 * Math.sin((double) acknowledged.get() / 3000));
        int margin = random.nextInt(-3, 10);
        return new Order.Limit(side, side == Side.BUY ? fair - margin : fair + margin, 10 * random.nextInt(1, 11));
    }

    /** Returns the order's position. Sending the same bytes under the same number again is always safe. */
    long send(Order order) {
        long seq = gateway.lastSequenced() + 1;
        Outcome outcome = gateway.publish(seq, order.bytes());
        for (int retries = 0; outcome instanceof Outcome.Unknown && retries < MAX_RETRIES; retries++) {
            outcome = gateway.publish(seq, order.bytes());
        }
        if (!(outcome instanceof Outcome.Sequenced done)) {
            throw new KestrelException("Client " + gateway.client() + " cannot go on after " + outcome + ".");
        }
        acknowledged.incrementAndGet();
        return done.position();
    }
}
