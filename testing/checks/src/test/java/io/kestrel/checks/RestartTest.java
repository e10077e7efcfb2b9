package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Publisher;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.sim.world.Program;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Every node is killed at once, so that only the log can say how far it was committed. All times are virtual. */
class RestartTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();

    /** Each new leader's marker then starts a segment, whose checkpoint can only repeat what the last one said. */
    @Test
    void clusterThatIsKilledJustAsEachSegmentFillsStillComesBack() {
        for (int segment = 0; segment < 8; segment++) {
            fillSegment();
            Arrays.stream(rig.programs).forEach(Program::kill);
            IntStream.range(0, rig.programs.length).forEach(rig::start);
        }

        fillSegment();

        assertThat(sender.failures).isEmpty();
    }

    private void fillSegment() {
        int leftBytes = publish(Sender.PAYLOAD_BYTES);
        while (leftBytes > 0) {
            int fittingBytes = leftBytes - Batch.HEADER_BYTES - Frame.HEADER_BYTES;
            leftBytes = publish(fittingBytes > 2 * Sender.PAYLOAD_BYTES ? Sender.PAYLOAD_BYTES : fittingBytes);
        }
    }

    /** Returns how much of its segment is left after it. */
    private int publish(int bytes) {
        long seq = sender.publisher.nextSeq();
        assertThat(sender.publisher.offer(new UnsafeBuffer(new byte[bytes]), 0, bytes))
                .isEqualTo(Publisher.Offer.ACCEPTED);
        rig.await("it is sequenced", () -> sender.positions.containsKey(seq));
        return Math.floorMod(-(sender.positions.get(seq) + Frame.bytes(bytes)), Rig.SEGMENT_BYTES);
    }
}
