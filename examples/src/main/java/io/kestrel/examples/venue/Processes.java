package io.kestrel.examples.venue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The demo's clusters and engines, as real processes. Each stops when its stdin ends, so none outlives the demo. */
final class Processes implements AutoCloseable {
    private static final int STOP_PATIENCE_S = 15;
    private static final int FIX_CLIENT = 5;

    private final Path launcher;
    private final Venue venue;
    private final List<Process> all = new ArrayList<>();
    private final Map<Venue.Site, JsonNode> clusters = new HashMap<>();
    private final Map<String, Process> engines = new HashMap<>();

    Processes(Path launcher, Venue venue) {
        this.launcher = launcher;
        this.venue = venue;
    }

    /** Each cluster takes 60 ports. Its publishers' key is good for client IDs from 1 to {@code clients}, and the drop copy is {@code broker}'s. */
    void startClusters(int port, int clients, int broker) throws IOException {
        Process orders = verb("dev", "--dir", venue.orders().folder(), "--port", port);
        Process results = verb("dev", "--dir", venue.results().folder(), "--port", port + 60);
        clusters.put(venue.orders(), answer(orders));
        clusters.put(venue.results(), answer(results));
        for (Process adding : List.of(
                addKey(venue.orders(), "gateways", "--role=publish", "--client=1-" + clients),
                addKey(
                        venue.orders(),
                        "engine",
                        "--role=publish-subscribe",
                        "--client=" + Engine.CLIENT,
                        "--read=all",
                        "--write=none"),
                addKey(
                        venue.results(),
                        "engine",
                        "--role=publish-subscribe",
                        "--client=" + Engine.CLIENT,
                        "--read=all",
                        "--write=all"),
                addKey(
                        venue.orders(),
                        "fix",
                        "--role=publish-subscribe",
                        "--client=" + FIX_CLIENT,
                        "--topic=" + FIX_CLIENT),
                addKey(venue.results(), "fix", "--role=subscribe", "--topic=" + FIX_CLIENT),
                addKey(venue.results(), "market", "--role=subscribe", "--topic=" + Engine.MARKET_TOPIC),
                addKey(venue.results(), "drop-copy", "--role=subscribe", "--topic=" + broker))) {
            answer(adding);
        }
    }

    /** Returns what the engine says of where it starts. */
    String startEngine(String name) throws IOException {
        Process engine = java(Engine.class.getName(), venue.folder(), snapshots());
        engines.put(name, engine);
        return firstLine(engine);
    }

    /** Starts the FIX gateway, and returns the reports that a trader got from it. Both are named by text, because this process lacks QuickFIX/J. */
    List<String> tradeOverFix(int port) throws IOException {
        String password = UUID.randomUUID().toString();
        Path settings = Files.writeString(venue.folder().resolve("fix.cfg"), """
                [SESSION]
                ConnectionType=acceptor
                BeginString=FIX.4.4
                SenderCompID=VENUE
                TargetCompID=DEMO
                NonStopSession=Y
                SocketAcceptAddress=127.0.0.1
                SocketAcceptPort=%d
                SocketReuseAddress=Y
                LogonPassword=%s
                KestrelClient=%d
                """.formatted(port, password, FIX_CLIENT));
        Process gateway = java("io.kestrel.examples.venue.FixGateway", venue.folder(), settings);
        firstLine(gateway);
        Process trader = java("io.kestrel.examples.venue.FixTrader", "DEMO", password, port);
        List<String> reports = trader.inputReader().lines().toList();
        if (trader.onExit().join().exitValue() != 0) {
            throw failure(trader);
        }
        return reports;
    }

    Path snapshots() {
        return venue.folder().resolve("snapshots");
    }

    boolean hasSnapshot() {
        String[] names = snapshots().toFile().list((_, name) -> name.endsWith(".snapshot"));
        return names != null && names.length > 0;
    }

    void killEngine(String name) {
        engines.remove(name).destroyForcibly().onExit().join();
    }

    /** Returns the id of the node that it killed. */
    int killLeader(Venue.Site site) throws IOException {
        int leader = answer(verb("status", "--cluster", site.clusterFile()))
                .get("leader")
                .asInt(-1);
        if (leader < 0) {
            throw new KestrelException("The demo's cluster has no leader; try again when this machine is less busy.");
        }
        long pid = clusters.get(site).get("nodes").get(leader).get("pid").asLong();
        ProcessHandle.of(pid).orElseThrow().destroyForcibly();
        return leader;
    }

    void requireEnginesAlive() {
        engines.values().stream().filter(engine -> !engine.isAlive()).forEach(engine -> {
            throw failure(engine);
        });
    }

    @Override
    public void close() {
        all.forEach(Process::destroy);
        for (Process process : all) {
            process.onExit()
                    .completeOnTimeout(process, STOP_PATIENCE_S, TimeUnit.SECONDS)
                    .join();
            process.destroyForcibly();
        }
    }

    private Process addKey(Venue.Site site, String user, Object... more) throws IOException {
        Stream<Object> add = Stream.of("key", "add", "--cluster", site.clusterFile(), "--out", site.key(user));
        return verb(Stream.concat(add, Stream.of(more)).toArray());
    }

    /** QuickFIX/J is in the first of the two folders in a release, and in the second in a checkout. */
    private Process java(Object... arguments) throws IOException {
        Stream<Object> jvm = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-XX:+UseSerialGC",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path") + ":" + launcher.resolveSibling("lib/fix/*")
                        + ":" + launcher.resolveSibling("examples/target/fix/*"));
        return start(Stream.concat(jvm, Stream.of(arguments)));
    }

    private Process verb(Object... arguments) throws IOException {
        return start(Stream.of(Stream.of(launcher), Stream.of(arguments), Stream.of("--json"))
                .flatMap(words -> words));
    }

    private Process start(Stream<?> command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command.map(String::valueOf).toList())
                .redirectError(log(all.size()).toFile());
        builder.environment().put("KESTREL_STOP_AT_EOF", "1");
        all.add(builder.start());
        return all.getLast();
    }

    private JsonNode answer(Process process) throws IOException {
        return new ObjectMapper().readTree(firstLine(process));
    }

    private String firstLine(Process process) throws IOException {
        String line = process.inputReader().readLine();
        if (line == null) {
            throw failure(process);
        }
        return line;
    }

    private KestrelException failure(Process process) {
        try {
            String said = Files.readString(log(all.indexOf(process))).strip().replaceFirst("^kestrel: ", "");
            return new KestrelException("A part of the demo stopped: " + said);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path log(int index) {
        return venue.folder().resolve("process-" + index + ".log");
    }
}
