package io.kestrel.client;

import java.util.concurrent.CompletableFuture;

/** A message on its way from a {@link Gateway}'s caller to its outcome. */
final class PendingMessage extends DeadlineQueue.Link {
    private static final int OVERHEAD_BYTES = 64;

    final GatewayState gatewayState;
    final long calledNs;
    final long topic;
    /** How much of the {@link GatewayWorker}'s waiting room it takes, which is no less than it will of the outbox. */
    final int weightBytes;
    /** Null if there was room for it. Otherwise its caller waits for this, until it has left the waiting room. */
    final CompletableFuture<Void> hold;

    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    /** {@link Outcome#NO_SEQ} until it is sent, unless the caller chose one. */
    long seq;
    /** Null once it has its outcome. */
    byte[] bytes;

    boolean isSent;
    /** It was sent though its gateway had not sent the number before. */
    boolean isAhead;

    PendingMessage(GatewayState gatewayState, long seq, long topic, byte[] bytes, boolean isHeld, long calledNs) {
        this.gatewayState = gatewayState;
        this.seq = seq;
        this.topic = topic;
        this.bytes = bytes;
        this.weightBytes = weightBytes(bytes);
        this.hold = isHeld ? new CompletableFuture<>() : null;
        this.calledNs = calledNs;
    }

    static int weightBytes(byte[] bytes) {
        return bytes.length + OVERHEAD_BYTES;
    }

    MessageCopy copy() {
        return new MessageCopy(seq, topic, bytes);
    }

    /** Its future is the caller's, who may have cancelled it. */
    boolean isSettled() {
        return bytes == null;
    }

    void settle(Outcome result) {
        bytes = null;
        leaveQueue();
        outcome.complete(result);
    }

    boolean holdsCaller() {
        return hold != null && !hold.isDone();
    }

    void releaseCaller() {
        if (hold != null) {
            hold.complete(null);
        }
    }
}
