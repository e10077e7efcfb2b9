package io.kestrel.soupbintcp;

import java.util.concurrent.Semaphore;

/** Bounds the heap that one session's unanswered messages take, so that all the sessions fit in a relay's when none is answered. */
final class Allowance {
    static final int BYTES = 512 << 10;

    /** What the client library keeps for each message besides its bytes, rounded up. */
    private static final int OVERHEAD_BYTES = 192;

    private final Semaphore free = new Semaphore(BYTES);

    /** Waits for room. Meanwhile the socket is not read, which holds the client back. */
    void take(int payloadBytes) throws InterruptedException {
        free.acquire(payloadBytes + OVERHEAD_BYTES);
    }

    void giveBack(int payloadBytes) {
        free.release(payloadBytes + OVERHEAD_BYTES);
    }
}
