package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamReaderTest {
    private Archive archive;
    private UnsafeBuffer stride;

    @BeforeEach
    void open(@TempDir Path folder) {
        archive = new Archive(folder);
        stride = archive.memory.allocate(Archive.GEOMETRY.strideBytes());
    }

    @AfterEach
    void close() {
        archive.close();
    }

    /** A wiped node publishes no commit position until it has caught up, and scrubs its memory meanwhile. */
    @Test
    void strideGigabytesBeyondTheCommitPositionIsUnreadable() {
        archive.terms.restartAt(3L << 30);

        assertThat(archive.reader.read(3L << 30, stride)).isEqualTo(StreamReader.UNREADABLE);
    }

    @Test
    void readThatTheGateRefusesTouchesNoDiskAndIsNotTakenForDamage() {
        archive.commitUntil(8L * Archive.GEOMETRY.segmentBytes());
        StreamReader refused = new StreamReader(archive.terms, archive.segments, Archive.GEOMETRY, () -> 0);

        assertThat(refused.read(0, stride)).isEqualTo(StreamReader.UNREADABLE);
        assertThat(archive.counters.get(Counter.ARCHIVE_BYTES_READ)).isZero();
        assertThat(archive.segments.damaged()).isEmpty();
        assertThat(refused.read(archive.terms.floor(), stride)).isEqualTo(stride.capacity());
    }

    @Test
    void forgedStrideIsNotServedThoughAnotherReaderCondemnsItsSegmentMeanwhile() {
        archive.commitUntil(8L * Archive.GEOMETRY.segmentBytes());
        StrideHashes hashes = archive.segments.strideHashes();
        long[] ofOtherBytes = hashes.newHashes();
        hashes.put(0, ofOtherBytes, hashes.version());
        StreamReader overtaken = new StreamReader(archive.terms, archive.segments, Archive.GEOMETRY, new ReadGate() {
            @Override
            public int enter() {
                return stride.capacity();
            }

            @Override
            public void leave() {
                archive.reader.read(0, archive.memory.allocate(stride.capacity()));
            }
        });

        assertThat(overtaken.read(stride.capacity(), stride)).isEqualTo(StreamReader.UNREADABLE);
    }
}
