package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Shows that the checks of readers of topics and of blocks bite. The stream has 300 bytes from position 1,000, and its last message ends at 1,240. */
class DigestsTest {
    private static final long START = 1000;
    private static final long LAST_MESSAGE = 1200;

    private final byte[] stream = new byte[300];
    private final Digests digests = new Digests(3);
    private final Findings violations = new Findings();

    DigestsTest() {
        new SplittableRandom(1).nextBytes(stream);
        digests.addBlock(START, ByteBuffer.wrap(stream, 0, 100), 80);
        digests.addBlock(START + 100, ByteBuffer.wrap(stream, 100, 160), 140);
        digests.addBlock(START + 260, ByteBuffer.wrap(stream, 260, 40), 0);
        digests.addMessage(0, 5);
        digests.addMessage(1, 70);
        digests.addMessage(2, 900);
        digests.addMessage(0, 1000);
    }

    @Test
    void readerOfBlocksMayStopAnywhereAfterTheLastMessage() {
        for (int bytes = 240; bytes <= stream.length; bytes++) {
            assertThat(complete(ofBlocks(bytes))).isOne();
        }
        assertThat(violations.count()).isZero();
    }

    @Test
    void anyChangedByteOfABlockIsAViolation() {
        for (int at = 0; at < 260; at++) {
            stream[at]++;
            assertThat(complete(ofBlocks(260))).isZero();
            stream[at]--;
        }
        assertThat(violations.count()).isEqualTo(260);
    }

    @Test
    void readerOfTopicsMustHaveExactlyTheirMessages() {
        assertThat(complete(ofTopics(1240, 3, 1905))).isOne();
        assertThat(complete(ofTopics(1240, 2, 1005))).as("one is missing").isZero();
        assertThat(complete(ofTopics(1240, 4, 1975)))
                .as("one was not asked for")
                .isZero();
        assertThat(complete(ofTopics(1240, 3, 1906))).as("one has changed").isZero();
        assertThat(violations.count()).isEqualTo(3);
    }

    @Test
    void lateReaderIsIncompleteButBreaksNoPromise() {
        assertThat(complete(ofTopics(LAST_MESSAGE, 2, 905))).isZero();
        assertThat(complete(ofBlocks(100))).isZero();
        assertThat(violations.count()).isZero();
    }

    private int complete(Receipt receipt) {
        return Verdict.completeReceipts(List.of(receipt), digests, LAST_MESSAGE, violations);
    }

    private Receipt ofBlocks(int bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(stream, 0, bytes);
        Seating.Place place = new Seating.Place(0, new int[0], true, List.of());
        return new Receipt(place, START, START + bytes, 4, checksum.getValue(), null, List.of(), 0);
    }

    private static Receipt ofTopics(long position, long count, long sum) {
        Seating.Place place = new Seating.Place(0, new int[] {0, 2}, false, List.of());
        return new Receipt(place, START, position, count, sum, null, List.of(), 0);
    }
}
