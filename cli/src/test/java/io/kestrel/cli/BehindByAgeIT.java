package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Subscribers of real nodes that are seconds behind, but only a few bytes. */
@OneAtATime
@AsInProduction
class BehindByAgeIT {
    /** Well beyond the default {@code behind_after}. */
    private static final Duration STALE = Duration.ofSeconds(2);

    @AutoClose
    private static final ProcessCluster cluster = ProcessCluster.started(3);

    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void aStoppedSubPrintsHowFarItFellBehindBeforeTheStaleMessage(Via via) throws Exception {
        try (Kestrel kestrel = cluster.connect(Via.SHM);
                Run sub = cluster.run("sub", "--json", "--via", via)) {
            Gateway gateway = kestrel.gateway(10 + via.ordinal());
            Run.until(
                    "it is live",
                    () -> gateway.publish(new byte[1]) != null && !sub.json().isEmpty());
            gateway.publish(new byte[] {1});
            Run.until("it is level", () -> sub.stdout().contains("AQ==") && !isBehind(sub.json()));

            sub.signal("STOP");
            Subscription witness = kestrel.subscribe(From.LIVE);
            gateway.publish(new byte[] {2});
            Run.until("the message is stale", () -> hasWaited(witness));
            sub.signal("CONT");

            Run.until("it has caught up", () -> sub.stdout().matches("(?s).*Ag==.*caught-up.*"));
            List<JsonNode> lines = sub.json();
            JsonNode notice = lines.get(lines.size() - 3);
            assertThat(notice.path("event").asText()).isEqualTo("fell-behind");
            assertThat(notice.get("behind_bytes").asLong()).isPositive();
            assertThat(notice.get("behind_ms").asLong()).isPositive();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void aSubscriptionIsBehindWhenMessagesHaveWaitedInItsOwnQueue(Via via) {
        try (Kestrel kestrel = cluster.connect(via)) {
            Subscription slow = kestrel.subscribe(From.LIVE);
            Gateway gateway = kestrel.gateway(20 + via.ordinal());
            for (int i = 0; i < 10; i++) {
                gateway.publish(new byte[1]);
            }
            assertThat(slow.next(Run.PATIENCE)).isPresent();

            Run.until("the next is stale", () -> hasWaited(slow));
            assertThat(slow.lagBytes()).isPositive();
            for (int i = 1; i < 10; i++) {
                assertThat(slow.next(Run.PATIENCE)).isPresent();
                assertThat(slow.isBehind()).isTrue();
            }

            Run.until("it has caught up", () -> slow.next(Duration.ofMillis(10)).isEmpty() && !slow.isBehind());
            assertThat(slow.lag()).isZero();
        }
    }

    @Test
    void aUdpSubscriberThatPollsOnceALongTickIsToldThatItHasCaughtUp() throws InterruptedException {
        List<String> seen = new ArrayList<>();
        Subscriber.Handler handler = new Subscriber.Handler() {
            @Override
            public void onMessage(Message message) {
                seen.add("message");
            }

            @Override
            public void onFellBehind(long position) {
                seen.add("behind");
            }

            @Override
            public void onCaughtUp(long position) {
                seen.add("caught up");
            }
        };
        Host host = Hosts.of(cluster.cluster);
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of());
        try (Network network = host.networks().get();
                Subscriber subscriber =
                        new Subscriber(host, network, cluster.cluster, cluster.key(), From.LIVE, options);
                Kestrel kestrel = cluster.connect(Via.SHM)) {
            Gateway gateway = kestrel.gateway(32);
            Run.until("it has its place", () -> subscriber.poll(handler) == 0 && subscriber.isLocated());
            gateway.publish(new byte[1]);
            Thread.sleep(STALE);

            for (int tick = 0; tick < 30 && !seen.contains("caught up"); tick++) {
                subscriber.poll(handler);
                Thread.sleep(Duration.ofMillis(600));
            }

            assertThat(seen).containsExactly("behind", "message", "caught up");
        }
    }

    @Test
    void aSubscriptionThatHasReadEveryMessageHasNoLag() {
        try (Kestrel kestrel = cluster.connect(Via.SHM)) {
            Subscription level = kestrel.subscribe(From.LIVE);
            Subscription witness = kestrel.subscribe(From.LIVE);
            kestrel.gateway(30).publish(new byte[1]);
            assertThat(level.next(Run.PATIENCE)).isPresent();

            Run.until("the marker after that message is old", () -> hasWaited(witness));

            assertThat(level.lag()).isZero();
        }
    }

    @Test
    void anInterruptEndsASubscriptionsWait() {
        try (Kestrel kestrel = cluster.connect(Via.SHM)) {
            Subscription subscription = kestrel.subscribe(From.LIVE);

            Thread.currentThread().interrupt();
            Throwable thrown = catchThrowable(() -> subscription.next(STALE));

            assertThat(Thread.interrupted()).isTrue();
            assertThat(thrown).hasMessageContaining("interrupted");
            kestrel.gateway(31).publish(new byte[1]);
            assertThat(subscription.next(Run.PATIENCE)).isPresent();
        }
    }

    private static boolean hasWaited(Subscription subscription) {
        return subscription.lag().compareTo(STALE) > 0;
    }

    private static boolean isBehind(List<JsonNode> lines) {
        return lines.stream().filter(line -> line.has("event")).count() % 2 == 1;
    }
}
