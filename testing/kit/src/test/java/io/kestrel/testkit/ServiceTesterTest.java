package io.kestrel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.log.Filter;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ServiceTesterTest {
    private static final int SERVICE = 900;
    private static final long SECOND_NS = 1_000_000_000;

    /** Repeats each message with a count, and ticks every second after the first. */
    private static class Counting implements Service {
        long count;

        @Override
        public void onMessage(Message message, Context context) {
            String text = new String(message.bytes(), UTF_8);
            if (text.equals("throw")) {
                throw new IllegalStateException("a bug");
            }
            context.emit(message.client(), (++count + " " + message.seq() + " " + message.topic()).getBytes(UTF_8));
            context.emit(0, message.buffer(), message.offset(), Math.min(message.length(), 100));
            context.schedule(1, message.timeNs() + SECOND_NS);
        }

        @Override
        public void onEvent(Event event, Context context) {
            context.emit(event.client(), event.kind().name().getBytes(UTF_8));
        }

        @Override
        public void onTimer(long id, Context context) {
            context.emit(0, Long.toString(context.timeNs()).getBytes(UTF_8));
            context.schedule(id, context.timeNs() + SECOND_NS);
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

    private final ServiceTester<Counting> tester = new ServiceTester<>(Counting::new, SERVICE);

    @Test
    void messageReachesTheHandlerWholeAndItsOutputsNameIt() {
        tester.send(7, "first");
        List<Emitted> outputs = tester.send(7, 55, "second".getBytes(UTF_8));

        assertThat(outputs)
                .containsExactly(
                        new Emitted(7, "2 2 55".getBytes(UTF_8), tester.position(), false, true),
                        new Emitted(0, "second".getBytes(UTF_8), tester.position(), true, true));
        assertThat(tester.outputs()).hasSize(4);
        assertThat(tester.service().count).isEqualTo(2);
    }

    @Test
    void timerThatSetsItselfAgainFiresAtEachOfItsTimes() {
        long startNs = tester.timeNs();
        tester.send(7, "start");

        assertThat(tester.advance(Duration.ofMillis(999))).isEmpty();
        assertThat(tester.advance(Duration.ofSeconds(2)))
                .extracting(output -> Long.parseLong(output.text()) - startNs)
                .containsExactly(SECOND_NS, 2 * SECOND_NS);
        assertThat(tester.event(Event.Kind.SILENT, 7)).extracting(Emitted::text).containsExactly("SILENT");
        tester.advance(Duration.ofHours(1));
        tester.checkReplay();
    }

    @Test
    void serviceIsGivenNeitherItsOwnMessagesNorThoseThatItsFilterStops() {
        ServiceTester<Counting> filtered = new ServiceTester<>(
                () -> new Counting() {
                    @Override
                    public Filter inputs() {
                        return Filter.topic(5);
                    }
                },
                SERVICE);

        assertThat(filtered.send(7, "no topic")).isEmpty();
        assertThat(filtered.send(SERVICE, 5, new byte[1])).isEmpty();
        assertThat(filtered.send(7, 5, new byte[1]).getFirst().text()).isEqualTo("1 2 5");
    }

    @Test
    void replayFindsStateThatInstancesShare() {
        AtomicLong shared = new AtomicLong();
        ServiceTester<Counting> leaky = new ServiceTester<>(
                () -> new Counting() {
                    @Override
                    public void onEvent(Event event, Context context) {
                        context.emit(0, ("n" + shared.incrementAndGet()).getBytes(UTF_8));
                    }
                },
                SERVICE);
        leaky.send(7, "order");
        leaky.event(Event.Kind.CLOSED, 7);

        assertThatThrownBy(leaky::checkReplay)
                .isInstanceOf(AssertionError.class)
                .hasMessageStartingWith(
                        "A replay gives [topic 0: n2] instead of [topic 0: n1] at input 2, client 7's event CLOSED");
    }

    @Test
    void replayFindsStateThatASnapshotLeavesOut() {
        ServiceTester<Counting> forgetful = new ServiceTester<>(
                () -> new Counting() {
                    @Override
                    public void load(DataInputStream in, int version) {}
                },
                SERVICE);
        forgetful.send(7, "one");
        forgetful.send(7, "two");

        assertThatThrownBy(forgetful::checkReplay)
                .isInstanceOf(AssertionError.class)
                .hasMessageContainingAll("A restart from a snapshot gives", "at input 2, client 7's message 2");
    }

    @Test
    void replayFindsALoadThatReadsTooLittleThoughNoOutputShowsIt() {
        ServiceTester<Counting> hasty = new ServiceTester<>(
                () -> new Counting() {
                    @Override
                    public void save(DataOutputStream out) throws IOException {
                        super.save(out);
                        out.writeInt(7);
                    }
                },
                SERVICE);
        hasty.send(7, "one");

        assertThatThrownBy(hasty::checkReplay)
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("leaves 4 bytes unread");
    }

    @Test
    void handlerThatThrowsStopsTheServiceAsItStopsACopy() {
        assertThatThrownBy(() -> tester.send(7, "throw")).hasMessage("a bug");
        assertThatThrownBy(() -> tester.send(7, "next")).hasMessage("a bug");
        assertThat(tester.outputs()).isEmpty();
    }

    @Test
    void inputThatNoClusterWouldTakeIsRefused() {
        assertThatThrownBy(() -> tester.send(7, "")).hasMessageContaining("1 to 65536 bytes");
        assertThatThrownBy(() -> tester.send(7, 5, new byte[65_529])).hasMessageContaining("1 to 65528 bytes");
        assertThatThrownBy(() -> tester.advance(Duration.ofNanos(-1))).hasMessageContaining("never goes back");
        assertThat(tester.send(7, new byte[65_536]).getFirst().text()).isEqualTo("1 1 -1");
    }
}
