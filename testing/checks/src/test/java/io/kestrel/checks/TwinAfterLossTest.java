package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.service.Output;
import io.kestrel.service.ServiceCopy;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy's two threads learn of an accepted loss, and of its outputs, at different times. The test itself polls the copy. */
class TwinAfterLossTest {
    private static final int SERVICE = 900;
    private static final long LOST_INPUT = 64;

    @TempDir
    Path folder;

    private final Disaster disaster = new Disaster(1, 3, false);
    private final Key key = disaster.key(Grant.Role.PUBLISH_SUBSCRIBE, SERVICE);
    private final Machine machine = disaster.fabric.addMachine();
    private final Program program = machine.start("service");
    private final ServiceLimitsTest.Answering service = new ServiceLimitsTest.Answering();
    private final List<Long> answeredInputs = new ArrayList<>();
    private ServiceCopy copy;

    @Test
    void twinThatOpensAfterALossDuringAHandlerSendsNoOutputOfTheLostInput() {
        disaster.stopRelayThatWouldRevealARollback();
        blockPublishing(true);
        startCopy();
        Folder backup = disaster.sites.getLast().backUp();
        service.onHandled = () -> {
            restoreFrom(backup);
            blockPublishing(false);
            disaster.world.runFor(5 * SECOND);
        };
        disaster.writer(1).publish(1);

        assertThatThrownBy(this::pollForASecond).hasMessageContaining("lost");
        readOutputs();

        assertThat(service.handled).isOne();
        assertThat(answeredInputs).isEmpty();
    }

    @Test
    void keptOutputThatOvertakesTheTwinTakesANumberAndNoneOfItsOutputs() {
        disaster.stopRelayThatWouldRevealARollback();
        restoreFrom(disaster.sites.getLast().backUp());
        startCopy();
        program.tasks().forEach(twin -> twin.hold(60 * SECOND));
        Disaster.Writer orders = disaster.writer(1).publish(2);
        pollForASecond();

        answerLostInputFromAnotherCopy();
        disaster.await("the copy has read it", () -> copy.doWork() >= 0 && copy.matchedOutputs() > 0);
        assertThat(copy.matchedOutputs()).isOne();
        program.tasks().forEach(twin -> twin.endHoldAfter(0));
        pollForASecond();
        readOutputs();

        assertThat(answeredInputs)
                .containsExactly(LOST_INPUT, orders.acknowledged.firstKey(), orders.acknowledged.lastKey());
    }

    /** After many later orders the kept output has left the leader's memory, so comparing with it takes a look-up. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void copyGoesOnAfterAKeptOutputTakesTheNumberOfOneOnItsWay(int laterOrders) {
        disaster.stopRelayThatWouldRevealARollback();
        restoreFrom(disaster.sites.getLast().backUp());
        startCopy();
        List<Long> earlyNumbers = new ArrayList<>();
        copy.handOutputsTo(early -> {
            while (early.next()) {
                earlyNumbers.add(early.number());
            }
        });
        blockPublishing(true);
        Disaster.Writer orders = disaster.writer(1).publish(2);
        pollForASecond();

        answerLostInputFromAnotherCopy();
        pollForASecond();
        assertThat(copy.matchedOutputs()).isOne();
        orders.publish(laterOrders);
        pollForASecond();
        blockPublishing(false);
        pollForASecond();
        pollForASecond();
        readOutputs();

        assertThat(answeredInputs.removeFirst()).isEqualTo(LOST_INPUT);
        assertThat(answeredInputs).hasSize(2 + laterOrders).containsExactlyElementsOf(orders.acknowledged.keySet());
        assertThat(earlyNumbers).hasSize(2 + laterOrders).startsWith(1L, 2L, 4L).endsWith(3L + laterOrders);
    }

    @Test
    void copyWhoseKeyCannotPublishComparesButIsNotPromoted() {
        ServiceCopy.Access access =
                new ServiceCopy.Access(program.host(), disaster.cluster, disaster.key(Grant.Role.SUBSCRIBE, SERVICE));
        copy = new ServiceCopy(new ServiceCopy.Setup(access, access, SERVICE, 0, folder), service, _ -> {});

        assertThatThrownBy(copy::promote).hasMessageContainingAll("Service 900 cannot publish", "--client 900");
        disaster.writer(1).publish(1);
        pollForASecond();
        assertThat(service.handled).isOne();
    }

    private void startCopy() {
        ServiceCopy.Access access = new ServiceCopy.Access(program.host(), disaster.cluster, key);
        copy = new ServiceCopy(new ServiceCopy.Setup(access, access, SERVICE, 0, folder), service, _ -> {});
        copy.keepOutputsOfLostInputs(disaster.historyId());
        copy.promote();
        pollForASecond();
    }

    private void restoreFrom(Folder backup) {
        disaster.sites.forEach(Disaster.Site::wipe);
        disaster.sites.getLast().comeBackWith(backup);
        disaster.sites.forEach(
                site -> site.start(disaster.cluster, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
        disaster.awaitHealthy();
    }

    /** As a copy can whose inputs come from another cluster, and that has yet to hear of the loss there. */
    private void answerLostInputFromAnotherCopy() {
        Program other = disaster.outside.start("other copy");
        Network network = other.host().networks().get();
        Connection connection =
                new Connection(other.host(), network, disaster.cluster, key, Connection.Options.DEFAULTS);
        Publisher twin = connection.twin(SERVICE, new Publisher.Listener() {
            @Override
            public void onSequenced(long seq, long position, boolean duplicate) {}

            @Override
            public void onFailed(long seq, Failure failure) {
                throw new AssertionError(failure);
            }
        });
        Rig.run(other, network, connection::poll);
        UnsafeBuffer output = new UnsafeBuffer(new byte[Output.TRAILER_BYTES]);
        output.putLong(0, LOST_INPUT);
        disaster.await("it is taken", () -> twin.offer(output, 0, output.capacity()) == Publisher.Offer.ACCEPTED);
    }

    private void readOutputs() {
        Rig.subscribe(
                disaster.outside.start("reader"),
                disaster.cluster,
                key,
                From.START,
                Subscriber.Options.DEFAULTS.with(Filter.client(SERVICE)),
                message -> answeredInputs.add(Output.of(message.bytes()).inputPosition()));
        disaster.world.runFor(SECOND);
    }

    private void pollForASecond() {
        for (int cycle = 0; cycle < 1000; cycle++) {
            copy.doWork();
            disaster.world.runFor(MS);
        }
    }

    private void blockPublishing(boolean isBlocked) {
        disaster.sites.forEach(
                site -> disaster.fabric.setBlocked(machine, disaster.cluster.laneAddress(site.id, 0), isBlocked));
    }
}
