package io.kestrel.bench;

import java.io.Serial;
import java.io.Serializable;

/**
 * What one subscriber was given of the run's messages: their order as it goes, and hashes for the {@link Verdict}. The first few
 * subscribers also keep a record for each client. The others must have the same running hash as one of those. Thousands of such
 * tables would not fit the caches, and would cost more than the deliveries that are being measured.
 */
final class Audit implements Serializable {
    @Serial
    private static final long serialVersionUID = 1;

    static final int ITEMIZING_SUBSCRIBERS = 16;

    private static final int WORDS = 3;
    private static final int LAST_SEQ = 0;
    private static final int COUNT = 1;
    private static final int SUM = 2;

    final int subscriber;
    private final int firstClient;
    /** Null unless it {@link #isItemized}. */
    private final long[] byClient;

    private final Findings violations;

    private long firstPosition = Long.MAX_VALUE;
    private long lastPosition = -1;
    private long count;
    private long runningHash;
    private boolean inOrder = true;

    Audit(int subscriber, int firstClient, int clients, Findings violations) {
        this.subscriber = subscriber;
        this.firstClient = firstClient;
        this.byClient = subscriber < ITEMIZING_SUBSCRIBERS ? new long[clients * WORDS] : null;
        this.violations = violations;
    }

    void onDelivered(int client, long seq, long position, long digest) {
        if (count == 0) {
            firstPosition = position;
        }
        if (isItemized()) {
            itemize(client, seq, position, Payloads.fingerprint(seq, position, digest));
        }
        runningHash = Payloads.absorb(runningHash, Payloads.absorb(digest, position, seq), client);
        lastPosition = position;
        count++;
    }

    /** Whether it checks the order, and knows each client's {@link #count(int)} and {@link #sum}. */
    boolean isItemized() {
        return byClient != null;
    }

    private void itemize(int client, long seq, long position, long fingerprint) {
        int at = (client - firstClient) * WORDS;
        long lastSeq = byClient[at + LAST_SEQ];
        // On a cluster with a past, a client's first number may be anything. The verdict notices if it was missed.
        if (position <= lastPosition || (seq != lastSeq + 1 && lastSeq != 0)) {
            inOrder = false;
            violations.add("subscriber " + subscriber + " got message " + seq + " of client " + client + " at "
                    + position + ", after its message " + lastSeq + " and position " + lastPosition);
        }
        byClient[at + LAST_SEQ] = seq;
        byClient[at + COUNT]++;
        byClient[at + SUM] += fingerprint;
    }

    boolean wasInOrder() {
        return inOrder;
    }

    /** The position of the first message that was delivered, or {@link Long#MAX_VALUE}. */
    long firstPosition() {
        return firstPosition;
    }

    long lastPosition() {
        return lastPosition;
    }

    long runningHash() {
        return runningHash;
    }

    long count() {
        return count;
    }

    long count(int client) {
        return byClient[(client - firstClient) * WORDS + COUNT];
    }

    long sum(int client) {
        return byClient[(client - firstClient) * WORDS + SUM];
    }
}
