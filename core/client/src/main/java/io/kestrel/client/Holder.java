package io.kestrel.client;

import io.kestrel.transport.HolderQuery;

/**
 * Who had a client ID at one moment, as a leader that a majority confirmed has told it. {@link Kestrel#takeOver} and
 * {@link Kestrel#resume} use it as the expected value of a compare-and-set. A program may save it, and resume from it
 * in another process.
 *
 * @param history the ID of the cluster's history, which each accepted loss changes
 * @param generation rises with each opening of the ID, and is not used twice in a history; 0 if the cluster has no record of it
 * @param resumeCode what a gateway and its resumptions have in common; 0 for twins
 * @param lastSequenced the client's last number in the stream
 * @param askedNs when the question was asked, by this process's monotonic clock. Only a take-over uses it.
 */
public record Holder(
        int client,
        HolderQuery.Kind kind,
        long history,
        int generation,
        int resumeCode,
        long lastSequenced,
        long askedNs) {
    public Holder withLastSequenced(long seq) {
        return new Holder(client, kind, history, generation, resumeCode, seq, askedNs);
    }
}
