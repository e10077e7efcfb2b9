package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;

/** A neighbouring release, which a script under verification builds when it is first needed. */
final class OtherRelease {
    static final OtherRelease PREVIOUS = new OtherRelease("verification/releases/build");
    static final OtherRelease NEXT = new OtherRelease("verification/next-release/build");

    private final String script;
    private String jar;

    private OtherRelease(String script) {
        this.script = script;
    }

    /** The programs that {@code launch} starts are of this release. */
    <T> T in(ProcessCluster cluster, Supplier<T> launch) {
        cluster.environment.putAll(Map.of("KESTREL_JAR", jar()));
        try {
            return launch.get();
        } finally {
            cluster.environment.remove("KESTREL_JAR");
        }
    }

    synchronized String jar() {
        if (jar == null) {
            Path path = Path.of(System.getProperty("kestrel.launcher")).resolveSibling(script);
            try {
                Process build = new ProcessBuilder(path.toString())
                        .redirectErrorStream(true)
                        .start();
                String output = new String(build.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
                assertThat(build.onExit().join().exitValue()).as(output).isZero();
                jar = output.lines().toList().getLast();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return jar;
    }
}
