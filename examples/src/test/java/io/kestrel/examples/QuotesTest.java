package io.kestrel.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.testkit.Emitted;
import io.kestrel.testkit.ServiceTester;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class QuotesTest {
    private final ServiceTester<Quotes> quotes = new ServiceTester<>(Quotes::new, 900);

    @AfterEach
    void standbyAndRestartGiveTheSameOutputs() {
        quotes.checkReplay();
    }

    @Test
    void disconnectWithdrawsOnlyThatClientsQuote() {
        quotes.send(12, "100 at 99");
        quotes.send(13, "50 at 99");

        assertThat(quotes.event(Event.Kind.SILENT, 12)).hasToString("[topic 12: withdrawn on disconnect]");
        assertThat(quotes.advance(Duration.ofMinutes(1))).hasToString("[topic 13: expired]");
    }

    @Test
    void quoteExpiresTenSecondsAfterItWasLastReplaced() {
        assertThat(quotes.send(12, "100 at 99")).extracting(Emitted::text).containsExactly("accepted");
        quotes.advance(Duration.ofSeconds(9));
        assertThat(quotes.send(12, "100 at 98")).extracting(Emitted::text).containsExactly("replaced");

        assertThat(quotes.advance(Duration.ofSeconds(9))).isEmpty();
        assertThat(quotes.advance(Duration.ofSeconds(1))).hasToString("[topic 12: expired]");
    }
}
