package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Grant;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Gateways of every kind publish through random faults, and each outcome is then checked against the stream. */
class GatewayMayhemTest {
    private static final long TIMEOUT_NS = 400 * MS;
    private static final int STEPS = 1500;

    private enum Kind {
        AUTOMATIC,
        NUMBERED,
        TWIN
    }

    private record Entry(int client, long seq, long position) {}

    /** An ID names a message's bytes, and only a retry or a twin uses one again. */
    private static final class Call {
        long id;
        long seq;
        boolean isRetry;
        Outcome outcome;
        long tookNs;
    }

    private final class User {
        final Kind kind;
        final int client;
        final Caller caller;
        final List<Call> calls = new ArrayList<>();
        long nextSeq = 1;

        User(Kind kind, int client, PlainClient owner) {
            this.kind = kind;
            this.client = client;
            this.caller = kind == Kind.TWIN ? owner.twin(client) : owner.gateway(client);
        }

        void act() {
            int burst = random.nextInt(300) == 0 ? 300 : random.nextInt(3) == 0 ? 1 : 0;
            for (; burst > 0 && !caller.isHeld(); burst--) {
                if (calls.isEmpty() || random.nextInt(10) > 0) {
                    publishNew();
                } else {
                    retry(calls.get(calls.size() - 1 - random.nextInt(Math.min(calls.size(), 200))));
                }
            }
        }

        void publishNew() {
            if (calls.isEmpty() || calls.getLast().outcome != null) {
                nextSeq = caller.lastSequenced() + 1;
            }
            long seq = kind == Kind.AUTOMATIC ? Outcome.NO_SEQ : nextSeq++;
            publish(kind == Kind.TWIN ? -seq : ++lastId, seq, false);
        }

        void retry(Call earlier) {
            if (earlier.outcome instanceof Outcome.Sequenced || wasSentAndIsUnknown(earlier)) {
                publish(earlier.id, earlier.outcome.seq(), true);
            }
        }

        void publish(long id, long seq, boolean isRetry) {
            Call call = new Call();
            call.id = id;
            call.seq = seq;
            call.isRetry = isRetry;
            calls.add(call);
            long calledNs = rig.world.nowNs();
            int bytes = Long.BYTES + new SplittableRandom(id).nextInt(2000);
            caller.publish(seq, ByteBuffer.allocate(bytes).putLong(id).array());
            var _ = caller.outcomes.getLast().thenAccept(outcome -> {
                call.outcome = outcome;
                call.tookNs = rig.world.nowNs() - calledNs;
            });
        }
    }

    private final Rig rig = new Rig();
    private final Map<Long, Entry> stream = new HashMap<>();
    private final List<Runnable> mends = new ArrayList<>();
    private SplittableRandom random;
    private long lastId;

    static LongStream seeds() {
        long first = Long.getLong("mayhem.first", 1);
        return LongStream.range(first, first + Long.getLong("mayhem.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyOutcomeIsPromptAndTrueOfTheStream(long seed) {
        random = new SplittableRandom(seed);
        PlainClient plain = connect();
        List<User> users = List.of(
                new User(Kind.AUTOMATIC, 1, plain),
                new User(Kind.AUTOMATIC, 2, plain),
                new User(Kind.NUMBERED, 3, plain),
                new User(Kind.TWIN, 4, connect()),
                new User(Kind.TWIN, 4, connect()));
        rig.world.runFor(100 * MS);

        for (int step = 0; step < STEPS; step++) {
            restartTheDead(step % 50 == 0);
            if (random.nextInt(40) == 0) {
                disturb();
            }
            users.forEach(User::act);
            rig.world.runFor(random.nextLong(1, 10 * MS));
        }
        mendNetwork();
        rig.drives.forEach(drive -> drive.slowBy(0));
        rig.drives.forEach(Drive::makeRoom);
        restartTheDead(true);
        rig.world.runFor(5 * SECOND);

        for (User user : users.reversed()) {
            assertThat(user.caller.isHeld()).isFalse();
            user.publishNew();
            rig.world.runFor(TIMEOUT_NS);
            assertThat(user.calls.getLast().outcome).isInstanceOf(Outcome.Sequenced.class);
        }
        readStream(users.getFirst().calls.getLast().id);
        users.forEach(this::check);
    }

    private void check(User user) {
        long lastPosition = -1;
        for (Call call : user.calls) {
            Entry entry = stream.get(call.id);
            String what = user.kind + " call " + call.id + (call.isRetry ? " again: " : ": ") + call.outcome;
            assertThat(call.outcome).as(what).isNotNull();
            assertThat(call.tookNs).as(what).isLessThan(TIMEOUT_NS + 5 * MS);
            switch (call.outcome) {
                case Outcome.Sequenced done -> {
                    assertThat(entry).as(what).isEqualTo(new Entry(user.client, done.seq(), done.position()));
                    if (user.kind != Kind.TWIN) {
                        assertThat(done.duplicate()).as(what).isEqualTo(call.isRetry);
                    }
                }
                case Outcome.Refused _ -> assertThat(entry).as(what).isNull();
                case Outcome.Unknown maybe -> {
                    if (wasSentAndIsUnknown(call)) {
                        assertThat(entry).as(what).isNotNull();
                        assertThat(entry.seq()).as(what).isEqualTo(maybe.seq());
                    }
                }
            }
            if (user.kind == Kind.AUTOMATIC && !call.isRetry && entry != null) {
                assertThat(entry.position()).as(what).isGreaterThan(lastPosition);
                lastPosition = entry.position();
            }
        }
    }

    /** A message is given its number only when it is sent. */
    private static boolean wasSentAndIsUnknown(Call call) {
        return call.seq == Outcome.NO_SEQ && call.outcome instanceof Outcome.Unknown;
    }

    private void readStream(long lastMessageId) {
        rig.subscribe(rig.outside.start("reader"), From.START, Subscriber.Options.DEFAULTS, message -> {
            Entry entry = new Entry(message.client(), message.seq(), message.position());
            assertThat(stream.put(ByteBuffer.wrap(message.bytes()).getLong(), entry))
                    .isNull();
        });
        rig.await("the stream is read", () -> stream.containsKey(lastMessageId));
    }

    private void disturb() {
        switch (random.nextInt(12)) {
            case 0 -> rig.hosts.forEach(host -> cut(rig.outside, host));
            case 1 -> rig.hosts.forEach(host -> cut(host, rig.outside));
            case 2, 3, 4, 5 -> mendNetwork();
            case 6 -> rig.programs[Math.max(0, rig.leader())].kill();
            case 7, 8 -> rig.drives.forEach(drive -> drive.fill(16 * Rig.SEGMENT_BYTES));
            case 9 -> rig.drives.forEach(Drive::makeRoom);
            default -> {
                long extraNs = random.nextInt(3) == 0 ? random.nextLong(40 * MS) : 0;
                rig.drives.forEach(drive -> drive.slowBy(extraNs));
            }
        }
    }

    private void cut(Machine from, Machine to) {
        rig.fabric.cut(from, to);
        mends.add(() -> rig.fabric.mend(from, to));
    }

    private void mendNetwork() {
        mends.forEach(Runnable::run);
        mends.clear();
    }

    private void restartTheDead(boolean isDue) {
        IntStream.range(0, Rig.NODES).forEach(id -> {
            if (isDue && !rig.programs[id].isAlive()) {
                rig.start(id);
            }
            rig.programs[id].mayDieOf(Drive::caused);
        });
    }

    private PlainClient connect() {
        return new PlainClient(rig.outside.start("plain"), rig.cluster, rig.key(Grant.Role.PUBLISH, 1, 9), TIMEOUT_NS);
    }
}
