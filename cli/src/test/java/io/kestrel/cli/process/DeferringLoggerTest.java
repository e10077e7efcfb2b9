package io.kestrel.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.simple.SimpleLoggerFactory;

class DeferringLoggerTest {
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final QueuedLog log = new QueuedLog(new PrintStream(written, true, UTF_8));
    private final Logger logger = new DeferringLogger(new SimpleLoggerFactory().getLogger("a.b.Part"), () -> log);

    @Test
    void lineHasTheUsualFormAndTheValuesAtTheTimeOfTheCall() {
        StringBuilder value = new StringBuilder("before");
        synchronized (written) {
            logger.error("This line holds the writer up");
            logger.error("Node {} had {}", 2, value, new IllegalStateException("the cause"));
            value.append(" and after");
        }
        log.close();

        assertThat(written.toString(UTF_8))
                .containsPattern("\\d{4}-\\d\\d-\\d\\dT[\\d:]{8}\\.\\d{3}\\S+ ERROR Part - Node 2 had before\n")
                .contains("IllegalStateException: the cause");
    }

    @Test
    void callerAllocatesLessThanTheTextOfALine() {
        int lines = 500;
        String pattern = "Client {} " + "x".repeat(1000);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long bytes = 0;
        // The first round loads and links the classes.
        for (int round = 0; round < 2; round++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < lines; i++) {
                logger.error(pattern, i);
            }
            bytes = threads.getCurrentThreadAllocatedBytes() - before;
        }
        log.close();

        assertThat(bytes / lines).isLessThan(400);
    }
}
