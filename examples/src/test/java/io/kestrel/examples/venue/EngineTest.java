package io.kestrel.examples.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.testkit.Emitted;
import io.kestrel.testkit.ServiceTester;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EngineTest {
    private static final int BUYER = 1;
    private static final int SELLER = 2;

    private final ServiceTester<Engine> engine = new ServiceTester<>(Engine::new, Engine.CLIENT);

    @AfterEach
    void standbyAndRestartGiveTheSameResults() {
        engine.checkReplay();
    }

    @Test
    void tradeReachesTheMarketAndEachSideGetsItsOwnHalf() {
        long bid = place(BUYER, "BUY 100 10");
        List<Emitted> results = engine.send(SELLER, "SELL 99 4");

        assertThat(on(Engine.MARKET_TOPIC, results)).containsExactly("TRADED " + bid + " BUY 100 4");
        assertThat(on(BUYER, results)).containsExactly("TRADED " + bid + " BUY 100 4");
        assertThat(on(SELLER, results)).containsExactly("TOOK " + engine.position() + " SELL 100 4");
    }

    @Test
    void disconnectCancelsOnlyThatClientsOrders() {
        long bid = place(BUYER, "BUY 100 10");
        place(SELLER, "SELL 101 5");

        assertThat(on(Engine.MARKET_TOPIC, engine.event(Event.Kind.CLOSED, BUYER)))
                .containsExactly("CANCELLED " + bid + " BUY 100 10");
    }

    @Test
    void auctionMatchesNothingUntilItsTimerAndThenTellsBothSidesThePrice() {
        engine.send(BUYER, "AUCTION 1000");
        place(BUYER, "BUY 104 10");
        place(SELLER, "SELL 100 6");

        assertThat(engine.advance(Duration.ofMillis(999))).isEmpty();
        List<Emitted> results = engine.advance(Duration.ofMillis(1));
        assertThat(on(BUYER, results)).endsWith("AUCTION 0 BUY 102 6");
        assertThat(on(SELLER, results)).endsWith("AUCTION 0 BUY 102 6");
    }

    @Test
    void malformedRequestHasNoResultButItsReceipt() {
        assertThat(engine.send(BUYER, "BUY -1 x")).isEmpty();
        assertThat(on(BUYER, engine.send(BUYER, "BUY -1 x #7"))).containsExactly("RECEIVED BUY -1 x #7");
    }

    @Test
    void randomTradingLeavesNoQuantityUnaccountedFor() {
        SplittableRandom random = new SplittableRandom(1);
        long ordered = 0;
        for (int i = 0; i < 500; i++) {
            Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
            Order.Limit order = new Order.Limit(side, random.nextInt(95, 105), random.nextInt(1, 50));
            ordered += order.quantity();
            engine.send(random.nextInt(BUYER, SELLER + 1), order.bytes());
            if (random.nextInt(100) == 0) {
                engine.send(BUYER, new Order.Auction(5).bytes());
            }
            engine.advance(Duration.ofMillis(1));
        }
        engine.event(Event.Kind.CLOSED, BUYER);
        engine.event(Event.Kind.CLOSED, SELLER);

        assertThat(engine.outputs().stream()
                        .filter(output -> output.topic() != Engine.MARKET_TOPIC)
                        .map(output -> Result.parse(output.text()))
                        .filter(result -> result.kind() != Result.Kind.RESTED && result.kind() != Result.Kind.AUCTION)
                        .mapToLong(Result::quantity)
                        .sum())
                .isEqualTo(ordered);
    }

    /** Returns the ID of an order that rests. */
    private long place(int client, String order) {
        assertThat(on(client, engine.send(client, order)))
                .singleElement()
                .asString()
                .startsWith("RESTED");
        return engine.position();
    }

    private static List<String> on(long topic, List<Emitted> results) {
        return results.stream()
                .filter(result -> result.topic() == topic)
                .map(Emitted::text)
                .toList();
    }
}
