package io.kestrel.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import java.nio.file.Path;
import java.time.Duration;

/** Publishes one order as client 13, and retries through an outage to learn what became of it. The argument is the cluster file. */
public final class Retry {
    private static final int MAX_TRIES = 10;

    private Retry() {}

    public static void main(String[] args) throws InterruptedException {
        try (Kestrel kestrel = Kestrel.connect(Path.of(args[0]))) {
            System.out.println(settle(kestrel.gateway(13), "buy 100".getBytes(UTF_8)));
        }
    }

    private static String settle(Gateway orders, byte[] order) throws InterruptedException {
        Outcome outcome = orders.publish(order);
        for (int tries = 1; outcome instanceof Outcome.Unknown && !orders.hasEnded() && tries < MAX_TRIES; tries++) {
            Thread.sleep(Duration.ofMillis(100));
            outcome = orders.publish(outcome.seq(), order);
        }
        return switch (outcome) {
            case Outcome.Sequenced done -> "sequenced at " + done.position();
            case Outcome.Refused no -> "not in the stream: " + no.reason();
            case Outcome.Unknown maybe -> "perhaps in the stream: " + maybe.reason();
        };
    }
}
