package io.kestrel.soupbintcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Holder;
import io.kestrel.soupbintcp.PublisherName.Kind;
import io.kestrel.transport.HolderQuery;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PublisherNameTest {
    private static final int CODE = (1 << 19) - 1;

    @ParameterizedTest
    @ValueSource(ints = {0, 12, 65_535, 65_536, Integer.MAX_VALUE})
    void nameHasTenCharactersAndReadsBackAsItself(int client) {
        for (Kind kind : List.of(Kind.SESSION, Kind.OFFER, Kind.OFFER_AT_NEXT)) {
            for (int generation : List.of(0, 1, Integer.MAX_VALUE)) {
                PublisherName name = PublisherName.of(kind, client, generation, CODE);

                assertThat(name.text()).matches("[a-zA-J]\\p{Alnum}{9}");
                assertThat(PublisherName.parse(name.text())).contains(name);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"12, 2097151", "2147483647, 63"})
    void nameMatchesNoSessionOfASuccessorThatDrewTheSameResumeCode(int client, int laterOpenings) {
        PublisherName name = PublisherName.of(Kind.SESSION, client, 1, CODE);

        assertThat(IntStream.rangeClosed(2, 1 + laterOpenings)
                        .mapToObj(generation -> new Holder(
                                client,
                                generation == 2 ? HolderQuery.Kind.GATEWAY : HolderQuery.Kind.RESUMED_GATEWAY,
                                0,
                                generation,
                                CODE,
                                0,
                                0,
                                false))
                        .filter(holder -> name.isCurrent(holder) || name.precedes(holder, 1)))
                .isEmpty();
    }

    @Test
    void nameDoesNotMatchAnotherPublisherWhoseGenerationIsUsedAgain() {
        PublisherName name = PublisherName.of(Kind.SESSION, 12, 1, CODE);

        assertThat(name.isCurrent(new Holder(12, HolderQuery.Kind.GATEWAY, 0, 1, CODE - 1, 0, 0, false)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"L0000001AZ", "ZZZZZZZZZZ", "2147483648", "abc", "abcdefghi-", ""})
    void namesOfEarlierReleasesAndOtherWordsAreNoPublishers(String session) {
        assertThat(PublisherName.parse(session)).isEmpty();
    }
}
