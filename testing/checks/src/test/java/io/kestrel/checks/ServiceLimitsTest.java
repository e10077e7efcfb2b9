package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Message;
import io.kestrel.client.PlainClient;
import io.kestrel.server.replica.StartMode;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceCopy;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Secret;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.RejectEncoder;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.agrona.LangUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a copy of a service must pause, or stop and say why. */
class ServiceLimitsTest {
    private static final int SERVICE = 900;

    @TempDir
    Path folder;

    private Rig rig;
    private final List<String> alerts = new ArrayList<>();
    private final List<Throwable> deaths = new ArrayList<>();

    private record Copy(Program program, ServiceCopy copy) {}

    /** Answers each message, and may then throw. */
    static final class Answering implements Service {
        int answerBytes = 1;
        long poisonSeq;
        Exception poison;
        int handled;
        Runnable onHandled = () -> {};

        @Override
        public void onMessage(Message message, Context context) {
            handled++;
            onHandled.run();
            context.emit(message.client(), new byte[answerBytes]);
            if (message.seq() == poisonSeq) {
                LangUtil.rethrowUnchecked(poison);
            }
        }

        @Override
        public void save(DataOutputStream out) {}

        @Override
        public void load(DataInputStream in, int version) {}
    }

    /** Sets a timer for 12 s after each message, and has no outputs. */
    private static final class Timed implements Service {
        int fired;

        @Override
        public void onMessage(Message message, Context context) {
            context.schedule(0, context.timeNs() + 12 * SECOND);
        }

        @Override
        public void onTimer(long id, Context context) {
            fired++;
        }

        @Override
        public void save(DataOutputStream out) {}

        @Override
        public void load(DataInputStream in, int version) {}
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyWithABacklogTakesNoInputWhileFourMebibytesOfOutputsWait(boolean sharesMemory) {
        rig = new Rig(Rig.realisticSettings(Map.of()));
        new Sender(rig, rig.outside, 1).awaitOpen().publish(1000);
        Answering service = new Answering();
        service.answerBytes = 16 << 10;

        ServiceCopy copy = start(sharesMemory ? rig.hosts.getFirst() : rig.outside, service, 0).copy;
        rig.world.runFor(SECOND);
        assertThat(service.handled).isEqualTo((4 << 20) / service.answerBytes);

        copy.promote();
        rig.await("every output is in", () -> copy.matchedOutputs() == 1000);
        assertThat(service.handled).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inputsBeforeOneOnWhichAHandlerThrowsHaveTheirOutputsAndThatOneHasNone(boolean isChecked) {
        rig = new Rig();
        new Sender(rig, rig.outside, 1).awaitOpen().publish(20);

        for (int starts = 1; starts <= 2; starts++) {
            Answering service = new Answering();
            service.poisonSeq = 15;
            service.poison = isChecked ? new IOException("poison") : new IllegalStateException("poison");
            start(rig.outside, service, 0).copy.promote();
            rig.world.runFor(SECOND);

            assertThat(deaths)
                    .hasSize(starts)
                    .allMatch(death -> death.getMessage().equals("poison"));
            assertThat(Sender.twin(rig, SERVICE).awaitOpen().publisher.lastSequenced())
                    .isEqualTo(14);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "0, false"})
    void copyThatCannotReadItsEarlierOutputsStopsAndSaysSo(int readableOutputs, boolean publishes) {
        rig = new Rig();
        Copy first = start(rig.outside, new Answering(), 0);
        first.copy.promote();
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen().publish(10);
        rig.world.runFor(SECOND);
        long later = first.copy.position();
        gateway.publish(readableOutputs);
        rig.world.runFor(SECOND);
        first.program.kill();

        ServiceCopy copy = start(rig.outside, new Answering(), later).copy;
        if (publishes) {
            copy.promote();
        }
        rig.world.runFor(SECOND);

        assertThat(deaths).singleElement().asString().contains("outputs 1 to 10, which have expired");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void copyThatHasNothingToPublishStopsAtAnAcceptedLoss(boolean opensBeforeTheLoss) {
        Disaster disaster = new Disaster(1, 3, false);
        disaster.writer(1).publish(5);
        Key key = disaster.key(Grant.Role.PUBLISH_SUBSCRIBE, SERVICE);
        ServiceCopy copy = start(disaster.outside, disaster.cluster, key, new Answering(), 0).copy;
        if (opensBeforeTheLoss) {
            copy.promote();
        }
        disaster.world.runFor(5 * SECOND);

        disaster.sites.forEach(Disaster.Site::kill);
        copy.promote();
        for (Disaster.Site site : disaster.sites.subList(1, 3)) {
            site.wipe();
            site.start();
        }
        disaster.sites.getFirst().start(disaster.cluster, StartMode.ACCEPT_LOSS);
        disaster.awaitHealthy();
        disaster.world.runFor(5 * SECOND);

        assertThat(deaths)
                .singleElement()
                .asString()
                .contains("cannot publish: the cluster has lost", "under a new client ID");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "false, false"})
    void copyWhoseKeyIsRetiredSaysSoThoughItHasNothingToPublish(boolean sharesMemory, boolean publishes) {
        rig = new Rig();
        Key switched = switchNodesKey();
        ServiceCopy copy = start(sharesMemory ? rig.hosts.getFirst() : rig.outside, new Answering(), 0).copy;
        if (publishes) {
            copy.promote();
        }
        rig.world.runFor(SECOND);

        rig.handOut(switched.with(new Roots(switched.root())));
        rig.world.runFor(20 * SECOND);

        assertThat(alerts).singleElement().asString().contains("does not accept this key");
        assertThat(deaths).isEmpty();
    }

    @Test
    void copyGoesOnAfterEveryNodesAnswersWereReplacedWithForgedRejections() {
        rig = new Rig();
        Machine far = rig.fabric.addMachine();
        ServiceCopy copy = start(far, new Answering(), 0).copy;
        copy.promote();
        rig.world.runFor(SECOND);

        rig.hosts.forEach(node -> rig.fabric.cut(node, far));
        rejectEveryHelloUntil(rig.world.nowNs() + 20 * SECOND);
        rig.world.runFor(20 * SECOND);
        rig.hosts.forEach(node -> rig.fabric.mend(node, far));
        new Sender(rig, rig.outside, 1).awaitOpen().publish(1);

        assertThat(deaths).isEmpty();
        assertThat(alerts).anyMatch(alert -> alert.contains("not accept"));
        rig.await("its output is in", () -> copy.matchedOutputs() == 1);
    }

    @Test
    void rejectionsByNodesThatHaveSinceFallenSilentStopNoCopy() {
        rig = new Rig();
        Key switched = switchNodesKey();
        Machine far = rig.fabric.addMachine();
        start(far, new Answering(), 0).copy.promote();
        rig.handOut(switched.with(new Roots(switched.root())));
        rig.world.runFor(3 * SECOND);

        rig.hosts.forEach(node -> rig.fabric.cut(node, far));
        rig.world.runFor(30 * SECOND);

        assertThat(deaths).isEmpty();
    }

    @Test
    void copyThatIsHeldUpWhileAnOutputIsOnItsWayDoesNotBlameTheCluster() {
        rig = new Rig();
        Answering service = new Answering();
        Copy slow = start(rig.fabric.addMachine(), service, 0);
        new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        rig.await("it has an output", () -> service.handled == 1);
        slow.copy.promote();
        rig.await("that is in", () -> slow.copy.matchedOutputs() == 1);
        service.onHandled = slow.program::pause;
        new Sender(rig, rig.outside, 2).awaitOpen().publish(1);

        rig.world.runFor(11 * SECOND);
        slow.program.resume();
        rig.await("the next is in", () -> slow.copy.matchedOutputs() == 2);

        assertThat(alerts).isEmpty();
    }

    @Test
    void copyThatReadsButCannotPublishAlertsOnce() {
        rig = new Rig();
        Machine far = rig.fabric.addMachine();
        start(far, new Answering(), 0).copy.promote();
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        rig.world.runFor(12 * SECOND);
        assertThat(alerts).isEmpty();

        for (int id = 0; id < Rig.NODES; id++) {
            rig.fabric.setBlocked(far, rig.cluster.laneAddress(id, 0), true);
        }
        gateway.publish(1);
        rig.world.runFor(25 * SECOND);

        assertThat(alerts).singleElement().asString().contains("cannot publish");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatCannotAskTheLeaderForTheTimeAlertsOnceItsTimerIsOverdue(boolean isCutFromTheNextLeader) {
        rig = new Rig();
        Machine far = rig.fabric.addMachine();
        Timed service = new Timed();
        start(far, service, 0).copy.promote();
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        rig.world.runFor(25 * SECOND);
        assertThat(service.fired).isOne();

        int unreachable = (rig.leader() + (isCutFromTheNextLeader ? 1 : 0)) % Rig.NODES;
        rig.fabric.setBlocked(far, rig.cluster.laneAddress(unreachable, 0), true);
        rig.handLeadTo(unreachable);
        gateway.publish(1);
        rig.world.runFor(20 * SECOND);
        assertThat(alerts).isEmpty();
        rig.world.runFor(5 * SECOND);

        assertThat(service.fired).isOne();
        assertThat(alerts).singleElement().asString().contains("timer is overdue");
    }

    private void rejectEveryHelloUntil(long endNs) {
        Forger forger = new Forger(rig);
        Secret strangers = Secret.random(rig.world.random());
        HelloDecoder hello = new HelloDecoder();
        forger.onEach(hello, datagram -> {
            if (rig.world.nowNs() < endNs) {
                forger.wire.begin(new RejectEncoder()).session(hello.session()).reason(Rejection.BAD_KEY.ordinal());
                forger.send(datagram.to(), datagram.from(), strangers);
            }
        });
    }

    @Test
    void copyWhoseClientIdFindsNoRoomInTheTableStopsAndSaysSo() {
        rig = new Rig();
        Key wide = rig.key(Grant.Role.PUBLISH_SUBSCRIBE, 0, Integer.MAX_VALUE);
        PlainClient greedy = new PlainClient(rig.outside.start("plain"), rig.cluster, wide, 5 * SECOND);
        IntStream.range(1, 400).forEach(greedy::gateway);
        rig.world.runFor(SECOND);

        start(rig.outside, rig.cluster, wide, new Answering(), 0).copy.promote();
        rig.world.runFor(SECOND);

        assertThat(deaths).singleElement().asString().contains("no room for another client ID");
    }

    @Test
    void copyThatWaitsWithASnapshotSleepsAndMissesNoInput() {
        rig = new Rig();
        Answering service = new Answering();
        Copy saver = start(rig.outside, service, 0);
        saver.copy.snapshotEvery(Duration.ofSeconds(1));
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen();
        int idleCycles = cyclesInASecond(saver);

        gateway.publish(1);
        rig.world.runFor(3 * SECOND);
        gateway.publish(9);

        assertThat(cyclesInASecond(saver)).isLessThanOrEqualTo(idleCycles);
        assertThat(service.handled).isEqualTo(1);
        start(rig.outside, new Answering(), 0).copy.promote();
        rig.await("it has every input", () -> saver.copy.matchedOutputs() == 10);
    }

    private int cyclesInASecond(Copy copy) {
        AtomicInteger cycles = new AtomicInteger();
        copy.program.tasks().forEach(task -> task.afterEachCycle(cycles::incrementAndGet));
        rig.world.runFor(SECOND);
        return cycles.get();
    }

    private Key switchNodesKey() {
        Key switched = rig.nodeKey.with(new Roots(Secret.random(rig.world.random()), null, rig.nodeKey.root()));
        rig.handOut(switched);
        return switched;
    }

    private Copy start(Machine machine, Service service, long firstPosition) {
        return start(machine, rig.cluster, rig.key(Grant.Role.PUBLISH_SUBSCRIBE, SERVICE), service, firstPosition);
    }

    private Copy start(Machine machine, Cluster cluster, Key key, Service service, long firstPosition) {
        Program program = machine.start("service");
        ServiceCopy.Access access = new ServiceCopy.Access(program.host(), cluster, key);
        ServiceCopy copy = new ServiceCopy(
                new ServiceCopy.Setup(access, access, SERVICE, firstPosition, folder), service, alerts::add);
        program.mayDieOf(deaths::add);
        program.run(copy);
        return new Copy(program, copy);
    }
}
