package io.kestrel.client;

import io.kestrel.transport.HolderQuery;

/**
 * Who had a client ID at one moment, as a leader that a majority confirmed has told it. {@link Kestrel#takeOver} and {@link
 * Kestrel#resume(Holder, long)} use it as the expected value of a compare-and-set.
 *
 * @param generation how often the ID has been opened; 0 if the cluster has no record of it
 * @param resumeCode the {@link Gateway#resumeCode} of the last gateway to open it; 0 for twins
 * @param lastSequenced the client's last number in the stream
 * @param askedNs when the question was asked, by this process's monotonic clock
 */
public record Holder(
        int client, HolderQuery.Kind kind, int generation, int resumeCode, long lastSequenced, long askedNs) {}
