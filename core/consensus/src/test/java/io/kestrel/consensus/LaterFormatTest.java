package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Geometry;
import io.kestrel.log.Section;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.UnknownFormatException;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replicated state meets a log that a later release wrote. */
class LaterFormatTest {
    private static final Geometry GEOMETRY = Geometry.of(4096);
    private static final int BODY_BYTES = 5;

    @Test
    void unknownOptionalSectionAndRecordAreSkipped() {
        ReplicatedState reader = readLogWith(Checkpoint.VERSION, "zzzz", 255);

        assertThat(reader.isRevoked(77)).isTrue();
        assertThat(reader.clients().get(1).token()).isEqualTo(-7);
    }

    @ParameterizedTest
    @CsvSource({
        "2, ZZZZ, 255, the checkpoint section ZZZZ at position 40",
        "2, zzzz, 127, a record of type 127",
        "2, zzzz, 19, version has been raised to 99",
        "2, VERS, 255, version has been raised to 99",
        "3, zzzz, 255, a checkpoint of file format 3"
    })
    void anythingUnknownAndMandatoryIsRefusedByName(int version, String tag, int type, String name) {
        assertThatThrownBy(() -> readLogWith(version, tag, type))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining(name);
    }

    /** The log's checkpoint starts with a section of that tag, and a record of that type precedes a fence. */
    private static ReplicatedState readLogWith(int version, String tag, int type) {
        ReplicatedState writer = new ReplicatedState(42, GEOMETRY);
        writer.onRevocation(77, 0);
        Appender.Checkpoints withSection = new Appender.Checkpoints() {
            @Override
            public int checkpointBytes() {
                return writer.checkpointBytes() + Section.HEADER_BYTES + BODY_BYTES;
            }

            @Override
            public void writeCheckpoint(MutableDirectBuffer buffer, int offset) {
                writer.writeCheckpoint(buffer, offset + Section.HEADER_BYTES + BODY_BYTES);
                Checkpoint.writeHead(buffer, offset, GEOMETRY.segmentBytes(), 42, 0);
                buffer.putInt(offset, version);
                buffer.putStringWithoutLengthAscii(offset + Checkpoint.HEAD_BYTES, tag);
                buffer.putInt(offset + Checkpoint.HEAD_BYTES + tag.length(), BODY_BYTES);
                buffer.putInt(offset + Checkpoint.HEAD_BYTES + Section.HEADER_BYTES, 99);
            }
        };
        TermBuffers terms = TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(4096, 1)]), 4096);
        Chain chain = new Chain(GEOMETRY);
        Appender appender = new Appender(GEOMETRY, terms, chain, withSection, () -> 0, 1);
        appender.claim(type, 1, 99, BODY_BYTES);
        writer.clients().appendFence(appender, 1, -7, 0, 0, 0);
        appender.flush();
        ReplicatedState reader = new ReplicatedState(42, GEOMETRY);
        reader.apply(chain.batch());
        return reader;
    }
}
