package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Cluster;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.outputs.OutputBookmark;
import io.kestrel.outputs.OutputMismatchException;
import io.kestrel.outputs.OutputReader;
import io.kestrel.outputs.OutputView;
import io.kestrel.outputs.OutputsLostException;
import io.kestrel.server.replica.StartMode;
import io.kestrel.service.Context;
import io.kestrel.service.DivergenceException;
import io.kestrel.service.Output;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceCopy;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Weather;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway beside a copy of a service, on a simulated cluster. What it took is held against what a plain subscriber finds in the log. */
class EarlyOutputTest {
    private static final int SERVICE = 900;
    private static final int PUBLIC = 1000;

    @TempDir
    static Path folders;

    private final Path folder = folders.resolve(UUID.randomUUID().toString());
    private final List<String> logged = new ArrayList<>();
    private final List<String> taken = new ArrayList<>();
    private final List<Long> confirmed = new ArrayList<>();
    private final List<Long> overdue = new ArrayList<>();
    private final List<Throwable> copyDeaths = new ArrayList<>();
    private final List<Throwable> gatewayDeaths = new ArrayList<>();

    private Rig rig;
    private Cluster cluster;
    private Key key;
    private int early;
    /** What the gateway keeps across its restarts. */
    private String saved;

    /** Numbers its inputs, and answers each twice. */
    private static class Counting implements Service {
        long count;
        int padding;

        @Override
        public void onMessage(Message message, Context context) {
            count++;
            context.emit(message.client(), ("a" + count + " ".repeat(padding)).getBytes(StandardCharsets.UTF_8));
            context.emit(PUBLIC, ("b" + count).getBytes(StandardCharsets.UTF_8));
        }

        @Override
        public void save(DataOutputStream out) throws IOException {
            out.writeLong(count);
        }

        @Override
        public void load(DataInputStream in, int version) throws IOException {
            count = in.readLong();
        }
    }

    /** Goes wrong at the sixth input, whose outputs are 11 and 12. */
    private static final class Miscounting extends Counting {
        @Override
        public void onMessage(Message message, Context context) {
            count += count == 5 ? 1 : 0;
            super.onMessage(message, context);
        }
    }

    private final class Gateway implements OutputReader.Handler, Worker {
        final Machine machine;
        final Program program;
        final OutputReader reader;
        boolean isBusy;

        Gateway(Machine machine) {
            this.machine = machine;
            this.program = machine.start("gateway");
            this.reader = saved == null
                    ? new OutputReader(setup(program), From.START)
                    : new OutputReader(setup(program), OutputBookmark.parse(saved));
            program.mayDieOf(gatewayDeaths::add);
            program.run(this);
        }

        /** The copy has a process of its own only so that it can be struck alone. */
        Copy startCopy(Service service, boolean isPromoted) {
            Copy beside = start(machine, service, isPromoted);
            beside.copy.handOutputsTo(reader);
            return beside;
        }

        @Override
        public void onOutput(OutputView output) {
            assertThat(output.number()).isEqualTo(taken.size() + 1);
            early += output.isEarly() ? 1 : 0;
            taken.add(line(
                    output.topic(),
                    new Output(output.bytes(), output.inputPosition(), output.isLast(), output.isLastOfTopic())));
            saved = reader.bookmark().orElseThrow().toString();
        }

        @Override
        public void onLogged(OutputView output) {
            confirmed.add(output.number());
        }

        @Override
        public void onOverdue(long number) {
            overdue.add(number);
        }

        @Override
        public String name() {
            return "gateway";
        }

        @Override
        public int doWork() {
            return isBusy ? 0 : reader.poll(this);
        }

        @Override
        public Network network() {
            return reader.network();
        }

        @Override
        public long patienceNs() {
            return reader.patienceNs();
        }
    }

    private record Copy(Program program, ServiceCopy copy) {}

    @Test
    @OnManySeeds
    void gatewayTakesEachOutputOnceAndInOrderWhileItItsCopyAndTheNodesFail() {
        startCluster();
        RandomStream random = rig.world.stream("faults");
        Machine host = rig.world.chance(0.5) ? rig.outside : rig.world.oneOf(rig.hosts);
        start(rig.outside, new Counting(), false).copy.snapshotEvery(Duration.ofMillis(100));
        Copy other = start(rig.outside, new Counting(), true);
        Gateway gateway = new Gateway(host);
        Copy beside = gateway.startCopy(new Counting(), true);
        Sender orders = new Sender(rig, rig.outside, 1).awaitOpen();
        rig.fabric.setWeather(new Weather(0.02, 0.02, 0, 0.01, MS));
        for (int round = 0; round < 30; round++) {
            for (int i = 0; i < 10; i++) {
                rig.world.runFor(random.spread(1, 60 * MS));
                orders.offer();
            }
            // So that a fault often finds outputs that were taken and are not logged yet.
            rig.world.runFor(random.spread(MS / 10, MS));
            switch (random.nextInt(6)) {
                case 0, 1 -> {
                    gateway.program.kill();
                    beside.program.kill();
                    gateway = new Gateway(host);
                    beside = gateway.startCopy(new Counting(), true);
                }
                case 2 -> {
                    beside.program.kill();
                    beside = gateway.startCopy(new Counting(), true);
                }
                case 3 -> {
                    Program paused = random.nextBoolean() ? gateway.program : beside.program;
                    paused.pause();
                    rig.world.after(random.spread(MS, SECOND), paused::resume);
                }
                case 4 -> {
                    other.program.kill();
                    other = start(rig.outside, new Counting(), true);
                }
                default -> {
                    int victim = random.nextInt(Rig.NODES);
                    rig.programs[victim].kill();
                    rig.start(victim);
                }
            }
        }
        rig.fabric.setWeather(Weather.CALM);
        rig.world.runFor(5 * SECOND);

        assertThat(taken).hasSizeGreaterThan(300).isEqualTo(logged);
        assertThat(early).isBetween(1, taken.size() - 1);
        assertThat(confirmed).isSorted().doesNotHaveDuplicates();
        assertThat(gateway.reader.lastLogged()).isEqualTo(logged.size());
        assertThat(gatewayDeaths).isEmpty();
        assertThat(copyDeaths).isEmpty();
    }

    @Test
    void outputsThatCannotBeLoggedAreTakenAndThenReportedOverdueOnce() {
        startCluster();
        Gateway gateway = new Gateway(rig.fabric.addMachine());
        gateway.startCopy(new Counting(), true);
        Sender orders = publishFive();
        confirmed.clear();

        blockPublishing(gateway.machine, true);
        orders.publish(2);
        rig.world.runFor(900 * MS);
        assertThat(taken).hasSize(14);
        assertThat(logged).hasSize(10);
        assertThat(overdue).isEmpty();
        rig.world.runFor(2 * SECOND);
        assertThat(overdue).containsExactly(11L);
        assertThat(gateway.reader.isOverdue()).isTrue();

        blockPublishing(gateway.machine, false);
        rig.await("all are logged", () -> gateway.reader.lastLogged() == 14);
        assertThat(confirmed).containsExactly(11L, 12L, 13L, 14L);
        assertThat(gateway.reader.isOverdue()).isFalse();
        assertThat(taken).isEqualTo(logged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wrongEarlyOutputIsReportedOnceTheLogHasAnother(boolean restartsBefore) {
        startCluster();
        Gateway gateway = new Gateway(rig.fabric.addMachine());
        Copy faulty = gateway.startCopy(new Miscounting(), true);
        Sender orders = publishFive();
        blockPublishing(gateway.machine, true);
        orders.publish(2);
        rig.await("it has taken the wrong outputs", () -> taken.size() == 14);
        if (restartsBefore) {
            faulty.program.kill();
            gateway.program.kill();
            new Gateway(rig.outside);
        }

        start(rig.outside, new Counting(), true);
        rig.await("the gateway is told", () -> !gatewayDeaths.isEmpty());
        new Gateway(rig.outside);
        rig.await("a resume is told too", () -> gatewayDeaths.size() == 2);

        assertThat(taken).hasSize(14);
        assertThat(gatewayDeaths)
                .allSatisfy(death -> assertThat(death).isInstanceOfSatisfying(OutputMismatchException.class, e -> {
                    assertThat(e.firstNumber()).isBetween(10L, 11L);
                    assertThat(e.lastNumber()).isEqualTo(14);
                }));
    }

    @Test
    void resumeConfirmsEarlyOutputsThatAreLoggedOnlyAfterIt() {
        startCluster();
        Gateway first = new Gateway(rig.fabric.addMachine());
        Copy copy = first.startCopy(new Counting(), true);
        Sender orders = publishFive();
        blockPublishing(first.machine, true);
        orders.publish(2);
        rig.await("it has taken them", () -> taken.size() == 14);
        first.program.kill();
        copy.program.kill();

        Gateway second = new Gateway(rig.outside);
        rig.await("they are overdue", () -> overdue.equals(List.of(11L)));
        second.startCopy(new Counting(), true);
        orders.publish(1);
        rig.await("all are logged", () -> second.reader.lastLogged() == 16 && logged.size() == 16);

        assertThat(taken).isEqualTo(logged);
    }

    @Test
    void bookmarkThatIsCutShortAnywhereIsRefused() {
        startCluster();
        new Gateway(rig.outside).startCopy(new Counting(), true);
        publishFive();

        for (int length = 0; length < saved.length(); length++) {
            String cut = saved.substring(0, length);
            assertThatThrownBy(() -> OutputBookmark.parse(cut), cut).hasMessageContaining("give one whole");
        }
        assertThat(OutputBookmark.parse(saved + "\n")).hasToString(saved);
    }

    @Test
    void copyThatOnlyComparesHandsOverNothingUntilItIsPromoted() {
        startCluster();
        Copy old = start(rig.outside, new Counting(), true);
        Copy shadow = new Gateway(rig.outside).startCopy(new Counting(), false);
        Sender orders = publishFive();
        old.program.kill();
        orders.publish(5);
        rig.world.runFor(SECOND);
        assertThat(taken).hasSize(10);
        assertThat(early).isZero();

        shadow.copy.promote();
        rig.world.runFor(SECOND);
        assertThat(early).isPositive();
        assertThat(taken).hasSize(20).isEqualTo(logged);
    }

    @Test
    void copyThatDiffersFromThePastHandsOverNothing() {
        startCluster();
        Copy sound = start(rig.outside, new Counting(), true);
        Sender orders = publishFive().publish(5);
        rig.world.runFor(SECOND);
        sound.program.kill();
        orders.publish(5);

        start(rig.outside, new Miscounting(), true).copy.handOutputsTo(_ -> early++);
        rig.world.runFor(SECOND);

        assertThat(copyDeaths).singleElement().isInstanceOf(DivergenceException.class);
        assertThat(early).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liveReaderGivesEveryOutputThatFollowsItsCreationHoweverLateItIsPolled(boolean isOnANodesHost) {
        startCluster();
        start(rig.outside, new Counting(), true);
        Sender orders = publishFive();
        Program program = (isOnANodesHost ? rig.hosts.getFirst() : rig.outside).start("gateway");
        OutputReader reader = new OutputReader(setup(program), From.LIVE);
        orders.publish(300);
        rig.await("all are logged", () -> logged.size() == 610);
        rig.world.runFor(SECOND / 2);

        assertThat(numbersFrom(reader, program, 610)).isEqualTo(numbers(11, 610));
    }

    @Test
    void liveReaderThatStartsWhileItIsCutOffSkipsNothing() {
        startCluster();
        start(rig.outside, new Counting(), true);
        Sender orders = publishFive();
        rig.world.runFor(5 * SECOND);
        Machine machine = rig.fabric.addMachine();
        Program program = machine.start("gateway");
        OutputReader reader = new OutputReader(setup(program), From.LIVE);
        blockReading(machine, true);
        rig.world.after(SECOND, () -> IntStream.range(0, 5).forEach(_ -> orders.offer()));
        rig.world.after(3 * SECOND, () -> blockReading(machine, false));

        assertThat(numbersFrom(reader, program, 20)).isEqualTo(numbers(11, 20));
    }

    @Test
    void liveReaderThatStartsBeforeRebootedNodesRepeatsNoOldOutput() {
        startCluster();
        start(rig.outside, new Counting(), true);
        Sender orders = publishFive();
        rig.hosts.forEach(Machine::losePower);
        rig.world.runFor(10 * SECOND);
        Program program = rig.fabric.addMachine().start("gateway");
        OutputReader reader = new OutputReader(setup(program), From.LIVE);
        rig.world.after(3 * SECOND, () -> IntStream.range(0, rig.hosts.size()).forEach(rig::start));
        rig.world.after(7 * SECOND, () -> IntStream.range(0, 5).forEach(_ -> orders.offer()));

        assertThat(numbersFrom(reader, program, 20)).isEqualTo(numbers(11, 20));
    }

    @Test
    void gatewayThatIsSlowerThanABurstDoesNotBlameTheLog() {
        startCluster(new Rig(Rig.realisticSettings(Map.of())));
        Gateway gateway = new Gateway(rig.outside);
        Counting large = new Counting();
        large.padding = 20_000;
        gateway.startCopy(large, true);
        Sender orders = publishFive();

        gateway.isBusy = true;
        orders.publish(150);
        rig.await("all are logged", () -> logged.size() == 310);
        while (gateway.reader.lastLogged() < 310) {
            gateway.reader.poll(gateway);
            rig.world.runFor(600 * MS);
        }

        assertThat(overdue).isEmpty();
        assertThat(taken).isEqualTo(logged);
    }

    @Test
    void gatewayThatIsBusyHoldsUpNoCopyAndTakesWhatItMissedFromTheLog() {
        startCluster(new Rig(Rig.realisticSettings(Map.of())));
        Counting large = new Counting();
        large.padding = 60_000;
        Gateway gateway = new Gateway(rig.hosts.getFirst());
        gateway.startCopy(large, true);
        Sender orders = publishFive();

        gateway.isBusy = true;
        orders.publish(100);
        rig.await("the copy has logged more than the gateway's ring holds", () -> logged.size() == 210);
        gateway.isBusy = false;
        rig.await("it has caught up", () -> gateway.reader.lastLogged() == 210);
        int earlyBefore = early;
        orders.publish(1);
        rig.world.runFor(SECOND);

        assertThat(earlyBefore).isLessThan(200);
        assertThat(early).isEqualTo(earlyBefore + 2);
        assertThat(taken).isEqualTo(logged);
    }

    /** In the second case the gateway held nothing that was lost, but its numbers belong to the earlier history all the same. */
    @ParameterizedTest
    @ValueSource(ints = {20, 0})
    void acceptedLossIsReportedToAGatewayThatRunsAndToOneThatResumes(int lostOrders) {
        Disaster disaster = new Disaster(1, 3, false);
        disaster.stopRelayThatWouldRevealARollback();
        cluster = disaster.cluster;
        key = disaster.key(Grant.Role.PUBLISH_SUBSCRIBE, SERVICE);
        new Gateway(disaster.outside).startCopy(new Counting(), true);
        Disaster.Writer orders = disaster.writer(1).publish(20);
        disaster.world.runFor(SECOND);
        Folder backup = disaster.sites.getLast().backUp();
        orders.publish(lostOrders);
        disaster.world.runFor(SECOND);
        disaster.sites.forEach(Disaster.Site::wipe);
        disaster.sites.getLast().comeBackWith(backup);

        disaster.sites.forEach(site -> site.start(cluster, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
        disaster.await("the gateway is told", () -> !gatewayDeaths.isEmpty());
        new Gateway(disaster.outside).startCopy(new Counting(), true);
        disaster.writer(2).publish(40);
        disaster.await("a resume is told too", () -> gatewayDeaths.size() == 2);

        assertThat(taken).hasSize(40 + 2 * lostOrders);
        assertThat(gatewayDeaths)
                .allSatisfy(death -> assertThat(death)
                        .isInstanceOfSatisfying(
                                OutputsLostException.class,
                                e -> assertThat(e.lastNumber()).isEqualTo(taken.size())));
    }

    private Sender publishFive() {
        Sender orders = new Sender(rig, rig.outside, 1).awaitOpen().publish(5);
        rig.world.runFor(SECOND);
        assertThat(logged).hasSize(10);
        return orders;
    }

    /** Polls until the handler has been given that number. */
    private List<Long> numbersFrom(OutputReader reader, Program program, long last) {
        List<Long> numbers = new ArrayList<>();
        program.run(new Worker() {
            @Override
            public String name() {
                return "gateway";
            }

            @Override
            public int doWork() {
                return reader.poll(output -> numbers.add(output.number()));
            }

            @Override
            public Network network() {
                return reader.network();
            }

            @Override
            public long patienceNs() {
                return reader.patienceNs();
            }
        });
        rig.await("it has the last", () -> numbers.contains(last));
        return numbers;
    }

    private static List<Long> numbers(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    private void blockReading(Machine from, boolean isBlocked) {
        IntStream.range(0, Rig.NODES).forEach(id -> rig.fabric.setBlocked(from, cluster.feedAddress(id), isBlocked));
    }

    private void blockPublishing(Machine from, boolean isBlocked) {
        IntStream.range(0, Rig.NODES).forEach(id -> rig.fabric.setBlocked(from, cluster.laneAddress(id, 0), isBlocked));
    }

    private Copy start(Machine machine, Service service, boolean isPromoted) {
        Program program = machine.start("service");
        ServiceCopy copy = new ServiceCopy(setup(program), service, _ -> {});
        if (isPromoted) {
            copy.promote();
        }
        program.mayDieOf(copyDeaths::add);
        program.run(copy);
        return new Copy(program, copy);
    }

    private ServiceCopy.Setup setup(Program program) {
        ServiceCopy.Access access = new ServiceCopy.Access(program.host(), cluster, key);
        return new ServiceCopy.Setup(access, access, SERVICE, 0, folder);
    }

    private void startCluster() {
        startCluster(new Rig(Long.MAX_VALUE, 128));
    }

    private void startCluster(Rig newRig) {
        rig = newRig;
        cluster = rig.cluster;
        key = rig.key(Grant.Role.PUBLISH_SUBSCRIBE, SERVICE);
        rig.subscribe(
                rig.outside.start("checker"),
                From.START,
                Subscriber.Options.DEFAULTS.with(Filter.client(SERVICE)),
                message -> logged.add(line(message.topic(), Output.of(message.bytes()))));
    }

    private static String line(long topic, Output output) {
        return topic + " " + output.inputPosition() + " " + output.isLast() + " " + output.isLastOfTopic() + " "
                + new String(output.bytes(), StandardCharsets.UTF_8).strip();
    }
}
