package io.kestrel.feeds;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.client.TurnedAwayException;
import io.kestrel.log.os.LentMemory;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import java.util.concurrent.TimeUnit;

/** A subscriber that has found its starting place and delivered nothing, with the sockets and memory that it owns. */
final class LocatedSubscriber implements AutoCloseable {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(5);

    @FunctionalInterface
    interface Factory {
        Subscriber create(Host host, Network network);
    }

    final Network network;
    final Subscriber subscriber;

    private final LentMemory memory;

    /** Waits for the place, and throws as {@link Subscriber#poll} does. */
    LocatedSubscriber(Host host, Factory factory) {
        network = host.networks().get();
        memory = new LentMemory(host.memory());
        Subscriber created = null;
        try {
            created = factory.create(host.with(memory), network);
            subscriber = created;
            locate(host);
        } catch (RuntimeException e) {
            release(created);
            throw e;
        }
    }

    /** @throws TurnedAwayException if a source has said that the key has been revoked */
    void requireKey() {
        if (subscriber.rejection().orElse(null) == Rejection.REVOKED) {
            throw turnedAway(Rejection.REVOKED);
        }
    }

    @Override
    public void close() {
        release(subscriber);
    }

    private void locate(Host host) {
        long deadlineNs = host.clock().nanoTime() + PATIENCE_NS;
        while (!subscriber.isLocated()) {
            int work = subscriber.poll(_ -> {
                throw new IllegalStateException("a message came before the subscriber's place was found");
            });
            if (work > 0) {
                continue;
            }
            requireKey();
            if (host.clock().nanoTime() - deadlineNs > 0
                    || Thread.currentThread().isInterrupted()) {
                throw subscriber
                        .rejection()
                        .map(LocatedSubscriber::turnedAway)
                        .orElseGet(() -> new KestrelException(subscriber
                                .versionMismatch()
                                .or(subscriber::whyUnsupplied)
                                .orElse("No node or relay found the feed's place; check `kestrel status`.")));
            }
            network.await(subscriber.patienceNs());
        }
    }

    private void release(Subscriber created) {
        if (created != null) {
            created.close();
        }
        network.close();
        memory.close();
    }

    private static KestrelException turnedAway(Rejection why) {
        return new TurnedAwayException("A node turned this feed's reader away, as " + why.advice() + ".", why);
    }
}
