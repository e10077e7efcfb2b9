package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.process.Termination;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One run of the launcher, with its output in files so that nothing ever blocks on a pipe. */
public final class Run implements AutoCloseable {
    /** Far longer than anything takes; it only keeps a broken system from hanging the build. */
    static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final ObjectMapper JSON = new ObjectMapper();

    final Process process;
    private final String name;
    private final Path out;
    private final Path err;

    Run(Path folder, ProcessBuilder builder) {
        try {
            name = String.join(" ", builder.command());
            out = Files.createTempFile(folder, builder.command().get(1) + "-", ".out");
            err = Path.of(out.toString().replaceFirst("out$", "err"));
            CoreSharing.offerArchive(builder);
            process = builder.command(CoreSharing.withPriority(builder.command()))
                    .redirectOutput(out.toFile())
                    .redirectError(err.toFile())
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An array among the arguments stands for its elements. */
    static ProcessBuilder launcher(Object... arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                words(System.getProperty("kestrel.launcher"), arguments).toList());
        // Nodes then end with this JVM, however it ends.
        builder.environment().put(Termination.STOP_AT_EOF, "1");
        CoreSharing.setFlags(builder);
        return builder;
    }

    /** For {@code chaos}, which keeps a gigabyte or two if it fails. That then goes with the build's folder. */
    static ProcessBuilder keepingRecordsInTarget(ProcessBuilder launcher) {
        String flag = " -Djava.io.tmpdir=" + Path.of("target").toAbsolutePath();
        launcher.environment().merge("KESTREL_JAVA_OPTS", flag, String::concat);
        return launcher;
    }

    public static void until(String what, BooleanSupplier condition) {
        await(what)
                .atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(10))
                .pollInSameThread()
                .until(condition::getAsBoolean);
    }

    /** Writes to its stdin, and leaves that open. */
    Run type(String text) {
        return type(text.getBytes(StandardCharsets.UTF_8));
    }

    Run type(byte[] bytes) {
        try {
            process.getOutputStream().write(bytes);
            process.getOutputStream().flush();
        } catch (IOException e) {
            // It has ended without reading everything, which its exit code will show.
            exitCode();
        }
        return this;
    }

    Run endInput() {
        try {
            process.getOutputStream().close();
        } catch (IOException e) {
            exitCode();
        }
        return this;
    }

    int exitCode() {
        until("the end of " + name, () -> !process.isAlive());
        return process.exitValue();
    }

    Run succeeds() {
        assertThat(exitCode()).as("%s said %s", name, stderr()).isZero();
        return this;
    }

    /** Its last words are one sentence with those phrases, and there is no stack trace. */
    Run failsWith(int exitCode, String... phrases) {
        assertThat(exitCode()).as("%s said %s", name, stderr()).isEqualTo(exitCode);
        assertThat(stderr()).doesNotContain("Exception", "\tat ", "internal error");
        assertThat(stderr().lines().toList().getLast()).startsWith("kestrel: ").contains(phrases);
        return this;
    }

    /** For a JVM: the live bytes of that class, such as {@code [B}, or of all with {@code Total}. */
    long liveHeapBytes(String type) {
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        try (Run histogram = new Run(
                out.getParent(), new ProcessBuilder(jcmd.toString(), "" + process.pid(), "GC.class_histogram"))) {
            return histogram
                    .succeeds()
                    .stdout()
                    .lines()
                    .map(line -> line.strip().split("\\s+", -1))
                    .filter(words -> List.of(words).contains(type))
                    .mapToLong(words -> Long.parseLong(words[2]))
                    .findFirst()
                    .orElseThrow();
        }
    }

    String stdout() {
        return read(out);
    }

    String stderr() {
        return read(err);
    }

    /** The whole lines that it has printed so far. */
    List<JsonNode> json() {
        String text = stdout();
        return text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .map(Run::parse)
                .toList();
    }

    List<JsonNode> awaitJson(int lines) {
        until(
                lines + " lines from " + name,
                () -> stdout().chars().filter(c -> c == '\n').count() >= lines);
        return json();
    }

    /** SIGTERM. */
    Run terminate() {
        process.toHandle().destroy();
        return this;
    }

    void signal(String name) throws IOException, InterruptedException {
        String command = "kill -" + name + " " + process.pid();
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
        if (name.equals("STOP")) {
            // On a crowded host, the other threads run on until the one that takes the signal gets a core.
            Path status = Path.of("/proc/" + process.pid() + "/status");
            until("it has stopped", () -> read(status).contains("(stopped)"));
        }
    }

    /** SIGKILL. */
    @Override
    public void close() {
        // For a process that ended long ago, onExit would wait for whichever has its pid now.
        if (process.destroyForcibly().isAlive()) {
            process.onExit().join();
        }
    }

    private static Stream<String> words(Object... arguments) {
        return Stream.of(arguments)
                .flatMap(it -> it instanceof Object[] more ? words(more) : Stream.of(String.valueOf(it)));
    }

    private static JsonNode parse(String line) {
        try {
            return JSON.readTree(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String read(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
