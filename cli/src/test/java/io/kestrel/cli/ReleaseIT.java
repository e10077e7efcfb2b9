package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

@AsInProduction
class ReleaseIT {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]+)[)#]");

    private final Path folder = ProcessCluster.temporaryFolder();

    @Test
    void theArchiveRunsAClusterWithNothingButBashAndAJdk() throws IOException {
        Path clusterFile = folder.resolve(".kestrel/dev/cluster.toml");
        try {
            unpack();
            try (Run dev = run("dev", "--json", "--port=" + ProcessCluster.freePorts(3 * Cluster.PORTS))) {
                dev.awaitJson(1);
                run("pub", "--client=1").type("hello\n").endInput().succeeds();

                assertThat(run("sub", "--from=start", "--to-end").succeeds().stdout())
                        .contains("hello");
                runJavaExamples(clusterFile);
                runPythonExamples();
                dev.terminate().succeeds();
            }
            assertThat(folder.resolve("ops/kestrel-node.service")).exists();
        } finally {
            if (Files.exists(clusterFile)) {
                IoUtil.delete(
                        Hosts.sharedMemoryFolder(ClusterFile.read(clusterFile)).toFile(), true);
            }
            IoUtil.delete(folder.toFile(), true);
        }
    }

    @Test
    void releaseHasNoTestToolsAndInjectsFaultsOnlyInItsBenchmark() throws IOException {
        try {
            unpack();
            try (JarFile jar = new JarFile(folder.resolve("lib/kestrel.jar").toFile())) {
                assertThat(jar.stream().map(JarEntry::getName))
                        .noneMatch(name -> name.matches("(io/kestrel/(sim|chaos)|quickfix|org/apache/mina)/.*"));
            }
            assertThat(run("--help").succeeds().stdout()).contains("bench").doesNotContain("chaos");

            String init = "init --node 127.0.0.1:7400 127.0.0.1:7420 127.0.0.1:7440 --dir venue";
            run((init + " --set loss=1%").split(" ")).failsWith(1, "injects faults only");
            run(init.split(" ")).succeeds();
            Files.writeString(folder.resolve("venue/cluster.toml"), "delay = \"1ms\"\n", StandardOpenOption.APPEND);
            run("node", "--cluster=venue/cluster.toml", "--id=0", "--data=node").failsWith(1, "injects faults only");

            run("bench --dir data --rate 1000 --seconds 1 --gateways 4 --loss 1% --set segment=1MiB".split(" "))
                    .succeeds();
        } finally {
            IoUtil.delete(folder.toFile(), true);
        }
    }

    @Test
    void releaseHasItsVersionTheClientsJarsItsNoticesAndEveryFileThatItLinksTo() throws IOException {
        try {
            unpack();
            String version = System.getProperty("kestrel.release").replaceAll(".*/kestrel-|\\.tar\\.gz", "");
            assertThat(run("--version").succeeds().stdout())
                    .startsWith("kestrel " + version + "\n")
                    .contains("wire version", "file format");
            assertThat(folder.resolve("docs/programming.md")).content().contains("kestrel-client:" + version);
            for (String module : List.of("log", "transport", "client", "service", "outputs", "harness", "test-kit")) {
                for (String ending : List.of(".pom", ".jar", "-sources.jar")) {
                    assertThat(folder.resolve("maven/io/kestrel/kestrel-%1$s/%2$s/kestrel-%1$s-%2$s%3$s"
                                    .formatted(module, version, ending)))
                            .isNotEmptyFile();
                }
            }
            Path javadoc = folder.resolve(
                    "maven/io/kestrel/kestrel-client/%1$s/kestrel-client-%1$s-javadoc.jar".formatted(version));
            try (JarFile jar = new JarFile(javadoc.toFile())) {
                assertThat(jar.stream().map(JarEntry::getName))
                        .contains("io/kestrel/client/Gateway.html", "io/kestrel/log/From.html");
            }
            assertThat(folder.resolve("notices/THIRD-PARTY.txt"))
                    .content()
                    .contains("org.agrona:agrona", "zstd-jni", "org.quickfixj:quickfixj-core", "mina-core")
                    .doesNotContain("junit");
            assertThat(folder.resolve("notices/org.apache.mina.mina-core/META-INF/NOTICE"))
                    .isNotEmptyFile();
            assertThat(folder.resolve("notices/org.slf4j.slf4j-api/META-INF/LICENSE.txt"))
                    .isNotEmptyFile();

            assertThat(Pattern.compile("(?m)^([\\w.]+):([\\w-]+):")
                            .matcher(Run.read(folder.resolve("notices/THIRD-PARTY.txt")))
                            .results())
                    .as("libraries, each of which needs a licence in its jar or in cli/src/assembly/notices")
                    .isNotEmpty()
                    .allSatisfy(library -> assertThat(
                                    folder.resolve("notices/" + library.group(1) + "." + library.group(2)))
                            .isDirectoryRecursivelyContaining("glob:**LICENSE*"));
            assertThat(folder.resolve("notices/com.github.luben.zstd-jni/zstd-LICENSE"))
                    .content()
                    .contains("Meta Platforms");
            // DocumentsTest checks the anchors, in the same pages.
            try (Stream<Path> files = Files.walk(folder)) {
                assertThat(files.filter(file -> file.toString().endsWith(".md")).flatMap(ReleaseIT::linkedFiles))
                        .isNotEmpty()
                        .filteredOn(Files::notExists)
                        .as("files that a page links to, and that cli/src/assembly/release.xml leaves out")
                        .isEmpty();
            }
        } finally {
            IoUtil.delete(folder.toFile(), true);
        }
    }

    @Test
    void releaseRunsTheDemoWithItsFixGateway() throws IOException {
        try {
            unpack();
            try (Run demo = run("demo", "--seconds=1", "--port=" + ProcessCluster.freePorts(120))) {
                Run.until("the first kill", () -> demo.stdout().contains("Killed") || !demo.process.isAlive());
                assertThat(demo.succeeds().stdout()).contains("|35=8|", "|150=4|");
            }
            assertThat(Pattern.compile("lib/[^:]+")
                            .matcher(Run.read(folder.resolve("examples/fix.args")))
                            .results())
                    .hasSize(4)
                    .allSatisfy(jar -> assertThat(folder.resolve(jar.group())).isNotEmptyFile());
        } finally {
            IoUtil.delete(folder.toFile(), true);
        }
    }

    private static Stream<Path> linkedFiles(Path page) {
        return RELATIVE_LINK.matcher(Run.read(page)).results().map(link -> page.resolveSibling(link.group(1)));
    }

    private void runJavaExamples(Path clusterFile) {
        try (Run subscribe = javaExample("Subscribe", clusterFile);
                Run desks = javaExample("Desks", clusterFile);
                Run publish = javaExample("Publish", clusterFile);
                Run retry = javaExample("Retry", clusterFile);
                Run polling = javaExample("Polling", clusterFile)) {
            assertThat(publish.succeeds().stdout().lines()).hasSize(10).allMatch(line -> line.startsWith("Sequenced"));
            assertThat(retry.succeeds().stdout()).startsWith("sequenced at");
            assertThat(polling.succeeds().stdout()).startsWith("100000 sequenced, 100000 delivered");
            Run.until(
                    "Subscribe has printed them all",
                    () -> subscribe.stdout().lines().count() == 100_012);
            Run.until(
                    "Desks has printed one desk's orders",
                    () -> desks.stdout()
                                    .lines()
                                    .filter(line -> line.startsWith("desk 14: "))
                                    .count()
                            == 100_000);
        }
    }

    private Run javaExample(String name, Path clusterFile) {
        String source = "examples/src/main/java/io/kestrel/examples/" + name + ".java";
        ProcessBuilder java = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "@examples/java.args",
                source,
                clusterFile.toString());
        return new Run(folder, java.directory(folder.toFile()));
    }

    /** Takes the README's steps. */
    private void runPythonExamples() {
        String key = ".kestrel/dev/users/me.key";
        run("key", "add", "--role=admin", "--client=7", "--out", key).succeeds();
        String password = run("key", "password", key).succeeds().stdout().strip();
        int port = ProcessCluster.freePorts(2);
        String soup = "127.0.0.1:" + (port + 1);
        try (Run relay = run("relay", "--json", "--listen=127.0.0.1:" + port, "--soup=" + soup)) {
            relay.awaitJson(1);
            try (Run publish = pythonExample(password, "examples/python/publish.py", soup, "me", "7");
                    Run subscribe = pythonExample(password, "examples/python/subscribe.py", soup, "me")) {
                publish.type("from Python\n").endInput().succeeds();
                Run.until(
                        "subscribe.py has printed it", () -> subscribe.stdout().contains("from Python"));
            }
        }
    }

    private Run pythonExample(String password, String... command) {
        ProcessBuilder python = new ProcessBuilder(command).directory(folder.toFile());
        python.environment().put("KESTREL_PASSWORD", password);
        return new Run(folder, python);
    }

    private void unpack() throws IOException {
        new Release(folder).unpack();
    }

    private Run run(String... arguments) {
        return new Release(folder).run(arguments);
    }
}
