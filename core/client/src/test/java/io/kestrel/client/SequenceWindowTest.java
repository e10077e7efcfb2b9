package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.publish.Outbox;
import io.kestrel.log.Topic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SequenceWindowTest {
    private final SequenceWindow window = new SequenceWindow(true, 0);

    /** It takes a fraction of a second, and a walk of the kept messages for each number would take an hour. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void nextNumberCostsTheSameHoweverMuchWaitsToBeResent() {
        for (long seq = 1; seq <= 300_000; seq++) {
            window.keep(message(seq, 1));
            assertThat(window.nextSeq()).isEqualTo(seq + 1);
        }
    }

    @Test
    void numberIsFreeAgainOnceItsMessageHasBeenDropped() {
        window.keep(message(1, 1));
        window.keep(message(2, 1));
        window.keep(message(4, 1));
        assertThat(window.nextSeq()).isEqualTo(3);

        window.end(Failure.CLOSED, false);
        assertThat(window.due(0)).isNull();
        window.keep(message(1, 1));

        assertThat(window.nextSeq()).isEqualTo(2);
    }

    @Test
    void twinKeepsOnlyTheLatestOfWhatItCouldNotSend() {
        for (long seq = 1; seq <= 1000; seq++) {
            window.keepUnsent(message(seq, 10_000));
        }

        assertThat(window.keeps(1)).isFalse();
        assertThat(window.keeps(500)).isFalse();
        assertThat(window.keeps(600)).isTrue();
        assertThat(window.keeps(1000)).isTrue();
    }

    @Test
    void twinDropsNothingThatItHasSentForWhatItCouldNotSend() {
        window.keep(message(1, 10_000));
        for (long seq = 2; seq <= 1000; seq++) {
            window.keepUnsent(message(seq, 10_000));
        }

        assertThat(window.keeps(1)).isTrue();
        assertThat(window.keeps(2)).isFalse();
        assertThat(window.keeps(1000)).isTrue();
    }

    /** The caller awaits the copy that is returned, so the answer to other bytes would be taken for its own. */
    @Test
    void endedPublisherComparesARetryByItsOwnBytes() {
        SequenceWindow lone = new SequenceWindow(false, 0);
        MessageCopy first = lone.keep(message(1, 1));
        assertThat(lone.keep(message(1, 2))).isSameAs(first);
        lone.end(Failure.FENCED, true);

        assertThat(lone.keep(message(1, 2)).bytes).hasSize(2);
    }

    @Test
    void answerToNoRequestBreaksTheInvariant() {
        assertThatThrownBy(() -> window.onRemoved(1, Outbox.NEW)).hasMessageContaining("inconsistent");
    }

    private static MessageCopy message(long seq, int bytes) {
        return new MessageCopy(seq, Topic.NONE, new byte[bytes]);
    }
}
