package io.kestrel.archive.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStoreTest {
    @TempDir
    Path root;

    @Test
    void subfolderGoesWithItsLastObjectButALinkToOneStays() throws IOException {
        Path plain = Files.createDirectories(root.resolve("cluster/0000"));
        Path moved = Files.createDirectory(root.resolve("other-volume"));
        Files.createSymbolicLink(root.resolve("cluster/0001"), moved);
        Files.createFile(plain.resolve("a"));
        Files.createFile(moved.resolve("b"));
        Files.createFile(moved.resolve("c"));
        FolderStore store = new FolderStore(root, "cluster", 0);

        store.delete("0000/a");
        store.delete("0001/b");

        assertThat(plain).doesNotExist();
        assertThat(store.list(10)).containsExactly("0001/c");
    }
}
