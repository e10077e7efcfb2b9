package io.kestrel.log.os;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Memory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InboxTest {
    private static final int BYTES = 8192;

    private final List<Integer> descriptors = new ArrayList<>();
    private Path folder;
    private HostMemory memory;
    private Memory.Inbox inbox;

    /** The path is longer than a socket's address can be. */
    @BeforeEach
    void open(@TempDir Path parent) {
        folder = parent.resolve("x".repeat(120));
        memory = new HostMemory(folder);
        inbox = memory.openInbox("lane");
    }

    @AfterEach
    void close() {
        descriptors.forEach(Descriptors::close);
        inbox.close();
        assertThat(folder).isEmptyDirectory();
        assertThat(memory.offer("lane", "late", BYTES)).isNull();
    }

    @Test
    void offersAreTakenOnceByNameInAnyOrder() {
        try (Memory.Region first = memory.offer("lane", "first", BYTES);
                Memory.Region second = memory.offer("lane", "second", BYTES);
                Memory.Region secondTaken = inbox.take("second", BYTES);
                Memory.Region firstTaken = inbox.take("first", BYTES)) {
            first.buffer().putLong(BYTES - 8, 1);
            secondTaken.buffer().putLong(0, 2);

            assertThat(firstTaken.buffer().getLong(BYTES - 8)).isEqualTo(1);
            assertThat(second.buffer().getLong(0)).isEqualTo(2);
            assertThat(inbox.take("first", BYTES)).isNull();
        }
    }

    @Test
    void senderCannotCutShortWhatHasBeenTaken() {
        int file = keep(SealedFile.create("pipe", BYTES));
        UnixSockets.send(connect(), "pipe", file);

        try (Memory.Region taken = inbox.take("pipe", BYTES)) {
            assertThat(Descriptors.resize(file, 0)).isNegative();
            assertThat(taken.buffer().getLong(BYTES - 8)).isZero();
        }
    }

    @Test
    void fileThatCouldBeCutShortOrIsOfAnotherSizeIsNotTaken() throws IOException {
        Path plain = Files.createTempFile(Path.of("/dev/shm"), "kestrel-test-", null);
        int file = keep(Descriptors.open(plain, Descriptors.O_RDWR));
        Files.delete(plain);
        Descriptors.resize(file, BYTES);
        UnixSockets.send(connect(), "plain", file);
        memory.offer("lane", "short", BYTES / 2).close();

        assertThat(inbox.take("plain", BYTES)).isNull();
        assertThat(inbox.take("short", BYTES)).isNull();
    }

    @Test
    void sendersThatSayNothingHoldUpNobodyAndALateOneIsHeard() {
        for (int i = 0; i < 100; i++) {
            connect();
        }
        int late = connect();
        memory.offer("lane", "prompt", BYTES).close();
        inbox.take("prompt", BYTES).close();

        UnixSockets.send(late, "late", keep(SealedFile.create("late", BYTES)));

        try (Memory.Region taken = inbox.take("late", BYTES)) {
            assertThat(taken).isNotNull();
        }
    }

    private int connect() {
        return keep(UnixSockets.connect(folder.resolve("lane")));
    }

    private int keep(int descriptor) {
        assertThat(descriptor).isNotNegative();
        descriptors.add(descriptor);
        return descriptor;
    }
}
