package io.kestrel.soupbintcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AnswersTest {
    private final Answers answers = new Answers(7);

    @Test
    void outcomesLeaveInOrderAndEndAtTheFirstFailure() throws InterruptedException {
        for (int i = 0; i < 3; i++) {
            answers.expect();
        }
        answers.settle(9, new Outcome.Refused(9, "later"));
        answers.settle(8, new Outcome.Unknown(8, "first"));
        assertThat(answers.take(Duration.ZERO)).isEmpty();

        answers.settle(7, new Outcome.Sequenced(7, 64, false));

        assertThat(answers.take(Duration.ZERO)).contains(new Outcome.Sequenced(7, 64, false));
        assertThat(answers.take(Duration.ZERO)).contains(new Outcome.Unknown(8, "first"));
    }

    @Test
    void senderIsHeldOnceTheMostAreWaitingAndNoneIsLost() throws InterruptedException {
        long end = 7 + 2L * Answers.MAX_WAITING;
        Thread sender = Thread.ofPlatform().daemon().start(() -> {
            try {
                for (long seq = 7; seq < end; seq++) {
                    answers.expect();
                    answers.settle(seq, new Outcome.Sequenced(seq, 8 * seq, false));
                }
            } catch (InterruptedException _) {
                // The test is over.
            }
        });
        while (sender.isAlive() && sender.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        assertThat(sender.isAlive()).isTrue();

        for (long seq = 7; seq < end; seq++) {
            assertThat(answers.take(Duration.ofSeconds(30))).contains(new Outcome.Sequenced(seq, 8 * seq, false));
        }
        assertThat(answers.isEmpty()).isTrue();
    }
}
