package io.kestrel.client.os;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Kestrel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmFlagsTest {
    @ParameterizedTest
    @CsvSource({"jdk.internal.misc, java.util.zip", "java.util.zip, jdk.internal.misc"})
    void programThatLacksAFlagIsToldWhich(String given, String missing) throws IOException {
        Process program = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "--add-opens=java.base/" + given + "=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        JvmFlagsTest.class.getName())
                .start();

        assertThat(new String(program.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("start it with `--add-opens java.base/" + missing + "=ALL-UNNAMED`");
    }

    public static void main(String[] args) {
        Kestrel.connect(Path.of(ClusterFile.NAME)).close();
    }
}
