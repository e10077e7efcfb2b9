package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Via;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlanTest {
    @Test
    void stepDownNeedsNoSubscriber() {
        assertThat(withoutSubscribers("1s:step-down").has(Fault.Kind.STEP_DOWN)).isTrue();
    }

    @Test
    void faultOfASubscriberNeedsOne() {
        assertThatThrownBy(() -> withoutSubscribers("1s:stall-subscriber")).hasMessageContaining("raise --subscribers");
    }

    private static Plan withoutSubscribers(String fault) {
        return new Plan(
                new Plan.Own(3, new Plan.Relays(0, 1, 1, 0), null, null, Map.of(), null),
                new Plan.Load(new PoissonTraffic(1000, 1, 120, 0, 2_000_000_000), 1, Via.UDP, 1, false),
                new Plan.Audience(0, Via.SHM, Plan.Sources.ANY),
                List.of(Fault.parse(fault)));
    }
}
