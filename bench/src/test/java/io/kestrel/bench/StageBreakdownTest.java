package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.log.Frame;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The traces here are in microseconds. */
class StageBreakdownTest {
    private static final String LEADER = "REQUEST,90,110,3,6,36,45,55\nDISK,90,110,7,8,9,10\n";
    private static final String DECIDING = "DISK,80,120,10,15,21,28\n";

    @Test
    void messageIsFollowedThroughTheNodeWhoseSyncCompletedTheMajority() {
        ObjectNode json = follow("DISK,90,110,8,9,10,500\n", LEADER, DECIDING);
        assertThat(Summary.rows(json))
                .containsEntry(
                        "p99 by stage",
                        "offer 1, inbound 2, queue 3, replicate 4, write_wait 5, write 6, sync 7, report 8, release 9, answer 10, outbound 11 us");
    }

    @Test
    void unfinishedLinesAndSamplesOfOtherBytesAreNotJoined() {
        String replacedTail = "DISK,90,110,1,2,3,4\n";
        ObjectNode json = follow(replacedTail, LEADER, "DISK,100,130,10,15,21,28\n" + DECIDING.strip());
        assertThat(json.get("stage_samples")).hasToString("{\"taken\":1,\"followed\":0}");
        assertThat(json.get("stages_us")).isEmpty();
    }

    /** No message reaches a stride's end, so a long run must not sample at round positions only. */
    @Test
    void longRunSamplesMessagesFromAllOverTheStrides() {
        Traffic hour = new PoissonTraffic(200_000, 1, 120, 0, 3_600_000_000_000L);
        SampledMessages sampled = new SampledMessages(hour);
        int strideBytes = 1 << 20;
        int frameBytes = Frame.bytes(10_000);
        for (long stride = 0; stride < 400 * SampledMessages.spacingBytes(hour); stride += strideBytes) {
            for (int offset = 0; offset + frameBytes < strideBytes; offset += frameBytes) {
                sampled.onSequenced(stride + offset, 10_000, 0, 0, 0);
            }
        }
        assertThat(sampled.measured().size()).isBetween(300, 500);
        assertThat(sampled.measured().stream()
                        .map(message -> message.mark() % strideBytes)
                        .distinct())
                .hasSizeGreaterThan(25);
    }

    private static ObjectNode follow(String... traces) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        new StageBreakdown(
                        List.of(new SampledMessages.Message(100, 0, 1000, 66_000)),
                        Stream.of(traces)
                                .map(csv -> new NodeTrace(csv, us -> us * 1000))
                                .toList())
                .writeTo(json);
        return json;
    }
}
