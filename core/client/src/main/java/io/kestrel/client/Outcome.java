package io.kestrel.client;

/** What became of a message that a {@link Gateway} was given. */
public sealed interface Outcome {
    /** The {@link #seq} of a message that failed before it was given a number. */
    long NO_SEQ = 0;

    long seq();

    /**
     * It is on a majority's disks, and every subscriber gets it at that position.
     *
     * @param duplicate whether the number had been published before this call
     */
    record Sequenced(long seq, long position, boolean duplicate) implements Outcome {}

    /** It is not in the stream and never will be, unless it is sent again. */
    record Refused(long seq, String reason) implements Outcome {}

    /**
     * It may be in the stream, or may yet get in. Sending the same bytes under the same number is always safe. A retry
     * whose first copy has expired is unknown for good, as its bytes cannot be compared. Stop retrying once the gateway
     * {@linkplain Gateway#hasEnded has ended}.
     */
    record Unknown(long seq, String reason) implements Outcome {}
}
