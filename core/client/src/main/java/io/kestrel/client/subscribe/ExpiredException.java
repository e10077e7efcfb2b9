package io.kestrel.client.subscribe;

import io.kestrel.client.KestrelException;
import java.util.OptionalLong;

/** The place where a subscriber is to start, or to go on, is no longer kept. */
public final class ExpiredException extends KestrelException {
    private static final long serialVersionUID = 1;

    private final long oldestPosition;
    private final long oldestNumber;

    /** @param oldestNumber 0 if it is not known */
    public ExpiredException(long oldestPosition, long oldestNumber) {
        super("That part of the stream has expired; the oldest position kept is " + oldestPosition
                + ", so start there.");
        this.oldestPosition = oldestPosition;
        this.oldestNumber = oldestNumber;
    }

    /** Where the stream starts now. */
    public long oldestPosition() {
        return oldestPosition;
    }

    /** The lowest message number that has not expired, whatever the key may read. Only a start by number is told it. */
    public OptionalLong oldestNumber() {
        return oldestNumber == 0 ? OptionalLong.empty() : OptionalLong.of(oldestNumber);
    }
}
