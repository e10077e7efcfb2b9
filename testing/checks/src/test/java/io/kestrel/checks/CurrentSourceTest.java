package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.os.ForwardingNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that is stale does not pass for current, and readers do not stay with one that supplies nothing. All times are virtual. */
class CurrentSourceTest implements Subscriber.Handler {
    private static final int RELAY_PORT = 8000;

    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final int follower = rig.follower();
    private final Machine followerHost = rig.hosts.get(follower);
    private final List<Long> delivered = new ArrayList<>();

    private final List<Program> relayPrograms = new ArrayList<>();

    private int deliveredBeforeNotice = -1;

    @Test
    void liveStartAtARelayThatIsStillCopyingIsNotInThePast() {
        sender.publish(12);
        Machine host = rig.fabric.addMachine();
        rig.hosts.forEach(node -> rig.fabric.throttle(node, host, 32 << 10, 64 << 10));
        Subscriber subscriber = subscribe(host, From.LIVE, Via.SHM, host.address(RELAY_PORT));

        startRelay(host);

        requireStartsAtTheEnd(subscriber);
    }

    @Test
    void subscriberThatNeedsItsRelayGetsNothingFromTheNodesWhileThatIsDead() {
        sender.publish(300);
        Machine host = rig.fabric.addMachine();
        Subscriber.Options only = new Subscriber.Options(Via.UDP, List.of(host.address(RELAY_PORT)), true);
        rig.subscribe(rig.outside.start("subscriber"), From.START, only, this);
        rig.world.runFor(3 * SECOND);
        assertThat(delivered).isEmpty();

        startRelay(host);
        rig.await("it has what the relay has, and what is too old for that", () -> delivered.size() == 300);

        relayPrograms.getFirst().kill();
        // A source that is not in use is asked twice a second.
        rig.world.runFor(SECOND);
        sender.publish(10);
        rig.world.runFor(3 * SECOND);
        assertThat(delivered).hasSize(300);
    }

    @ParameterizedTest(name = "{0} ms away")
    @ValueSource(ints = {150, 280, 290, 400})
    void distantSubscriberThatNeedsItsRelayKeepsItsReplayFromANode(int roundTripMs) {
        sender.publish(600);
        Machine host = rig.fabric.addMachine();
        rig.await("the relay is current", startRelay(host)::isCurrent);
        Machine far = rig.fabric.addMachine();
        rig.moveAway(far, roundTripMs * MS);
        List<Long> feeds = List.of(host.address(RELAY_PORT));
        int[] withoutNeed = {0};
        rig.subscribe(far.start("other"), From.START, new Subscriber.Options(Via.UDP, feeds), _ -> withoutNeed[0]++);

        rig.subscribe(far.start("subscriber"), From.START, new Subscriber.Options(Via.UDP, feeds, true), this);

        assertThat(rig.world.runUntil(() -> withoutNeed[0] == 600, 60 * SECOND)).isTrue();
        rig.world.runFor(2 * SECOND);
        assertThat(delivered.size()).isEqualTo(600);
    }

    @Test
    void liveStartAtAFollowerThatWakesIsNotInThePast() {
        rig.programs[follower].pause();
        rig.world.runFor(200 * MS);
        sender.publish(60);
        rig.world.runFor(2 * SECOND);
        Subscriber subscriber = subscribe(followerHost, From.LIVE, Via.SHM, rig.cluster.feedAddress(follower));
        // It reads the heartbeats that have waited, and is slow to get anything newer.
        Machine leader = rig.hosts.get(rig.leader());
        rig.fabric.cut(leader, followerHost);
        rig.world.after(100 * MS, () -> rig.fabric.mend(leader, followerHost));

        rig.programs[follower].resume();

        requireStartsAtTheEnd(subscriber);
    }

    @Test
    void liveStartAtAFollowerThatHasJustBeenCutOffIsNotInThePast() {
        rig.world.runFor(SECOND);
        Machine leader = rig.hosts.get(rig.leader());
        rig.fabric.cut(leader, followerHost);
        rig.world.after(50 * MS, () -> rig.fabric.mend(leader, followerHost));
        sender.publish(3);

        requireStartsAtTheEnd(subscribe(followerHost, From.LIVE, Via.SHM, rig.cluster.feedAddress(follower)));
    }

    @Test
    void liveStartOverUdpAtAFollowerThatHasJustBeenCutOffIsNotInThePast() {
        rig.world.runFor(SECOND);
        Machine leader = rig.hosts.get(rig.leader());
        rig.fabric.cut(leader, followerHost);
        rig.world.after(50 * MS, () -> rig.fabric.mend(leader, followerHost));
        sender.publish(3);

        requireStartsAtTheEnd(subscribe(rig.outside, From.LIVE, Via.UDP, rig.cluster.feedAddress(follower)));
    }

    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void liveStartBehindARelayThatHasJustBeenCutOffIsNotInThePast(Via via) {
        Machine parent = rig.fabric.addMachine();
        Machine child = rig.fabric.addMachine();
        rig.await("the parent is current", startRelay(parent)::isCurrent);
        startRelay(child, parent.address(RELAY_PORT));
        rig.world.runFor(2 * SECOND);
        rig.hosts.forEach(node -> rig.fabric.cut(node, parent));
        rig.world.after(60 * MS, () -> rig.hosts.forEach(node -> rig.fabric.mend(node, parent)));
        sender.publish(3);

        requireStartsAtTheEnd(subscribe(child, From.LIVE, via, child.address(RELAY_PORT)));
    }

    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void liveStartAtALeaderThatHasJustBeenDeposedIsNotInThePast(Via via) {
        rig.world.runFor(SECOND);
        int old = rig.leader();
        Machine host = rig.hosts.get(old);
        rig.hosts.forEach(other -> rig.fabric.cut(other, host));
        rig.hosts.forEach(other -> rig.fabric.cut(host, other));
        sender.publish(3);
        assertThat(rig.nodes[old].state().role()).isEqualTo(NodeState.Role.LEADER);
        rig.world.after(300 * MS, () -> {
            rig.hosts.forEach(other -> rig.fabric.mend(other, host));
            rig.hosts.forEach(other -> rig.fabric.mend(host, other));
        });

        requireStartsAtTheEnd(subscribe(host, From.LIVE, via, rig.cluster.feedAddress(old)));
    }

    @Test
    void deposedLeaderThatWakesWhileCutOffIsNotCurrent() {
        int old = rig.leader();
        Machine host = rig.hosts.get(old);
        rig.programs[old].pause();
        rig.hosts.forEach(other -> rig.fabric.cut(other, host));
        rig.world.runFor(2 * SECOND);
        Host local = host.start("onlooker").host();
        TermBuffers terms = TermBuffers.attach(local.memory()
                .open(Cluster.streamName(rig.cluster.feedAddress(old)), false)
                .buffer());

        rig.programs[old].resume();

        assertThat(rig.world.runUntil(() -> terms.isCurrent(local.clock().nanoTime()), SECOND))
                .isFalse();
    }

    @Test
    void relayThatHearsOfBytesButGetsNoneIsNotCurrent() {
        Machine host = rig.fabric.addMachine();
        Relay relay = startRelay(host);
        rig.await("it is current", relay::isCurrent);
        rig.hosts.forEach(node -> dropLargeDatagrams(node, host));

        sender.publish(3);
        rig.world.runFor(500 * MS);

        assertThat(rig.world.runUntil(relay::isCurrent, 5 * SECOND)).isFalse();
    }

    @Test
    void relayBehindANarrowPathGetsEveryByteAndIsCurrent() {
        Machine host = rig.fabric.addMachine();
        Relay relay = startRelay(host);
        rig.await("it is current", relay::isCurrent);
        rig.hosts.forEach(node -> dropDatagramsFrom(600, node, host));

        long last = Collections.max(sender.publish(3).positions.values());
        rig.world.runFor(500 * MS);

        assertThat(rig.world.runUntil(relay::isCurrent, 5 * SECOND)).isTrue();
        assertThat(relay.commit()).isGreaterThan(last);
    }

    @Test
    void readerOnTheHostOfARelayThatGetsNothingReadsElsewhere() {
        Machine host = rig.fabric.addMachine();
        rig.await("the relay is current", startRelay(host)::isCurrent);
        Subscriber subscriber = subscribe(host, From.LIVE, Via.AUTO, host.address(RELAY_PORT));
        rig.await("it reads shared memory", () -> subscriber.isLocated() && subscriber.via() == Via.SHM);
        Program relay = relayPrograms.getFirst();
        rig.hosts.forEach(node -> rig.fabric.cut(node, host));
        rig.tap(datagram -> {
            if (isOn(host, datagram.to())
                    && !isOn(host, datagram.from())
                    && (datagram.bytes().length < 600 || !relay.listensOn(datagram.to()))) {
                rig.fabric.deliver(datagram, 50_000);
            }
        });

        sender.publish(3);

        rig.await("it gets them", () -> delivered.size() == 3);
    }

    @ParameterizedTest(name = "the new stream has {0} messages")
    @ValueSource(ints = {3, 40})
    void relayThatOutlivesItsClusterServesTheStreamOfTheOneThatIsFormattedInItsPlace(int count) {
        Machine host = rig.fabric.addMachine();
        Relay relay = startRelay(host);
        long last = sender.publish(10).positions.get(10L);
        rig.await("the relay has the old stream", () -> relay.commit() > last);
        sender.program.kill();
        for (int id = 0; id < Rig.NODES; id++) {
            rig.hosts.get(id).losePower();
            rig.drives.get(id).replace(new Folder(rig.world));
            rig.fabric.cut(rig.hosts.get(id), host);
        }
        rig.found();
        new Sender(rig, rig.outside, 2).awaitOpen();
        Sender successor = new Sender(rig, rig.outside, 1).awaitOpen().publish(count);
        rig.hosts.forEach(node -> rig.fabric.mend(node, host));
        rig.world.runFor(3 * SECOND);

        subscribe(rig.outside, From.START, Via.UDP, host.address(RELAY_PORT));
        rig.world.runFor(SECOND);
        successor.publish(1);
        rig.world.runFor(SECOND);

        assertThat(delivered).containsExactlyElementsOf(successor.positions.values());
        assertThat(relay.isCurrent()).isTrue();
        assertThat(relay.commit()).isEqualTo(rig.nodes[rig.leader()].state().commit());
    }

    @Test
    void relayThatReachesOnlyItsParentGoesOnWhenThatIsRestartedFurtherOn() {
        Machine parent = rig.fabric.addMachine();
        Machine host = rig.fabric.addMachine();
        rig.hosts.forEach(node -> rig.fabric.cut(host, node));
        startRelay(parent);
        Relay leaf = startRelay(host, parent.address(RELAY_PORT));
        rig.await("the leaf is current", leaf::isCurrent);

        long last = restartTheFirstRelayFurtherOn(parent);

        rig.await("the leaf has the end", () -> leaf.isCurrent() && leaf.commit() > last);
    }

    @Test
    void subscriberThatReachesOnlyItsRelayIsToldWhenThatHasLeftItBehind() {
        Machine relay = rig.fabric.addMachine();
        Machine host = rig.fabric.addMachine();
        rig.hosts.forEach(node -> rig.fabric.cut(host, node));
        rig.await("the relay is current", startRelay(relay)::isCurrent);
        rig.await("it has found its place", subscribe(host, From.LIVE, Via.UDP, relay.address(RELAY_PORT))::isLocated);

        restartTheFirstRelayFurtherOn(relay);

        rig.await("it is told", () -> deliveredBeforeNotice == 0);
        rig.hosts.forEach(node -> rig.fabric.mend(host, node));
        rig.await("it has missed nothing", () -> delivered.size() == 50);
    }

    /** Returns the position of the last message. */
    private long restartTheFirstRelayFurtherOn(Machine host) {
        relayPrograms.getFirst().kill();
        long last = sender.publish(50).positions.get(50L);
        startRelay(host);
        return last;
    }

    @Test
    void lastOfALongChainOfRelaysIsCurrent() {
        Machine parent = rig.fabric.addMachine();
        Relay last = startRelay(parent);
        for (int hop = 2; hop <= 8; hop++) {
            Machine host = rig.fabric.addMachine();
            last = startRelay(host, parent.address(RELAY_PORT));
            parent = host;
            // Each asks just before its parent has heard again.
            rig.world.runFor(SECOND - 2 * MS);
        }
        Relay deepest = last;

        assertThat(rig.world.runUntil(() -> !deepest.isCurrent(), 10 * SECOND)).isFalse();
        assertThat(Arrays.stream(rig.nodes)
                        .mapToLong(node -> node.counters().get(Counter.SUBSCRIBERS))
                        .sum())
                .isEqualTo(1);
        Subscriber subscriber = subscribe(parent, From.LIVE, Via.SHM, parent.address(RELAY_PORT));
        assertThat(rig.world.runUntil(subscriber::isLocated, 500 * MS)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void relaysThatNameEachOtherInARingKeepTheStreamMoving(int count) {
        List<Machine> hosts = new ArrayList<>();
        while (hosts.size() < count) {
            hosts.add(rig.fabric.addMachine());
        }
        List<Relay> relays = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            relays.add(startRelay(hosts.get(i), hosts.get((i + 1) % count).address(RELAY_PORT)));
        }
        rig.world.runFor(5 * SECOND);

        for (int i = 0; i < 30; i++) {
            long position = sender.publish(1).positions.get(i + 1L);
            rig.world.runFor(100 * MS);
            assertThat(relays).allMatch(relay -> relay.commit() > position && relay.isCurrent());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void subscriberOfAFollowerThatWasAwayIsToldBeforeItsFirstStaleMessage(boolean restarts) {
        Subscriber subscriber = subscribe(rig.outside, From.LIVE, Via.UDP, rig.cluster.feedAddress(follower));
        rig.await("it has found its place", subscriber::isLocated);
        if (restarts) {
            rig.programs[follower].kill();
        } else {
            rig.hosts.forEach(other -> rig.fabric.cut(other, followerHost));
        }
        sender.publish(5);
        rig.world.runFor(3 * SECOND);

        if (restarts) {
            rig.start(follower);
        } else {
            rig.hosts.forEach(other -> rig.fabric.mend(other, followerHost));
        }

        rig.await("it has them all", () -> delivered.size() == 5);
        assertThat(deliveredBeforeNotice).isZero();
    }

    @Test
    void readerOfSharedMemoryLeavesANodeThatTrailsEverFurther() {
        Subscriber subscriber = subscribe(followerHost, From.LIVE, Via.AUTO);
        rig.await("it reads shared memory", () -> subscriber.isLocated() && subscriber.via() == Via.SHM);
        rig.drives.get(follower).limitTo(400 << 10);

        for (int i = 0; i < 400; i++) {
            sender.publish(10);
            rig.world.runFor(10 * MS);
        }

        assertThat(delivered.size()).isGreaterThan(sender.positions.size() - 100);
    }

    @Test
    void sharedMemoryWhoseLeaseIsByAnotherClockIsNotUsed() {
        long feed = rig.cluster.feedAddress(follower);
        Host host = rig.outside.start("dead writer").host();
        Memory.Region region =
                host.memory().create(Cluster.streamName(feed), TermBuffers.regionBytes(Rig.SEGMENT_BYTES, 4));
        TermBuffers.create(region.buffer(), Rig.SEGMENT_BYTES)
                .markCurrentUntil(host.clock().nanoTime() + 3600 * SECOND);
        rig.await("it has found its place", subscribe(rig.outside, From.LIVE, Via.AUTO)::isLocated);

        sender.publish(1);

        rig.await("it gets the message", () -> delivered.size() == 1);
    }

    @Test
    void subscriberThatIsDrainedOnlyNowAndThenGetsWhatIsWaiting() {
        Host host = rig.outside.start("periodic job").host();
        Subscriber subscriber = new Subscriber(
                host,
                host.networks().get(),
                rig.cluster,
                rig.key(Grant.Role.SUBSCRIBE, 0),
                From.LIVE,
                new Subscriber.Options(Via.UDP, List.of()));
        rig.await("it has found its place", () -> subscriber.poll(this) == 0 && subscriber.isLocated());

        for (int round = 1; round <= 3; round++) {
            rig.world.runFor(11 * SECOND);
            sender.publish(1);
            while (subscriber.poll(this) > 0) {
                rig.world.runFor(MS);
            }
            assertThat(delivered).hasSize(round);
        }
    }

    @ParameterizedTest(name = "every {0} ms")
    @ValueSource(ints = {3000, 4500})
    void subscriberThatIsDrainedEveryFewSecondsOutlivesItsSource(int periodMs) {
        Host host = rig.outside.start("periodic job").host();
        List<Long> feeds = List.of(rig.cluster.feedAddress(follower), rig.cluster.feedAddress(rig.leader()));
        Subscriber subscriber = new Subscriber(
                host,
                host.networks().get(),
                rig.cluster,
                rig.key(Grant.Role.SUBSCRIBE, 0),
                From.LIVE,
                new Subscriber.Options(Via.UDP, feeds));
        rig.await("it has found its place", () -> subscriber.poll(this) == 0 && subscriber.isLocated());

        for (int round = 1; round <= 20; round++) {
            if (round == 12) {
                rig.programs[follower].kill();
            }
            sender.publish(1);
            rig.world.runFor(periodMs * MS);
            while (subscriber.poll(this) > 0) {
                rig.world.runFor(MS);
            }
            assertThat(delivered).hasSize(round);
        }
    }

    @Test
    void subscriberThatIsShortOfDescriptorsSaysSoAndThenGoesOn() {
        Host host = followerHost.start("subscriber").host();
        Network network = host.networks().get();
        AtomicBoolean isShort = new AtomicBoolean();
        Network scarce = new ForwardingNetwork(network, address -> {
            if (isShort.get()) {
                throw new UncheckedIOException(new IOException("Too many open files"));
            }
            return network.open(address);
        });
        Subscriber subscriber = new Subscriber(
                host, scarce, rig.cluster, rig.key(Grant.Role.SUBSCRIBE, 0), From.LIVE, Subscriber.Options.DEFAULTS);
        rig.world.runFor(SECOND);
        rig.world.runUntil(() -> subscriber.poll(this) < 0, SECOND);
        isShort.set(true);
        rig.programs[follower].kill();
        rig.world.runFor(SECOND);

        assertThatThrownBy(() -> subscriber.poll(this))
                .isInstanceOf(KestrelException.class)
                .hasMessageContaining("Too many open files");

        isShort.set(false);
        sender.publish(1);
        rig.await("it gets the message", () -> subscriber.poll(this) == 0 && delivered.size() == 1);
    }

    @Test
    void pauseInTheMiddleOfAPollMakesNothingLookOlderThanItsQuestionWasSlow() {
        sender.publish(1);
        Host host = rig.outside.start("reader").host();
        Upstream upstream = new Upstream(
                host,
                host.networks().get(),
                rig.cluster.settings(),
                rig.key(Grant.Role.SUBSCRIBE, 0),
                List.of(rig.cluster.feedAddress(follower)),
                false);
        upstream.follow(
                new Ring(host.memory().allocate(8 << 10)), 0, host.clock().nanoTime());
        rig.await("it is in touch", () -> upstream.poll(8 << 10, host.clock().nanoTime()) == 0 && upstream.isCurrent());
        rig.world.runFor(100 * MS);

        // Its source is paused too, and answers its last question only just before it wakes.
        rig.programs[follower].pause();
        long pollBeganNs = host.clock().nanoTime();
        upstream.poll(8 << 10, pollBeganNs);
        rig.world.runFor(300 * MS);
        rig.programs[follower].resume();
        rig.world.runFor(10 * MS);
        long publishedNs = host.clock().nanoTime();
        long position = sender.publish(1).positions.get(2L);
        rig.world.runFor(10 * MS);
        for (int i = 0; i < 10; i++) {
            upstream.poll(8 << 10, pollBeganNs);
        }

        assertThat(upstream.received()).isGreaterThan(position);
        assertThat(upstream.commitTimes().newestNs()).isBetween(publishedNs - 301 * MS, publishedNs);
    }

    @Test
    void replayIsNotHeldUpByASourceWhosePathLosesOnlyFullDatagrams() {
        sender.publish(600);
        rig.fabric.narrow(followerHost, rig.outside, 1400);

        subscribe(
                rig.outside,
                From.START,
                Via.UDP,
                rig.cluster.feedAddress(follower),
                rig.cluster.feedAddress(rig.leader()));

        rig.world.runFor(4 * SECOND);
        assertThat(delivered).hasSize(600);
    }

    /** Nothing gets through the narrower path. The wider one supplies nothing until the source has found its size. */
    @ParameterizedTest
    @ValueSource(ints = {400, 600})
    void replayIsNotHeldUpByASourceThatAnswersButSuppliesNothing(int droppedFromBytes) {
        sender.publish(300);
        dropDatagramsFrom(droppedFromBytes, followerHost, rig.outside);

        subscribe(
                rig.outside,
                From.START,
                Via.UDP,
                rig.cluster.feedAddress(follower),
                rig.cluster.feedAddress(rig.leader()));

        rig.await("it has them all", () -> delivered.size() == 300);
    }

    @Test
    void searchLeavesASourceWhoseDiskHangs() {
        sender.publish(300);
        rig.programs[follower].tasks().stream()
                .filter(task -> task.name().startsWith("disk-reader"))
                .forEach(task -> task.hold(3600 * SECOND));

        subscribe(
                rig.outside,
                From.number(1),
                Via.UDP,
                rig.cluster.feedAddress(follower),
                rig.cluster.feedAddress(rig.leader()));

        rig.await("it has them all", () -> delivered.size() == 300);
    }

    @Test
    void catchUpLeavesAFollowerWhoseDiskHangs() {
        int away = (follower + 1) % Rig.NODES;
        rig.programs[away].kill();
        sender.publish(300);
        rig.programs[follower].tasks().stream()
                .filter(task -> task.name().startsWith("disk-reader"))
                .forEach(task -> task.hold(3600 * SECOND));

        rig.start(away);

        rig.await("it has caught up", () -> rig.nodes[away].state().commit() > sender.positions.get(300L));
    }

    @Test
    void catchUpLeavesAFollowerWhoseDiskIsSlowerThanTheStream() {
        int away = (follower + 1) % Rig.NODES;
        rig.programs[away].kill();
        sender.publish(3000);
        rig.drives.get(follower).slowReadsBy(200 * MS);
        for (int i = 0; i < 20_000; i++) {
            rig.world.after(MS * i, sender::offer);
        }

        rig.start(away);

        assertThat(rig.world.runUntil(
                        () -> rig.nodes[away].state().commit()
                                > rig.nodes[rig.leader()].state().commit() - 50_000,
                        15 * SECOND))
                .isTrue();
    }

    @Test
    void catchUpGoesBackToAFollowerThatWasSlowOnlyForAWhile() {
        int away = (follower + 1) % Rig.NODES;
        rig.programs[away].kill();
        sender.publish(3000);
        rig.drives.get(follower).slowReadsBy(300 * MS);
        rig.drives.get(rig.leader()).slowReadsBy(200 * MS);
        rig.world.after(7 * SECOND, () -> rig.drives.get(follower).slowReadsBy(0));
        for (int i = 0; i < 40_000; i++) {
            rig.world.after(MS * i, sender::offer);
        }

        rig.start(away);

        assertThat(rig.world.runUntil(
                        () -> rig.nodes[away].state().commit()
                                > rig.nodes[rig.leader()].state().commit() - 50_000,
                        35 * SECOND))
                .isTrue();
    }

    @KnownIssue("hang-45")
    @Test
    void catchUpEndsThoughItsOwnDiskIsSlowerThanTheStream() {
        int away = (follower + 1) % Rig.NODES;
        rig.programs[away].kill();
        sender.publish(3000);
        for (int i = 0; i < 20_000; i++) {
            rig.world.after(MS * i, sender::offer);
        }
        long start = rig.nodes[rig.leader()].state().commit();
        rig.world.runFor(SECOND);
        rig.drives.get(away).limitTo((rig.nodes[rig.leader()].state().commit() - start) * 9 / 10);

        rig.start(away);

        assertThat(rig.world.runUntil(
                        () -> rig.nodes[away].state().commit()
                                > rig.nodes[rig.leader()].state().commit() - 50_000,
                        15 * SECOND))
                .isTrue();
    }

    @Test
    void liveStartDoesNotWaitForAFollowerWhoseReportsAreLost() {
        rig.world.runFor(SECOND);
        rig.fabric.cut(followerHost, rig.hosts.get(rig.leader()));

        Subscriber subscriber = subscribe(
                followerHost,
                From.LIVE,
                Via.AUTO,
                rig.cluster.feedAddress(follower),
                rig.cluster.feedAddress((follower + 1) % Rig.NODES));

        assertThat(rig.world.runUntil(subscriber::isLocated, 400 * MS)).isTrue();
    }

    @Test
    void startPastTheEndIsRefusedThoughTheSourceTrailsAMovingStream() {
        Machine far = rig.fabric.addMachine();
        rig.hosts.forEach(node -> {
            rig.fabric.cut(node, far);
            rig.tap(datagram -> {
                if (isOn(node, datagram.from()) && isOn(far, datagram.to())) {
                    rig.fabric.deliver(datagram, 40 * MS);
                }
            });
        });
        rig.await("the relay is current", startRelay(far)::isCurrent);
        Program program = rig.outside.start("subscriber");
        program.mayDieOf(failure ->
                failure instanceof KestrelException && failure.getMessage().contains("past the end"));
        for (int i = 0; i < 600; i++) {
            rig.world.after(5 * MS * i, sender::offer);
        }
        rig.world.runFor(200 * MS);

        rig.subscribe(
                program,
                From.position(1L << 40),
                new Subscriber.Options(Via.UDP, List.of(far.address(RELAY_PORT))),
                this);

        assertThat(rig.world.runUntil(() -> !program.isAlive(), 2 * SECOND)).isTrue();
    }

    @Override
    public void onMessage(Message message) {
        delivered.add(message.position());
    }

    @Override
    public void onFellBehind(long position) {
        deliveredBeforeNotice = deliveredBeforeNotice < 0 ? delivered.size() : deliveredBeforeNotice;
    }

    private void requireStartsAtTheEnd(Subscriber subscriber) {
        rig.await("it has found its place", subscriber::isLocated);
        rig.world.runFor(SECOND);
        assertThat(delivered).isEmpty();
    }

    private Subscriber subscribe(Machine host, From from, Via via, Long... feeds) {
        return rig.subscribe(host.start("subscriber"), from, new Subscriber.Options(via, List.of(feeds)), this);
    }

    private Relay startRelay(Machine host, Long... upstreams) {
        Program program = host.start("relay");
        Relay relay = new Relay(
                program.host(),
                rig.cluster,
                rig.key(Grant.Role.RELAY, 0),
                host.address(RELAY_PORT),
                List.of(upstreams));
        relay.workers().forEach(program::run);
        relayPrograms.add(program);
        return relay;
    }

    private void dropLargeDatagrams(Machine from, Machine to) {
        // Too narrow even for a sender that has fallen back to the least MTU.
        dropDatagramsFrom(400, from, to);
    }

    private void dropDatagramsFrom(int bytes, Machine from, Machine to) {
        rig.fabric.cut(from, to);
        rig.tap(datagram -> {
            if (isOn(from, datagram.from()) && isOn(to, datagram.to()) && datagram.bytes().length < bytes) {
                rig.fabric.deliver(datagram, 50_000);
            }
        });
    }

    private static boolean isOn(Machine host, long address) {
        return Address.ip(address) == Address.ip(host.address(0));
    }
}
