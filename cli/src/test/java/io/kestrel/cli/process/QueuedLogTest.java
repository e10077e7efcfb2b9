package io.kestrel.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedLogTest {
    @Test
    @Timeout(60)
    void logThatNobodyReadsHoldsNobodyUpAndLaterAccountsForEveryLine() throws IOException {
        int lines = 4 * QueuedLog.MAX_LINES;
        String text = "x".repeat(200);
        Pipe pipe = Pipe.open();
        try (PrintStream target = new PrintStream(Channels.newOutputStream(pipe.sink()), true, UTF_8);
                BufferedReader reader = new BufferedReader(Channels.newReader(pipe.source(), UTF_8))) {
            QueuedLog queue = new QueuedLog(target);
            try (PrintStream log = new PrintStream(queue, true, UTF_8)) {
                for (int i = 0; i < lines; i++) {
                    log.println(text);
                }
            }

            int written = 0;
            int dropped = 0;
            while (written + dropped < lines) {
                String line = reader.readLine();
                written += line.equals(text) ? 1 : 0;
                dropped += line.equals(text) ? 0 : Integer.parseInt(line.replaceAll("\\D", ""));
            }
            assertThat(written).isGreaterThanOrEqualTo(QueuedLog.MAX_LINES);
            assertThat(dropped).isPositive().isEqualTo(lines - written).isEqualTo(queue.droppedLines());
        }
    }
}
