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
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

class ReleaseIT {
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
                        .noneMatch(name -> name.matches("io/kestrel/(sim|chaos)/.*"));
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

    private void unpack() throws IOException {
        String archive = System.getProperty("kestrel.release");
        new Run(folder, new ProcessBuilder("tar", "xf", archive, "--strip-components=1", "-C", folder.toString()))
                .succeeds();
        Path bin = Files.createDirectory(folder.resolve("bin"));
        for (String tool : List.of("bash", "readlink")) {
            Files.createSymbolicLink(bin.resolve(tool), Path.of("/bin", tool));
        }
    }

    private Run run(String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                Stream.concat(Stream.of(folder.resolve("kestrel").toString()), Stream.of(arguments))
                        .toList());
        builder.environment().clear();
        builder.environment()
                .putAll(Map.of(
                        "PATH", folder.resolve("bin").toString(),
                        "HOME", folder.toString(),
                        "JAVA_HOME", System.getProperty("java.home")));
        builder.environment().put(Termination.STOP_AT_EOF, "1");
        return new Run(folder, builder.directory(folder.toFile()));
    }
}
