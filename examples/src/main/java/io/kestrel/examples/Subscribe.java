package io.kestrel.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.Delivery;
import io.kestrel.client.Kestrel;
import io.kestrel.log.From;
import java.nio.file.Path;

/** Prints the stream from its start, and then follows it. The argument is the cluster file. */
public final class Subscribe {
    private Subscribe() {}

    public static void main(String[] args) {
        try (Kestrel kestrel = Kestrel.connect(Path.of(args[0]))) {
            for (Delivery message : kestrel.subscribe(From.START)) {
                System.out.println(message.position() + " " + new String(message.bytes(), UTF_8));
            }
        }
    }
}
