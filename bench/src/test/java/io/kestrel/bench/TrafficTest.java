package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrafficTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final String HEADER = "at_us,gateway,count,bytes,over_us\n";

    @TempDir
    Path folder;

    @Test
    void poissonArrivalsFollowZipfAndStayWithinTheRun() {
        Traffic traffic = new PoissonTraffic(550_000, 3, 120, SECOND_NS, SECOND_NS);
        for (int gateway = 0; gateway < 3; gateway++) {
            List<Long> dues = dues(traffic.arrivals(gateway));
            assertThat(dues).isSorted();
            assertThat(dues.getFirst()).isBetween(-SECOND_NS - 10, -SECOND_NS / 2);
            assertThat(dues.getLast()).isLessThan(SECOND_NS);
            assertThat(dues.stream().filter(due -> due >= 0).count())
                    .isCloseTo(300_000L / (gateway + 1), withinPercentage(3));
        }
    }

    @Test
    void overlappingRowsOfOneGatewayAreMergedByDueTime() throws IOException {
        Traffic traffic = schedule("0,7,3,10,30\n5,9,2,30,0\n5,7,2,20,20\n5,7,0,20,20\n\n100,7,1,40,0\n", 0);
        List<String> messages = new ArrayList<>();
        for (Arrivals next = traffic.arrivals(0); next.dueNs() != Arrivals.NEVER; next.advance()) {
            messages.add(next.dueNs() / 1000 + ":" + next.bytes());
        }
        assertThat(messages).containsExactly("0:10", "5:20", "10:10", "15:20", "20:10", "100:40");
        assertThat(dues(traffic.arrivals(1))).containsExactly(5000L, 5000L);
    }

    @Test
    void warmupAddsNothingToTheMeasuredPartOfASchedule() throws IOException {
        List<Long> dues = dues(schedule("0,1,1000,120,1000000\n", SECOND_NS).arrivals(0));
        assertThat(dues).isSorted();
        assertThat(dues.stream().filter(due -> due >= 0)).hasSize(1000);
        assertThat(dues.stream().filter(due -> due < 0)).hasSizeBetween(990, 1010);
    }

    @Test
    void generatorIsSizedForAWarmupThatIsBusierThanTheSchedule() throws IOException {
        Path rows = Files.writeString(folder.resolve("rows.csv"), HEADER + "0,1,1000,120,1000000\n");

        assertThat(new Schedule(rows, Long.MAX_VALUE, SECOND_NS, 2e6).rate()).isEqualTo(2e6);
        assertThat(new Schedule(rows, Long.MAX_VALUE, SECOND_NS, 10).rate()).isCloseTo(1000, withinPercentage(1));
    }

    @Test
    void everyOneOfAMillionRowsIsPlayed() throws IOException {
        try (Writer rows = Files.newBufferedWriter(folder.resolve("many.csv"))) {
            rows.write(HEADER);
            for (int row = 0; row < 1_000_000; row++) {
                rows.write(row + "," + row % 400 + ",2,120,1000\n");
            }
        }
        Traffic traffic = new Schedule(folder.resolve("many.csv"), Long.MAX_VALUE, 0, 0);
        assertThat(traffic.gateways()).isEqualTo(400);
        for (int gateway = 0; gateway < 400; gateway++) {
            assertThat(dues(traffic.arrivals(gateway))).hasSize(5000).isSorted();
        }
    }

    @Test
    void badRowIsNamedByItsLine() {
        for (String row : List.of("4,1,1,120,0", "5,1,1,0,0", "5,1,one,120,0", "5,1,1,120", "5,1,1,120,-1")) {
            assertThatThrownBy(() -> schedule("5,1,1,120,0\n" + row, 0)).hasMessageStartingWith("Line 3 ");
        }
    }

    @Test
    void payloadsAreIncompressibleAndCarryTheirDueTime() throws IOException {
        Payloads payloads = new Payloads(1);
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[120 + Payloads.SLACK_BYTES]);
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (DeflaterOutputStream out = new DeflaterOutputStream(packed)) {
            for (int i = 0; i < 1000; i++) {
                payloads.fill(buffer, 120, i % 10, i / 10, i - 500);
                assertThat(payloads.dueNs(buffer, 0, i % 10, i / 10)).isEqualTo(i - 500);
                out.write(buffer.byteArray(), 0, 120);
            }
        }
        assertThat(packed.size()).isGreaterThanOrEqualTo(120_000);
    }

    private Traffic schedule(String rows, long warmupNs) throws IOException {
        return new Schedule(Files.writeString(folder.resolve("rows.csv"), HEADER + rows), Long.MAX_VALUE, warmupNs, 0);
    }

    private static List<Long> dues(Arrivals arrivals) {
        List<Long> dues = new ArrayList<>();
        for (; arrivals.dueNs() != Arrivals.NEVER; arrivals.advance()) {
            dues.add(arrivals.dueNs());
        }
        return dues;
    }
}
