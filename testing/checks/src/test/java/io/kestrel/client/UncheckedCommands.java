package io.kestrel.client;

import io.kestrel.transport.Request;
import java.util.concurrent.CompletableFuture;

/** Sends what the library itself would refuse, as another client might. */
public final class UncheckedCommands {
    private UncheckedCommands() {}

    /** The subscriber keeps its ticket for that relay beyond its lifetime, as a SoupBinTCP session does. */
    public static void trustRelay(Subscriber subscriber, long address) {
        subscriber.trustRelay(address);
    }

    public static CompletableFuture<Void> revoke(Connection connection, long keyId) {
        return connection.command(Request.REVOKE, 0, keyId);
    }
}
