package io.kestrel.client;

import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Open;

/**
 * A holder, and what a relay must also know of it before it resumes it for a client that has no nonce.
 *
 * @param resumer who has made a {@link HolderQuery.Kind#RESUMED_GATEWAY}; for any other kind, {@link Open.Resumer#SUCCESSOR}
 * @param hasDeparted whether the stream has reported it as closed or silent
 * @param knowsNonces as {@link HolderQuery#KNOWS_NONCES}
 */
public record Tenure(Holder holder, Open.Resumer resumer, boolean hasDeparted, boolean knowsNonces) {
    /** From the leader's answer to {@link HolderQuery#FENCE}. */
    static Tenure of(Holder holder, long answer) {
        return new Tenure(
                holder,
                HolderQuery.resumer(answer),
                (answer & HolderQuery.DEPARTED) != 0,
                (answer & HolderQuery.KNOWS_NONCES) != 0);
    }
}
