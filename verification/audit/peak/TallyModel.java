import java.nio.ByteOrder;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/** Works out what ../Tally.java must answer to the messages of its input clients, and compares the stream with that. */
final class TallyModel {
    static final int CLIENT = 900;
    static final int FIRST_INPUT_CLIENT = 40;
    static final int LAST_INPUT_CLIENT = 49;

    private static final long TIMER_NS = 20_000_000;

    private TallyModel() {}

    static void compare(Rows stream) {
        LongArrayQueue expected = new LongArrayQueue();
        UnsafeBuffer output = new UnsafeBuffer(new byte[64]);
        long inputs = 0;
        long timers = -1;
        long timerDueNs = Long.MIN_VALUE;
        for (int row = 0; row < stream.size(); row++) {
            int client = stream.client(row);
            if (stream.kind(row) != Rows.Kind.MESSAGE) {
                continue;
            }
            if (client == CLIENT) {
                Violation.WRONG_OUTPUT.reportIf(expected.pollLong() != stream.digest(row), stream, row);
            } else if (client >= FIRST_INPUT_CLIENT && client <= LAST_INPUT_CLIENT) {
                if (stream.timestampNs(row) >= timerDueNs) {
                    timers++;
                    timerDueNs = stream.timestampNs(row) + TIMER_NS;
                }
                int length = output.putStringWithoutLengthAscii(0, ++inputs + " " + timers);
                output.putLong(length, stream.position(row), ByteOrder.LITTLE_ENDIAN);
                expected.addLong(Hashes.digest(client, output, 0, length + Long.BYTES));
            }
        }
        if (!expected.isEmpty()) {
            Violation.MISSING_OUTPUT.report(() -> "the last " + expected.size());
        }
        Console.print("{'outputs':%d}", inputs - expected.size());
    }
}
