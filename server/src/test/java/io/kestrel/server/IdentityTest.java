package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Slots;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.HardState;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.log.os.HostMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityTest {
    private static final Cluster CLUSTER =
            new Cluster(1, List.of(1L << 16, 2L << 16, 3L << 16), List.of(), Settings.defaults(2));
    private static final int FIRST_RELEASE_VALUES = 7;

    @TempDir
    Path folder;

    @Test
    void ballotOfTheFirstReleaseIsUpgradedInPlaceSoThatAKillLeavesOneOrTheOther() throws IOException {
        Memory memory = new HostMemory(folder.resolve("memory"));
        try (FolderDisk disk = new FolderDisk(folder.resolve("data"))) {
            Slots first = new Slots(disk, memory, Identity.FILE, FIRST_RELEASE_VALUES);
            first.write(1, 0, CLUSTER.settings().segmentBytes(), 1, 5, 2, 99);
            Path file = folder.resolve("data").resolve(Identity.FILE);
            Path original = Files.createLink(folder.resolve("original"), file);
            Identity identity = new Identity(CLUSTER, 0, disk, memory);

            identity.save(identity.found());

            assertThat(Files.isSameFile(original, file)).isTrue();
            assertThat(first.read()).isNull();
            assertThat(new Identity(CLUSTER, 0, disk, memory).found().ballot()).isEqualTo(new Ballot(5, 2, 99));
        }
    }

    /** The files {@code time} and {@code founders} have as many values, and a disk may put a write in the wrong place. */
    @Test
    void slotOfAnotherFileIsNoBallotOfTheFirstRelease() {
        Memory memory = new HostMemory(folder.resolve("memory"));
        try (FolderDisk disk = new FolderDisk(folder.resolve("data"))) {
            new Slots(disk, memory, Identity.FILE, FIRST_RELEASE_VALUES).write(1L << 60, 1, 2, 0, 0, 0, 0);

            assertThat(new Identity(CLUSTER, 0, disk, memory).found()).isNull();
        }
    }

    @Test
    void afterALossTheFirstReleaseReadsASegmentSizeThatItRefuses() {
        Memory memory = new HostMemory(folder.resolve("memory"));
        History history = History.ORIGINAL.then(new History.Jump(800, 3, 1L << 50), 2, 800);
        HardState state = HardState.blank(DiskState.INTACT).in(history, DiskState.INTACT);
        try (FolderDisk disk = new FolderDisk(folder.resolve("data"))) {
            new Identity(CLUSTER, 0, disk, memory).save(state);

            assertThat(new Slots(disk, memory, Identity.FILE, FIRST_RELEASE_VALUES).read())
                    .startsWith(1, 0, -CLUSTER.settings().segmentBytes());
            assertThat(new Identity(CLUSTER, 0, disk, memory).found()).isEqualTo(state);
            assertThat(Identity.inspect(disk, memory))
                    .contains(new Identity.Layout(CLUSTER.settings().segmentBytes(), history));
        }
    }
}
