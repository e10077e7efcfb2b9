package io.kestrel.client;

import java.util.concurrent.CompletableFuture;

/** A message on its way from a {@link Gateway}'s caller to its outcome. */
final class Parcel {
    final Dispatch dispatch;
    final long deadlineNs;
    /** How much of the {@link Dispatcher}'s waiting room it takes. */
    final int roomBytes;

    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    /** {@link Outcome#NO_SEQ} until it is sent, unless the caller chose one. */
    long seq;
    /** Null once it has been sent. */
    byte[] bytes;

    Parcel(Dispatch dispatch, long seq, byte[] bytes, int roomBytes, long deadlineNs) {
        this.dispatch = dispatch;
        this.seq = seq;
        this.bytes = bytes;
        this.roomBytes = roomBytes;
        this.deadlineNs = deadlineNs;
    }
}
