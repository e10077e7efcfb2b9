package io.kestrel.consensus;

/**
 * The answer to a {@link Canvass}.
 *
 * @param epoch the voter's own
 * @param standing whether the voter is in good standing
 */
public record Vote(
        int voter,
        long incarnation,
        int epoch,
        boolean standing,
        long candidateIncarnation,
        int askedEpoch,
        boolean trial,
        boolean granted) {}
