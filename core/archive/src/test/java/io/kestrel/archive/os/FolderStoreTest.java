package io.kestrel.archive.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;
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

    @Test
    void writeThatFailsLeavesNoDraftToTakeRoom() throws IOException {
        Path obstacle =
                Files.createDirectories(root.resolve("cluster/0000/a.zst/b")).getParent();
        FolderStore store = new FolderStore(root, "cluster", 0);

        assertThatThrownBy(() -> store.put("0000/a.zst", new UnsafeBuffer(ByteBuffer.allocateDirect(8)), 8))
                .isInstanceOf(UncheckedIOException.class);

        assertThat(store.list(10)).containsExactly("0000/" + obstacle.getFileName());
    }
}
