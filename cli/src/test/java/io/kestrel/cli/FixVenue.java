package io.kestrel.cli;

import static io.kestrel.examples.venue.FixTrader.limit;
import static org.assertj.core.api.Assertions.assertThat;
import static quickfix.field.Side.BUY;

import io.kestrel.examples.venue.Engine;
import io.kestrel.examples.venue.FixGateway;
import io.kestrel.examples.venue.FixTrader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import quickfix.ConfigError;
import quickfix.FileStore;
import quickfix.FileStoreFactory;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.SessionSettings;

/** The example's gateway, engine and two clusters, as processes, with two QuickFIX/J initiators logged on. */
abstract class FixVenue {
    private static final String NON_STOP = "NonStopSession=Y";

    final List<AutoCloseable> opened = new CopyOnWriteArrayList<>();
    final int port = ProcessCluster.freePorts(1);
    ProcessCluster orders;
    ProcessCluster results;
    Path venue;
    Run engine;
    Run gateway;
    Broker alice;
    Broker bob;

    final class Broker {
        final List<Message> answers = new CopyOnWriteArrayList<>();
        final FixTrader trader;
        int checked;

        Broker(String name, String password) throws ConfigError {
            trader = open(new FixTrader(name, password, port, answers::add));
        }

        Broker awaitLogon() {
            Run.until("a logon", trader.session()::isLoggedOn);
            return this;
        }

        Broker send(Message message) {
            trader.session().send(message);
            return this;
        }

        /** Each argument gives some fields of the next answer. */
        void expect(String... expected) {
            for (String fields : expected) {
                Run.until(fields, () -> answers.size() > checked);
                Message answer = answers.get(checked++);
                assertThat(answer.toString().split("\u0001")).contains(fields.split(" "));
            }
        }
    }

    @BeforeEach
    void startVenue() throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.quickfixj", "off");
        System.setProperty("org.slf4j.simpleLogger.log.quickfix", "off");
        venue = ProcessCluster.temporaryFolder();
        opened.add(() -> IoUtil.delete(venue.toFile(), false));
        // Most of a test's time goes into starting JVMs, so the two sites are set up at once.
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            Future<ProcessCluster> second =
                    threads.submit(() -> startSite("results", "--role=subscribe", "--topic=5-6"));
            orders = startSite("orders", "--role=publish-subscribe", "--client=5-6", "--topic=5-6");
            results = second.get();
        }
        writeSettings(NON_STOP);
        engine = start(Engine.class, "snapshots");
        gateway = start(FixGateway.class, "fix.cfg");
        alice = new Broker("ALICE", "alice-example").awaitLogon();
        bob = new Broker("BOB", "bob-example").awaitLogon();
    }

    @AfterEach
    void stopVenue() {
        CloseHelper.closeAll(opened.reversed());
    }

    static void expireAllSoFar(ProcessCluster cluster) {
        String twoSegments = ("x".repeat(1023) + "\n").repeat(2048);
        cluster.publish(7, twoSegments);
        long end =
                cluster.publish(7, twoSegments.repeat(cluster.cluster.settings().terms()));
        cluster.run("expire", "--before", end, "--yes").succeeds();
    }

    static Stream<Message> reports(Broker broker) {
        return broker.answers.stream().filter(answer -> answer.isSetField(17));
    }

    static int traded(Stream<Message> reports) {
        return reports.mapToInt(report -> number(report, 32)).sum();
    }

    static String field(Message message, int tag) {
        return message.getOptionalString(tag).orElse("");
    }

    static int number(Message message, int tag) {
        return message.getOptionalString(tag).map(Integer::parseInt).orElse(0);
    }

    static Message orderWith(int tag, String value) {
        Message order = limit("with" + tag, BUY, "1", "1");
        order.setString(tag, value);
        return order;
    }

    /** Writes the example's settings, with those lines in the place of its schedule. */
    void writeSettings(String schedule) throws IOException {
        Files.writeString(
                venue.resolve("fix.cfg"),
                Files.readString(Path.of("../examples/fix.cfg"))
                        .replace("=9880", "=" + port)
                        .replace(NON_STOP, schedule));
    }

    void uncountAlicesOrders() throws IOException {
        SessionID id = new SessionID("FIX.4.4", "VENUE", "ALICE");
        SessionSettings settings = new SessionSettings();
        settings.setString(id, "FileStorePath", venue.resolve("fix-store").toString());
        try (FileStore store = (FileStore) new FileStoreFactory(settings).create(id)) {
            store.setNextTargetMsgSeqNum(2);
        }
    }

    void killGateway() {
        gateway.process.destroyForcibly().onExit().join();
    }

    void restartGateway() {
        killGateway();
        gateway = start(FixGateway.class, "fix.cfg");
    }

    ProcessCluster startSite(String name, String... gatewayRights) throws IOException {
        ProcessCluster cluster = open(ProcessCluster.started(3));
        Path site = Files.createDirectory(venue.resolve(name));
        Files.copy(cluster.file, site.resolve("cluster.toml"));
        cluster.run(
                        "key",
                        "add",
                        "--role=publish-subscribe",
                        "--read=all",
                        "--write=all",
                        "--client=900",
                        "--out",
                        site.resolve("engine.key"))
                .succeeds();
        cluster.run("key", "add", gatewayRights, "--out", site.resolve("fix.key"))
                .succeeds();
        return cluster;
    }

    Run start(Class<?> main, String file) {
        ProcessBuilder java = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                CoreSharing.compilerFlag(),
                "@examples/java.args",
                "@examples/fix.args",
                main.getName(),
                venue.toString(),
                venue.resolve(file).toString());
        Run run = open(new Run(orders.folder, java.directory(Path.of("..").toFile())));
        Run.until("it has started", () -> !run.stdout().isEmpty() || !run.process.isAlive());
        return run;
    }

    <T extends AutoCloseable> T open(T resource) {
        opened.add(resource);
        return resource;
    }
}
