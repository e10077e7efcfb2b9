package io.kestrel.log.os;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Memory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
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
        inbox = memory.openInbox("lane", BYTES);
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
        try (Memory.Region first = offer("first", BYTES);
                Memory.Region second = offer("second", BYTES);
                Memory.Region secondTaken = inbox.take("second");
                Memory.Region firstTaken = inbox.take("first")) {
            first.buffer().putLong(BYTES - 8, 1);
            secondTaken.buffer().putLong(0, 2);

            assertThat(firstTaken.buffer().getLong(BYTES - 8)).isEqualTo(1);
            assertThat(second.buffer().getLong(0)).isEqualTo(2);
            assertThat(inbox.take("first")).isNull();
        }
    }

    @Test
    void socketThatIsRemovedIsMadeAgain() throws IOException {
        Files.delete(folder.resolve("lane"));

        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        while (!memory.hasInbox("lane") && System.nanoTime() < deadlineNs) {
            LockSupport.parkNanos(1_000_000);
        }

        assertThat(memory.hasInbox("lane")).isTrue();
        try (Memory.Region _ = offer("pipe", BYTES);
                Memory.Region taken = inbox.take("pipe")) {
            assertThat(taken).isNotNull();
        }
    }

    @Test
    void senderCanNeitherCutShortWhatHasBeenTakenNorPunchHolesInIt() {
        int file = keep(SealedFile.create("pipe", BYTES));
        Mapping senders = new Mapping(Pages.shared(file, BYTES, true, false));
        pass(connect(), "pipe", file);

        try (senders;
                Memory.Region taken = inbox.take("pipe")) {
            senders.buffer().putLong(BYTES - 8, 7);
            senders.discardFrom(0);

            assertThat(Descriptors.resize(file, 0)).isNegative();
            assertThat(taken.buffer().getLong(BYTES - 8)).isEqualTo(7);
        }
    }

    @Test
    void fileThatCouldBeCutShortOrIsOfAnotherSizeOrCannotBeMappedIsNotTaken() throws IOException {
        Path plain = Files.createTempFile(Path.of("/dev/shm"), "kestrel-test-", null);
        int file = keep(Descriptors.open(plain, Descriptors.O_RDWR));
        Files.delete(plain);
        Descriptors.resize(file, BYTES);
        pass(connect(), "plain", file);
        pass(connect(), "unsealed", unsealedMemfd());
        offer("short", BYTES / 2).close();
        Path sealed = Path.of("/proc/self/fd/" + keep(SealedFile.create("read-only", BYTES)));
        pass(connect(), "read-only", keep(Descriptors.open(sealed, Descriptors.O_RDONLY)));
        offer("sound", BYTES).close();

        assertThat(List.of("plain", "unsealed", "short", "read-only")).allMatch(name -> inbox.take(name) == null);
        inbox.take("sound").close();
    }

    @Test
    void offersThatNobodyAsksForAreBoundedAndHideNoLaterOne() {
        for (int i = 0; i < 1000; i++) {
            offer("unwanted " + i, BYTES).close();
        }

        inbox.take("unwanted 999").close();
        assertThat(inbox.take("unwanted 700")).isNull();
    }

    @Test
    void sendersThatSayNothingHoldUpNobodyAndALateOneIsHeard() {
        for (int i = 0; i < 100; i++) {
            connect();
        }
        int late = connect();
        offer("prompt", BYTES).close();
        inbox.take("prompt").close();

        pass(late, "late", keep(SealedFile.create("late", BYTES)));

        inbox.take("late").close();
    }

    private Memory.Region offer(String name, int bytes) {
        Memory.Offer offer = memory.offer("lane", name, bytes);
        while (!offer.hasArrived()) {
            LockSupport.parkNanos(100_000);
        }
        return offer;
    }

    /** Waits until the inbox has hung up. */
    private static void pass(int socket, String name, int file) {
        UnixSockets.send(socket, name, file);
        while (UnixSockets.receive(socket, Descriptors::close) == null) {
            UnixSockets.awaitInput(socket, List.of(), 100);
        }
    }

    /** One that takes seals, but has none against shrinking. */
    private int unsealedMemfd() {
        int allowSealing = 2;
        try (Arena arena = Arena.ofConfined()) {
            int file = keep(LibcFunction.named("memfd_create")
                    .attempt(arena.allocateFrom("unsealed").address(), allowSealing));
            Descriptors.resize(file, BYTES);
            return file;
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
