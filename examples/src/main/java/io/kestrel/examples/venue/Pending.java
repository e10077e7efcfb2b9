package io.kestrel.examples.venue;

import io.kestrel.client.Gateway;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import java.util.concurrent.CompletableFuture;

/** A message that has been published under an explicit number, kept until it is known to be in the stream. */
record Pending(Gateway gateway, long seq, byte[] bytes, CompletableFuture<Outcome> outcome) {
    private static final int MAX_RETRIES = 10;

    static Pending publish(Gateway gateway, long seq, byte[] bytes) {
        return new Pending(gateway, seq, bytes, gateway.publishAsync(seq, bytes));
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
        throw new KestrelException("Client " + gateway.client() + " cannot go on after " + latest + ".");
    }
}
