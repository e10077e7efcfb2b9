package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What a cluster on loopback, with a relay and clients, leaves open to other users and hosts, as the kernel sees it. */
@OneAtATime
class ExposureIT {
    private static ProcessCluster cluster;
    private static Run sub;
    private static List<Run> all;

    @BeforeAll
    static void start() {
        cluster = ProcessCluster.started(3);
        Run relay = cluster.run("relay", "--json", "--listen=127.0.0.1:" + ProcessCluster.freePorts(1));
        Run pub = cluster.run("pub", "--json", "--client=1").type("hello\n");
        sub = cluster.run("sub", "--json", "--from=start");
        all = List.of(relay, pub, sub, cluster.node(0), cluster.node(1), cluster.node(2));
        List.of(relay, pub, sub).forEach(run -> run.awaitJson(1));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void keysSharedMemoryAndDataAreForTheirOwnerOnly() throws IOException {
        Path added = cluster.folder.resolve("added.key");
        cluster.run("key", "add", "--role=subscribe", "--out", added).succeeds();
        Path memory = Hosts.sharedMemoryFolder(cluster.cluster);
        List<Path> files = new ArrayList<>(
                List.of(added, cluster.folder.resolve(KeyFile.NODE), cluster.folder.resolve(KeyFile.OPERATOR)));
        for (Path folder : List.of(memory, cluster.data(0))) {
            assertThat(folder).isNotEmptyDirectory();
            Stream.of(folder.toFile().listFiles((_, name) -> !name.matches(".*\\.(pipe|new|partial)")))
                    .map(File::toPath)
                    .forEach(files::add);
        }

        assertThat(permissions(memory)).isEqualTo("rwx------");
        for (Path file : files) {
            assertThat(permissions(file)).as("%s", file).isEqualTo("rw-------");
        }
    }

    @Test
    void aSubscriberMapsTheStreamReadOnly() {
        Run.until("the subscriber is on shared memory", () -> !streamMappings().isEmpty());

        assertThat(streamMappings()).allMatch(mapping -> mapping.contains(" r--s "));
    }

    @Test
    void everySocketIsBoundToLoopback() {
        List<String> addresses = new ArrayList<>();
        for (Run run : all) {
            Path process = Path.of("/proc/" + run.process.pid());
            List<String> open = Stream.of(process.resolve("fd").toFile().listFiles())
                    .map(ExposureIT::target)
                    .toList();
            Stream.of("udp", "tcp", "udp6", "tcp6")
                    .map(process.resolve("net")::resolve)
                    .filter(Files::exists)
                    .flatMap(table -> lines(table).stream().skip(1))
                    .map(line -> line.strip().split(" +"))
                    .filter(fields -> open.contains("socket:[" + fields[9] + "]"))
                    .forEach(fields -> addresses.add(fields[1]));
        }

        assertThat(addresses).hasSizeGreaterThan(all.size()).allMatch(address -> address.contains("0100007F:"));
    }

    private static List<String> streamMappings() {
        return lines(Path.of("/proc/" + sub.process.pid() + "/maps")).stream()
                .filter(line -> line.contains(".stream"))
                .toList();
    }

    private static String permissions(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    private static String target(File descriptor) {
        try {
            return Files.readSymbolicLink(descriptor.toPath()).toString();
        } catch (IOException e) {
            return "closed meanwhile";
        }
    }

    private static List<String> lines(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
