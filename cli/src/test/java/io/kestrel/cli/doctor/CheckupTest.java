package io.kestrel.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.cluster.Diagnosis.Level;
import io.kestrel.client.Settings;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CheckupTest {
    @Test
    void containerWithLittleMemoryIsWarnedOfOrRefused() {
        Checkup checkup = new Checkup(Settings.defaults(4), Path.of("."));

        assertThat(Stream.of(512L << 20, 1536L << 20, 4L << 30))
                .map(limitBytes -> checkup.memory(limitBytes).level())
                .containsExactly(Level.FAIL, Level.WARN, Level.OK);
    }
}
