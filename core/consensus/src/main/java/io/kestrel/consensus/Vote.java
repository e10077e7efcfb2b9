package io.kestrel.consensus;

import io.kestrel.log.DiskState;

/**
 * The answer to a {@link VoteRequest}.
 *
 * @param epoch the voter's own
 * @param standing whether the voter is in good standing
 * @param admissions those that the voter knows of; if it is in good standing, its own is among them
 */
public record Vote(
        int voter,
        long incarnation,
        int epoch,
        boolean standing,
        long candidateIncarnation,
        int askedEpoch,
        VoteRequest.Round round,
        boolean granted,
        CrashVector admissions,
        DiskState disk) {}
