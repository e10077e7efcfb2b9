package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.os.KeyFile;
import io.kestrel.examples.venue.Engine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Users copy the examples, so those must not mislead when something goes wrong. */
class ExamplesIT {
    @Test
    void engineSkipsAnOrderThatDoesNotParse() throws IOException {
        try (ProcessCluster orders = ProcessCluster.started(3);
                ProcessCluster results = ProcessCluster.started(3);
                Run engine = engine(orders, results)) {
            orders.publish(7, "BUY 1.01 2\nBUY\nBUY 102 3\n");

            Run reader = results.run("sub", "--from=start");
            Run.until("a result", () -> !reader.stdout().isEmpty() || !engine.process.isAlive());
            assertThat(reader.stdout()).as(engine.stderr()).contains("BUY 102 3");
        }
    }

    @Test
    void engineWithoutASnapshotDoesNotStartOnceTheFirstOrdersHaveExpired() throws IOException {
        try (ProcessCluster orders = ProcessCluster.started(3, "expire_by_size=true", Archives.SMALL_DISK);
                ProcessCluster results = ProcessCluster.started(3)) {
            orders.publish(7, "SELL 100 5\n");
            orders.publish(8, ("CANCEL 1 " + "x".repeat(1000) + "\n").repeat(16_000));
            orders.publish(7, "BUY 100 5\n");
            orders.await(
                    "the first order has expired",
                    all -> all.nodes().stream()
                            .allMatch(node -> node.filter(it -> it.oldest() > 0).isPresent()));

            try (Run engine = engine(orders, results)) {
                Run reader = results.run("sub", "--from=start");
                Run.until("its end", () -> !reader.stdout().isEmpty() || !engine.process.isAlive());
                assertThat(results.replay()).isEmpty();
                assertThat(engine.exitCode()).isNotZero();
            }
        }
    }

    @Test
    @AsInProduction
    void pythonPublisherSettlesItsMessageAfterAnOutageInWhichItsLoginWasRejected() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            try (Run writer = pythonPublisher(cluster)) {
                writer.type("one\n");
                Run.until("the first answer", () -> !writer.stdout().isEmpty());
                int leader = cluster.leader();
                List<Integer> followers =
                        cluster.ids().stream().filter(id -> id != leader).toList();
                cluster.kill(followers);

                writer.type("two\n").endInput();
                Run.until(
                        "an unknown outcome, and then a rejected login",
                        () -> writer.stderr().lines().count() >= 2);
                followers.forEach(cluster::start);

                assertThat(writer.succeeds().stdout().lines()).hasSize(2);
                assertThat(cluster.replay()).hasSize(2);
            }
        }
    }

    @Test
    void pythonPublisherStopsWhenItIsFenced() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Run writer = pythonPublisher(cluster)) {
            writer.type("one\n");
            Run.until("the first answer", () -> !writer.stdout().isEmpty());
            cluster.publish(3, "standby\n");

            writer.type("zombie\n").endInput();

            assertThat(writer.exitCode()).isOne();
            assertThat(writer.stderr()).startsWith("fenced 2");
        }
    }

    @Test
    @AsInProduction
    void engineThatStartsWhileItsResultsClusterIsAwayPublishesOnceThatIsBack()
            throws IOException, InterruptedException {
        try (ProcessCluster orders = ProcessCluster.started(3);
                ProcessCluster results = ProcessCluster.started(3)) {
            orders.publish(7, "BUY 102 3\n");
            results.kill(results.ids());
            try (Run engine = engine(orders, results)) {
                Run.until("it has started", () -> !engine.stdout().isEmpty());
                // Nothing shows that its first result has timed out.
                Thread.sleep(Kestrel.Options.DEFAULTS.timeout().plusSeconds(1));

                results.ids().forEach(results::start);
                results.awaitHealthy();

                Run reader = results.run("sub", "--from=start");
                Run.until("a result", () -> reader.stdout().contains("BUY 102 3"));
            }
        }
    }

    @Test
    void engineWhoseKeyIsRevokedSaysSoAndStops() throws IOException {
        try (ProcessCluster orders = ProcessCluster.started(3);
                ProcessCluster results = ProcessCluster.started(3);
                Run engine = engine(orders, results)) {
            Path admin = results.folder.resolve("other.key");
            results.run("key", "add", "--role=admin", "--out", admin).succeeds();
            results.run("key", "revoke", "--key", admin, results.folder.resolve(KeyFile.OPERATOR))
                    .succeeds();

            orders.publish(7, "BUY 102 3\n");

            assertThat(engine.exitCode()).isOne();
            assertThat(engine.stderr()).contains("revoked");
        }
    }

    /** One engine's book starts with an offer that the other's lacks. They agree on the low bids, and differ from the first high one on. An order that rests has two results, and one that trades has three. */
    @Test
    @AsInProduction
    void ofTwoEnginesThatDifferOneStopsAndTheOtherCarriesOn() throws IOException {
        try (ProcessCluster orders = ProcessCluster.started(3);
                ProcessCluster results = ProcessCluster.started(3)) {
            Path other = Files.createDirectory(orders.folder.resolve("other"));
            try (Run resting = engine(orders, results);
                    Run trading = engine(orders, results, other, EngineWithAnOffer.class);
                    Run gateway = orders.run("pub", "--client=7")) {
                Run.until(
                        "both run",
                        () -> !resting.stdout().isEmpty() && !trading.stdout().isEmpty());
                // The gateway stays connected, as the engines would otherwise cancel its orders.
                gateway.type("BUY 100 1\n".repeat(1050) + "BUY 200 1\n".repeat(2000));
                Run.until("one stops", () -> !resting.process.isAlive() || !trading.process.isAlive());
                boolean trades = trading.process.isAlive();

                assertThat((trades ? resting : trading).stderr()).contains("differs from the stream", "output 2101 ");

                results.kill(List.of(results.leader()));
                gateway.type("BUY 200 1\n".repeat(1000));
                int count = 2100 + 3000 * (trades ? 3 : 2);
                results.run("sub", "--json", "--from=start").awaitJson(count);

                assertThat(results.replay().subList(2100, count))
                        .allMatch(result ->
                                result.payload().matches(trades ? "(?s).*(TRADED|TOOK) .*" : "(?s).*RESTED .*"));
            }
        }
    }

    /** An engine may read the other's result, and stop, before it has sent its own. So this uses plain twins. */
    @Test
    void twinThatIsShutOutIsToldHowToRejoinAndIsCountedAndLogged() throws IOException {
        try (ProcessCluster results = ProcessCluster.started(3);
                Kestrel one = Kestrel.connect(results.file, results.folder.resolve(KeyFile.OPERATOR));
                Kestrel other = Kestrel.connect(results.file, results.folder.resolve(KeyFile.OPERATOR))) {
            Gateway first = one.twin(1);
            Gateway second = other.twin(1);

            assertThat(first.publish(1, new byte[] {1})).isInstanceOf(Outcome.Sequenced.class);
            assertThat(second.publish(1, new byte[] {2}).toString()).contains("seq=1", "shut out", "to rejoin");

            assertThat(results.metric(results.leader(), "kestrel_twins_shut_out_total"))
                    .isOne();
            Run.until(
                    "every node counts it",
                    () -> results.ids().stream()
                            .allMatch(id -> results.metric(id, "kestrel_twins_shut_out_total") == 1));
            Run.until(
                    "a node logs it",
                    () -> results.ids().stream()
                            .anyMatch(id -> results.node(id).stderr().contains("of client 1 is shut out")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"publish.py", "subscribe.py"})
    void pythonExampleAnswersWrongArgumentsWithItsUsage(String script, @TempDir Path folder) {
        assertThat(python(folder, "", script, "--help").succeeds().stdout()).contains("usage: ");
        for (List<String> wrong : List.of(
                List.<String>of(),
                List.of("127.0.0.1", "me", "1"),
                List.of("127.0.0.1:1", "toolong", "1"),
                List.of("127.0.0.1:1", "me", "first"))) {
            String[] command = Stream.concat(Stream.of(script), wrong.stream()).toArray(String[]::new);
            assertThat(complaintOf(python(folder, "0123456789", command))).contains("usage: ");
        }
        assertThat(complaintOf(python(folder, "", script, "127.0.0.1:1", "me", "1")))
                .contains("kestrel key password");
    }

    private static String complaintOf(Run python) {
        assertThat(python.exitCode()).isOne();
        assertThat(python.stderr()).doesNotContain("Traceback");
        return python.stderr();
    }

    private static Run python(Path folder, String password, String... arguments) {
        ProcessBuilder python = new ProcessBuilder(Stream.concat(Stream.of("python3"), Stream.of(arguments))
                        .toList())
                .directory(Path.of("../examples/python").toFile());
        python.environment().put("KESTREL_PASSWORD", password);
        return new Run(folder, python).endInput();
    }

    /** As client 3, through a relay that it starts. */
    private static Run pythonPublisher(ProcessCluster cluster) throws IOException {
        Path key = Files.createDirectory(cluster.folder.resolve("users")).resolve("gw.key");
        cluster.run("key", "add", "--role=publish", "--client=3", "--out", key).succeeds();
        int port = ProcessCluster.freePorts(2);
        String soup = "127.0.0.1:" + (port + 1);
        cluster.run("relay", "--json", "--listen=127.0.0.1:" + port, "--soup=" + soup)
                .awaitJson(1);
        ProcessBuilder python = new ProcessBuilder("python3", "publish.py", soup, "gw", "3")
                .directory(Path.of("../examples/python").toFile());
        String password =
                cluster.run("key", "password", key).succeeds().stdout().strip();
        python.environment().put("KESTREL_PASSWORD", password);
        return new Run(cluster.folder, python);
    }

    private static Run engine(ProcessCluster orders, ProcessCluster results) throws IOException {
        return engine(orders, results, orders.folder.resolve("venue"), Engine.class);
    }

    private static Run engine(ProcessCluster orders, ProcessCluster results, Path venue, Class<?> main)
            throws IOException {
        lay(orders, venue.resolve("orders"));
        lay(results, venue.resolve("results"));
        return new Run(
                orders.folder,
                new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx256m",
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        "target/kestrel.jar:target/test-classes",
                        main.getName(),
                        venue.toString(),
                        venue.resolve("snapshot").toString()));
    }

    private static void lay(ProcessCluster cluster, Path site) throws IOException {
        Files.copy(cluster.file, Files.createDirectories(site).resolve("cluster.toml"));
        Files.copy(cluster.folder.resolve(KeyFile.OPERATOR), site.resolve("engine.key"));
    }
}
