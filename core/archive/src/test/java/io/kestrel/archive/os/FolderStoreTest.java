package io.kestrel.archive.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    void pinnedCallsKeepToTheFolderThatTheFirstOneFound() throws IOException {
        Path mountPoint = Files.createDirectory(root.resolve("mount"));
        FolderStore store = new FolderStore(mountPoint, "cluster", 0);

        store.runPinned(() -> {
            put(store, "0000/a");
            unmount(mountPoint);
            put(store, "0000/b");
            store.delete("0000/a");
            assertThat(store.list(10)).containsExactly("0000/b");
        });

        assertThat(mountPoint).isEmptyDirectory();
        assertThat(root.resolve("gone/cluster/0000/b")).exists();
        assertThat(store.list(10)).isEmpty();
        assertThat(openFiles()).noneMatch(path -> path.startsWith(root));
    }

    /** Such as a backup, which writes on several threads. */
    @Test
    void toolKeepsToOneFolderUntilItEnds() throws IOException {
        Path mountPoint = Files.createDirectory(root.resolve("mount"));

        try (FolderStore store = new FolderStore(mountPoint, "cluster", -1)) {
            assertThat(store.list(10)).isEmpty();
            unmount(mountPoint);
            CompletableFuture.runAsync(() -> put(store, "0000/a")).join();
        }

        assertThat(mountPoint).isEmptyDirectory();
        assertThat(root.resolve("gone/cluster/0000/a")).exists();
        assertThat(openFiles()).noneMatch(path -> path.startsWith(root));
    }

    @Test
    void failureNamesTheFolderAsTheOperatorKnowsIt() throws IOException {
        Files.createFile(root.resolve("cluster"));

        assertThatThrownBy(() -> put(new FolderStore(root, "cluster", 0), "0000/a"))
                .hasMessageContaining(root + "/cluster")
                .hasMessageNotContaining("/proc");
        assertThatThrownBy(() -> put(new FolderStore(root.resolve("absent"), "cluster", 0), "0000/a"))
                .hasMessageContaining(root + "/absent is not there");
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

    private static void put(FolderStore store, String name) {
        store.put(name, new UnsafeBuffer(ByteBuffer.allocateDirect(8)), 8);
    }

    /** As after a lazy unmount, the name then leads to an empty folder. */
    private static void unmount(Path mountPoint) {
        assertThat(mountPoint
                        .toFile()
                        .renameTo(mountPoint.resolveSibling("gone").toFile()))
                .isTrue();
        assertThat(mountPoint.toFile().mkdir()).isTrue();
    }

    private static List<Path> openFiles() throws IOException {
        List<Path> targets = new ArrayList<>();
        for (Path link : FolderDisk.entries(Path.of("/proc/self/fd"))) {
            try {
                targets.add(Files.readSymbolicLink(link));
            } catch (NoSuchFileException _) {
                // It has been closed since the listing.
            }
        }
        return targets;
    }
}
