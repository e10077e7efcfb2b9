package io.kestrel.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.kestrel.client.Settings;
import io.kestrel.transport.Address;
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
    void feedIsKnownByItsPortAsAHostsNameResolvesToAnotherAddress() {
        FeedGroup ofTwo = new FeedGroup(HOST, SETTINGS, List.of(Address.of(7, 1), Address.of(7, 2)), null);
        ofTwo.setCopies(Address.of(8, 1), 2);
        ofTwo.setBusy(Address.of(8, 2), true);

        assertThat(ofTwo.assignPort(true)).isEqualTo(2);
        assertThat(ofTwo.assignPort(false)).isEqualTo(1);
    }

    @Test
    void onlyFeedMayHaveAPortThatTheKernelChose() {
        FeedGroup ofOne = new FeedGroup(HOST, SETTINGS, List.of(Address.of(7, 0)), null);

        assertThatNoException().isThrownBy(() -> ofOne.setCopies(Address.of(7, 40_000), 1));
    }

    @Test
    void relayPassesOverAFeedThatSubscribersKeepBusy() {
        FeedGroup ofTwo = new FeedGroup(HOST, SETTINGS, List.of(1L, 2L), null);
        ofTwo.setBusy(1, true);
        ofTwo.setCopies(2, 1);

        assertThat(ofTwo.assignPort(true)).isEqualTo(2);
    }
}
