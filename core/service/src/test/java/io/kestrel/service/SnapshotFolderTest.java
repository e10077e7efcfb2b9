package io.kestrel.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFolderTest {
    private static final SnapshotFolder.Place PLACE = new SnapshotFolder.Place(1, 64);
    private static final SnapshotFolder.Mark MARK = new SnapshotFolder.Mark(1, PLACE, PLACE, 0, 0);

    private SnapshotFolder folder;
    private Path newer;

    @BeforeEach
    void saveOneSnapshot(@TempDir Path path) throws IOException {
        folder = new SnapshotFolder(path, 900);
        folder.complete(folder.newDraft(), MARK);
        newer = path.resolve("service-900-0000000000000000128-v1.snapshot");
    }

    @Test
    void snapshotHasTheModeThatTheUmaskGivesAnyFile() throws IOException {
        Path plain = Files.createFile(newer.resolveSibling("plain"));

        assertThat(Files.getPosixFilePermissions(
                        folder.newestSound(1).orElseThrow().file()))
                .isEqualTo(Files.getPosixFilePermissions(plain));
    }

    @Test
    void snapshotThatIsListedButGoneIsPassedOver() throws IOException {
        Files.createSymbolicLink(newer, newer.resolveSibling("pruned"));

        assertThat(folder.newestSound(1).map(SnapshotFolder.Snapshot::mark)).contains(MARK);
    }

    @Test
    void snapshotThatCannotBeOpenedIsPassedOver() throws IOException {
        Files.createSymbolicLink(newer, newer);

        assertThat(folder.newestSound(1).map(SnapshotFolder.Snapshot::mark)).contains(MARK);
    }
}
