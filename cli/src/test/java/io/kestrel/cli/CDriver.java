package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.awaitility.core.ConditionTimeoutException;

/** One run of c/test/driver.c, which says what it obeys and prints. */
record CDriver(Run run) implements AutoCloseable {
    // As kestrel.h numbers them.
    static final int FROM_START = 0;
    static final int FROM_LIVE = 1;
    static final int FROM_POSITION = 2;
    static final int FROM_TIME = 3;
    static final int FROM_NUMBER = 4;
    static final int FROM_SEQ = 5;
    static final int FROM_BOOKMARK = 6;

    static final int OTHER = 1;
    static final int INVALID = 2;
    static final int TIMED_OUT = 3;
    static final int CONFLICT = 4;
    static final int FULL = 5;
    static final int AFTER_GAP = 6;
    static final int FENCED = 9;
    static final int REVOKED = 10;
    static final int OPEN_AGAIN = 11;
    static final int OTHER_STREAM = 13;
    static final int SHUT_OUT = 14;
    static final int UNMATCHED_BOOKMARK = 15;

    /** What the driver sends under that number. */
    static byte[] payload(long seq, int length, int salt) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) (seq * 31 + i * 7L + salt);
        }
        return bytes;
    }

    static int variedLength(long seq) {
        return (int) (seq % 50 == 0 ? 65_526 - seq % 999 : 1 + seq * 37 % 300);
    }

    /** For a program with a short timeout, within which a loaded host may not let it open. */
    static CDriver untilStarted(Supplier<CDriver> start) {
        List<CDriver> tries = new ArrayList<>();
        Run.until("an opening in time", () -> {
            CDriver tried = start.get();
            tries.add(tried);
            Run.until(
                    "its first line or its end",
                    () -> !tried.run().process.isAlive() || !tried.lines("").isEmpty());
            return !tried.lines("").isEmpty() && tried.lines("failed").isEmpty();
        });
        return tries.getLast();
    }

    CDriver tell(String line) {
        run.type(line + "\n");
        return this;
    }

    /** The whole lines so far that start with any of those words. */
    List<String> lines(String... starts) {
        String text = run.stdout();
        return text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .filter(line -> List.of(starts).stream().anyMatch(line::startsWith))
                .toList();
    }

    CDriver opened() {
        assertThat(awaitLine("")).startsWith("opened");
        return this;
    }

    /** Returns the first such line. */
    String awaitLine(String start) {
        return awaitLines(start, 1).getFirst();
    }

    List<String> awaitLines(String start, int count) {
        return awaitLines(lines -> lines.size() >= count, start);
    }

    List<String> awaitLines(Predicate<List<String>> condition, String... starts) {
        try {
            return await().atMost(Run.PATIENCE)
                    .pollInterval(Duration.ofMillis(25))
                    .pollInSameThread()
                    .until(() -> lines(starts), condition);
        } catch (ConditionTimeoutException e) {
            String said = run.stdout();
            throw new AssertionError(
                    "waited in vain for " + List.of(starts) + " after "
                            + said.substring(Math.max(0, said.length() - 2000)) + run.stderr(),
                    e);
        }
    }

    /** Has it close its handle. It fails if a sanitizer has found anything. */
    void finish() {
        assertThat(run.endInput().succeeds().stderr()).isEmpty();
    }

    @Override
    public void close() {
        run.close();
    }
}
