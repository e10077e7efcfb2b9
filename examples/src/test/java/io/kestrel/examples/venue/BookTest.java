package io.kestrel.examples.venue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookTest {
    private final Book book = new Book(List.of());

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
    void aPartlyFilledOrderKeepsItsTurnAcrossASnapshot(@TempDir Path folder) throws IOException {
        apply(book, 1, "BUY 100 10");
        apply(book, 2, "BUY 100 10");
        apply(book, 3, "SELL 100 4");
        Path file = folder.resolve("snapshot");
        new Snapshot(4, 3, book.resting()).write(file);

        Book restored = new Book(Snapshot.read(file).resting());

        assertThat(apply(restored, 4, "SELL 100 8")).containsExactly("TRADED 1 BUY 100 6", "TRADED 2 BUY 100 2");
    }

    private static List<String> apply(Book book, long id, String order) {
        return book
                .apply(
                        id,
                        Order.parse(order.getBytes(StandardCharsets.US_ASCII)).orElseThrow())
                .stream()
                .map(Result::text)
                .toList();
    }
}
