package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.kestrel.client.Connection;
import io.kestrel.client.Delivery;
import io.kestrel.client.Failure;
import io.kestrel.client.Gateway;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Subscription;
import io.kestrel.client.SubscriptionGroup;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The Java client against real processes. The tests share a cluster, and each has client IDs of its own. */
@OneAtATime
class ClientIT {
    @AutoClose
    private static final ProcessCluster cluster = ProcessCluster.started(3);

    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void theSmallestAndLargestMessagesArriveWhole(Via via) {
        byte[] largest = new byte[65_526];
        new SplittableRandom(1).nextBytes(largest);
        try (Kestrel kestrel = cluster.connect(via)) {
            Subscription live = kestrel.subscribe(From.LIVE);
            Gateway gateway = kestrel.gateway(10 + via.ordinal());
            for (int i = 0; i < 40; i++) {
                byte[] bytes = i % 2 == 0 ? new byte[] {(byte) i} : largest;
                Outcome outcome = gateway.publish(bytes);

                Delivery message = nextOf(live, gateway.client());
                assertThat(outcome).isEqualTo(new Outcome.Sequenced(i + 1, message.position(), false));
                assertThat(message.bytes()).isEqualTo(bytes);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(Via.class)
    void aClientGoesTheWayThatItIsTold(Via via) {
        Host host = Hosts.of(cluster.cluster);
        Connection.Options options = new Connection.Options(via, Run.PATIENCE.toNanos(), 1 << 20);
        Subscriber.Options sources = new Subscriber.Options(via, List.of());
        try (Network network = host.networks().get();
                Connection connection = new Connection(host, network, cluster.cluster, cluster.key(), options);
                Subscriber subscriber =
                        new Subscriber(host, network, cluster.cluster, cluster.key(), From.LIVE, sources)) {
            Run.until(
                    "a leader and a source",
                    () -> connection.poll() + subscriber.poll(_ -> {}) == 0
                            && connection.via() != Via.AUTO
                            && subscriber.isLocated());

            Via expected = via == Via.UDP ? Via.UDP : Via.SHM;
            assertThat(List.of(connection.via(), subscriber.via())).containsOnly(expected);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void closingFromAnotherThreadDoesNotDisturbTheThreadThatPolls(Via via) {
        Host host = Hosts.of(cluster.cluster);
        Connection.Options options = new Connection.Options(via, Run.PATIENCE.toNanos(), 1 << 20);
        Subscriber.Options sources = new Subscriber.Options(via, List.of());
        for (int round = 0; round < 100; round++) {
            try (Network network = host.networks().get()) {
                Connection connection = new Connection(host, network, cluster.cluster, cluster.key(), options);
                Subscriber subscriber =
                        new Subscriber(host, network, cluster.cluster, cluster.key(), From.LIVE, sources);
                CompletableFuture<Void> connected = new CompletableFuture<>();
                CompletableFuture<Void> closed = connected
                        .thenRunAsync(() -> {
                            subscriber.close();
                            connection.close();
                        })
                        .orTimeout(Run.PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
                while (!closed.isDone()) {
                    connection.poll();
                    subscriber.poll(_ -> {});
                    if (subscriber.lagNs() >= 0 && subscriber.isLocated() && connection.via() == via) {
                        connected.complete(null);
                    }
                }
                closed.join();
                assertThat(connection.poll() + subscriber.poll(_ -> {})).isZero();
            }
        }
    }

    /** The JVM allocates as it links and compiles, and a new session does; a cost per message would show in every round. */
    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void offeringPollingAndDeliveringAllocateNothing(Via via) {
        Host host = Hosts.of(cluster.cluster);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        try (Network network = host.networks().get();
                RoundTrips trips = new RoundTrips(cluster, host, network, via)) {
            Run.until("a round that allocates nothing", () -> {
                long before = threads.getCurrentThreadAllocatedBytes();
                trips.make(5000);
                return threads.getCurrentThreadAllocatedBytes() == before;
            });
        }
    }

    @Test
    void fourHundredGatewaysShareOneConnectionFromManyThreads() {
        Map<Long, String> acknowledged = new ConcurrentHashMap<>();
        try (Kestrel kestrel = cluster.connect(Via.UDP)) {
            Subscription live = kestrel.subscribe(From.LIVE);
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int client = 1000; client < 1400; client++) {
                    Gateway gateway = kestrel.gateway(client);
                    for (String thread : List.of("left", "right")) {
                        threads.execute(() -> IntStream.range(0, 10).forEach(i -> {
                            Outcome.Sequenced done = (Outcome.Sequenced) gateway.publish(bytes(thread + i));
                            acknowledged.put(done.position(), gateway.client() + "/" + done.seq() + "/" + thread + i);
                        }));
                    }
                }
            }

            assertThat(acknowledged).hasSize(8000);
            while (!acknowledged.isEmpty()) {
                Entry entry = Entry.take(live, 1).getFirst();
                if (entry.client() >= 1000) {
                    assertThat(entry.client() + "/" + entry.seq() + "/" + entry.payload())
                            .isEqualTo(acknowledged.remove(entry.position()));
                }
            }
        }
    }

    @Test
    void aNewGatewayFencesTheOldAndCarriesOnAfterIt() {
        try (Kestrel before = cluster.connect(Via.AUTO);
                Kestrel after = cluster.connect(Via.AUTO)) {
            Gateway old = before.gateway(20);
            old.publish(bytes("one"));
            Gateway successor = after.gateway(20);
            assertThat(successor.lastSequenced()).isEqualTo(1);

            assertThat(old.publish(bytes("sent"))).isEqualTo(new Outcome.Unknown(2, Failure.FENCED.reason()));
            assertThat(old.publish(2, bytes("unsent"))).isEqualTo(new Outcome.Unknown(2, Failure.FENCED.reason()));
            assertThat(old.publish(bytes("unnumbered"))).isInstanceOf(Outcome.Refused.class);
            assertThat(successor.publish(bytes("two")).seq()).isEqualTo(2);
            assertThat(cluster.replay("--client=20")).map(Entry::payload).containsExactly("one", "two");
        }
    }

    @Test
    void twinsPutEachMessageInTheStreamOnce() {
        try (Kestrel left = cluster.connect(Via.UDP);
                Kestrel right = cluster.connect(Via.SHM)) {
            List<Gateway> twins = List.of(left.twin(30), right.twin(30));
            List<Long> positions = new ArrayList<>();
            for (int seq = 1; seq <= 100; seq++) {
                var first = twins.getFirst().publishAsync(seq, bytes("fill " + seq));
                Outcome.Sequenced second = (Outcome.Sequenced) twins.getLast().publish(seq, bytes("fill " + seq));
                assertThat(((Outcome.Sequenced) first.join()).position()).isEqualTo(second.position());
                positions.add(second.position());
            }

            assertThat(cluster.replay("--client=30")).map(Entry::position).isEqualTo(positions);
            assertThat(twins)
                    .map(twin -> ((Outcome.Sequenced) twin.publish(101, bytes("in turn"))).duplicate())
                    .containsExactly(false, true);
            assertThat(twins.getFirst().publish(500, bytes("the twin may have sent this")))
                    .isInstanceOf(Outcome.Unknown.class);
        }
    }

    @Test
    void twinsAndAGatewayOfOneClientEndEachOtherAtOnce() {
        try (Kestrel kestrel = cluster.connect(Via.UDP)) {
            Gateway first = kestrel.gateway(31);
            assertThat(first.lastSequenced()).isZero();
            List<Gateway> twins = List.of(kestrel.twin(31), kestrel.twin(31));
            assertThat(twins).map(Gateway::lastSequenced).containsOnly(0L);

            assertThat(first.endedBy()).contains(Failure.FENCED);
            assertThat(twins).noneMatch(Gateway::hasEnded);

            Gateway last = kestrel.gateway(31);
            assertThat(last.lastSequenced()).isZero();

            assertThat(twins).allMatch(Gateway::hasEnded);
            assertThat(last.publish(bytes("order"))).isInstanceOf(Outcome.Sequenced.class);
        }
    }

    @Test
    void twinsHolderIsResumedAsATwin() {
        try (Kestrel before = cluster.connect(Via.UDP);
                Kestrel after = cluster.connect(Via.UDP)) {
            Gateway twin = before.twin(32);
            twin.publish(1, bytes("one"));

            assertThat(after.resume(twin.holder(), 2).publish(2, bytes("two"))).isInstanceOf(Outcome.Sequenced.class);
            assertThat(twin.publish(3, bytes("three"))).isInstanceOf(Outcome.Sequenced.class);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void aSubscriberThatStopsReadingIsToldAndMissesNothing(Via via) {
        try (Kestrel kestrel = cluster.connect(via)) {
            Subscription slow = kestrel.subscribe(From.LIVE);
            Gateway gateway = kestrel.gateway(40 + via.ordinal());
            IntStream.range(0, 200).forEach(_ -> gateway.publish(new byte[50_000]));

            boolean told = false;
            for (int seq = 1; seq <= 200; seq++) {
                assertThat(nextOf(slow, gateway.client()).seq()).isEqualTo(seq);
                told |= slow.isBehind();
            }
            assertThat(told).isTrue();
            Run.until("it has caught up", () -> slow.next(Duration.ofMillis(10)).isEmpty() && !slow.isBehind());
        }
    }

    @Test
    void aSubscriptionResumesAfterTheLastMessageHandled() {
        try (Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Gateway gateway = kestrel.gateway(50);
            long position = ((Outcome.Sequenced) gateway.publish(bytes("one"))).position();
            gateway.publish(bytes("two"));

            Delivery first =
                    kestrel.subscribe(From.position(position)).iterator().next();
            Delivery second = nextOf(kestrel.subscribe(From.position(first.nextPosition())), gateway.client());

            assertThat(List.of(first.bytes(), second.bytes())).containsExactly(bytes("one"), bytes("two"));
        }
    }

    @Test
    void closingEndsAWaitingReaderAndGivesEveryMessageAnOutcome() {
        Kestrel kestrel = cluster.connect(Via.AUTO);
        Subscription live = kestrel.subscribe(From.LIVE);
        Gateway gateway = kestrel.gateway(60);
        Thread reader = Thread.ofPlatform().start(() -> live.forEach(_ -> {}));
        var outcomes = IntStream.range(0, 1000)
                .mapToObj(_ -> gateway.publishAsync(bytes("racing")))
                .toList();

        kestrel.close();

        assertThat(outcomes).allMatch(CompletableFuture::isDone);
        assertThat(gateway.publish(bytes("late"))).isInstanceOf(Outcome.Refused.class);
        assertThatThrownBy(() -> kestrel.gateway(60)).isInstanceOf(IllegalStateException.class);
        Run.until("the reader has ended", () -> !reader.isAlive());
    }

    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void groupsOtherMembersReadOnWhileAHandlerBlocksAndItsMessageStaysWhole(Via via) {
        int client = 80 + via.ordinal();
        CompletableFuture<Void> release = new CompletableFuture<>();
        List<List<String>> read = IntStream.range(0, 4)
                .mapToObj(_ -> Collections.synchronizedList(new ArrayList<String>()))
                .toList();
        List<String> sent =
                IntStream.range(0, 2000).mapToObj(i -> i + "x".repeat(200)).toList();
        try (Kestrel kestrel = cluster.connect(via)) {
            SubscriptionGroup group = kestrel.group();
            List<GroupMember> members = new ArrayList<>();
            for (List<String> own : read) {
                boolean blocks = members.size() == 1;
                members.add(group.join(From.LIVE, Filter.client(client), message -> {
                    if (blocks && message.seq() == 5) {
                        release.join();
                    }
                    own.add(new String(message.bytes(), StandardCharsets.UTF_8));
                }));
            }
            Run.until("all have their places", () -> members.stream().allMatch(GroupMember::isLocated));

            Gateway gateway = kestrel.gateway(client);
            sent.stream()
                    .map(text -> gateway.publishAsync(bytes(text)))
                    .toList()
                    .forEach(CompletableFuture::join);
            Run.until(
                    "the others have all",
                    () -> read.stream().filter(own -> own.size() == sent.size()).count() == 3);
            Run.until("one is blocked", () -> read.get(1).size() == 4);
            release.complete(null);
            Run.until("it has all too", () -> read.get(1).size() == sent.size());
            Run.until("it is back", () -> group.threads() == 1);
            gateway.publish(bytes("last"));
            Run.until("all have the last", () -> read.stream().allMatch(own -> own.contains("last")));

            assertThat(read)
                    .allMatch(own -> own.size() == sent.size() + 1
                            && own.subList(0, sent.size()).equals(sent));
        } finally {
            release.complete(null);
        }
    }

    private static Delivery nextOf(Subscription subscription, int client) {
        Delivery message;
        do {
            message = subscription.next(Run.PATIENCE).orElseThrow();
        } while (message.client() != client);
        return message;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
