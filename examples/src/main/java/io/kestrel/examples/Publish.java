package io.kestrel.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import java.nio.file.Path;

/** Publishes ten orders as client 12, carrying on after any earlier run's. The argument is the cluster file. */
public final class Publish {
    private Publish() {}

    public static void main(String[] args) {
        try (Kestrel kestrel = Kestrel.connect(Path.of(args[0]))) {
            Gateway orders = kestrel.gateway(12);
            long first = orders.lastSequenced() + 1;
            for (long seq = first; seq < first + 10; seq++) {
                System.out.println(orders.publish(seq, ("order " + seq).getBytes(UTF_8)));
            }
        }
    }
}
