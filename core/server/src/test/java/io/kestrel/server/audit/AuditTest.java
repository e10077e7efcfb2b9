package io.kestrel.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.UnknownFormatException;
import io.kestrel.log.os.HostMemory;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditTest {
    private static final int SEGMENT = 4096;
    private static final Geometry GEOMETRY = Geometry.of(SEGMENT);

    @TempDir
    Path folder;

    @Test
    void copiesThatDifferOnlyInTheUnfinishedSegmentFail() {
        assertThat(audit(copy("node 0", 0, 500, 1), copy("node 1", 0, 900, 1)).start())
                .isZero();

        assertThatThrownBy(() -> audit(copy("node 0", 0, 500, 1), copy("node 1", 0, 900, 2)))
                .isInstanceOf(Finding.class)
                .hasMessageContaining("differs from another node's");
    }

    @Test
    void rangeThatNoCopyHoldsIsNotCalledIntact() {
        Copy[] copies = {copy("trailing", 0, 500, 1), copy("level", 2 * SEGMENT, 2 * SEGMENT + 500, 1)};

        assertThat(audit(2 * SEGMENT, copies).start()).isEqualTo(2 * SEGMENT);
        assertThatThrownBy(() -> audit(SEGMENT, copies)).hasMessageContaining("has not expired");
    }

    @Test
    void copyThatHoldsNothingIsNotCalledIntact() {
        Audit.Result result = audit(copy("the cold tier", 0, 0, 1), copy("node 0", 0, 500, 1));

        assertThat(result.copies()).containsExactly("node 0");
    }

    @Test
    void unknownRecordIsSkippedIfOptionalAndOtherwiseNamedAndNotCalledDamage() {
        assertThat(audit(copy("node 0", 0, 500, 1, 200)).copies()).containsExactly("node 0");

        assertThatThrownBy(() -> audit(copy("node 0", 0, 500, 1, 100)))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining("a record of type 100");
    }

    private Audit.Result audit(Copy... copies) {
        return audit(Long.MAX_VALUE, copies);
    }

    private Audit.Result audit(long owedFrom, Copy... copies) {
        return new Audit(GEOMETRY, new HostMemory(folder), List.of(copies), null)
                .run(0, History.ORIGINAL, owedFrom, (_, _, _) -> {});
    }

    /** Markers that bear that time, from the stream's start to about that end. */
    private static Copy copy(String name, long start, long end, long timeNs, int... firstRecords) {
        TermBuffers terms =
                TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(SEGMENT, 4)]), SEGMENT);
        ReplicatedState replicatedState = new ReplicatedState(42, GEOMETRY);
        Chain chain = new Chain(GEOMETRY);
        chain.startAt(0);
        Appender appender = new Appender(GEOMETRY, terms, chain, replicatedState, () -> timeNs, 1);
        for (int type : firstRecords) {
            appender.claim(type, 0, 0, 0);
        }
        while (chain.position() < end) {
            replicatedState.appendMarker(appender, 1, (_, _) -> 0);
        }
        return new InMemory(name, start, chain.position(), terms);
    }

    private record InMemory(String name, long start, long end, TermBuffers terms) implements Copy {
        @Override
        public SegmentDigest imprint(long segment) {
            return null;
        }

        @Override
        public int read(long stride, UnsafeBuffer into) {
            int bytes = (int) Math.min(into.capacity(), end - stride);
            terms.ring().get(stride, into, 0, bytes);
            return bytes;
        }
    }
}
