package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Topic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ResendQueueTest {
    private static final Content CONTENT = new Content(Topic.NONE, new byte[1]);

    private final Publisher publisher = new Publisher(null, 0, 1, true, new FenceRequest(0, 0, -1), null);

    /** It takes a fraction of a second, and a walk of the queue for each number would take an hour. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void nextNumberCostsTheSameHoweverMuchWaitsToBeResent() {
        for (long seq = 1; seq <= 300_000; seq++) {
            publisher.resends.add(seq, CONTENT);
            assertThat(publisher.nextSeq()).isEqualTo(seq + 1);
        }
    }

    @Test
    void numberIsFreeAgainOnceItsMessageHasBeenDropped() {
        publisher.resends.add(1, CONTENT);
        publisher.resends.add(2, CONTENT);
        publisher.resends.add(4, CONTENT);
        assertThat(publisher.nextSeq()).isEqualTo(3);

        publisher.resends.update(publisher, 0);
        publisher.resends.add(1, CONTENT);

        assertThat(publisher.nextSeq()).isEqualTo(2);
    }
}
