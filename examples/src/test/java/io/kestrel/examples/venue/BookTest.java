package io.kestrel.examples.venue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookTest {
    private final Book book = new Book();

    @Test
    void theBestPriceTradesFirstAndThenTheEarliestOrder() {
        apply(book, 1, "SELL 101 10");
        apply(book, 2, "SELL 100 10");
        apply(book, 3, "SELL 100 10");
        apply(book, 4, "SELL 102 10");

        assertThat(apply(book, 5, "BUY 101 35"))
                .containsExactly(
                        "TRADED 2 SELL 100 10", "TRADED 3 SELL 100 10", "TRADED 1 SELL 101 10", "RESTED 5 BUY 101 5");
    }

    @Test
    void aCancelTakesOnlyWhatIsLeft() {
        apply(book, 1, "BUY 100 10");
        apply(book, 2, "SELL 99 4");

        assertThat(apply(book, 3, "CANCEL 1")).containsExactly("CANCELLED 1 BUY 100 6");
        assertThat(apply(book, 4, "CANCEL 1")).isEmpty();
    }

    @Test
    void aPartlyFilledOrderKeepsItsTurnAcrossASnapshot() throws IOException {
        apply(book, 1, "BUY 100 10");
        apply(book, 2, "BUY 100 10");
        apply(book, 3, "SELL 100 4");
        ByteArrayOutputStream saved = new ByteArrayOutputStream();
        book.save(new DataOutputStream(saved));

        Book restored = new Book();
        restored.load(new DataInputStream(new ByteArrayInputStream(saved.toByteArray())));

        assertThat(apply(restored, 4, "SELL 100 8")).containsExactly("TRADED 1 BUY 100 6", "TRADED 2 BUY 100 2");
    }

    @Test
    void auctionTradesAllThatCrossesAtOnePriceAndThenMatchingResumes() {
        apply(book, 1, "AUCTION 1000");
        apply(book, 2, "SELL 98 10");
        apply(book, 3, "SELL 100 10");
        assertThat(apply(book, 4, "BUY 102 15")).containsExactly("RESTED 4 BUY 102 15");

        assertThat(texts(book.uncross())).hasSize(5).endsWith("CROSSED 3 SELL 100 5", "AUCTION 0 BUY 101 15");
        assertThat(apply(book, 5, "BUY 100 5")).containsExactly("TRADED 3 SELL 100 5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BUY 2147483647 4", "BUY 1000001 4", "SELL -5 4", "SELL 0 4", "BUY 5 0", "BUY 5 1000001"})
    void orderOutOfRangeIsNoOrder(String order) {
        assertThat(Order.parse(order.getBytes(StandardCharsets.US_ASCII))).isEmpty();
    }

    @Test
    void auctionOfManyLargeOrdersHasTheirWholeVolume() {
        apply(book, 0, "AUCTION 1000");
        for (int i = 1; i <= 3000; i++) {
            apply(book, 2L * i, "BUY 1000000 1000000");
            apply(book, 2L * i + 1, "SELL 1000000 1000000");
        }

        assertThat(texts(book.uncross()).getLast()).isEqualTo("AUCTION 0 BUY 1000000 3000000000");
    }

    @Test
    void clientCancelsOnlyItsOwnOrders() {
        book.apply(1, 7, new Order.Limit(Side.BUY, 100, 10));
        book.apply(2, 8, new Order.Limit(Side.BUY, 99, 10));

        assertThat(book.apply(3, 8, new Order.Cancel(1))).isEmpty();
        assertThat(texts(book.cancelAllOf(8))).containsExactly("CANCELLED 2 BUY 99 10");
    }

    private static List<String> apply(Book book, long id, String order) {
        return texts(book.apply(
                id, 1, Order.parse(order.getBytes(StandardCharsets.US_ASCII)).orElseThrow()));
    }

    /** What the market is shown. */
    private static List<String> texts(List<Book.Entry> changes) {
        return changes.stream()
                .map(Book.Entry::result)
                .filter(result -> result.kind() != Result.Kind.TOOK)
                .map(Result::text)
                .toList();
    }
}
