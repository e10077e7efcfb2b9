package io.kestrel.bench;

/** What one subscriber was given of the run's messages: their order as it goes, and hashes for the {@link Verdict}. */
final class Audit {
    private static final int WORDS = 3;
    private static final int LAST_SEQ = 0;
    private static final int COUNT = 1;
    private static final int SUM = 2;

    final int subscriber;
    private final int firstClient;
    private final int clients;
    private final long[] byClient;
    private final Findings violations;

    private long lastPosition = -1;
    private long count;
    private long runningHash;
    private boolean inOrder = true;

    Audit(int subscriber, int firstClient, int clients, Findings violations) {
        this.subscriber = subscriber;
        this.firstClient = firstClient;
        this.clients = clients;
        this.byClient = new long[clients * WORDS];
        this.violations = violations;
    }

    boolean covers(int client) {
        return Integer.compareUnsigned(client - firstClient, clients) < 0;
    }

    void onDelivered(int client, long seq, long position, long digest) {
        int at = (client - firstClient) * WORDS;
        long lastSeq = byClient[at + LAST_SEQ];
        // On a cluster with a past, a client's first number may be anything. The verdict notices if it was missed.
        if (position <= lastPosition || (seq != lastSeq + 1 && lastSeq != 0)) {
            inOrder = false;
            violations.add("subscriber " + subscriber + " got message " + seq + " of client " + client + " at "
                    + position + ", after its message " + lastSeq + " and position " + lastPosition);
        }
        long fingerprint = Payloads.fingerprint(seq, position, digest);
        byClient[at + LAST_SEQ] = seq;
        byClient[at + COUNT]++;
        byClient[at + SUM] += fingerprint;
        runningHash = runningHash * 31 + fingerprint;
        lastPosition = position;
        count++;
    }

    boolean wasInOrder() {
        return inOrder;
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
