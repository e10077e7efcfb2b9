package io.kestrel.examples.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Delivery;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ApplicationAdapter;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.field.ExecID;
import quickfix.fix44.ExecutionReport;

class FixOutboxTest {
    private static final SessionID ID = new SessionID("FIX.4.4", "VENUE", "ALICE");
    private static final long STREAM = 7;

    @TempDir
    Path folder;

    @Test
    void reportedResultThatWasLostIsNotReportedAgainAtItsNewPosition() throws Exception {
        assertThat(run(at -> at, 0, output(100, 10), output(200, 20))).containsExactly("100", "200");

        assertThat(run(FixOutboxTest::afterLoss, 25, output(100, 10), output(1100, 20)))
                .isEmpty();

        assertThat(run(FixOutboxTest::afterLoss, 35, output(100, 10), output(1100, 20), output(1200, 30)))
                .as("an order from between the two starts")
                .containsExactly("1200");
    }

    @Test
    void lossOfResultsThatWereNeverReportedWithholdsNothing() throws Exception {
        assertThat(run(at -> at, 0, output(100, 10))).containsExactly("100");

        assertThat(run(FixOutboxTest::afterLoss, 25, output(100, 10), output(1100, 20)))
                .containsExactly("1100");
    }

    /** One life of a gateway. Returns the ExecIDs that it sends. */
    private List<String> run(LongUnaryOperator firstPositionFrom, long ordersEnd, Delivery... outputs)
            throws Exception {
        List<String> sent = new ArrayList<>();
        ApplicationAdapter application = new ApplicationAdapter() {
            @Override
            public void toApp(Message message, SessionID id) {
                message.getOptionalString(ExecID.FIELD).ifPresent(sent::add);
            }
        };
        GroupCommitStore store = new GroupCommitStore(folder, ID);
        Path markFile = folder.resolve("mark");
        ReportMark first = new ReportMark(ReportMark.NONE, 0, 0, 1, ReportMark.NONE, ReportMark.NONE);
        FixOutbox outbox =
                new FixOutbox(store, markFile, ReportMark.read(markFile).orElse(first), false);
        outbox.keepToStream(STREAM, firstPositionFrom, () -> ordersEnd);
        try (Session session = new FixSettings(ID, new SessionSettings("fix.cfg")).newSession(application, store)) {
            for (Delivery output : outputs) {
                outbox.add(new ExecutionReport(), output);
            }
            outbox.handOver(session, true);
        }
        return sent;
    }

    private static long afterLoss(long position) {
        return position > 150 && position < 1000 ? 1000 : position;
    }

    private static Delivery output(long position, long inputPosition) {
        byte[] trailer = ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(inputPosition)
                .array();
        return new Delivery(position, position + 1, 1, Engine.CLIENT, 1, 0, trailer, false, 5);
    }
}
