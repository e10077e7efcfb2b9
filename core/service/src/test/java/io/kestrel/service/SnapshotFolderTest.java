package io.kestrel.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Bookmark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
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
    void pruningTakesEachBookmarkWithItsSnapshotAndKeepsTheOldestOfEach() throws IOException {
        for (long position = 100; position < 110; position++) {
            SnapshotFolder.Place place = new SnapshotFolder.Place(1, position);
            SnapshotFolder.Mark mark = new SnapshotFolder.Mark(2, place, place, 0, 0);
            folder.saveBookmark(mark, Optional.of(new Bookmark(position, 1, 0, 5)));
            folder.complete(folder.newDraft(), mark);
            folder.prune(mark, new SnapshotRetention(Long.MAX_VALUE));
        }

        assertThat(newer.getParent().toFile().list((_, name) -> name.contains("-v2.")))
                .extracting(name -> name.replaceAll("service-900-0*|-v2.snapshot", ""))
                .containsExactlyInAnyOrder(
                        "100", "107", "108", "109", "100.bookmark", "107.bookmark", "108.bookmark", "109.bookmark");
        assertThat(folder.newestMark(1)).contains(MARK);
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
