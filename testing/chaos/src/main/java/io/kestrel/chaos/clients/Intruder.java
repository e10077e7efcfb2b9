package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Event;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A publisher and a subscriber whose key looks like an operator's, but was made from another secret. */
public final class Intruder implements Publisher.Listener {
    private Intruder() {}

    /** Tries for as long as it is wanted. */
    public static CompletableFuture<Void> start(Venue venue, int client, BooleanSupplier wanted) {
        return venue.start("intruder", (network, diary) -> {
            Key forged = Key.found(venue.cluster.id(), venue.host.random()).issue(venue.key.grant());
            Subscriber.Options overUdp = new Subscriber.Options(Via.UDP, List.of());
            try (Connection connection =
                            new Connection(venue.host, network, venue.cluster, forged, Connection.Options.DEFAULTS);
                    Subscriber subscriber =
                            new Subscriber(venue.host, network, venue.cluster, forged, From.START, overUdp)) {
                Publisher publisher = connection.publisher(client, new Intruder());
                while (wanted.getAsBoolean()) {
                    connection.poll();
                    subscriber.poll(_ -> {});
                    if (publisher.state() != Publisher.State.OPENING || subscriber.isLocated()) {
                        diary.write(new Event.Breach(System.nanoTime(), 8, "a forged key was let in"));
                        return;
                    }
                    Venue.sleep(20);
                }
            }
        });
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {}

    @Override
    public void onFailed(long seq, Failure failure) {}
}
