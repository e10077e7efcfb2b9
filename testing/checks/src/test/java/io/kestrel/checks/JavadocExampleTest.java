package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Publisher;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles an example out of the Javadoc, and runs it. */
class JavadocExampleTest {
    private static final String SURROUNDINGS = """
            import io.kestrel.client.Publisher;
            public class Example {
                record Connection(Publisher ended) {
                    Publisher publisher(int client, Object listener) { return ended; }
                    void poll() { throw new AssertionError("it waits for a publisher that has ended"); }
                }
                public static void run(Publisher ended) {
                    Connection connection = new Connection(ended);
                    Object listener = null;
                    int length = 1;
                    var buffer = new org.agrona.concurrent.UnsafeBuffer(new byte[length]);
                    %s
                }
            }""";

    @Test
    void publishersLoopEndsOnceItIsFenced(@TempDir Path folder) throws IOException {
        Rig rig = new Rig();
        Sender replaced = new Sender(rig, rig.outside, 1).awaitOpen();
        new Sender(rig, rig.outside, 1).awaitOpen();
        replaced.publish(1);
        String text = Files.readString(Path.of("../../core/client/src/main/java/io/kestrel/client/Publisher.java"));
        String example = text.substring(text.indexOf('\n', text.indexOf("<pre>")), text.indexOf("}</pre>"));
        Path source = folder.resolve("Example.java");
        Files.writeString(source, SURROUNDINGS.replace("%s", example.replace("\n *", "\n")));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
                .isZero();

        try (URLClassLoader loader =
                new URLClassLoader(new URL[] {folder.toUri().toURL()})) {
            assertThatThrownBy(() -> loader.loadClass("Example")
                            .getMethod("run", Publisher.class)
                            .invoke(null, replaced.publisher))
                    .hasRootCauseMessage("This publisher is FENCED");
        }
    }
}
