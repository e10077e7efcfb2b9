package io.kestrel.chost;

import io.kestrel.client.Failure;
import io.kestrel.client.KestrelException;
import io.kestrel.client.UnmatchedBookmarkException;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.LostException;

/** Ends a C gateway or subscriber for good. Its program is told the cause and the message. */
final class Ending extends RuntimeException {
    private static final long serialVersionUID = 1;

    final Cause why;

    Ending(Cause why, String sentence) {
        super(sentence);
        this.why = why;
    }

    static Ending of(int client, Failure failure) {
        return new Ending(Cause.of(failure), "Cannot publish as client " + client + ": " + failure.reason() + ".");
    }

    static Ending of(KestrelException failure) {
        Cause why = switch (failure) {
            case ExpiredException _ -> Cause.EXPIRED;
            case LostException _ -> Cause.LOST;
            case UnmatchedBookmarkException _ -> Cause.UNMATCHED_BOOKMARK;
            default -> Cause.OTHER;
        };
        return new Ending(why, failure.getMessage());
    }

    static Ending revoked() {
        return new Ending(Cause.REVOKED, "This key has been revoked; ask the operator for a new one.");
    }

    static Ending damaged() {
        return new Ending(
                Cause.OTHER,
                "The memory that this client shares with the relay is damaged; look for a stray write in the program.");
    }
}
