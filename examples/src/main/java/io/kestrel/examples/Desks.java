package io.kestrel.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.Kestrel;
import io.kestrel.client.SubscriptionGroup;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import java.nio.file.Path;

/** Gives each of a thousand brokers' desks a subscriber for what concerns it, all on one thread, until it is stopped. The argument is the cluster file. */
public final class Desks {
    private Desks() {}

    public static void main(String[] args) throws InterruptedException {
        try (Kestrel kestrel = Kestrel.connect(Path.of(args[0]))) {
            SubscriptionGroup group = kestrel.group();
            for (int broker = 0; broker < 1000; broker++) {
                String desk = "desk " + broker + ": ";
                Filter own = Filter.topic(broker).orClient(broker);
                group.join(From.START, own, message -> System.out.println(desk + new String(message.bytes(), UTF_8)));
            }
            Thread.currentThread().join();
        }
    }
}
