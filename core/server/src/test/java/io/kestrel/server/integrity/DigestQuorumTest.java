package io.kestrel.server.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.retention.LogPrefix;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestQuorumTest {
    private static final int SEGMENT = 64 << 10;

    @TempDir
    Path folder;

    private FolderDisk disk;
    private Segments segments;
    private SegmentDigester digester;
    private DigestQuorum digestQuorum;
    private boolean hasThisLog = true;
    private long durable = 10L * SEGMENT;

    @BeforeEach
    void joinLate() {
        disk = new FolderDisk(folder);
        segments =
                new Segments(new SmallFiles(disk, new HostMemory(folder), 1, 0), Geometry.of(SEGMENT), new Counters());
        segments.expireBefore(5L * SEGMENT, segments.resets());
        digester = newDigester();
        digester.advance(5L * SEGMENT);
        digestQuorum = new DigestQuorum(digester, 0, new Membership(3), () -> false, () -> durable);
    }

    @AfterEach
    void close() {
        disk.close();
    }

    @Test
    void lateNodeJoinsTheChainThoughAFailedSyncHasLeftThePeersImprintInItsCatalog() {
        newDigester().record(imprint(4));
        assertThat(digester.isAnchored()).isFalse();

        hear(false, imprint(4));

        assertThat(digester.last()).isEqualTo(imprint(4));
    }

    @Test
    void nodeSkipsItsOwnSegmentsOnlyIfEvenTheLeaderLacksTheImprintBeforeThem() {
        hear(false, imprint(9));
        assertThat(digester.isAnchored()).isFalse();

        hear(true, imprint(9));
        assertThat(digester.last()).isEqualTo(imprint(9));
    }

    @Test
    void nodeTakesNoImprintOfASegmentThatItHasYetToWrite() {
        durable = 10L * SEGMENT - 8;

        hear(true, imprint(9));

        assertThat(digester.get(9L * SEGMENT)).isNull();
    }

    @Test
    void peerThatHasNotShownThisLogSuppliesOnlyTheImprintBeforeItsStart() {
        hasThisLog = false;

        hear(true, imprint(9));
        assertThat(digester.get(9L * SEGMENT)).isNull();

        hear(false, imprint(4));
        assertThat(digester.last()).isEqualTo(imprint(4));
    }

    private SegmentDigester newDigester() {
        return new SegmentDigester(segments, null, new HostMemory(folder), new Counters(), () -> {});
    }

    private void hear(boolean leads, SegmentDigest theirs) {
        digestQuorum.onAccount(
                new ArchiveStatus(
                        1,
                        leads,
                        false,
                        false,
                        0,
                        0,
                        0,
                        0,
                        0,
                        0,
                        ExpiryOrder.NONE,
                        0,
                        ArchiveStatus.ExpiryClaims.NONE,
                        0,
                        0,
                        0,
                        digester.frontier(),
                        theirs,
                        0,
                        ArchiveStatus.Span.NONE,
                        0,
                        0,
                        0,
                        ArchiveStatus.Confirmation.NONE,
                        0,
                        LogPrefix.NONE),
                (_, _) -> hasThisLog);
    }

    private static SegmentDigest imprint(long index) {
        return new SegmentDigest(index * SEGMENT, (index + 1) * SEGMENT, Hash.ORIGIN, Hash.ORIGIN);
    }
}
