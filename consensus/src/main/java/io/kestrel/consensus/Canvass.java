package io.kestrel.consensus;

/**
 * A request for a vote.
 *
 * @param epoch the epoch that the candidate would lead
 * @param trial only asks whether the vote would be granted, and changes nothing
 */
public record Canvass(int candidate, long incarnation, int epoch, LogEnd log, boolean trial) {}
