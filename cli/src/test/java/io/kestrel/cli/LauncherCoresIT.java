package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.harness.Cores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher's choice of a node's flags by its cores. The JDK here only prints its arguments. */
class LauncherCoresIT {
    private static final String COMPILES_EARLY = "CompileThresholdScaling";

    @Test
    void nodeThatIsHeldToOneCoreDoesNotCompileEarlyHoweverLargeItsHost(@TempDir Path jdk) throws IOException {
        Cores all = Cores.allowed();

        assertThat(flagsOfNodeOn(all.slice(0, 1), jdk)).contains("UseZGC").doesNotContain(COMPILES_EARLY);
        assertThat(Cores.allowed())
                .as("the cores of the thread that started it")
                .isEqualTo(all);
    }

    @Test
    void nodeWithSixteenCoresCompilesEarly(@TempDir Path jdk) throws IOException {
        assumeTrue(Runtime.getRuntime().availableProcessors() >= 16);

        assertThat(flagsOfNodeOn(Cores.allowed().slice(0, 16), jdk)).contains(COMPILES_EARLY);
    }

    private static String flagsOfNodeOn(Cores cores, Path jdk) throws IOException {
        Path release = Files.writeString(jdk.resolve("release"), "JAVA_VERSION=\"25\"\n");
        Files.createSymbolicLink(Files.createDirectory(jdk.resolve("bin")).resolve("java"), Path.of("/bin/echo"));
        ProcessBuilder launcher = new ProcessBuilder(System.getProperty("kestrel.launcher"), "node");
        launcher.environment().put("JAVA_HOME", jdk.toString());
        launcher.environment().put("KESTREL_JAR", release.toString());
        launcher.environment().remove("KESTREL_JAVA_OPTS");
        return cores.starting(() -> {
            try {
                return new String(launcher.start().getInputStream().readAllBytes(), UTF_8);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
