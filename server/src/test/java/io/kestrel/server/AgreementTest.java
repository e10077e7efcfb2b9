package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Imprint;
import io.kestrel.archive.Sealer;
import io.kestrel.archive.Segments;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.os.HostMemory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgreementTest {
    private static final int SEGMENT = 64 << 10;

    @Test
    void lateNodeJoinsTheChainThoughAFailedSyncHasLeftThePeersImprintInItsCatalog(@TempDir Path folder) {
        Memory memory = new HostMemory(folder);
        Geometry geometry = Geometry.of(SEGMENT);
        try (FolderDisk disk = new FolderDisk(folder)) {
            Segments segments = new Segments(disk, memory, geometry, new Counters());
            segments.expireBefore(5L * SEGMENT, segments.resets());
            Sealer sealer = new Sealer(segments, null, memory, new Counters(), () -> {});
            sealer.advance(5L * SEGMENT);
            Imprint theirs = new Imprint(4L * SEGMENT, 5L * SEGMENT, Hash.ORIGIN, Hash.ORIGIN);
            new Sealer(segments, null, memory, new Counters(), () -> {}).record(theirs);
            assertThat(sealer.isAnchored()).isFalse();

            new Agreement(sealer, 0, 3)
                    .onAccount(new Account(1, false, false, 0, 0, 0, 0, 0, 0, 0, 0, 0, sealer.frontier(), theirs));

            assertThat(sealer.last()).isEqualTo(theirs);
        }
    }
}
