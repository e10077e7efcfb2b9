package io.kestrel.cli.serve;

import io.kestrel.client.KestrelException;
import io.kestrel.transport.Address;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the host has lost the address at which a node listens. The sockets work again if the address returns, so
 * the node only says so, unless its name has moved on to another address of this host.
 */
final class AddressWatch {
    private static final Logger LOG = LoggerFactory.getLogger(AddressWatch.class);

    private final long listening;
    private final LongSupplier named;
    private final LongPredicate isOwn;
    private boolean isLost;

    /** @param named where the node's name points now */
    AddressWatch(long listening, LongSupplier named, LongPredicate isOwn) {
        this.listening = listening;
        this.named = named;
        this.isOwn = isOwn;
    }

    /** Checks once a second, until the node is to stop or the condition holds. */
    void watchUntil(CompletableFuture<?> end, BooleanSupplier condition) {
        while (!end.isDone() && !condition.getAsBoolean()) {
            check();
            end.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
        }
    }

    /** @throws KestrelException if only a restart would bring the node back */
    void check() {
        boolean wasLost = isLost;
        isLost = !isOwn.test(listening);
        long now = isLost ? named.getAsLong() : listening;
        if (Address.ip(now) != Address.ip(listening) && isOwn.test(now)) {
            throw new KestrelException("This host no longer has " + Address.host(listening)
                    + ", and the node's name now points to " + Address.host(now) + "; start the node again.");
        }
        if (isLost && !wasLost) {
            LOG.warn(
                    "This node cannot open a socket at its address {}; if the host has lost that, nobody reaches the node",
                    Address.host(listening));
        }
    }
}
