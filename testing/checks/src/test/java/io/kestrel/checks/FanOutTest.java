package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.SupplyDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What a subscriber may do about a stall. All times are virtual. */
class FanOutTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final List<Long> delivered = new ArrayList<>();
    private final List<Long> notices = new ArrayList<>();

    @Test
    void shortStallGoesUnnoticed() {
        Program program = stopsAtTheNotice(From.LIVE);
        program.pause();
        sender.publish(Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        rig.world.runFor(200 * World.MS);
        program.resume();

        rig.await("all are delivered", () -> delivered.size() == sender.positions.size());
        assertThat(notices).isEmpty();
    }

    @Test
    void applicationThatStopsAtTheNoticeGetsNothingMoreAndCanResumeAtItsPosition() {
        Program program = stopsAtTheNotice(From.LIVE);
        sender.publish(3);
        rig.await("the first are delivered", () -> delivered.size() == 3);
        program.pause();
        sender.publish(8 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        program.resume();
        rig.await("it is told", () -> !notices.isEmpty());
        rig.world.runFor(World.SECOND);
        assertThat(delivered).hasSize(3);

        stopsAtTheNotice(From.position(notices.getFirst()));

        rig.await("all are delivered", () -> delivered.size() >= sender.positions.size());
        assertThat(delivered).containsExactlyElementsOf(sender.positions.values());
        assertThat(notices).hasSize(1);
    }

    @Test
    void subscriberStaysWithASourceOnItsHostThatIsNotCurrentButStillMoves() {
        List<Long> ends = new ArrayList<>();
        long feed = rig.cluster.feedAddress(rig.follower());
        Memory atNode = rig.hosts.get(rig.follower()).start("copier").host().memory();
        TermBuffers whole =
                TermBuffers.attach(atNode.open(Cluster.streamName(feed), false).buffer());
        for (int i = 0; i < 60; i++) {
            sender.publish(1);
            rig.await("the node has it", () -> whole.commit() > Collections.max(sender.positions.values()));
            ends.add(whole.commit());
        }
        Program program = rig.outside.start("subscriber");
        Memory.Region region =
                program.host().memory().create(Cluster.streamName(feed), TermBuffers.regionBytes(Rig.SEGMENT_BYTES, 4));
        TermBuffers trailing = TermBuffers.create(region.buffer(), Rig.SEGMENT_BYTES);
        trailing.ring().put(0, whole.ring(), 0, (int) whole.commit());
        trailing.markCurrentUntil(program.host().clock().nanoTime() + World.SECOND);
        Subscriber subscriber = rig.subscribe(program, From.LIVE, Subscriber.Options.DEFAULTS, this::deliver);
        rig.world.runFor(World.MS);
        trailing.markConfirmed(program.host().clock().nanoTime());
        rig.await("it reads shared memory", () -> subscriber.via() == Via.SHM);

        for (long end : ends.subList(0, 30)) {
            trailing.publish(end);
            rig.world.runFor(20 * World.MS);
            trailing.markCurrentUntil(Long.MIN_VALUE);
            assertThat(subscriber.via()).isEqualTo(Via.SHM);
        }

        rig.await("it leaves the source that has stopped", () -> delivered.size() == 60);
        assertThat(delivered).containsExactlyElementsOf(sender.positions.values());
    }

    @Test
    void replayOnANodesHostComesThroughSharedMemory() {
        sender.publish(16 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        AtomicLong datagramBytes = new AtomicLong();
        long feed = rig.cluster.feedAddress(rig.follower());
        rig.tap(datagram -> datagramBytes.addAndGet(datagram.from() == feed ? datagram.bytes().length : 0));

        replayBesideAFollower();

        rig.await("all are delivered", () -> delivered.size() >= sender.positions.size());
        assertThat(delivered).containsExactlyElementsOf(sender.positions.values());
        assertThat(datagramBytes).hasValueLessThan(8L * Rig.SEGMENT_BYTES);
    }

    @Test
    void replayWhoseSweepIsDamagedGetsTheBytesOverUdp() {
        sender.publish(32 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        Memory memory = rig.hosts.get(rig.follower()).start("scribbler").host().memory();
        String name = Cluster.sweepName(rig.cluster.feedAddress(rig.follower()), 0);
        replayBesideAFollower();
        rig.await("a sweep has begun", () -> memory.exists(name));
        TermBuffers sweep = TermBuffers.attach(memory.open(name, true).buffer());
        rig.await(
                "the reader rides it, and is a stride behind",
                () -> delivered.size() > sender.positions.size() / 4
                        && sweep.commit() > delivered.getLast() + Rig.SEGMENT_BYTES / 4);
        long damaged = sweep.commit() - Long.BYTES;
        AtomicLong supplies = new AtomicLong();
        SupplyDecoder supply = new SupplyDecoder();
        Wire wire = new Wire(rig.cluster.settings().datagramBytes());
        rig.tap(datagram -> {
            int type = wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length);
            if (type == SupplyDecoder.TEMPLATE_ID && wire.read(supply) && supply.position() <= damaged) {
                supplies.incrementAndGet();
            }
        });

        sweep.ring().putLong(damaged, ~sweep.ring().getLong(damaged));

        rig.await("all are delivered", () -> delivered.size() >= sender.positions.size());
        assertThat(delivered).containsExactlyElementsOf(sender.positions.values());
        assertThat(supplies).as("it met the damage").hasPositiveValue();
    }

    private void replayBesideAFollower() {
        Program program = rig.hosts.get(rig.follower()).start("subscriber");
        Subscriber.Options options = new Subscriber.Options(Via.AUTO, List.of(rig.cluster.feedAddress(rig.follower())));
        rig.subscribe(program, From.START, options, this::deliver);
    }

    private void deliver(Message message) {
        delivered.add(message.position());
    }

    private Program stopsAtTheNotice(From from) {
        Program program = rig.hosts.get(rig.follower()).start("subscriber");
        AtomicReference<Subscriber> self = new AtomicReference<>();
        Subscriber.Handler handler = new Subscriber.Handler() {
            @Override
            public void onMessage(Message message) {
                deliver(message);
            }

            @Override
            public void onFellBehind(long position) {
                notices.add(position);
                self.get().close();
            }
        };
        Subscriber subscriber = rig.subscribe(program, from, Subscriber.Options.DEFAULTS, handler);
        self.set(subscriber);
        rig.await(
                "it has found its place",
                () -> subscriber.isLocated() && (from.kind() != From.Kind.LIVE || subscriber.via() == Via.SHM));
        return program;
    }
}
