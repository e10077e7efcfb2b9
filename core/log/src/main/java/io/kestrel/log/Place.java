package io.kestrel.log;

/**
 * The answer to a {@link From}.
 *
 * @param batch where reading must start, so that the checksum can be verified
 * @param position where delivery starts; for a failure, the oldest position kept or the end of the stream
 * @param expiredMessages for an expired message number, how many messages precede the position; 0 if the source has not said
 * @param hasPassedTime for a time, whether the source has said that its stream goes on past it. Otherwise the place may be only its end.
 * @param nextSeq for a client's number that is ahead, that client's next number at the position; 0 if the source has not said
 */
public record Place(
        Result result, long batch, long position, long expiredMessages, boolean hasPassedTime, long nextSeq) {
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

    public Place(Result result, long batch, long position) {
        this(result, batch, position, 0, false, 0);
    }

    public static Place at(long batch) {
        return new Place(Result.FOUND, batch, batch);
    }

    public static Place ofPassedTime(long batch) {
        return new Place(Result.FOUND, batch, batch, 0, true, 0);
    }

    /** The answer to an expired message number, where so many messages precede the oldest position kept. */
    public static Place expired(long oldest, long messagesBefore) {
        return new Place(Result.EXPIRED, 0, oldest, messagesBefore, false, 0);
    }

    /** The answer to a client's number that is not in the stream before that end. */
    public static Place beyondSeqs(long end, long nextSeq) {
        return new Place(Result.AHEAD, 0, end, 0, false, nextSeq);
    }

    public static Place failure(Result result, long position) {
        return new Place(result, 0, position);
    }
}
