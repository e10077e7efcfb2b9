package io.kestrel.server.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.CommitTimes;
import org.junit.jupiter.api.Test;

class CommitTimeCacheTest {
    private static final long MS = 1_000_000;

    private final CommitTimes times = new CommitTimes();
    private final CommitTimeCache cache = new CommitTimeCache(times);

    /** A relay hears how far the stream goes before it hears how old each part is. */
    @Test
    void anEarlierTimeThatComesLateReplacesTheOneThatWasRemembered() {
        times.record(9000, 5000 * MS);
        times.record(9500, 5100 * MS);
        assertThat(cache.covering(100).timeNs).isEqualTo(5000 * MS);

        times.record(1000, 4600 * MS);

        assertThat(cache.covering(200).timeNs).isEqualTo(4600 * MS);
    }
}
