package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Bookmark;
import io.kestrel.client.Cluster;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Filtered subscribers on a relay's host, which read by its index. Each is held against one that reads everything over UDP. All times are virtual. */
class IndexedReadingTest extends RelayFixture {
    private static final int TOPICS = 50;
    private static final Filter WANTED = Filter.ofTopics(3, 30).orClient(9);

    private record Seen(long position, long number, long seq, long topic, long timeNs, int hash, Bookmark bookmark) {}

    private final class Taker implements Subscriber.Handler {
        final List<Seen> seen = new ArrayList<>();
        final Program program;
        final Subscriber subscriber;
        boolean throwsAtEach;

        Taker(Program program, Subscriber.Options options) {
            this.program = program;
            Network network = program.host().networks().get();
            this.subscriber = new Subscriber(
                    program.host(), network, cluster, rig.key(Grant.Role.SUBSCRIBE, 0), From.LIVE, options);
            Rig.run(program, network, () -> {
                try {
                    subscriber.poll(this);
                } catch (ArithmeticException _) {
                    // The next poll goes on with the next message.
                }
            });
            rig.await("it has found the stream", subscriber::isLocated);
        }

        @Override
        public void onMessage(Message m) {
            Bookmark bookmark = subscriber.bookmark().orElseThrow();
            seen.add(new Seen(
                    m.position(), m.number(), m.seq(), m.topic(), m.timeNs(), Arrays.hashCode(m.bytes()), bookmark));
            if (throwsAtEach) {
                throw new ArithmeticException();
            }
        }
    }

    private final Cluster cluster =
            new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(addressOn(relayHost)), rig.cluster.settings());
    private final Memory memory = relayHost.start("scribbler").host().memory();
    private Program relay = startOnRelayHost();
    private final Taker whole = new Taker(rig.outside.start("whole"), new Subscriber.Options(Via.UDP, List.of()));
    private final Taker filtered = new Taker(relayHost.start("filtered"), Subscriber.Options.DEFAULTS.with(WANTED));
    private long sent;

    IndexedReadingTest() {
        super(0);
    }

    @Test
    void readerGetsItsMessagesWithTheirNumbersAndBookmarksThoughItsHandlerThrowsAndTheRelayRestarts() {
        publish(3000);
        filtered.throwsAtEach = true;
        publish(3000);
        relay.kill();
        publish(500);
        relay = startOnRelayHost();
        rig.await("it is back in memory", () -> filtered.subscriber.via() == Via.SHM);
        filtered.program.pause();
        publish(3000);
        filtered.program.resume();

        awaitItsMessages();
    }

    @Test
    void readerDoesNotTouchOtherTopicsMessages() {
        damageWhilePaused(seen -> !isWanted(seen));

        awaitItsMessages();
        assertThat(filtered.subscriber.via()).isEqualTo(Via.SHM);
        assertThat(filtered.seen).isEqualTo(wanted());
    }

    @Test
    void readerWhoseOwnMessagesAreDamagedGetsThemOverUdp() {
        damageWhilePaused(IndexedReadingTest::isWanted);
        // Nor may the relay's own damaged copy be sent.
        relay.kill();

        awaitItsMessages();
    }

    @Test
    void readerWhoseIndexIsGarbledReadsWholeBatches() {
        filtered.program.pause();
        publish(3000);
        UnsafeBuffer index =
                memory.open(Cluster.indexName(addressOn(relayHost)), true).buffer();
        for (int at = 0; at < index.capacity(); at += random.nextInt(1, 2000)) {
            index.putByte(at, (byte) random.nextInt());
        }
        filtered.program.resume();

        awaitItsMessages();
        assertThat(filtered.subscriber.via()).isEqualTo(Via.SHM);
        assertThat(filtered.seen).isEqualTo(wanted());
    }

    private Program startOnRelayHost() {
        Program program = relayHost.start("relay");
        Relay _ = startRelay(program, new Relay.Options(1));
        return program;
    }

    /** Spares the first run, which has records, and the last, which is not complete. */
    private void damageWhilePaused(Predicate<Seen> isDamaged) {
        filtered.program.pause();
        publish(3000);
        TermBuffers terms = TermBuffers.attach(
                memory.open(Cluster.streamName(addressOn(relayHost)), true).buffer());
        rig.await("the relay has all", () -> terms.commit() > whole.seen.getLast().position);
        whole.seen.subList(1000, 2000).stream()
                .filter(isDamaged)
                .forEach(seen -> terms.ring().putLong(seen.position + Frame.SEQ, -1));
        filtered.program.resume();
    }

    private void publish(int messages) {
        for (int i = 0; i < messages; i++) {
            byte[] payload = new byte[random.nextInt(1, 300)];
            random.nextBytes(payload);
            long seq = ++sent;
            long topic = random.nextInt(TOPICS);
            rig.await(
                    "a message is accepted",
                    () -> sender.publisher.offer(seq, topic, new UnsafeBuffer(payload), 0, payload.length)
                            == Publisher.Offer.ACCEPTED);
            if (random.nextInt(40) == 0) {
                rig.world.runFor(World.MS);
            }
        }
        rig.await("all are delivered to the whole reader", () -> whole.seen.size() == sent);
    }

    /** A source withholds half of a bookmark's checksum from a filtered reader over UDP. */
    private void awaitItsMessages() {
        rig.await("it has read all", () -> filtered.subscriber.position() > whole.seen.getLast().position);
        assertThat(filtered.seen)
                .usingRecursiveComparison()
                .ignoringFields("bookmark.checksum")
                .isEqualTo(wanted());
    }

    private List<Seen> wanted() {
        return whole.seen.stream().filter(IndexedReadingTest::isWanted).toList();
    }

    private static boolean isWanted(Seen seen) {
        return WANTED.topics().contains(seen.topic);
    }
}
