package io.kestrel.cli;

import io.kestrel.examples.venue.Engine;
import io.kestrel.service.ServiceRunner;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Runs a faulty copy of the example engine, whose book starts with an offer that no order made. It takes that engine's arguments. */
final class EngineWithAnOffer {
    private EngineWithAnOffer() {}

    public static void main(String[] args) {
        Path venue = Path.of(args[0]);
        ServiceRunner runner = ServiceRunner.builder(
                        venue.resolve("orders/cluster.toml"), venue.resolve("orders/engine.key"), 900, Path.of(args[1]))
                .outputsTo(venue.resolve("results/cluster.toml"), venue.resolve("results/engine.key"))
                .start(EngineWithAnOffer::create);
        System.out.println("runs");
        runner.join();
    }

    private static Engine create() {
        ByteArrayOutputStream book = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(book)) {
            out.writeBoolean(false);
            out.writeInt(1);
            out.writeInt(8);
            out.writeUTF("RESTED 1 SELL 200 1000000");
            Engine engine = new Engine();
            engine.load(new DataInputStream(new ByteArrayInputStream(book.toByteArray())), engine.version());
            return engine;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
