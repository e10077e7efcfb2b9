package io.kestrel.soupbintcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.StreamId;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderNameTest {
    private static final long CLUSTER_ID = 0x123456789abcdefL;

    @ParameterizedTest
    @ValueSource(longs = {StreamId.OF_FORMAT_1, 0x5a5a5a5a5a5a5a5aL})
    void streamOfAnEarlierReleaseKeepsTheNameThatItsReadersHaveSaved(long streamId) {
        assertThat(accept("", streamId)).isEqualTo("K789ABCDEF");
        assertThat(accept("T789ABCDEF", streamId)).isEqualTo("T789ABCDEF");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "TIMED"})
    void newStreamAcceptsOnlyItsOwnName(String session) {
        SplittableRandom random = new SplittableRandom(1);
        long first = StreamId.draw(random);
        long second = StreamId.draw(random);
        String name = accept(session, first);
        String earlierName = accept(session, StreamId.OF_FORMAT_1);

        assertThat(accept(name, first)).isEqualTo(name);
        assertThatThrownBy(() -> accept(name, second)).hasMessageContaining("another stream");
        assertThatThrownBy(() -> accept(earlierName, second)).hasMessageContaining("another stream");
    }

    @ParameterizedTest
    @ValueSource(strings = {"k9780392c2", "t9780392C2"})
    void publishersNameIsNotTakenForAReaders(String session) {
        assertThat(PublisherName.parse(session)).isPresent();
        assertThat(ReaderName.parse(session, CLUSTER_ID)).isEmpty();
    }

    private static String accept(String session, long streamId) {
        return ReaderName.parse(session, CLUSTER_ID).orElseThrow().acceptIn(streamId);
    }
}
