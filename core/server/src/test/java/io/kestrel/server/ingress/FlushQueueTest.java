package io.kestrel.server.ingress;

import static io.kestrel.server.ingress.FlushQueue.ANSWERS_TO_GO_FIRST;
import static io.kestrel.server.ingress.FlushQueue.MIN_DATAGRAMS_PER_ROUND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlushQueueTest {
    private static final class Session extends FlushQueue.Entry {
        boolean hasAnswers;
    }

    private final List<Session> sent = new ArrayList<>();
    private final List<Session> sessions =
            Stream.generate(Session::new).limit(40).toList();
    private final FlushQueue<Session> queue = new FlushQueue<>(session -> {
        boolean sends = session.hasAnswers && sent.add(session);
        session.hasAnswers = false;
        return sends;
    });

    @Test
    void aRoundSendsAFewDatagramsAndLaterRoundsSendTheRestOldestFirst() {
        sessions.forEach(session -> answer(session, 1));

        assertThat(queue.flushRound(0)).isTrue();
        assertThat(sent).hasSize(MIN_DATAGRAMS_PER_ROUND);
        while (queue.flushRound(0)) {}

        assertThat(sent).isEqualTo(sessions);
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void aSessionThatOwesSeveralAnswersGoesFirst() {
        sessions.forEach(session -> answer(session, 1));
        answer(sessions.getLast(), ANSWERS_TO_GO_FIRST - 1);

        queue.flushRound(0);

        assertThat(sent).startsWith(sessions.getLast(), sessions.getFirst());
    }

    @Test
    void aSessionThatOwesVeryManyGoesBeforeThoseThatOweSeveral() {
        sessions.forEach(session -> answer(session, ANSWERS_TO_GO_FIRST));
        answer(sessions.getLast(), FlushQueue.URGENT_ANSWERS);

        queue.flushRound(0);

        assertThat(sent).startsWith(sessions.getLast(), sessions.getFirst());
    }

    @Test
    void busySessionsCannotStarveAQuietOne() {
        Session quiet = new Session();
        sessions.forEach(session -> answer(session, 100));
        answer(quiet, 1);

        for (int round = 0; round <= sessions.size(); round++) {
            sessions.forEach(session -> answer(session, 100));
            queue.flushRound(0);
        }

        assertThat(sent).contains(quiet);
    }

    @Test
    void sessionsWithNothingToSendUseUpNoneOfARound() {
        sessions.forEach(queue::add);
        answer(sessions.getLast(), 1);

        assertThat(queue.flushRound(0)).isFalse();

        assertThat(sent).containsExactly(sessions.getLast());
    }

    @Test
    void aRoundGrowsWithWhatWasReceived() {
        sessions.forEach(session -> answer(session, 1));

        assertThat(queue.flushRound(FlushQueue.RECEIVED_PER_SENT * sessions.size()))
                .isFalse();

        assertThat(sent).isEqualTo(sessions);
    }

    private void answer(Session session, int requests) {
        session.hasAnswers = true;
        queue.addWithAnswers(session, requests);
    }
}
