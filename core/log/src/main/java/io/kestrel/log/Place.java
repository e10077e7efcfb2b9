package io.kestrel.log;

/**
 * The answer to a {@link From}.
 *
 * @param batch where reading must start, so that the checksum can be verified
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

    public static Place failure(Result result, long position) {
        return new Place(result, 0, position);
    }
}
