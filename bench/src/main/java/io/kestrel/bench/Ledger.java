package io.kestrel.bench;

import io.kestrel.client.Failure;
import java.util.Arrays;
import org.agrona.BitUtil;

/** What one client offered and was told. Every message must get one answer, in order, at a rising position. */
final class Ledger {
    /** Returned in place of a due time for an answer that matches no message. */
    static final long UNEXPECTED = Long.MIN_VALUE;

    private static final int WORDS = 4;
    private static final int SEQ = 0;
    private static final int DUE = 1;
    private static final int DIGEST = 2;
    /** The offer's delay in nanoseconds, above {@link #SIZE_BITS} of the payload's size. Two entries thus still share a cache line. */
    private static final int OFFER = 3;

    private static final int SIZE_BITS = 20;

    final int client;
    private final Findings violations;

    /** A ring of the unanswered, which the connection's outbox bounds. */
    private long[] waiting;

    private long head;
    private long tail;
    private long sequenced;
    private long unknown;
    private long sum;
    private long lastPosition = -1;

    Ledger(int client, int expectedWaiting, Findings violations) {
        this.client = client;
        this.violations = violations;
        this.waiting = new long[WORDS * BitUtil.findNextPositivePowerOfTwo(Math.max(1, expectedWaiting))];
    }

    void onOffered(long seq, long dueNs, long digest, int payloadBytes, long nowNs) {
        if ((tail - head) * WORDS == waiting.length) {
            // Each entry is then at both of the places that it could have in the larger ring.
            long[] doubled = Arrays.copyOf(waiting, 2 * waiting.length);
            System.arraycopy(waiting, 0, doubled, waiting.length, waiting.length);
            waiting = doubled;
        }
        int at = index(tail++);
        waiting[at + SEQ] = seq;
        waiting[at + DUE] = dueNs;
        waiting[at + DIGEST] = digest;
        waiting[at + OFFER] = (nowNs - dueNs) << SIZE_BITS | payloadBytes;
    }

    /** Returns when the message was due. */
    long onSequenced(long seq, long position, boolean duplicate) {
        if (!isNext(seq)) {
            return UNEXPECTED;
        }
        if (duplicate) {
            violations.add(name(seq) + " was new, but was acknowledged as a duplicate");
        }
        if (position <= lastPosition) {
            violations.add(name(seq) + " was acknowledged at " + position + ", after position " + lastPosition);
        }
        int at = index(head++);
        lastPosition = position;
        sequenced++;
        sum += Payloads.fingerprint(seq, position, waiting[at + DIGEST]);
        return waiting[at + DUE];
    }

    /** Returns when the message was due. */
    long onFailed(long seq, Failure failure) {
        if (!isNext(seq)) {
            return UNEXPECTED;
        }
        if (failure == Failure.CONFLICT) {
            violations.add(name(seq) + " was new, but was refused as a conflict");
        }
        unknown += failure.isRefusal() ? 0 : 1;
        return waiting[index(head++) + DUE];
    }

    /** Of the message that was answered last: how long after its due time it was offered. */
    long lastOfferDelayNs() {
        return waiting[index(head - 1) + OFFER] >>> SIZE_BITS;
    }

    /** Of the message that was answered last. */
    int lastPayloadBytes() {
        return (int) waiting[index(head - 1) + OFFER] & ((1 << SIZE_BITS) - 1);
    }

    long unanswered() {
        return tail - head;
    }

    long sequenced() {
        return sequenced;
    }

    /** How many may or may not be in the stream. */
    long unknown() {
        return unknown;
    }

    /** Of the fingerprints of the sequenced messages. */
    long sum() {
        return sum;
    }

    long lastPosition() {
        return lastPosition;
    }

    private boolean isNext(long seq) {
        boolean next = head < tail && waiting[index(head) + SEQ] == seq;
        if (!next) {
            violations.add(name(seq) + " was answered twice or out of order");
        }
        return next;
    }

    private int index(long entry) {
        return (int) (entry * WORDS & waiting.length - 1);
    }

    private String name(long seq) {
        return "message " + seq + " of client " + client;
    }
}
