package io.kestrel.client;

import java.util.concurrent.CompletableFuture;

/** A message on its way from a {@link Gateway}'s caller to its outcome. */
final class Parcel {
    final Dispatch dispatch;
    final long deadlineNs;
    /** How much of the {@link Dispatcher}'s waiting room it takes. */
    final int weightBytes;
    /** Null if there was room for it. Otherwise its caller waits for this, until it has left the waiting room. */
    final CompletableFuture<Void> hold;

    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    /** {@link Outcome#NO_SEQ} until it is sent, unless the caller chose one. */
    long seq;
    /** Null once it has been sent. */
    byte[] bytes;

    Parcel(Dispatch dispatch, long seq, byte[] bytes, int weightBytes, boolean isHeld, long deadlineNs) {
        this.dispatch = dispatch;
        this.seq = seq;
        this.bytes = bytes;
        this.weightBytes = weightBytes;
        this.hold = isHeld ? new CompletableFuture<>() : null;
        this.deadlineNs = deadlineNs;
    }

    void releaseCaller() {
        if (hold != null) {
            hold.complete(null);
        }
    }
}
