package io.kestrel.transport;

/**
 * Turns a reading of a source's monotonic clock into one of this host's that is known to have come before it. A question is
 * sent before it is answered, so whatever the source did after an answer, it did after that question.
 * This assumes nothing about the rates of the two clocks.
 */
public final class CausalClock {
    private static final int EXCHANGES = 64;

    private final long[] askedNs = new long[EXCHANGES];
    private final long[] answeredNs = new long[EXCHANGES];
    private int oldest;
    private int count;

    /** The source may have another clock from now on. */
    public void forget() {
        count = 0;
    }

    /** Answers must come in the order in which they were sent. */
    public void onAnswer(long localAskedNs, long remoteAnsweredNs) {
        if (count < EXCHANGES) {
            int index = (oldest + count++) % EXCHANGES;
            askedNs[index] = localAskedNs;
            answeredNs[index] = remoteAnsweredNs;
        }
    }

    /** Returns {@link Long#MIN_VALUE} if no answer was sent by that time. It forgets what only earlier times would need. */
    public long localNsBefore(long remoteNs) {
        while (count > 1 && answeredNs[(oldest + 1) % EXCHANGES] <= remoteNs) {
            oldest = (oldest + 1) % EXCHANGES;
            count--;
        }
        return count > 0 && answeredNs[oldest] <= remoteNs ? askedNs[oldest] : Long.MIN_VALUE;
    }
}
