package io.kestrel.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 12, 65_536, Integer.MAX_VALUE})
    void sessionLeadsBackToItsFeed(int client) {
        for (Feed feed : List.of(new Feed(client, false), new Feed(client, true))) {
            for (long stream = 0; stream < 1000; stream++) {
                String session = feed.sessionIn(stream, 0);

                assertThat(session).hasSize(Feed.SESSION_CHARACTERS).matches(Feed::isSession);
                assertThat(Feed.parse(session)).contains(feed);
            }
        }
    }

    @Test
    void sessionDependsOnStreamHistoryClientAndTrailer() {
        assertThat(List.of(
                        new Feed(1, false).sessionIn(5, 0),
                        new Feed(1, false).sessionIn(6, 0),
                        new Feed(1, false).sessionIn(5, 1L << 40),
                        new Feed(2, false).sessionIn(5, 0),
                        new Feed(1, true).sessionIn(5, 0)))
                .doesNotHaveDuplicates();
    }

    @Test
    void sessionKeepsTheNameThatReceiversHaveSaved() {
        assertThat(new Feed(12, false).sessionIn(0x1234_5678_9ABCL, 0)).isEqualTo("N634VIsKJI");
    }

    @Test
    void loginNamesAFeedByItsClient() {
        assertThat(Feed.parse("M12")).contains(new Feed(12, false));
        assertThat(Feed.parse("R999999999")).contains(new Feed(999_999_999, true));
        assertThat(Feed.isSession("M123456789")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "12", "M", "m12", "M-1", "M1x", "TIMED", "K0123456AB", "N12", "abcdefghij"})
    void otherSessionsAreNoFeeds(String name) {
        assertThat(Feed.parse(name)).isEmpty();
    }
}
