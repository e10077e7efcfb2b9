package io.kestrel.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.process.Output;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class LatencyHistoryTest {
    private final LatencyHistory history = new LatencyHistory(StandardCharsets.UTF_8);

    @Test
    void spikeStaysInTheTableForThirtyViews() {
        add(8000);
        add(0);
        assertThat(add(1000)).endsWith("1,000     8,000  █ ▁").doesNotContain("request");
        for (int view = 3; view < 30; view++) {
            assertThat(add(1000)).contains("8,000");
        }
        assertThat(add(1000).lines()).allMatch(line -> line.length() <= 80 && !line.contains("8,000"));
    }

    private String add(long p99) {
        ObjectNode view = Output.object();
        view.putArray("nodes").addObject().put("id", 0).put("disk_p99_us", p99);
        return history.add(view);
    }
}
