package io.kestrel.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Settings;
import io.kestrel.transport.Host;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedGroupTest {
    private static final Settings SETTINGS = Settings.defaults(2);
    private static final Host HOST = new Host(() -> 0, () -> 0, new SplittableRandom(1), null, null);

    @Test
    void newReaderPassesOverABusyFeedUnlessAllAreBusy() {
        FeedGroup ofTwo = new FeedGroup(HOST, SETTINGS, List.of(1L, 2L), null);
        assertThat(ofTwo.assignPort(false)).isEqualTo(1);
        ofTwo.setBusy(1, true);
        assertThat(ofTwo.assignPort(false)).isEqualTo(2);
        ofTwo.setBusy(2, true);
        assertThat(IntStream.range(0, 128).map(_ -> ofTwo.assignPort(false)).filter(port -> port == 1))
                .hasSize(64);
    }

    @Test
    void relaysThatComeTogetherDoNotAllTakeTheOneIdleFeed() {
        FeedGroup ofTwo = new FeedGroup(HOST, SETTINGS, List.of(1L, 2L), null);
        ofTwo.setCopies(1, 1);
        ofTwo.setBusy(1, true);

        assertThat(IntStream.range(0, 3).map(_ -> ofTwo.assignPort(true))).containsExactly(2, 2, 1);
    }

    @Test
    void relayPassesOverAFeedThatSubscribersKeepBusy() {
        FeedGroup ofTwo = new FeedGroup(HOST, SETTINGS, List.of(1L, 2L), null);
        ofTwo.setBusy(1, true);
        ofTwo.setCopies(2, 1);

        assertThat(ofTwo.assignPort(true)).isEqualTo(2);
    }
}
