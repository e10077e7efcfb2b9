package io.kestrel.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Feeds;
import io.kestrel.transport.Key;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A reader needs a position that one node has let expire. What a second node says decides whether the reader gives up. */
class SourceSelectorTest {
    private static final long NEEDED = 1 << 20;
    private static final long EXPIRED_END = 4 << 20;
    private static final long COMMIT = 8 << 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Key key = Key.found(1, random);

    @Test
    void readerWaitsForANodeThatStillKeepsThePosition() {
        assertThat(expiredBeforeBeside(node(0, COMMIT))).isNegative();
    }

    @Test
    void readerDoesNotWaitForANodeThatNeedsTheSamePosition() {
        assertThat(expiredBeforeBeside(node(0, NEEDED))).isEqualTo(EXPIRED_END);
    }

    @Test
    void readerDoesNotWaitForANodeThatClaimsThePositionButCannotReadIt() {
        FeedSource claiming = node(0, COMMIT);
        claiming.onStuck(NEEDED, 0);

        assertThat(expiredBeforeBeside(claiming)).isEqualTo(EXPIRED_END);
    }

    /** The reader's verdict after two seconds. */
    private long expiredBeforeBeside(FeedSource second) {
        FeedSource[] sources = {second, node(EXPIRED_END, COMMIT)};
        SourceSelector selector = new SourceSelector(sources, false, false, false, new LagDetector(random));
        SourceDiagnosis diagnosis = new SourceDiagnosis(selector, 1 << 20);
        selector.at(NEEDED, 0, 0).choose();
        diagnosis.review();
        selector.at(NEEDED, 0, TimeUnit.SECONDS.toNanos(2)).choose();
        diagnosis.review();
        return diagnosis.expiredBefore();
    }

    /** A current node that has answered. Nothing is sent, so there is no socket. */
    private FeedSource node(long oldest, long commit) {
        FeedSource source = new FeedSource(0, random.nextLong(), key, new Wire(1472), null);
        source.session = new Session(0, 0, 0, null, 0, 0, 0, null);
        source.serial = 1;
        source.flags = Feeds.CURRENT;
        source.oldest = oldest;
        source.expiredEnd = oldest;
        source.commit = commit;
        return source;
    }
}
