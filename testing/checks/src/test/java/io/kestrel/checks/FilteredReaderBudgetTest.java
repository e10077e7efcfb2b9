package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Budget;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What filtered readers borrow from their own process's budget, and from their source's. */
class FilteredReaderBudgetTest {
    private final Rig rig =
            new Rig(Rig.realisticSettings(Map.of()).toBuilder().lanes(9).build());
    private final Machine host = rig.fabric.addMachine();
    private final Program program = host.start("readers");
    private final Budget budget = program.host().budget();

    private final class Reader {
        final List<Long> read = new ArrayList<>();
        final Network network = program.host().networks().get();
        final Subscriber subscriber = new Subscriber(
                program.host(),
                network,
                rig.cluster,
                rig.key(Grant.Role.SUBSCRIBE, 0),
                From.START,
                new Subscriber.Options(Via.UDP, List.of()).with(Filter.NONE.orClients(1, 12)));

        Reader polledByAThread() {
            Rig.run(program, network, this::poll);
            return this;
        }

        void poll() {
            subscriber.poll(message -> read.add(message.position()));
        }
    }

    @Test
    void distantCrowdReadsEverythingThroughLossAndThenGivesAllBackAtBothEnds() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(3000);
        moveAway(0.02);
        List<Reader> readers = Stream.generate(Reader::new)
                .limit(6)
                .map(Reader::polledByAThread)
                .toList();

        rig.await("the nodes lend", () -> lentByNodes() > 0);
        rig.await("all have read", () -> readers.stream().allMatch(it -> it.read.size() == 3000));

        assertThat(readers).allSatisfy(it -> assertThat(it.read).containsExactlyElementsOf(sender.positions.values()));
        rig.await("the nodes have all back", () -> lentByNodes() == 0);
        readers.forEach(reader -> reader.subscriber.close());
        assertThat(budget.lentBytes()).isZero();
    }

    /** The leader is held up while the gateways publish, so that one batch has a long message from each of its lanes. */
    @Test
    void readerThatCanBorrowNothingStillReadsBatchesThatAreLongerThanItsRoom() {
        List<Publisher> gateways = IntStream.rangeClosed(1, 12)
                .mapToObj(client -> new Sender(rig, rig.outside, client).awaitOpen().publisher)
                .toList();
        UnsafeBuffer payload = new UnsafeBuffer(new byte[60_000]);
        rig.holdAtLeader("core", 10 * MS);
        gateways.forEach(gateway -> gateway.offer(payload, 0, payload.capacity()));
        rig.await("all are in", () -> gateways.stream().allMatch(gateway -> gateway.lastSequenced() == 1));
        takeAllOf(budget);
        Arrays.stream(rig.programs).forEach(node -> takeAllOf(node.host().budget()));
        moveAway(0.02);

        Reader reader = new Reader().polledByAThread();

        rig.await("it has read all", () -> reader.read.size() == gateways.size());
    }

    @Test
    void readerThatOnlyPollsSeldomIsNotTakenForADistantOne() {
        new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        Reader reader = new Reader();

        for (int polls = 0; polls < 40; polls++) {
            program.execute(reader::poll);
            program.execute(reader::poll);
            rig.world.runFor(50 * MS);
            assertThat(budget.lentBytes()).isLessThan(3 << 20);
        }

        assertThat(reader.read).hasSize(1);
    }

    private void moveAway(double loss) {
        for (Machine node : rig.hosts) {
            rig.fabric.lengthen(node, host, 80 * MS);
            rig.fabric.makeLossy(node, host, loss);
        }
    }

    private long lentByNodes() {
        return Arrays.stream(rig.programs)
                .mapToLong(node -> node.host().budget().lentBytes())
                .sum();
    }

    private static void takeAllOf(Budget budget) {
        for (Budget.Loan loan = budget.newLoan(); loan.fairBytes() > 0; loan = budget.newLoan()) {
            loan.resize(loan.fairBytes());
        }
    }
}
