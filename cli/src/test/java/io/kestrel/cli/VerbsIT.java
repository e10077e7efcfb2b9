package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.process.Errors;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What scripts rely on. The tests share a cluster, and each has client IDs of its own. */
@OneAtATime
class VerbsIT {
    @AutoClose
    private static final ProcessCluster cluster = ProcessCluster.started(3);

    @Test
    void subThatAsksForSharedMemorySaysSoWhenItFollowsOverUdp() throws IOException {
        Path file = cluster.folder.resolve("elsewhere.toml");
        Files.writeString(file, Files.readString(cluster.file) + "shared_memory = \"" + cluster.folder + "\"\n");

        try (Run sub = new Run(cluster.folder, Run.launcher("sub", "--cluster", file, "--from=start", "--via=shm"))) {
            Run.until("a word of it", () -> sub.stderr().contains("Reading over UDP"));
        }
    }

    @Test
    void sealWhoseHeadCannotBeWrittenFails() throws IOException, InterruptedException {
        Process seal = Run.launcher("seal", "--cluster", cluster.file)
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(new String(seal.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("Cannot write the output");
        assertThat(seal.waitFor()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"shm", "udp"})
    void linesAreBytesNotText(String via) {
        String client = via.equals("shm") ? "--client=1" : "--client=2";
        List<String> lines = List.of(" ", "\u00ff\u00fe\0", "c\rr", "y".repeat(65_526), "no newline");

        Run pub = cluster.run("pub", "--json", client, "--via", via)
                .type(String.join("\n", lines).getBytes(StandardCharsets.ISO_8859_1))
                .endInput()
                .succeeds();

        List<Entry> stream = cluster.replay(client, "--via", via);
        assertThat(stream).map(Entry::payload).isEqualTo(lines);
        assertThat(pub.stdout().lines())
                .isEqualTo(stream.stream()
                        .map(it -> "{\"seq\":%d,\"outcome\":\"sequenced\",\"position\":%d,\"duplicate\":false}"
                                .formatted(it.seq(), it.position()))
                        .toList());
    }

    @Test
    void fileAsWindowsSavesItIsPublishedAsTheCleanOneAndPrintedAsText() {
        Run pub = cluster.pub("\ufeffbuy 100\r\n\r\nachète 5 €\r\n", "--client=410");

        pub.failsWith(1, "1 of 3 lines", "the line is empty");
        String printed = cluster.run("sub", "--from=start", "--to-end", "--client=410")
                .succeeds()
                .stdout();
        assertThat(new String(printed.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8).lines())
                .map(line -> line.substring(line.indexOf("seq")))
                .containsExactly("seq 1 buy 100", "seq 2 achète 5 €");
    }

    @Test
    void base64SendsExactBytes() {
        List<String> fitting = List.of("\u00ff\u00fe\0", "crlf\r", "two\nlines", "y".repeat(65_526));
        String input = Stream.concat(fitting.stream(), Stream.of("y".repeat(65_527), "y".repeat(1 << 20)))
                .map(payload -> Base64.getEncoder().encodeToString(payload.getBytes(StandardCharsets.ISO_8859_1)))
                .collect(Collectors.joining("\n", "not base64!\n", "\n"));

        cluster.pub(input, "--client=411", "--base64").failsWith(1, "3 of 7 lines", "not base64");

        assertThat(cluster.replay("--client=411")).map(Entry::payload).isEqualTo(fitting);
    }

    @Test
    void lineThatIsNotBase64KeepsItsNumberForTheMendedRerun() {
        cluster.pub("YQ==\nYg== \nYw==\n", "--client=4120", "--base64", "--seq=1")
                .failsWith(1, "not base64");
        cluster.pub("YQ==\nYg==\nYw==\n", "--client=4120", "--base64", "--seq=1")
                .succeeds();

        assertThat(cluster.replay("--client=4120")).map(Entry::payload).containsExactly("a", "b", "c");
    }

    /** Root may enter any folder, so it first gives that right up. */
    @Test
    void keyIsWrittenUnderAUmaskThatClosesNewFolders() {
        ProcessBuilder shell = new ProcessBuilder(
                "sh",
                "-c",
                """
                drop="setpriv --bounding-set=-dac_override,-dac_read_search"
                $drop true 2>/dev/null || drop=
                umask 177
                exec $drop "$0" key add --role=subscribe --out="$1"
                """,
                System.getProperty("kestrel.launcher"),
                cluster.folder.resolve("masked.key").toString());
        shell.environment().put("KESTREL_CLUSTER", cluster.file.toString());
        try (Run add = new Run(cluster.folder, shell)) {
            add.succeeds();
        }

        assertThat(cluster.folder.resolve("masked.key")).isNotEmptyFile();
    }

    @Test
    void pubWithAClosedStdinPublishesNothing() {
        ProcessBuilder shell = new ProcessBuilder(
                "sh", "-c", "exec \"$0\" pub --client=4130 <&-", System.getProperty("kestrel.launcher"));
        shell.environment().put("KESTREL_CLUSTER", cluster.file.toString());
        try (Run pub = new Run(cluster.folder, shell)) {
            pub.failsWith(1, "Cannot read stdin");
        }

        assertThat(cluster.replay("--client=4130")).isEmpty();
    }

    @Test
    void pubWithAClosedStdinPublishesNothingWithoutTheLauncherEither() {
        ProcessBuilder shell = new ProcessBuilder(
                "sh",
                "-c",
                "exec \"$0/bin/java\" -jar \"$KESTREL_JAR\" pub --client=4131 <&-",
                System.getProperty("java.home"));
        shell.environment().put("KESTREL_CLUSTER", cluster.file.toString());
        try (Run pub = new Run(cluster.folder, shell)) {
            pub.failsWith(1, "Cannot read stdin");
        }

        assertThat(cluster.replay("--client=4131")).isEmpty();
    }

    @Test
    void pubCarriesOnAfterTheLastNumberAndARetryGetsItsFirstPosition() {
        List<JsonNode> first = cluster.pub("a\nb\n", "--client=3").succeeds().json();
        List<JsonNode> again =
                cluster.pub("a\nb\nc\n", "--client=3", "--seq=1").succeeds().json();
        List<JsonNode> next = cluster.pub("d\n", "--client=3").succeeds().json();

        assertThat(again).map(line -> line.get("duplicate").asBoolean()).containsExactly(true, true, false);
        assertThat(again.get(1).get("position")).isEqualTo(first.get(1).get("position"));
        assertThat(next.getFirst().get("seq").asLong()).isEqualTo(4);
        assertThat(cluster.replay("--client=3")).map(Entry::payload).containsExactly("a", "b", "c", "d");
    }

    @Test
    void subStartsAtAClientsSequenceNumber() {
        cluster.pub("a\nb\nc\n", "--client=12").succeeds();

        List<JsonNode> lines = cluster.run("sub", "--json", "--client=12", "--seq=2", "--to-end")
                .succeeds()
                .json();

        assertThat(lines).map(line -> line.get("seq").asLong()).containsExactly(2L, 3L);
    }

    @Test
    void subStartsAndStopsAtAPositionOrATime() {
        Run pub = cluster.run("pub", "--json", "--client=4");
        IntStream.rangeClosed(1, 4).forEach(i -> pub.type(i + "\n").awaitJson(i));
        List<Entry> all = cluster.replay("--client=4");

        Run byPosition = cluster.run(
                "sub",
                "--json",
                "--from",
                all.get(1).position(),
                "--to",
                all.get(3).position());
        Run byTime = cluster.run("sub", "--json", "--from", time(all.get(1)), "--to", time(all.get(3)));
        Run pastTheLast = cluster.run(
                "sub",
                "--json",
                "--from",
                time(all.get(3)),
                "--to",
                time(all.get(3)).plusNanos(1));

        assertThat(Entry.all(byPosition.succeeds())).isEqualTo(all.subList(1, 3));
        assertThat(Entry.all(byTime.succeeds())).isEqualTo(all.subList(1, 3));
        assertThat(Entry.all(pastTheLast.succeeds())).isEqualTo(all.subList(3, 4));
    }

    @Test
    void subStopsAtATimeOnAQuietStreamThoughTheLeaderIsFarAway() throws IOException {
        cluster.pub("last\n", "--client=404").succeeds();
        Entry last = cluster.replay("--client=404").getFirst();
        Path far = cluster.file.resolveSibling("far.toml");
        Files.writeString(far, Files.readString(cluster.file) + "\ndelay = \"250ms\"\n");

        try (Run sub = new Run(
                cluster.folder,
                Run.launcher(
                        "sub",
                        "--json",
                        "--cluster",
                        far,
                        "--from",
                        last.position(),
                        "--to",
                        time(last).plusNanos(1)))) {
            assertThat(Entry.all(sub.succeeds())).containsExactly(last);
        }
    }

    @Test
    void subStopsAtATimeThoughFencesKeepTheStreamMoving() {
        cluster.pub("last\n", "--client=405").succeeds();
        Entry last = cluster.replay("--client=405").getFirst();
        try (Kestrel kestrel = cluster.connect(Via.UDP)) {
            kestrel.gateway(405).lastSequenced();
            Run sub = cluster.run(
                    "sub",
                    "--json",
                    "--from",
                    last.position(),
                    "--to",
                    time(last).plusNanos(1));

            Run.until("the end of sub", () -> kestrel.gateway(405).lastSequenced() == 1 && !sub.process.isAlive());

            assertThat(Entry.all(sub.succeeds())).containsExactly(last);
        }
    }

    @Test
    void subEndsQuietlyWhenItsReaderDoes() throws IOException {
        cluster.pub("one\n", "--client=5").succeeds();
        Process sub =
                Run.launcher("sub", "--from=start", "--cluster", cluster.file).start();
        try {
            assertThat(sub.getInputStream().read()).isPositive();
            sub.getInputStream().close();

            Run.until("sub has ended", () -> !sub.isAlive());
            assertThat(sub.exitValue()).isZero();
            assertThat(sub.getErrorStream()).isEmpty();
        } finally {
            sub.destroyForcibly();
        }
    }

    @Test
    void statusNamesTheLeaderAndWhereTheMetricsAre() {
        long position = cluster.publish(6, "one\n");

        JsonNode status = cluster.status();

        assertThat(status.get("commit").asLong()).isGreaterThan(position);
        assertThat(status.get("nodes"))
                .map(node -> node.get("role").asText())
                .containsExactlyInAnyOrder("leader", "follower", "follower");
        String url = status.at("/nodes/" + status.get("leader") + "/metrics").asText();
        assertThat(ProcessCluster.get(url)).contains("kestrel_role{role=\"leader\"} 1.0");
        assertThat(ProcessCluster.get(url.replace("metrics", "ready"))).isEqualTo("ready\n");
        assertThat(cluster.metric("kestrel_messages_sequenced_total")).isPositive();
    }

    @Test
    void aChainOfRelaysServesTheSameStream() {
        Path key = cluster.folder.resolve("for-relays.key");
        cluster.run("key", "add", "--role=relay", "--out", key).succeeds();
        int port = ProcessCluster.freePorts(2);
        String near = "127.0.0.1:" + port;
        String far = "127.0.0.1:" + (port + 1);
        Run first = cluster.run("relay", "--key", key, "--listen", near);
        Run second = cluster.run("relay", "--key", key, "--listen", far, "--upstream", near);
        for (String relay : List.of(near, far)) {
            Run.until(
                    relay,
                    () -> ProcessCluster.get("http://" + relay + "/ready").equals("ready\n"));
        }
        long from = cluster.publish(7, "a\nb\n");

        Run sub = cluster.run("sub", "--json", "--from", from, "--to-end", "--via=udp", "--relay", far);

        assertThat(Entry.all(sub.succeeds())).hasSize(2).isEqualTo(cluster.replay("--client=7"));
        assertThat(ProcessCluster.get("http://" + far + "/metrics")).contains("kestrel_relay_current 1.0");
        first.terminate().succeeds();
        second.terminate().succeeds();
        Run orphan = cluster.run("sub", "--from", from, "--to-end", "--timeout=2s", "--relay", far);
        assertThat(orphan.failsWith(Errors.FAILURE, "No node or relay supplied").stdout())
                .isEmpty();
    }

    @Test
    void everyVerbHasHelpWithAnExample() {
        String verbs = "dev,demo,init,format,claim-store,leave-store,node,relay,pub,sub,status,top,step-down,doctor,"
                + "key add,key revoke,key password,verify,bench,sim,chaos";
        Stream.of(verbs.split(","))
                .map(verb -> cluster.run(verb.split(" "), "--help"))
                .toList()
                .forEach(help -> assertThat(help.succeeds().stdout()).contains("Usage: kestrel", "Example"));
    }

    private static Instant time(Entry entry) {
        return Instant.ofEpochSecond(0, entry.timeNs());
    }
}
