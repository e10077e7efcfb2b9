package io.kestrel.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotMirrorTest {
    private static final int CLIENT = 900;
    private static final int VERSION = 1;

    @TempDir
    Path hosts;

    private final List<String> alerts = new ArrayList<>();
    private final BusyStore store = new BusyStore();
    private final SnapshotRetention retention = new SnapshotRetention(1);
    private long position;
    private long lastSurvivingPosition = Long.MAX_VALUE;

    /** A store in which another copy replaces every snapshot while a download is under way. */
    private final class BusyStore implements SnapshotStore {
        final Map<String, byte[]> uploads = new HashMap<>();
        int overtakenDownloads;
        boolean throwsIfGone;
        int failingDownloads;

        @Override
        public List<String> list() {
            return List.copyOf(uploads.keySet());
        }

        @Override
        public void upload(String name, Path file) throws IOException {
            uploads.put(name, Files.readAllBytes(file));
        }

        @Override
        public void download(String name, Path file) throws IOException {
            if (failingDownloads-- > 0) {
                throw new IOException("access denied");
            }
            if (overtakenDownloads-- > 0) {
                replaceEverySnapshot();
            }
            if (throwsIfGone && !uploads.containsKey(name)) {
                throw new NoSuchFileException(name);
            }
            Files.write(file, uploads.getOrDefault(name, new byte[0]));
        }

        @Override
        public void deleteIf(Predicate<String> isObsolete) {
            uploads.keySet().removeIf(isObsolete);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fetchTakesANewerSnapshotIfAnotherCopyPrunesTheOneThatItListed(boolean throwsIfGone) throws IOException {
        replaceEverySnapshot();
        store.overtakenDownloads = 1;
        store.throwsIfGone = throwsIfGone;

        mirror("fresh").fetch();

        assertThat(folder("fresh").newestMark(VERSION).map(mark -> mark.input().position()))
                .contains(position);
        assertThat(alerts).isEmpty();
    }

    @Test
    void fetchPassesOverASnapshotThatCannotBeDownloaded() throws IOException {
        replaceEverySnapshot();
        store.failingDownloads = 1;

        mirror("fresh").fetch();

        assertThat(folder("fresh").newestMark(VERSION).map(mark -> mark.input().position()))
                .contains(position - 1);
        assertThat(alerts).singleElement().asString().contains("access denied");
    }

    @Test
    void fetchPassesOverSnapshotsThatARestoreHasCutOff() throws IOException {
        replaceEverySnapshot();
        lastSurvivingPosition = position - 2;

        mirror("fresh").fetch();

        assertThat(folder("fresh").newestMark(VERSION).map(mark -> mark.input().position()))
                .contains(lastSurvivingPosition);
        assertThat(alerts).hasSize(2).allMatch(alert -> alert.contains("was lost"));
    }

    @Test
    void fetchThatIsAlwaysOvertakenEndsAndSaysWhy() throws IOException {
        replaceEverySnapshot();
        store.overtakenDownloads = Integer.MAX_VALUE;

        mirror("fresh").fetch();

        assertThat(alerts).singleElement().asString().contains("take snapshots less often");
    }

    @Test
    void fetchTakesALaterSnapshotOfTheSameInputs() throws IOException {
        SnapshotFolder.Place input = new SnapshotFolder.Place(1, 5);
        SnapshotFolder.Mark later = new SnapshotFolder.Mark(VERSION, input, new SnapshotFolder.Place(2, 900), 0, 20);
        folder("stopped")
                .complete(
                        folder("stopped").newDraft(),
                        new SnapshotFolder.Mark(VERSION, input, new SnapshotFolder.Place(2, 100), 0, 10));
        folder("running").complete(folder("running").newDraft(), later);
        mirror("running").upload();

        mirror("stopped").fetch();

        assertThat(folder("stopped").newestMark(VERSION)).contains(later);
    }

    @Test
    void freshHostFindsASnapshotInTheStoreAfterALossOfAllButTheFirst() throws IOException {
        for (int i = 0; i < 20; i++) {
            uploadNext();
        }
        lastSurvivingPosition = 1;

        mirror("fresh").fetch();

        assertThat(folder("fresh").newestMark(VERSION).map(mark -> mark.input().position()))
                .contains(1L);
    }

    /** The inputs of the earlier ones expire, so that none of those stays. */
    private void replaceEverySnapshot() throws IOException {
        retention.onInputsStart(position + 1);
        for (int i = 0; i < SnapshotRetention.NEWEST_KEPT; i++) {
            uploadNext();
        }
    }

    private void uploadNext() throws IOException {
        SnapshotFolder.Place place = new SnapshotFolder.Place(1, ++position);
        folder("running")
                .complete(folder("running").newDraft(), new SnapshotFolder.Mark(VERSION, place, place, 0, position));
        mirror("running").upload();
    }

    private SnapshotFolder folder(String host) {
        return new SnapshotFolder(hosts.resolve(host), CLIENT);
    }

    private SnapshotMirror mirror(String host) {
        return new SnapshotMirror(
                folder(host),
                store,
                CLIENT,
                VERSION,
                retention,
                mark -> mark.input().position() > lastSurvivingPosition,
                alerts::add);
    }
}
