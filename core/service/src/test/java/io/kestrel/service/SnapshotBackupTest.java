package io.kestrel.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Bookmark;
import io.kestrel.log.History;
import io.kestrel.service.SnapshotFolder.Mark;
import io.kestrel.service.SnapshotFolder.Place;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotBackupTest {
    private static final int CLIENT = 900;
    private static final long STREAM = 7;
    private static final long OTHER_STREAM = 8;

    @TempDir
    Path source;

    @TempDir
    Path backup;

    @Test
    void backupKeepsEverySnapshotThatItWasGivenAndTheEarlierOfTwoWithTheSameInputs() throws IOException {
        Mark first = save(1, 64);
        holding(0, 1000).copyFrom(source);
        for (long position = 64; position < 70; position++) {
            save(new Mark(1, new Place(STREAM, position), new Place(OTHER_STREAM, 900), 0, 0));
            holding(0, 1000).copyFrom(source);
        }

        assertThat(backup.toFile().list()).hasSize(6);
        assertThat(folder(backup).verify(folder(backup).fileOf(64, 1))).contains(first);
    }

    @Test
    void backupOfAFolderWithNoSoundSnapshotFails() throws IOException {
        assertThatThrownBy(() -> holding(0, 1000).copyFrom(source)).hasMessageContaining("has no snapshot");

        Files.write(folder(source).fileOf(64, 1), new byte[100]);

        assertThatThrownBy(() -> holding(0, 1000).copyFrom(source)).hasMessageContaining("is damaged, and was passed");
    }

    @Test
    void backupTakesTheNewestSnapshotThatItCanContinueWithItsBookmark() throws IOException {
        History afterLoss = History.ORIGINAL.then(new History.Jump(300, 0, 1L << 40), 1, 300);
        Optional<Bookmark> bookmark = Optional.of(new Bookmark(256, STREAM, 128, 5));
        Mark surviving = save(2, 256);
        folder(source).saveBookmark(surviving, bookmark);
        save(1, 64);
        save(2, 512);
        save(2, (1L << 40) + 4096);

        assertThat(new SnapshotBackup(backup, STREAM, afterLoss, 128, 1000).copyFrom(source))
                .containsExactly(new SnapshotBackup.Name(CLIENT, 256, 2));
        assertThat(folder(backup).bookmarkOf(surviving)).isEqualTo(bookmark);
    }

    @Test
    void backupFailsAndCopiesNothingIfEverySnapshotHasExpiredOrIsOfAnotherStream() throws IOException {
        save(1, 64);
        save(new Mark(1, new Place(OTHER_STREAM, 256), new Place(OTHER_STREAM, 256), 0, 0));

        assertThatThrownBy(() -> holding(128, 1000).copyFrom(source)).hasMessageContaining("can continue");
        assertThat(backup).isEmptyDirectory();
    }

    @Test
    void twoClustersDoNotMixTheSnapshotsOfOneClientId(@TempDir Path otherSource) throws IOException {
        save(1, 64);
        holding(0, 1000).copyFrom(source);
        Place other = new Place(OTHER_STREAM, 256);
        folder(otherSource).complete(folder(otherSource).newDraft(), new Mark(1, other, other, 0, 0));

        assertThatThrownBy(
                        () -> new SnapshotBackup(backup, OTHER_STREAM, History.ORIGINAL, 0, 1000).copyFrom(otherSource))
                .hasMessageContaining("another cluster's service");
    }

    @Test
    void verifyFailsIfASnapshotIsBeyondTheBackupOrDamagedOrMissing() throws IOException {
        save(1, 64);
        List<SnapshotBackup.Name> names = holding(0, 1000).copyFrom(source);
        holding(0, 1000).verify(names);
        assertThatThrownBy(() -> holding(0, 32).verify(List.of())).hasMessageContaining("cannot continue any");

        Path copy = folder(backup).fileOf(64, 1);
        byte[] bytes = Files.readAllBytes(copy);
        bytes[bytes.length - 5] ^= 1;
        Files.write(copy, bytes);
        assertThatThrownBy(() -> holding(0, 1000).verify(List.of())).hasMessageContaining(copy + " is damaged");

        Files.delete(copy);
        assertThatThrownBy(() -> holding(0, 1000).verify(names)).hasMessageContaining(copy + " is missing");
    }

    private SnapshotBackup holding(long start, long end) {
        return new SnapshotBackup(backup, STREAM, History.ORIGINAL, start, end);
    }

    private Mark save(int version, long position) throws IOException {
        Place place = new Place(STREAM, position);
        return save(new Mark(version, place, place, 0, 0));
    }

    private Mark save(Mark mark) throws IOException {
        folder(source).complete(folder(source).newDraft(), mark);
        return mark;
    }

    private static SnapshotFolder folder(Path path) {
        return new SnapshotFolder(path, CLIENT);
    }
}
