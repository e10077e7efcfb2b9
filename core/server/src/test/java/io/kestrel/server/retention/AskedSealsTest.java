package io.kestrel.server.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import org.junit.jupiter.api.Test;

class AskedSealsTest {
    private static final SegmentDigest GIVEN_UP = new SegmentDigest(0, 1024, Hash.ORIGIN, Hash.ORIGIN);
    private static final SegmentDigest PRESENT = new SegmentDigest(0, 1024, Hash.ORIGIN, GIVEN_UP.head());

    @Test
    void sealThatOnePeerHasKeptFromTheLogThatItGaveUpDoesNotCount() {
        AskedSeals seals = new AskedSeals();
        seals.want(0);
        assertThat(seals.nextToAsk()).isZero();

        seals.onHeard(GIVEN_UP, 1, true, AskedSealsTest::areTwoOfFour);
        seals.onHeard(PRESENT, 2, false, AskedSealsTest::areTwoOfFour);
        seals.onHeard(PRESENT, 3, false, AskedSealsTest::areTwoOfFour);
        assertThat(seals.take(0)).isNull();

        seals.onHeard(PRESENT, 4, true, AskedSealsTest::areTwoOfFour);
        assertThat(seals.take(0)).isEqualTo(PRESENT.digest());
    }

    private static boolean areTwoOfFour(int peers) {
        return Integer.bitCount(peers) >= 2;
    }
}
