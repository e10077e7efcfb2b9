package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilterTest {
    private static final int NUMBERS = 100;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void rangesHoldExactlyTheNumbersThatTheyWereGivenInAnyOrder() {
        for (int round = 0; round < 500; round++) {
            BitSet expected = new BitSet();
            long[] bounds = new long[2 * random.nextInt(20)];
            for (int at = 0; at < bounds.length; at += 2) {
                bounds[at] = random.nextInt(NUMBERS);
                bounds[at + 1] = bounds[at] + random.nextInt(8);
                expected.set((int) bounds[at], (int) bounds[at + 1] + 1);
            }
            Ranges ranges = Ranges.ofBounds(bounds);

            assertThat(IntStream.range(-1, 2 * NUMBERS).filter(ranges::contains).toArray())
                    .isEqualTo(expected.stream().toArray());
            assertThat(ranges.count())
                    .isEqualTo(expected.stream()
                            .filter(number -> !expected.get(number + 1))
                            .count());
        }
    }

    @Test
    void filterOfTooManyTopicsIsRefusedButAUnionOfSoManyPassesEverything() {
        Filter largest = Filter.ofTopics(
                LongStream.range(0, Filter.MAX_RANGES).map(half -> 2 * half).toArray());

        assertThatThrownBy(() -> largest.orTopic(1_000_000))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("At most 10000");
        assertThat(Filter.covering(List.of(largest, Filter.topic(1_000_000).withEvents())))
                .isEqualTo(Filter.ALL.withEvents());
        assertThat(Filter.covering(List.of(Filter.topic(3), Filter.topic(4).orClient(1))))
                .isEqualTo(Filter.client(1).orTopics(3, 4));
    }

    @ParameterizedTest
    @ValueSource(ints = {FilterTable.MAX_ENTRIES, 100, 0})
    void tableFindsEachReaderThatWantsAMessageOnceWhileReadersComeAndGo(int maxEntries) {
        FilterTable table = new FilterTable(maxEntries);
        Map<Integer, Filter> readers = new TreeMap<>();
        for (int round = 0; round < 5000; round++) {
            int reader = random.nextInt(40);
            if (readers.remove(reader) != null) {
                table.remove(reader);
            } else {
                table.add(reader, readers.computeIfAbsent(reader, _ -> anyFilter()));
            }
            int client = random.nextInt(5);
            long topic = random.nextInt(10) == 0 ? Long.MAX_VALUE : random.nextLong(Topic.NONE, NUMBERS);

            assertThat(IntStream.range(0, table.match(client, topic)).map(table::matched))
                    .containsExactlyInAnyOrderElementsOf(readers.keySet().stream()
                            .filter(each -> readers.get(each).passes(client, topic))
                            .toList());
        }
    }

    @Test
    void indexNamesEveryReaderWhoseRangeOfAnyWidthHasTheNumber() {
        RangeIndex index = new RangeIndex(1024);
        List<Ranges> ranges = IntStream.range(0, 4 * Long.SIZE)
                .mapToObj(reader -> {
                    long width = Long.MAX_VALUE >>> reader % Long.SIZE;
                    long first = random.nextLong(0, Math.max(1, Long.MAX_VALUE - width));
                    return Ranges.ofBounds(first, first + random.nextLong(width / 2, Math.max(1, width)));
                })
                .toList();
        IntStream.range(0, ranges.size()).forEach(reader -> index.add(reader, ranges.get(reader)));

        for (int reader = 0; reader < ranges.size(); reader++) {
            long[] bounds = ranges.get(reader).bounds();
            for (long number : new long[] {bounds[0], bounds[0] + (bounds[1] - bounds[0]) / 2, bounds[1]}) {
                IntStream.Builder candidates = IntStream.builder();
                index.forEachCandidate(number, candidates);
                assertThat(candidates.build()).contains(reader);
            }
            index.remove(reader, ranges.get(reader));
        }
        assertThat(index.isEmpty()).isTrue();
    }

    @Test
    void numberThatNoneOfManyLargeFiltersHasIsCheckedAgainstHardlyAny() {
        RangeIndex index = new RangeIndex(FilterTable.MAX_ENTRIES / 16);
        for (int reader = 0; reader < 200; reader++) {
            long[] topics = random.longs(Filter.MAX_RANGES, 1 << 20, 1 << 30).toArray();
            index.add(reader, Filter.ofTopics(topics).topics());
        }
        IntStream.Builder candidates = IntStream.builder();

        IntStream.range(0, 10_000).forEach(topic -> index.forEachCandidate(topic, candidates));

        assertThat(candidates.build().count()).isLessThan(10_000 / 2);
    }

    /** Tables belong to different threads. A list that all of them read slows the one beside whose fields it happens to lie. */
    @Test
    void tablesShareNoListEvenForMessagesThatNobodyWants() {
        List<FilterTable> tables = List.of(new FilterTable(), new FilterTable());
        for (FilterTable table : tables) {
            table.add(0, Filter.topic(7));
            table.add(1, Filter.topic(8));
            table.remove(1);
        }
        for (long unwanted : new long[] {Topic.NONE, 3, 8, 1000, Long.MAX_VALUE}) {
            tables.forEach(table -> assertThat(table.match(1, unwanted)).isZero());
            assertThat(tables.getFirst().matches()).isNotSameAs(tables.getLast().matches());
        }
    }

    private Filter anyFilter() {
        Filter some =
                Filter.ofTopics(random.longs(random.nextInt(30), 0, NUMBERS).toArray());
        return switch (random.nextInt(6)) {
            case 0 -> Filter.ALL;
            case 1 -> some.orClient(random.nextInt(5));
            case 2 -> some.orTopics(random.nextInt(NUMBERS), Long.MAX_VALUE);
            case 3 -> some.orTopic(Long.MAX_VALUE);
            default -> some;
        };
    }
}
