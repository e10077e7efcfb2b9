package io.kestrel.client;

import io.kestrel.transport.Answer;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import java.util.List;

/**
 * Asks the leader, in one round trip, how far each of a connection's publishers has got. The queries go ahead of the outbox in an
 * attempt, so the first answers of that attempt are theirs. Only a leader of version 8 makes them necessary, as it
 * ends the attempt at each retry that it must look up.
 *
 * <p>A query is a repeat under a number that no client can reach, so no leader appends it or looks it up. Only the holder of the
 * client ID is answered {@link Answer#GAP}. {@link Request#ASK_HOLDER} would give a fenced publisher its successor's number, and
 * its own messages would then pass for sequenced.
 */
final class LastNumberQueries {
    private static final int PAYLOAD_BYTES = 1;
    private static final int QUERY_BYTES = Request.bytes(PAYLOAD_BYTES);

    private List<Publisher> asked = List.of();
    private int sent;
    private int answered;

    /** Must be followed by a new attempt. Twins are left out, as their messages must be compared wherever they are. */
    void askFor(List<Publisher> publishers) {
        asked = publishers.stream()
                .filter(publisher -> !publisher.window.twin && publisher.window.awaitsAnswer())
                .toList();
        sent = 0;
        answered = 0;
    }

    void resendAll() {
        sent = answered;
    }

    /** Writes as many unsent queries as the pipe takes, and returns how many. */
    int sendInto(Pipe pipe) {
        int before = sent;
        for (; hasUnsent() && pipe.writable() >= QUERY_BYTES; sent++) {
            Publisher publisher = asked.get(sent);
            long at = pipe.written();
            Request.putHeader(
                    pipe.out(),
                    at,
                    Request.MESSAGE,
                    publisher.client(),
                    Long.MAX_VALUE,
                    publisher.token,
                    PAYLOAD_BYTES);
            Request.markRepeat(pipe.out(), at);
            pipe.write(QUERY_BYTES);
        }
        return sent - before;
    }

    boolean hasUnsent() {
        return sent < asked.size();
    }

    boolean awaitsAnswer() {
        return answered < sent;
    }

    /** Takes an answer to that many requests, and returns how many of them were queries. A publisher that has lost its ID learns so from its own messages. */
    int onAnswer(Answer kind, int count, long lastSeq) {
        int taken = 0;
        for (; taken < count && awaitsAnswer(); taken++, answered++) {
            if (kind == Answer.GAP) {
                asked.get(answered).window.onLeaderHas(lastSeq);
            }
        }
        asked = answered == asked.size() ? List.of() : asked;
        return taken;
    }
}
