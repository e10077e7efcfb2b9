package io.kestrel.server.ingress;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.collections.Hashing;

/** The keys whose sessions are in touch with one lane, as a bit for each key's hash. The lane writes it, and the consensus thread counts. */
public final class ConnectedKeys {
    /** Three keep-alives. */
    static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** Four times the default number of sessions, so that few keys share a bit. */
    private static final int BITS = 1 << 14;

    private static final int WORDS = BITS / Long.SIZE;

    private final long[] next = new long[WORDS];
    private final AtomicLongArray words = new AtomicLongArray(WORDS);
    private volatile long publishedNs = Long.MIN_VALUE;

    /** About how many different keys those lanes have. A lane that has stopped has none. */
    public static int count(SequencerPipe[] lanes, long nowNs) {
        int count = 0;
        for (int word = 0; word < WORDS; word++) {
            long bits = 0;
            for (SequencerPipe lane : lanes) {
                bits |= lane.keys.publishedNs > nowNs - WINDOW_NS ? lane.keys.words.get(word) : 0;
            }
            count += Long.bitCount(bits);
        }
        return count;
    }

    void add(long keyId) {
        int bit = Hashing.hash(keyId, BITS - 1);
        next[bit / Long.SIZE] |= 1L << bit;
    }

    /** What has been added since the last call replaces the rest. */
    void publish(long nowNs) {
        for (int word = 0; word < WORDS; word++) {
            if (words.get(word) != next[word]) {
                words.set(word, next[word]);
            }
            next[word] = 0;
        }
        publishedNs = nowNs;
    }
}
