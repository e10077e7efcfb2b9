package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Topic;
import io.kestrel.service.Context;
import io.kestrel.service.DivergenceException;
import io.kestrel.service.Output;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceCopy;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Weather;
import io.kestrel.transport.Grant;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies of a service on a simulated cluster. What the stream must hold is worked out here from its inputs, without the library. */
class ServiceTest {
    private static final int SERVICE = 900;
    private static final int PUBLIC = 1000;
    /** A busy client whose messages are no inputs of the service. */
    private static final int BYSTANDER = 50;

    private static final long TIMER_NS = 150 * MS;

    @TempDir
    static Path folders;

    private final Path folder = folders.resolve(UUID.randomUUID().toString());

    private Rig rig;
    private final List<String> expected = new ArrayList<>();
    private final List<String> found = new ArrayList<>();
    private final List<String> alerts = new ArrayList<>();
    private final List<Throwable> deaths = new ArrayList<>();
    private final List<Long> inputs = new ArrayList<>();
    private long timerNs = Long.MAX_VALUE;
    private long bystanderPosition;

    private record Copy(Program program, ServiceCopy copy) {}

    /** Counts messages. It tells each sender twice and the public once, reports every event, and reports the count a while after a message. */
    private static class Counting implements Service {
        long count;
        private boolean hasTimer;

        @Override
        public void onMessage(Message message, Context context) {
            count++;
            context.emit(message.client(), bytes("a" + count));
            context.emit(PUBLIC, bytes("b" + count));
            context.emit(message.client(), bytes("c" + count));
            if (!hasTimer) {
                hasTimer = true;
                context.schedule(1, context.timeNs() + TIMER_NS);
            }
        }

        @Override
        public void onEvent(Event event, Context context) {
            context.emit(Topic.NONE, bytes(event.kind() + " " + event.client()));
        }

        @Override
        public void onTimer(long id, Context context) {
            hasTimer = false;
            context.emit(PUBLIC, bytes("timer" + count));
        }

        @Override
        public void save(DataOutputStream out) throws IOException {
            out.writeLong(count);
            out.writeBoolean(hasTimer);
        }

        @Override
        public void load(DataInputStream in, int version) throws IOException {
            count = in.readLong();
            hasTimer = in.readBoolean();
        }
    }

    private static final class CountingOneClient extends Counting {
        @Override
        public Filter inputs() {
            return Filter.client(1);
        }
    }

    @Test
    @OnManySeeds
    void eachOutputEntersTheStreamOnceWhileCopiesNodesAndGatewaysFail() {
        startCluster();
        RandomStream random = rig.world.stream("faults");
        Copy[] copies = {start(new Counting(), true), start(new Counting(), true), startSaver(new Counting())};
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen();
        rig.fabric.setWeather(new Weather(0.02, 0.02, 0, 0.01, MS));
        for (int round = 0; round < 40; round++) {
            for (int i = 0; i < 8; i++) {
                gateway.offer();
                rig.world.runFor(random.spread(1, 30 * MS));
            }
            int victim = random.nextInt(3);
            switch (random.nextInt(5)) {
                case 0, 1 -> {
                    copies[victim].program.kill();
                    copies[victim] = victim == 2 ? startSaver(new Counting()) : start(new Counting(), true);
                }
                case 2 -> {
                    Program paused = copies[victim].program;
                    paused.pause();
                    rig.world.after(random.spread(MS, SECOND), paused::resume);
                }
                case 3 -> {
                    rig.programs[victim].kill();
                    rig.start(victim);
                }
                default -> {
                    gateway.program.kill();
                    gateway = new Sender(rig, rig.outside, 1 + victim).awaitOpen();
                }
            }
        }
        rig.fabric.setWeather(Weather.CALM);
        rig.world.runFor(15 * SECOND);

        assertThat(found).hasSizeGreaterThan(300).isEqualTo(expected);
        assertThat(timerNs).as("the last timer has fired").isEqualTo(Long.MAX_VALUE);
        assertThat(copies).allMatch(each -> each.copy.matchedOutputs() == found.size());
        assertThat(start(new Counting(), false).copy.matchedOutputs()).isEqualTo(found.size());
        assertThat(alerts).isEmpty();
        assertThat(deaths).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"other, false", "other, true", "none, false", "none, true", "extra, false", "extra, true"})
    void copyThatDiffersStopsNamesTheInputAndPublishesNothing(String fault, boolean isPromoted) {
        startCluster();
        Copy sound = start(new Counting(), true);
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen().publish(5);
        rig.world.runFor(SECOND);
        sound.program.kill();
        gateway.publish(5);
        int before = found.size();

        start(
                new Counting() {
                    @Override
                    public void onMessage(Message message, Context context) {
                        count += message.seq() == 5 && fault.equals("other") ? 1 : 0;
                        if (message.seq() != 5 || !fault.equals("none")) {
                            super.onMessage(message, context);
                        }
                        if (message.seq() == 5 && fault.equals("extra")) {
                            context.emit(PUBLIC, bytes("extra"));
                        }
                    }
                },
                isPromoted);
        rig.world.runFor(SECOND);

        assertThat(deaths)
                .singleElement()
                .isInstanceOfSatisfying(
                        DivergenceException.class,
                        e -> assertThat(e.inputPosition()).isEqualTo(inputs.get(4)));
        assertThat(found).hasSize(before);
        start(new Counting(), true);
        rig.world.runFor(SECOND);
        assertThat(found).isEqualTo(expected);
    }

    @Test
    void copyWhoseOffersWereDelayedTakesOverWithoutWaitingForTheArchive() {
        startCluster();
        Machine far = rig.fabric.addMachine();
        Copy first = start(new Counting(), true);
        start(far, new Counting(), true);
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        rig.world.runFor(SECOND);
        long lane = rig.cluster.laneAddress(rig.leader(), 0);
        rig.fabric.setBlocked(far, lane, true);
        gateway.publish(300);
        rig.holdAtLeader("disk-reader", 10 * SECOND);
        rig.world.runFor(50 * MS);
        rig.fabric.setBlocked(far, lane, false);
        rig.world.runFor(SECOND);

        first.program.kill();
        gateway.publish(1);
        rig.world.runFor(20 * MS);
        assertThat(found).isEqualTo(expected);
    }

    @Test
    void copyThatOnlyComparesPublishesOnceItIsPromoted() {
        startCluster();
        Copy shadow = start(new Counting(), false);
        new Sender(rig, rig.outside, 1).awaitOpen().publish(5);
        rig.world.runFor(SECOND);
        assertThat(found).isEmpty();

        shadow.copy.promote();
        rig.world.runFor(SECOND);
        assertThat(found).hasSize(17).isEqualTo(expected);
    }

    @Test
    void noSnapshotIsKeptOfAStateWhoseOutputsAreNotInTheStream() {
        startCluster();
        new Sender(rig, rig.outside, 1).awaitOpen().publish(5);
        startSaver(new Counting());
        rig.world.runFor(SECOND);

        start(new Counting(), true);
        rig.world.runFor(SECOND);
        assertThat(found).hasSize(17).isEqualTo(expected);
    }

    @Test
    void copyKeepsItsNewestThreeSnapshotsAndOneMoreForEachDoublingOfAge() {
        startCluster();
        start(new Counting(), true);
        startSaver(new Counting());
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen();
        for (int i = 0; i < 32; i++) {
            gateway.publish(1);
            rig.world.runFor(SECOND / 3);
        }

        assertThat(folder.toFile().list((_, name) -> name.endsWith(".snapshot")))
                .hasSizeBetween(4, 9);
    }

    @Test
    void damagedSnapshotAndOneOfALaterVersionArePassedOver() throws IOException {
        startCluster();
        start(new Counting(), true);
        Copy saver = startSaver(new Counting());
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen();
        for (int i = 0; i < 5; i++) {
            gateway.publish(1);
            rig.world.runFor(SECOND);
        }
        saver.program.kill();
        List<Path> files;
        try (Stream<Path> listed = Files.list(folder)) {
            files = listed.filter(file -> file.toString().endsWith(".snapshot"))
                    .sorted()
                    .toList();
        }
        assertThat(files).hasSizeGreaterThanOrEqualTo(3);
        gateway.publish(1);
        startSaver(new Counting() {
            @Override
            public int version() {
                return 2;
            }
        });
        rig.world.runFor(SECOND);
        byte[] damaged = Files.readAllBytes(files.getLast());
        damaged[Long.BYTES] ^= 1;
        Files.write(files.getLast(), damaged);

        Copy restored = start(new Counting(), false);
        assertThat(files.get(files.size() - 2).toString()).endsWith("0" + restored.copy.position() + "-v1.snapshot");
        assertThat(alerts).singleElement().asString().contains(files.getLast() + " is damaged");
        rig.await("it agrees with the stream", () -> restored.copy.matchedOutputs() == found.size());
    }

    @Test
    void copyThatHasLongHadNoSourceAlertsOnce() {
        startCluster(new Rig());
        Machine host = rig.fabric.addMachine();
        start(host, new Counting(), false);
        rig.world.runFor(SECOND);
        rig.hosts.forEach(node -> rig.fabric.cut(node, host));
        rig.world.runFor(13 * SECOND);

        assertThat(alerts).singleElement().asString().contains("Waiting for a source");
    }

    @Test
    void loadIsGivenExactlyWhatSaveWrote() {
        startCluster();
        start(new Counting(), true);
        startSaver(new Counting());
        new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        rig.world.runFor(SECOND);
        List<byte[]> loaded = new ArrayList<>();

        start(
                new Counting() {
                    @Override
                    public void load(DataInputStream in, int version) throws IOException {
                        loaded.add(in.readAllBytes());
                    }
                },
                false);

        assertThat(loaded).containsExactly(new byte[] {0, 0, 0, 0, 0, 0, 0, 1, 0});
    }

    @ParameterizedTest
    @CsvSource({"1, 200", "1, 40000", "2, 200", "2, 40000"})
    void outputsAndTimersSurviveAnOutageOfAllNodes(int copies, long outageMs) {
        startCluster();
        for (int i = 0; i < copies; i++) {
            start(new Counting(), true);
        }
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen();
        for (int round = 0; round < 6; round++) {
            gateway.publish(20);
            rig.world.runFor(round * MS / 10);
            Arrays.stream(rig.programs).forEach(Program::kill);
            rig.world.runFor(outageMs * MS);
            IntStream.range(0, Rig.NODES).forEach(rig::start);
            rig.world.runFor(3 * SECOND);

            assertThat(deaths).isEmpty();
            assertThat(found).isEqualTo(expected);
            assertThat(timerNs).as("the last timer has fired").isEqualTo(Long.MAX_VALUE);
        }
    }

    @Test
    void copyThatWasCutOffForLongTakesOver() {
        startCluster();
        Machine far = rig.fabric.addMachine();
        Copy first = start(new Counting(), true);
        start(far, new Counting(), true);
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        rig.world.runFor(SECOND);
        IntStream.range(0, Rig.NODES).forEach(id -> rig.fabric.setBlocked(far, rig.cluster.laneAddress(id, 0), true));
        gateway.publish(300);
        first.program.kill();
        gateway.publish(300);
        rig.world.runFor(40 * SECOND);
        gateway.publish(1);
        IntStream.range(0, Rig.NODES).forEach(id -> rig.fabric.setBlocked(far, rig.cluster.laneAddress(id, 0), false));
        rig.world.runFor(5 * SECOND);

        assertThat(deaths).isEmpty();
        assertThat(found.size()).isEqualTo(expected.size());
        assertThat(found).isEqualTo(expected);
        assertThat(timerNs).as("the last timer has fired").isEqualTo(Long.MAX_VALUE);
    }

    @ParameterizedTest
    @CsvSource({"1, SHM", "2, SHM", "1, UDP", "2, UDP"})
    void copiesThatStayBehindStillPublishAndFireTimers(int copies, Via via) {
        startBusyCluster();
        List<Copy> crowded =
                IntStream.range(0, copies).mapToObj(_ -> startBehind(via)).toList();
        rig.world.runFor(SECOND / 2);
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen();

        for (Copy victim : crowded) {
            gateway.publish(5);
            rig.world.runFor(2 * SECOND);

            assertThat(found).isEqualTo(expected);
            assertThat(timerNs).as("the last timer has fired").isEqualTo(Long.MAX_VALUE);
            victim.program.kill();
        }
        assertThat(deaths).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"SHM", "UDP"})
    void copyThatCatchesUpOffersNothingThatAnotherHasPublished(Via via) {
        startBusyCluster();
        Copy paused = startBehind(via);
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen().publish(5);
        rig.world.runFor(2 * SECOND);
        assertThat(found).isEqualTo(expected);
        paused.program.pause();
        start(rig.outside, new CountingOneClient(), true);
        for (int i = 0; i < 5; i++) {
            gateway.publish(5);
            rig.await("the timer has fired", () -> timerNs == Long.MAX_VALUE && found.equals(expected));
            rig.world.runFor(2 * TIMER_NS);
        }
        Counters counters = rig.nodes[rig.leader()].counters();

        paused.program.resume();
        rig.await("it agrees with the stream", () -> paused.copy.matchedOutputs() == found.size());

        assertThat(counters.get(Counter.DUPLICATES)).isZero();
        assertThat(counters.get(Counter.ARCHIVE_LOOKUPS)).isZero();
    }

    /** As on a crowded host, the copy gets the processor only while it is more than 3 MiB behind. */
    private Copy startBehind(Via via) {
        long lagBytes = 3 << 20;
        Copy behind =
                create(via == Via.SHM ? rig.hosts.get(rig.follower()) : rig.outside, new CountingOneClient(), true);
        Rig.run(behind.program, behind.program.host().networks().get(), () -> {
            if (bystanderPosition - behind.copy.position() > lagBytes) {
                behind.copy.doWork();
            }
        });
        return behind;
    }

    private Copy startSaver(Service service) {
        Copy saver = start(service, false);
        saver.copy.snapshotEvery(Duration.ofMillis(300));
        return saver;
    }

    /** On a node's host, with shared memory, or elsewhere. */
    private Copy start(Service service, boolean isPromoted) {
        return start(rig.world.chance(0.5) ? rig.outside : rig.world.oneOf(rig.hosts), service, isPromoted);
    }

    private Copy start(Machine machine, Service service, boolean isPromoted) {
        Copy created = create(machine, service, isPromoted);
        created.program.run(created.copy);
        return created;
    }

    private Copy create(Machine machine, Service service, boolean isPromoted) {
        Program program = machine.start("service");
        ServiceCopy.Access access =
                new ServiceCopy.Access(program.host(), rig.cluster, rig.key(Grant.Role.PUBLISH_SUBSCRIBE, SERVICE));
        ServiceCopy copy =
                new ServiceCopy(new ServiceCopy.Setup(access, access, SERVICE, 0, folder), service, alerts::add);
        if (isPromoted) {
            copy.promote();
        }
        program.mayDieOf(deaths::add);
        return new Copy(program, copy);
    }

    private void startCluster() {
        startCluster(new Rig(Long.MAX_VALUE, 128));
    }

    /** Its stream grows by 20 MB a second. */
    private void startBusyCluster() {
        startCluster(new Rig(Rig.realisticSettings(Map.of())));
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, BYSTANDER)).steady(BYSTANDER, 1000, MS / 20);
    }

    private void startCluster(Rig newRig) {
        rig = newRig;
        Subscriber.Options options = Subscriber.Options.DEFAULTS.with(Filter.ALL.withEvents());
        rig.subscribe(rig.outside.start("checker"), From.START, options, new Subscriber.Handler() {
            @Override
            public void onMessage(Message message) {
                if (message.client() == BYSTANDER) {
                    bystanderPosition = message.position();
                    return;
                }
                if (message.client() == SERVICE) {
                    Output output = Output.of(message.bytes());
                    found.add(line(
                            output.inputPosition(),
                            message.topic(),
                            new String(output.bytes(), StandardCharsets.UTF_8),
                            output.isLast(),
                            output.isLastOfTopic()));
                    return;
                }
                long position = message.position();
                expectTimer(position, message.timeNs(), false, false);
                inputs.add(position);
                timerNs = Math.min(timerNs, message.timeNs() + TIMER_NS);
                expected.add(line(position, message.client(), "a" + inputs.size(), false, false));
                expected.add(line(position, PUBLIC, "b" + inputs.size(), false, true));
                expected.add(line(position, message.client(), "c" + inputs.size(), true, true));
            }

            @Override
            public void onEvent(Event event) {
                boolean isReported = event.kind() != Event.Kind.TIME && event.client() != SERVICE;
                expectTimer(event.position(), event.timeNs(), !isReported, true);
                if (isReported) {
                    expected.add(line(event.position(), Topic.NONE, event.kind() + " " + event.client(), true, true));
                }
            }
        });
    }

    private void expectTimer(long position, long timeNs, boolean isLast, boolean isLastOfTopic) {
        if (timeNs >= timerNs) {
            timerNs = Long.MAX_VALUE;
            expected.add(line(position, PUBLIC, "timer" + inputs.size(), isLast, isLastOfTopic));
        }
    }

    private static String line(long input, long topic, String text, boolean isLast, boolean isLastOfTopic) {
        return input + " " + topic + " " + text + " " + isLast + " " + isLastOfTopic;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
