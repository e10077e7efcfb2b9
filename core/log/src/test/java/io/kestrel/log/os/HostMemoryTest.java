package io.kestrel.log.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostMemoryTest {
    @TempDir
    Path parent;

    private Path folder() {
        return parent.resolve("shared");
    }

    private HostMemory memory() {
        return new HostMemory(folder());
    }

    /** A loop of links makes every stat below it fail. */
    @Test
    void ownerDoesNotTakeAFailedLookForAMissingRegion() throws IOException {
        Path loop = Files.createSymbolicLink(parent.resolve("loop"), parent.resolve("loop"));
        HostMemory failing = new HostMemory(loop.resolve("memory"));

        assertThatThrownBy(() -> failing.open("witness", true)).isInstanceOf(UncheckedIOException.class);
        assertThat(failing.exists("witness")).isTrue();
        assertThat(failing.open("stream", false)).isNull();
    }

    @Test
    void anotherMappingSeesWhatTheCreatorWrites() {
        try (Memory.Region created = memory().create("stream", 10_000);
                Memory.Region opened = memory().open("stream", false)) {
            created.buffer().putLong(9_992, 42);
            assertThat(opened.buffer().capacity()).isEqualTo(10_000);
            assertThat(opened.buffer().getLong(9_992)).isEqualTo(42);
        }
        try (Memory.Region again = memory().open("stream", true)) {
            assertThat(again.buffer().getAndAddLong(9_992, 1)).isEqualTo(42);
        }
    }

    @Test
    void aLargeRegionOfAnOddSizeIsZeroedAndSharedToItsLastByte() {
        int bytes = (96 << 20) + 4104;
        HostMemory large = memory();
        try (Memory.Region made = large.create("large", bytes);
                Memory.Region seen = large.open("large", false)) {
            assertThat(seen.buffer().capacity()).isEqualTo(bytes);
            assertThat(seen.buffer().getLong(bytes - 8)).isZero();
            made.buffer().putLong(bytes - 8, 7);
            assertThat(seen.buffer().getLong(bytes - 8)).isEqualTo(7);
        }
    }

    @Test
    void aMappingOutlivesItsName() {
        try (Memory.Region first = memory().create("stream", 64)) {
            first.buffer().putLong(0, 1);
            try (Memory.Region second = memory().create("stream", 64)) {
                assertThat(second.buffer().getLong(0)).isZero();
                memory().remove("stream");
                assertThat(memory().open("stream", false)).isNull();
                assertThat(first.buffer().getLong(0)).isEqualTo(1);
            }
        }
        assertThat(folder()).isEmptyDirectory();
    }

    @Test
    void aClosedRegionIsUnmappedAndItsBufferThrows() throws IOException {
        Memory.Region region = memory().create("stream", 64);
        Path maps = Path.of("/proc/self/maps");
        assertThat(Files.readString(maps)).contains(parent.toString());
        region.close();
        region.close();
        assertThat(Files.readString(maps)).doesNotContain(parent.toString());
        assertThatThrownBy(() -> region.buffer().getLong(0)).isInstanceOf(IndexOutOfBoundsException.class);
    }

    @Test
    void filesArePrivateUnlessTheFolderIsSharedWithAGroup() throws IOException {
        memory().create("mine", 64).close();
        assertThat(permissions(folder())).isEqualTo("rwx------");
        assertThat(permissions(folder().resolve("mine"))).isEqualTo("rw-------");
        Files.setPosixFilePermissions(folder(), PosixFilePermissions.fromString("rwxr-x---"));
        memory().create("ours", 64).close();
        assertThat(permissions(folder().resolve("ours"))).isEqualTo("rw-r-----");
    }

    @Test
    void theGroupCanWriteNeitherTheFolderNorItsFilesWhateverItCouldBefore() throws IOException {
        memory().create("witness", 64).close();
        Files.setAttribute(folder(), "unix:mode", 0b010_111_111_000);
        Files.setPosixFilePermissions(folder().resolve("witness"), PosixFilePermissions.fromString("rw-rw----"));

        memory().create("stream", 64).close();
        memory().open("witness", true).close();

        assertThat((Integer) Files.getAttribute(folder(), "unix:mode") & 0xFFF).isEqualTo(0b010_111_101_000);
        assertThat(permissions(folder().resolve("stream"))).isEqualTo("rw-r-----");
        assertThat(permissions(folder().resolve("witness"))).isEqualTo("rw-r-----");
    }

    @Test
    void aFolderThatIsMadeAgainIsSharedAsItWas() throws IOException {
        HostMemory memory = memory();
        memory.makeFolder();
        Files.setAttribute(folder(), "unix:mode", 0b010_111_101_000);
        memory.makeFolder();
        Files.delete(folder());

        memory.create("witness", 64).close();

        assertThat((Integer) Files.getAttribute(folder(), "unix:mode") & 0xFFF).isEqualTo(0b010_111_101_000);
        assertThat(permissions(folder().resolve("witness"))).isEqualTo("rw-r-----");
    }

    @Test
    void anInboxSaysSoIfItsFolderCannotBeSharedAsItWas() throws Exception {
        assumeTrue(Files.getAttribute(parent, "unix:uid").equals(0), "only root can give a folder a strange group");
        HostMemory memory = memory();
        Files.setAttribute(memory.makeFolder(), "unix:gid", 12_345);
        Files.setAttribute(folder(), "unix:mode", 0b010_111_101_000);
        memory.makeFolder();
        Files.delete(folder());
        FutureTask<String> trouble = new FutureTask<>(() -> {
            giveUpThisThreadsRightToChown();
            try (Memory.Inbox inbox = memory.openInbox("lane", 8192)) {
                return inbox.trouble();
            }
        });

        Thread.ofPlatform().start(trouble);

        assertThat(trouble.get()).contains(folder().toString(), "group 12345", "mode 2750");
    }

    private static void giveUpThisThreadsRightToChown() {
        try (Arena arena = Arena.ofConfined()) {
            // Version 3 of the interface, and this thread. CAP_CHOWN is the lowest bit of the first word.
            MemorySegment header = arena.allocateFrom(JAVA_INT, 0x20080522, 0);
            MemorySegment sets = arena.allocate(JAVA_INT, 6);
            LibcFunction.require(LibcFunction.named("capget").call(header.address(), sets.address(), 0), "capget");
            sets.set(JAVA_INT, 0, sets.get(JAVA_INT, 0) & ~1);
            LibcFunction.require(LibcFunction.named("capset").call(header.address(), sets.address(), 0), "capset");
        }
    }

    @Test
    void aFileThatAnotherUserLeftIsNotMapped() throws IOException {
        assumeTrue(Files.getAttribute(parent, "unix:uid").equals(0), "only root can give a file away");
        memory().create("witness", 64).close();
        Files.setAttribute(folder().resolve("witness"), "unix:uid", 12_345);

        assertThat(memory().open("witness", true)).isNull();
    }

    @Test
    void aFolderThatAnyoneCanWriteIsRefused() throws IOException {
        memory().create("stream", 64).close();
        Files.setPosixFilePermissions(folder(), PosixFilePermissions.fromString("rwxrwxrwx"));
        assertThat(memory().open("stream", false)).isNull();
        assertThatThrownBy(() -> memory().create("stream", 64)).hasMessageContaining("open to other users");
    }

    @Test
    void anotherUsersFolderIsRefusedUntilItIsShared() throws IOException {
        assumeTrue(Files.getAttribute(parent, "unix:uid").equals(0), "only root can give a folder away");
        memory().create("stream", 64).close();
        Files.setAttribute(folder(), "unix:uid", 12_345);
        assertThat(memory().open("stream", false)).isNull();
        Files.setPosixFilePermissions(folder(), PosixFilePermissions.fromString("rwxr-x---"));
        try (Memory.Region region = memory().open("stream", false)) {
            assertThat(region).isNotNull();
        }
    }

    @ParameterizedTest
    @CsvSource({"100,64", "4096,4096", "100000,4096", "2097152,2097152", "5000000,2097152"})
    void privateMemoryIsZeroedAndAligned(int bytes, int alignment) {
        UnsafeBuffer buffer = memory().allocate(bytes);
        byte[] copy = new byte[buffer.capacity()];
        buffer.getBytes(0, copy);
        assertThat(Arrays.mismatch(copy, new byte[bytes])).isEqualTo(-1);
        assertThat(buffer.addressOffset() % alignment).isZero();
    }

    private static String permissions(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    @Test
    void onlyAFolderInMemoryIsVolatile() throws IOException {
        Path inMemory = Files.createTempDirectory(Path.of("/dev/shm"), "kestrel-test-");
        try {
            assertThat(new HostMemory(inMemory).isVolatile()).isTrue();
            assertThat(new HostMemory(inMemory).bootId()).isNotZero();
        } finally {
            Files.delete(inMemory);
        }
        assertThat(new HostMemory(Path.of("/proc/self")).isVolatile()).isFalse();
    }

    @Test
    void usableFolderOnADiskIsNotVolatile() throws IOException {
        assumeTrue(!Files.getFileStore(parent).type().equals("tmpfs"));

        assertThat(memory().isVolatile()).isFalse();
    }
}
