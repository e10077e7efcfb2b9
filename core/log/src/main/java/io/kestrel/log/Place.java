package io.kestrel.log;

/**
 * The answer to a {@link From}.
 *
 * @param batch where reading must start, so that the checksum can be verified; for a failure, {@link #expiredMessages}
 * @param position where delivery starts; for a failure, the oldest position kept or the end of the stream
 */
public record Place(Result result, long batch, long position) {
    /** The order is part of the wire format. */
    public enum Result {
        FOUND,
        EXPIRED,
        AHEAD,
        NOT_A_MESSAGE,
        /** This source cannot tell; another may. */
        UNAVAILABLE,
        /** This source should have that part of the stream, as it has not expired, but does not; another may. */
        MISSING
    }

    public static Place at(long batch) {
        return new Place(Result.FOUND, batch, batch);
    }

    /** The answer to an expired message number, where so many messages precede the oldest position kept. */
    public static Place expired(long oldest, long messagesBefore) {
        return new Place(Result.EXPIRED, messagesBefore, oldest);
    }

    /** For {@link Result#EXPIRED}: how many messages precede {@link #position}, or 0 if the source has not said. */
    public long expiredMessages() {
        return batch;
    }

    public static Place failure(Result result, long position) {
        return new Place(result, 0, position);
    }
}
