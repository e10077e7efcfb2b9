package io.kestrel.examples.venue;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Delivery;
import io.kestrel.examples.venue.FixRequest.Problem;
import io.kestrel.service.Output;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the FIX gateway and the market's view make of the results' stream. */
class ResultReadersTest {
    @Test
    void rejectedRequestGivesItsOrdersOwnIdAndStatus() {
        List<String> sent = new ArrayList<>();
        FixReports reports = new FixReports((report, _) -> sent.add(report.toString()));

        reports.onOutput(output(Engine.CLIENT, 64, "RECEIVED SELL 100 10 #" + note("", Problem.NONE)));
        reports.onOutput(output(Engine.CLIENT, 128, "TRADED 64 SELL 100 4"));
        reports.onOutput(output(Engine.CLIENT, 192, "RECEIVED NOTHING #" + note("a1", Problem.DUPLICATE)));

        assertThat(sent.getLast().split("\u0001")).contains("35=9", "102=6", "37=64", "39=1");

        reports.onOutput(output(Engine.CLIENT, 256, "RECEIVED NOTHING #" + note("", Problem.DUPLICATE)));

        assertThat(sent.getLast().split("\u0001")).contains("150=8", "103=6", "37=64", "39=1");
    }

    @Test
    void marketTakesResultsOnlyFromTheEngine() {
        Market market = new Market();

        market.follow(
                List.of(output(Engine.CLIENT, 64, "RESTED 64 SELL 100 10"), output(7, 128, "TRADED 64 SELL 100 4")));

        assertThat(market.summary()).isEqualTo("1 results, 0 trades");
    }

    private static String note(String origClOrdId, Problem problem) {
        return new FixRequest(2, "a1", origClOrdId, FixGateway.SYMBOL, '2', problem, 1).note();
    }

    private static Delivery output(int client, long position, String text) {
        ByteBuffer bytes =
                ByteBuffer.allocate(text.length() + Output.TRAILER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.put(text.getBytes(US_ASCII)).putLong(position);
        return new Delivery(position, position + 64, 1, client, 1, 0, bytes.array(), false, 5);
    }
}
