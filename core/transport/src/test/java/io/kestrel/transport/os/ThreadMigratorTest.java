package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.log.os.LibcFunction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThreadMigratorTest {
    private static final LibcFunction GETCPU = LibcFunction.named("sched_getcpu");

    @Test
    void threadChangesItsCoreAndMayThenUseTheSameCoresAsBefore() throws IOException {
        assumeTrue(Runtime.getRuntime().availableProcessors() > 1);
        ThreadMigrator migrator = new ThreadMigrator();
        List<String> allowed = allowedCores();
        int changes = 0;

        for (int move = 0; move < 100; move++) {
            int core = GETCPU.call(0);
            assertThat(migrator.tryMove()).isTrue();
            changes += GETCPU.call(0) == core ? 0 : 1;
        }
        migrator.leaveSharedCore();

        // The kernel is free to move a thread back at once.
        assertThat(changes).isGreaterThan(80);
        assertThat(allowedCores()).isNotEmpty().isEqualTo(allowed);
    }

    private static List<String> allowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed"))
                .toList();
    }
}
