package io.kestrel.archive.os;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A call that fails is an error, never an absence. A link to itself makes {@code stat} fail, as a bad disk would. */
class FailedCallTest {
    @TempDir
    Path folder;

    @Test
    void fileThatCannotBeExaminedFailsTheListingOfADisk() throws IOException {
        makeUnexaminable(folder.resolve("0000000000000000.segment"));
        try (FolderDisk disk = new FolderDisk(folder)) {
            assertThatThrownBy(disk::list).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void subfolderThatCannotBeExaminedFailsTheListingOfAStore() throws IOException {
        makeUnexaminable(Files.createDirectory(folder.resolve("cluster")).resolve("0000"));

        assertThatThrownBy(() -> new FolderStore(folder, "cluster", 0).list(10))
                .isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void diskThatCannotBeMeasuredIsNotCalledFull() throws IOException {
        try (FolderDisk disk = new FolderDisk(folder.resolve("data"))) {
            Files.delete(folder.resolve("data"));

            assertThatThrownBy(disk::freeBytes).isInstanceOf(UncheckedIOException.class);
        }
    }

    private static void makeUnexaminable(Path path) throws IOException {
        Files.createSymbolicLink(path, path);
    }
}
