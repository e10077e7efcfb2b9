package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import org.junit.jupiter.api.Test;

class HasteTest {
    private static final Geometry GEOMETRY = Geometry.of(64 << 20);

    private final Counters counters = new Counters();
    private final Haste haste = new Haste(GEOMETRY, counters);
    private long position;
    private long commit = 16L * GEOMETRY.segmentBytes();

    @Test
    void peerThatTheDiskKeepsFromGainingIsHurriedAndStaysSoOnceItGains() {
        copy(2, 0.8, 0.1);
        assertThat(haste.isOn()).isTrue();

        copy(8, 0.1, 0.1);
        assertThat(haste.isOn()).isTrue();
        assertThat(counters.get(Counter.CATCH_UPS_HURRIED)).isOne();
    }

    @Test
    void peerThatCopiesAtTwiceTheLiveRateIsNotHurried() {
        copy(8, 0.5, 0);

        assertThat(haste.isOn()).isFalse();
    }

    @Test
    void peerThatIsSlowByItselfIsNotHurried() {
        copy(8, 0.1, 0.9);

        assertThat(haste.isOn()).isFalse();
    }

    @Test
    void longCopyIsNotHurriedEvenNearItsEnd() {
        commit = (Haste.SHORT_COPY_SEGMENTS + 1L) * GEOMETRY.segmentBytes();
        copy(40, 0.5, 0);
        copy(4, 0.9, 0);

        assertThat(haste.isOn()).isFalse();
    }

    @Test
    void hasteEndsIfThePeerFallsFarBehindDespiteIt() {
        copy(2, 1.5, 0);
        assertThat(haste.isOn()).isTrue();

        copy(40, 1.5, 0);
        assertThat(haste.isOn()).isFalse();
    }

    /** For each stride that is copied, the stream grows by those shares of one: while the peer waits, and otherwise. */
    private void copy(int segments, double whileWaiting, double otherwise) {
        long end = position + (long) segments * GEOMETRY.segmentBytes();
        for (; position < end; position += GEOMETRY.strideBytes()) {
            haste.onWait(commit);
            commit += (long) (whileWaiting * GEOMETRY.strideBytes());
            haste.onStride(position, commit);
            commit += (long) (otherwise * GEOMETRY.strideBytes());
        }
    }
}
