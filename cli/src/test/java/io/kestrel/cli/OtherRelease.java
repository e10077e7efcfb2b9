package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A neighbouring release, which a script under verification builds when it is first needed. */
final class OtherRelease {
    static final OtherRelease PREVIOUS = new OtherRelease("verification/releases/build");
    /** Release 0.2.0 with wire version 8. This release opens what it stored, but does not talk to it. */
    static final OtherRelease EARLIER = new OtherRelease("verification/releases/build", "f74c9c26");

    static final OtherRelease NEXT = new OtherRelease("verification/next-release/build");

    private final String script;
    private final List<String> arguments;
    private volatile String jar;

    private OtherRelease(String script, String... arguments) {
        this.arguments = List.of(arguments);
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

    /** Whether the cluster's next program would be of this release. */
    boolean isChosenIn(ProcessCluster cluster) {
        return jar != null && jar.equals(cluster.environment.get("KESTREL_JAR"));
    }

    synchronized String jar() {
        if (jar == null) {
            Path path = Path.of(System.getProperty("kestrel.launcher")).resolveSibling(script);
            try {
                Process build = new ProcessBuilder(Stream.concat(Stream.of(path.toString()), arguments.stream())
                                .toList())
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
