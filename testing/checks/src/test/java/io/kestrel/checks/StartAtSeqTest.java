package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.client.subscribe.NotYetSequencedException;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.ReadLimit;
import io.kestrel.transport.wire.FoundDecoder;
import io.kestrel.transport.wire.SeekEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber starts at a client's sequence number. */
class StartAtSeqTest {
    private static final int MESSAGES = 200;

    private final Rig rig = new Rig();
    private final Sender one = new Sender(rig, rig.outside, 1).awaitOpen();
    private final Sender two = new Sender(rig, rig.outside, 2).awaitOpen();
    private final Key ofSecondOnly =
            rig.nodeKey.issue(new Grant(77, Grant.Role.SUBSCRIBE, 2, 2, new ReadLimit(0, 0, true)));

    @BeforeEach
    void publishMoreThanMemoryHolds() {
        for (int i = 0; i < MESSAGES / 10; i++) {
            one.publish(10);
            two.publish(10);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 57, MESSAGES})
    void firstMessageIsTheOneWithThatNumber(long seq) {
        Key key = rig.key(Grant.Role.SUBSCRIBE, 0);

        assertThat(firstPosition(key, From.seq(1, seq))).isEqualTo(one.positions.get(seq));
        assertThat(firstPosition(ofSecondOnly, From.seq(2, seq))).isEqualTo(two.positions.get(seq));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void numberThatIsNotInTheStreamIsAnError(int client) {
        assertThatThrownBy(() -> firstPosition(rig.key(Grant.Role.SUBSCRIBE, 0), From.seq(client, MESSAGES + 1)))
                .isInstanceOf(KestrelException.class)
                .hasMessageContaining("no message 201 of client " + client);
    }

    @Test
    void numberThatIsAheadIsAnsweredWithTheClientsLastWhereverThatLies() {
        Key key = rig.key(Grant.Role.SUBSCRIBE, 0);
        for (int round = 0; round < 40; round++) {
            one.publish(1 + round % 3);
            Map.of(1, (long) one.positions.size(), 2, (long) MESSAGES, 3, 0L).entrySet().stream()
                    .sorted(Map.Entry.comparingByKey())
                    .forEach(last -> assertThatThrownBy(
                                    () -> firstPosition(key, From.seq(last.getKey(), Long.MAX_VALUE)))
                            .isInstanceOfSatisfying(
                                    NotYetSequencedException.class,
                                    e -> assertThat(e.lastSeq()).hasValue(last.getValue())));
        }
    }

    @Test
    void keyThatMayNotReadAClientIsToldSo() {
        assertThatThrownBy(() -> firstPosition(ofSecondOnly, From.seq(1, 5)))
                .isInstanceOf(KestrelException.class)
                .hasMessageContaining("cannot look for a number of client 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void nodeAnswersOnlyForAClientThatTheKeyMayRead(int client) {
        int request = 999;
        Forger forger = new Forger(rig).overhear(ofSecondOnly.read());
        FoundDecoder found = new FoundDecoder();
        List<Long> told = new ArrayList<>();
        forger.onEach(found, _ -> {
            if (found.request() == request) {
                told.add(found.position());
            }
        });
        firstPosition(ofSecondOnly, From.START);

        for (Forger.Overheard session : forger.sessions) {
            forger.wire
                    .begin(new SeekEncoder())
                    .session(session.id())
                    .request(request)
                    .kind(From.Kind.SEQ.ordinal())
                    .client(client)
                    .value(5);
            forger.send(session.client(), session.server(), session);
        }
        rig.world.runFor(SECOND);

        assertThat(told.stream().distinct()).isEqualTo(client == 2 ? List.of(two.positions.get(5L)) : List.of());
    }

    private long firstPosition(Key key, From from) {
        Program program = rig.outside.start("subscriber");
        Network network = program.host().networks().get();
        Subscriber subscriber =
                new Subscriber(program.host(), network, rig.cluster, key, from, Subscriber.Options.DEFAULTS);
        List<Long> positions = new ArrayList<>();
        try (subscriber) {
            rig.await(
                    "a message comes",
                    () -> subscriber.poll(message -> positions.add(message.position())) >= 0 && !positions.isEmpty());
        }
        return positions.getFirst();
    }
}
