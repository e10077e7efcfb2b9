package io.kestrel.soupbintcp;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A service that is asked for one payload at a time. */
sealed interface PayloadService extends Service permits Reading, Publishing {
    /** The payload of the next Sequenced Data packet, if it comes in time; on the sending thread. */
    Optional<byte[]> next(Duration patience) throws InterruptedException;

    /** What the client must be told before the payload that {@link #next} has just returned, or in its place. */
    default List<String> takeNotices() {
        return List.of();
    }

    @Override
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
}
