package io.kestrel.examples.venue;

import io.kestrel.client.Failure;
import io.kestrel.client.Gateway;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A message that has been published under an explicit number, kept until it is known to be in the stream. */
record Pending(Gateway gateway, long seq, byte[] bytes, CompletableFuture<Outcome> outcome) {
    private static final int MAX_RETRIES = 10;
    private static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(10);

    static Pending publish(Gateway gateway, long seq, byte[] bytes) {
        return new Pending(gateway, seq, bytes, gateway.publishAsync(seq, bytes));
    }

    /**
     * For a twin: waits until the number is in the stream, however long the cluster is away. An unknown message may never
     * have been sent, and then none after it gets in until it is sent again. Some reasons never pass without an operator,
     * so each new one is printed.
     */
    void settle() {
        Outcome latest = outcome.join();
        String printed = null;
        while (latest instanceof Outcome.Unknown(long _, String reason) && !reason.equals(Failure.EXPIRED.reason())) {
            if (gateway.hasEnded()) {
                throw cannotGoOn(latest);
            }
            LockSupport.parkNanos(PAUSE_NS);
            latest = gateway.publish(seq, bytes);
            if (latest instanceof Outcome.Unknown(long _, String again) && !again.equals(printed)) {
                System.err.println("Message " + seq + " is not settled yet: " + again + ".");
                printed = again;
            }
        }
        if (latest instanceof Outcome.Refused) {
            throw cannotGoOn(latest);
        }
    }

    /** Waits for its position. Sending the same bytes under the same number again is always safe. */
    long position() {
        Outcome latest = outcome.join();
        for (int retries = 0; latest instanceof Outcome.Unknown && retries < MAX_RETRIES; retries++) {
            latest = gateway.publish(seq, bytes);
        }
        if (latest instanceof Outcome.Sequenced done) {
            return done.position();
        }
        throw cannotGoOn(latest);
    }

    private KestrelException cannotGoOn(Outcome latest) {
        return new KestrelException("Client " + gateway.client() + " cannot go on after " + latest + ".");
    }
}
