package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Ranges;
import io.kestrel.log.Ring;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.ReadLimit;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Topics, and what a source sends to a filtered reader or a limited key. Each payload repeats one byte, which names its topic. */
class FilteredReadingTest {
    private static final int TOPICS = 20;
    private static final int OWN = 7;
    private static final int PAYLOAD_BYTES = 200;

    private final Rig rig = new Rig();
    private final Machine home = rig.fabric.addMachine();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final Key limited =
            rig.nodeKey.issue(new Grant(77, Grant.Role.SUBSCRIBE, 2, 2, new ReadLimit(OWN, OWN + 1, true)));
    private final List<byte[]> received = new ArrayList<>();

    FilteredReadingTest() {
        rig.tap(datagram -> {
            if (Address.ip(datagram.to()) == Address.ip(home.address(0))) {
                received.add(datagram.bytes());
            }
        });
    }

    @Test
    void retryWithAnotherTopicOrWithNoneIsAConflict() {
        UnsafeBuffer topicThenBytes = new UnsafeBuffer(new byte[16]);
        topicThenBytes.putLong(0, OWN);
        sender.publisher.offer(1, OWN, topicThenBytes, 8, 8);
        rig.await("it is sequenced", () -> sender.positions.size() == 1);

        sender.publisher.offer(1, OWN + 1, topicThenBytes, 8, 8);
        sender.publisher.offer(1, topicThenBytes, 8, 8);
        sender.publisher.offer(1, topicThenBytes, 0, 16);
        sender.publisher.offer(1, OWN, topicThenBytes, 8, 8);
        rig.world.runFor(SECOND);

        assertThat(sender.failures).containsExactly(Failure.CONFLICT, Failure.CONFLICT, Failure.CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void limitedKeyIsSentOnlyItsOwnFromTheArchiveAndLive(boolean viaRelay) {
        long relayAddress = rig.outside.address(8000);
        if (viaRelay) {
            Program program = rig.outside.start("relay");
            new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), relayAddress, List.of())
                    .workers()
                    .forEach(program::run);
        }
        publish(1500);
        Map<Long, Long> read = new LinkedHashMap<>();
        Subscriber.Options options = new Subscriber.Options(Via.AUTO, viaRelay ? List.of(relayAddress) : List.of());
        Rig.subscribe(
                home.start("reader"),
                rig.cluster,
                limited,
                From.START,
                options,
                message -> read.put(message.number(), message.position()));
        rig.world.runFor(500 * MS);
        publish(1500);
        rig.await("it has all of its own", () -> read.size() == 3000 / TOPICS);

        assertThat(List.copyOf(read.entrySet()))
                .isEqualTo(sender.positions.entrySet().stream()
                        .filter(sent -> sent.getKey() % TOPICS == OWN)
                        .toList());
        assertThat(topicsOnTheWire()).containsExactly(OWN);
        assertThat(received.stream().mapToInt(bytes -> bytes.length).sum()).isLessThan(3000 * PAYLOAD_BYTES / 4);
    }

    @Test
    void filteredReaderGetsEverythingOnAPathThatDropsLongDatagrams() {
        rig.hosts.forEach(node -> rig.fabric.narrow(node, home, 700));
        publish(1500);
        List<Long> read = new ArrayList<>();
        rig.subscribe(
                home.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS.with(Filter.NONE.orTopics(0, 9)),
                message -> read.add(message.seq()));
        rig.await("it has half of the stream", () -> read.size() == 750);

        assertThat(read).isSorted().allMatch(seq -> seq % TOPICS < 10);
    }

    @Test
    void limitedKeyOnANodesHostUsesNoSharedMemory() {
        publish(TOPICS);
        List<Long> topics = new ArrayList<>();
        Subscriber reader = Rig.subscribe(
                rig.hosts.get(rig.follower()).start("reader"),
                rig.cluster,
                limited,
                From.START,
                Subscriber.Options.DEFAULTS,
                message -> topics.add(message.topic()));
        rig.world.runFor(SECOND);

        assertThat(topics).containsExactly((long) OWN);
        assertThat(reader.via()).isEqualTo(Via.UDP);
    }

    @Test
    void readerThatAsksForMoreThanItsKeyAllowsIsSentNothing() {
        publish(1500);
        Key stripped = new Key(limited.clusterId(), new Grant(77, Grant.Role.SUBSCRIBE, 2, 2), limited.write(), null);
        for (long from : new long[] {0, rig.cluster.settings().geometry().strideStart(sender.positions.get(1400L))}) {
            pull(limited, null, from);
            pull(limited, Filter.NONE.orTopics(OWN, OWN + 1), from);
            pull(limited, Filter.topic(OWN).orClient(1), from);
            pull(stripped, null, from);
        }
        rig.world.runFor(2 * SECOND);
        assertThat(topicsOnTheWire()).isEmpty();

        pull(limited, Filter.topic(OWN), 0);
        rig.world.runFor(SECOND);
        assertThat(topicsOnTheWire()).containsExactly(OWN);
    }

    @Test
    void limitedKeyLearnsOnlyOfItsOwnGateways() {
        new Sender(rig, rig.outside, 2).awaitOpen();
        List<Integer> clients = new ArrayList<>();
        Rig.subscribe(
                home.start("reader"),
                rig.cluster,
                limited,
                From.START,
                Subscriber.Options.DEFAULTS.with(Filter.ALL.withEvents()),
                new Subscriber.Handler() {
                    @Override
                    public void onMessage(Message message) {}

                    @Override
                    public void onEvent(io.kestrel.client.Event event) {
                        clients.add(event.client());
                    }
                });
        rig.world.runFor(SECOND);

        assertThat(clients).containsExactly(2);
    }

    @Test
    void filterMayHaveMoreRangesThanADatagramHolds() {
        Filter filter = Filter.NONE;
        for (int topic = 0; topic < 200; topic += 2) {
            filter = filter.orTopic(topic);
        }
        List<Long> topics = new ArrayList<>();
        rig.subscribe(
                home.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS.with(filter),
                message -> topics.add(message.topic()));
        for (int topic = 0; topic < 210; topic++) {
            sender.publisher.offer(topic + 1, topic, new UnsafeBuffer(new byte[1]), 0, 1);
        }
        rig.world.runFor(SECOND);

        assertThat(topics)
                .isEqualTo(
                        LongStream.range(0, 100).map(half -> 2 * half).boxed().toList());
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 0.2"})
    void keyForTheLargestSetIsSentThatSetAloneUntilItIsRevoked(boolean viaRelay, double loss) {
        long relayAddress = rig.outside.address(8000);
        if (viaRelay) {
            Program program = rig.outside.start("relay");
            new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), relayAddress, List.of())
                    .workers()
                    .forEach(program::run);
        }
        rig.hosts.forEach(node -> rig.fabric.makeLossy(node, home, loss));
        Key key = keyFor(everyThirdTopic(Filter.MAX_RANGES));
        publish(600);
        List<Long> read = new ArrayList<>();
        Subscriber.Options options = new Subscriber.Options(Via.AUTO, viaRelay ? List.of(relayAddress) : List.of());
        Rig.subscribe(home.start("reader"), rig.cluster, key, From.START, options, message -> read.add(message.seq()));
        List<Long> wanted = LongStream.rangeClosed(1, 600)
                .filter(seq -> seq % TOPICS % 3 == 0)
                .boxed()
                .toList();
        rig.await("it has its set", () -> read.size() == wanted.size());

        rig.revoke(key);
        publish(600);
        rig.world.runFor(SECOND);

        assertThat(read).isEqualTo(wanted);
        assertThat(topicsOnTheWire()).containsExactly(0, 3, 6, 9, 12, 15, 18);
    }

    @Test
    void readerOfManyTopicsIsSentNoneBetweenThem() {
        Filter filter = Filter.ofTopics(everyThirdTopic(100)).orClients(5, 6);
        for (int client = 8; client < 100; client += 2) {
            filter = filter.orClient(client);
        }
        List<Long> read = new ArrayList<>();
        rig.subscribe(
                home.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS.with(filter),
                message -> read.add(message.topic()));
        byte[] payload = new byte[PAYLOAD_BYTES];
        for (int topic = 0; topic < 300; topic++) {
            Arrays.fill(payload, (byte) (topic % 3 == 0 ? 'A' : 'B'));
            sender.publisher.offer(topic + 1, topic, new UnsafeBuffer(payload), 0, PAYLOAD_BYTES);
        }
        rig.await("it has its topics", () -> read.size() == 100);

        assertThat(topicsOnTheWire()).containsExactly(0);
    }

    @Test
    void keyThatShowsAnotherSetThanItsOwnIsSentNothing() {
        publish(100);
        Key key = keyFor(everyThirdTopic(100));
        ReadLimit own = key.grant().readLimit();
        Ranges more = Filter.ofTopics(own.topics()).orTopic(OWN).topics();
        for (ReadLimit claimed : List.of(
                own,
                new ReadLimit(own.firstTopic(), own.endTopic(), own.flags(), more),
                ReadLimit.of(more, false, key.grant().keyId()))) {
            Grant grant = new Grant(key.grant().keyId(), Grant.Role.SUBSCRIBE, 0, 0, claimed);
            pull(new Key(key.clusterId(), grant, key.write(), null), Filter.topic(OWN), 0);
        }
        pull(key, null, 0);
        rig.world.runFor(2 * SECOND);
        assertThat(topicsOnTheWire()).isEmpty();

        pull(key, Filter.topic(3), 0);
        rig.world.runFor(SECOND);
        assertThat(topicsOnTheWire()).containsExactly(3);
    }

    @ParameterizedTest
    @CsvSource({"600, 7", "600, 15", "1400, 7", "1400, 15", "1400, 19"})
    void filteredReaderBehindANarrowPathGetsItsWholeReplayPromptly(int pathBytes, int lastTopic) {
        publish(3000);
        rig.hosts.forEach(node -> rig.fabric.narrow(node, home, pathBytes));
        Filter filter = Filter.NONE.orTopics(OWN, lastTopic);
        List<Long> read = new ArrayList<>();
        List<Long> wanted = LongStream.rangeClosed(1, 3000)
                .filter(seq -> filter.passes(1, seq % TOPICS))
                .boxed()
                .toList();

        rig.subscribe(
                home.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS.with(filter),
                message -> read.add(message.number()));
        // A reader of the whole stream takes a quarter of a second.
        rig.world.runFor(500 * MS);

        assertThat(read).isEqualTo(wanted);
    }

    private static Ranges everyThirdTopic(int count) {
        return Filter.ofTopics(LongStream.range(0, count).map(each -> 3 * each).toArray())
                .topics();
    }

    private Key keyFor(Ranges topics) {
        return rig.nodeKey.issue(new Grant(78, Grant.Role.SUBSCRIBE, 0, 0, ReadLimit.of(topics, false, 78)));
    }

    /** Reads below the {@link Subscriber}, which would refuse to ask. {@code filter} may be null. */
    private void pull(Key key, Filter filter, long from) {
        Program program = home.start("reader");
        Network network = program.host().networks().get();
        Upstream upstream = new Upstream(
                program.host(),
                network,
                rig.cluster.settings(),
                key,
                List.of(rig.cluster.feedAddress(rig.follower())),
                false);
        Ring ring = new Ring(new UnsafeBuffer(new byte[Rig.SEGMENT_BYTES]));
        upstream.askOnlyFor(filter);
        upstream.follow(ring, from, program.host().clock().nanoTime());
        Rig.run(
                program,
                network,
                () -> upstream.poll(
                        from + ring.capacity(), program.host().clock().nanoTime()));
    }

    private void publish(int count) {
        long last = sender.publisher.lastSequenced() + count;
        byte[] payload = new byte[PAYLOAD_BYTES];
        while (sender.publisher.nextSeq() <= last) {
            long seq = sender.publisher.nextSeq();
            Arrays.fill(payload, (byte) ('A' + seq % TOPICS));
            rig.await(
                    "it is accepted",
                    () -> sender.publisher.offer(seq, seq % TOPICS, new UnsafeBuffer(payload), 0, PAYLOAD_BYTES)
                            == Publisher.Offer.ACCEPTED);
        }
        rig.await("all are sequenced", () -> sender.positions.size() == last);
    }

    private List<Integer> topicsOnTheWire() {
        List<String> datagrams = received.stream()
                .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
                .toList();
        return IntStream.range(0, TOPICS)
                .filter(topic -> datagrams.stream()
                        .anyMatch(text ->
                                text.contains(Character.toString('A' + topic).repeat(8))))
                .boxed()
                .toList();
    }
}
