package io.kestrel.consensus;

/**
 * A request for a vote.
 *
 * @param epoch the epoch that the candidate would lead
 */
public record VoteRequest(int candidate, long incarnation, int epoch, LogEnd log, Round round) {
    /** The order is part of the wire format. */
    public enum Round {
        /** A pre-vote: it only asks whether the vote would be granted, and changes nothing. */
        TRIAL,
        VOTE,
        /** Every node has granted, and is asked whether it still does. */
        CONFIRMATION;

        private static final Round[] ALL = values();

        /** What is not understood changes nothing. */
        public static Round of(int ordinal) {
            return ordinal >= 0 && ordinal < ALL.length ? ALL[ordinal] : TRIAL;
        }
    }
}
