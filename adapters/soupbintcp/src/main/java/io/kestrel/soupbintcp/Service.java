package io.kestrel.soupbintcp;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What a session does once its user is known. A {@link KestrelException} ends the session, and the client is told. */
sealed interface Service permits Reading, Publishing {
    /** The session's name in the Login Accepted packet. */
    String name();

    /** The sequence number of the first packet. */
    long first();

    /** Takes the payload of an Unsequenced Data packet, on the receiving thread. It may wait for room. */
    void accept(byte[] payload) throws InterruptedException;

    /** The payload of the next Sequenced Data packet, if it comes in time; on the sending thread. */
    Optional<byte[]> next(Duration patience) throws InterruptedException;

    /** What the client must be told before the payload that {@link #next} has just returned, or in its place. */
    default List<String> takeNotices() {
        return List.of();
    }

    /** Sends what is next, or nothing if nothing comes in time. */
    default void sendNext(Link link, Duration patience) throws IOException, InterruptedException {
        Optional<byte[]> payload = next(Duration.ZERO);
        if (payload.isEmpty()) {
            link.flush();
            payload = next(patience);
        }
        for (String notice : takeNotices()) {
            link.send(Link.DEBUG, notice);
        }
        if (payload.isPresent()) {
            link.send(Link.SEQUENCED_DATA, payload.get());
        }
    }

    /** Whether something that the client sent has yet to be answered. */
    boolean owesAnswers();
}
