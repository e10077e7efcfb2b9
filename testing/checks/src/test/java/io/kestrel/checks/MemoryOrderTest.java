package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the jcstress tests briefly, or with {@code -Dstress=quick} (or default, tough) in that mode of its own. */
@Tag("slow")
class MemoryOrderTest {
    private static final String ALWAYS = "-v -c 2 -af NONE -hs 256";
    private static final String BRIEFLY =
            "sanity -iters 3 -time 300 -strideSize 256 -strideCount 10 -sc false -jvmArgs -XX:+TieredCompilation";

    @Test
    void handOffsShowNoForbiddenOutcome() throws IOException, InterruptedException {
        Path folder = Files.createDirectories(Path.of("target", "jcstress"));
        Path log = folder.resolve("log.txt");
        String mode = System.getProperty("stress", BRIEFLY);
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "org.openjdk.jcstress.Main"));
        command.addAll(List.of((ALWAYS + " -m " + mode).split(" ")));
        command.addAll(List.of(
                "-jvmArgsPrepend",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED --enable-native-access=ALL-UNNAMED"));

        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        int exit = process.waitFor();

        String output = Files.readString(log);
        assertThat(exit).as("see %s", log.toAbsolutePath()).isZero();
        for (Class<?> test : List.of(LappedReaderStress.class, MemoryPipeStress.class, DoorbellStress.class)) {
            assertThat(output).as("see %s", log.toAbsolutePath()).contains("[OK] " + test.getName());
        }
    }
}
