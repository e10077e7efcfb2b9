package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.ColdTier;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.transport.Host;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Node 0 has the first turn, unless it leads. The simulator cannot show these, as its uploads end as soon as they begin. */
class RosterTest {
    private static final Settings SETTINGS = Settings.defaults(8);
    private static final long SEGMENT = SETTINGS.segmentBytes();
    private static final long AGREED_END = 40 * SEGMENT;

    private long nowNs;
    private boolean leads;
    private final Host host = new Host(() -> nowNs, () -> nowNs, null, null, null);
    private final Cluster cluster = new Cluster(1, List.of(1L << 16, 2L << 16, 3L << 16), List.of(), SETTINGS);
    private final Roster roster = new Roster(new Context(host, cluster, null, 0, null), () -> leads);

    @Test
    void turnPassesOnlyOnceTheLastUploaderHasFinished() {
        hear(false, 4 * SEGMENT);

        assertThat(roster.isLeftToPeer(4 * SEGMENT, 0)).isTrue();
        assertThat(roster.isLeftToPeer(ColdTier.WINDOW_SEGMENTS * SEGMENT, 0)).isTrue();

        hear(false, 0);

        assertThat(roster.isLeftToPeer(4 * SEGMENT, 0)).isFalse();
    }

    @Test
    void uploaderIsNotWaitedForBeyondWhatItCouldUpload() {
        hear(false, 4 * SEGMENT);

        assertThat(roster.isLeftToPeer(AGREED_END, 0)).isFalse();
    }

    @Test
    void uploaderThatFailsOrHangsIsNotWaitedFor() {
        hear(true, 4 * SEGMENT);
        assertThat(roster.isLeftToPeer(4 * SEGMENT, 0)).isFalse();

        nowNs += TimeUnit.MINUTES.toNanos(1);
        hear(false, 4 * SEGMENT);
        assertThat(roster.isLeftToPeer(4 * SEGMENT, 0)).isFalse();
    }

    @Test
    void uploaderThatComesToLeadLeavesEvenItsNewestSegmentsToAFollowerThatIsALittleBehind() {
        long window = ColdTier.WINDOW_SEGMENTS * SEGMENT;
        leads = true;
        hear(false, 0);

        assertThat(roster.isLeftToPeer(window + 3 * SEGMENT, 4 * SEGMENT)).isTrue();
        assertThat(roster.isLeftToPeer(window, window)).isFalse();
    }

    private void hear(boolean troubled, long busyEnd) {
        roster.onAccount(
                new Account(1, false, troubled, 0, AGREED_END, AGREED_END, 0, 0, busyEnd, 0, 0, 0, 0, 0, null),
                AGREED_END + SEGMENT);
    }
}
