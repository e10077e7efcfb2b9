package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Topic;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LateAnswersTest {
    private static final int RECORDS = 64;
    private static final long PUBLISHER = 7;

    private final LateAnswers answers = new LateAnswers(RECORDS);

    private static MessageCopy message(long seq, int variant) {
        return new MessageCopy(seq, Topic.NONE, new byte[] {(byte) variant});
    }

    /** With a copy of each, an outage of 20 s at the peak filled a heap of 4 GB. */
    @Test
    void messageThatHasTimedOutIsRememberedWithoutItsBytes() {
        MessageCopy message = message(1, 0);
        WeakReference<byte[]> bytes = new WeakReference<>(message.bytes);
        answers.add(PUBLISHER, message, 4096);
        message = message(1, 0);

        System.gc();

        assertThat(bytes.refersTo(null)).isTrue();
        assertThat(answers.take(PUBLISHER, message)).isEqualTo(4096);
    }

    @Test
    void onlyTheSameMessageOfTheSamePublisherGetsThePosition() {
        answers.add(PUBLISHER, message(1, 0), 4096);

        assertThat(answers.take(PUBLISHER + 1, message(1, 0))).isEqualTo(LateAnswers.NONE);
        assertThat(answers.take(PUBLISHER, message(2, 0))).isEqualTo(LateAnswers.NONE);
        assertThat(answers.take(PUBLISHER, message(1, 1))).isEqualTo(LateAnswers.NONE);
        assertThat(answers.take(PUBLISHER, new MessageCopy(1, 3, new byte[1]))).isEqualTo(LateAnswers.NONE);
        assertThat(answers.take(PUBLISHER, new MessageCopy(1, Topic.NONE, new byte[2])))
                .isEqualTo(LateAnswers.NONE);
        assertThat(answers.take(PUBLISHER, message(1, 0))).isEqualTo(4096);
        assertThat(answers.isEmpty()).isTrue();
    }

    @Test
    void itAgreesWithAMapThatDropsItsOldestEntries() {
        SplittableRandom random = new SplittableRandom(1);
        Map<Long, long[]> positions = new HashMap<>();
        Queue<long[]> byAge = new ArrayDeque<>();
        int dropped = 0;
        for (int step = 0; step < 200_000; step++) {
            // By turns it fills up and wraps, and empties.
            boolean isFilling = step / 2000 % 2 == 0;
            long seq = random.nextLong(3 * RECORDS);
            long[] known = positions.get(seq);
            assertThat(answers.has(PUBLISHER, message(seq, 0))).isEqualTo(known != null);
            if (isFilling && random.nextInt(4) > 0) {
                long position = random.nextBoolean() ? LateAnswers.NONE : step;
                answers.add(PUBLISHER, message(seq, 0), position);
                if (known == null) {
                    long[] entry = {position};
                    positions.put(seq, entry);
                    byAge.add(entry);
                    dropped += byAge.size() > RECORDS && positions.values().remove(byAge.remove()) ? 1 : 0;
                } else if (position != LateAnswers.NONE) {
                    known[0] = position;
                }
            } else {
                assertThat(answers.take(PUBLISHER, message(seq, 0)))
                        .isEqualTo(known == null ? LateAnswers.NONE : known[0]);
                positions.remove(seq);
            }
            assertThat(answers.isEmpty()).isEqualTo(positions.isEmpty());
            if (positions.isEmpty()) {
                byAge.clear();
            }
        }
        assertThat(dropped).isPositive();
    }
}
