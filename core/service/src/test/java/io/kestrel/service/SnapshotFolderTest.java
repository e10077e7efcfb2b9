package io.kestrel.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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
    void snapshotIsItsOwnersAloneUnlessItsFolderHasTheSetGroupIdBit() throws IOException {
        assertThat(modeOfASnapshotInAFolderWith(0755)).isEqualTo("rw-------");
        assertThat(modeOfASnapshotInAFolderWith(02775)).isEqualTo("rw-r-----");
    }

    @Test
    void backupKeepsEverySnapshotThatItWasGivenAndTheEarlierOfTwoWithTheSameInputs(@TempDir Path backup)
            throws IOException {
        Path first = SnapshotBackup.copyNewest(newer.getParent(), backup).getFirst();
        for (long position = 64; position < 70; position++) {
            SnapshotFolder.Place input = new SnapshotFolder.Place(1, position);
            folder.complete(
                    folder.newDraft(), new SnapshotFolder.Mark(1, input, new SnapshotFolder.Place(2, 900), 0, 0));
            SnapshotBackup.copyNewest(newer.getParent(), backup);
        }

        assertThat(backup.toFile().list()).hasSize(6);
        assertThat(folder.verify(first)).contains(MARK);
    }

    @Test
    void backupOfAFolderWithNoSoundSnapshotFails(@TempDir Path backup) throws IOException {
        assertThatThrownBy(() -> SnapshotBackup.copyNewest(backup, backup)).hasMessageContaining("has no snapshot");

        Files.write(folder.newestSound(1).orElseThrow().file(), new byte[100]);

        assertThatThrownBy(() -> SnapshotBackup.copyNewest(newer.getParent(), backup))
                .hasMessageContaining("is damaged");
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

    private String modeOfASnapshotInAFolderWith(int mode) throws IOException {
        Files.setAttribute(newer.getParent(), "unix:mode", mode);
        folder.complete(folder.newDraft(), MARK);
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(
                folder.newestSound(1).orElseThrow().file()));
    }
}
