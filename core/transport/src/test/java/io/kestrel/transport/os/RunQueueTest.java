package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunQueueTest {
    private static final int CORES = 32;

    private Path loadavg;
    private RunQueue queue;
    private long nowNs;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        loadavg = Files.createFile(folder.resolve("loadavg"));
        queue = new RunQueue(loadavg, CORES);
    }

    @Test
    void hostWithCoresToSpareIsNotCrowded() throws IOException {
        assertThat(look(28, 2 * RunQueue.LOOKS)).isFalse();
    }

    @Test
    void queueThatComesAndGoesIsNotACrowd() throws IOException {
        assertThat(look(100, RunQueue.LOOKS - 1)).isFalse();
        assertThat(look(3, 1)).isFalse();
        assertThat(look(100, RunQueue.LOOKS - 1)).isFalse();
    }

    @Test
    void manyCallsAtOneMomentAreOneLook() throws IOException {
        look(100, 1);
        for (int i = 0; i < RunQueue.LOOKS; i++) {
            assertThat(queue.isCrowded(nowNs)).isFalse();
        }
    }

    @Test
    void lastingQueueIsACrowdUntilAWhileAfterItHasGone() throws IOException {
        assertThat(look(29, RunQueue.LOOKS)).isTrue();
        nowNs += RunQueue.RESPITE_NS;
        assertThat(look(29, 1)).isTrue();
        assertThat(look(3, RunQueue.LOOKS)).isTrue();
        nowNs += RunQueue.RESPITE_NS;
        assertThat(look(3, 1)).isFalse();
    }

    @Test
    void hostThatDoesNotTellIsNotCrowded() throws IOException {
        queue = new RunQueue(loadavg.resolveSibling("absent"), CORES);
        assertThat(look(100, RunQueue.LOOKS)).isFalse();
    }

    private boolean look(int runnable, int times) throws IOException {
        Files.writeString(loadavg, "0.52 40.58 0.59 " + runnable + "/1024 4711\n");
        boolean crowded = false;
        for (int i = 0; i < times; i++) {
            nowNs += RunQueue.LOOK_GAP_NS;
            crowded = queue.isCrowded(nowNs);
        }
        return crowded;
    }
}
