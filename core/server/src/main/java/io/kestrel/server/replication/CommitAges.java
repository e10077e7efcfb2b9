package io.kestrel.server.replication;

/**
 * When a leader committed what, so that a member's lag can be told as a time. The samples thin out with age, so their number is
 * bounded however far a member trails. Whatever was committed before the epoch counts from its first sample.
 */
final class CommitAges {
    private static final int SAMPLES = 128;

    private final long[] commits = new long[SAMPLES];
    private final long[] timesNs = new long[SAMPLES];
    private int count;

    void sample(long commit, long nowNs) {
        if (count > 0 && commit == commits[count - 1]) {
            return;
        }
        if (count == SAMPLES) {
            mergeClosest(nowNs);
        }
        commits[count] = commit;
        timesNs[count++] = nowNs;
    }

    /** For how long the byte at that position has been committed; 0 if it was not at the last sample. */
    long ageNs(long position, long nowNs) {
        int first = count;
        while (first > 0 && commits[first - 1] > position) {
            first--;
        }
        return first == count ? 0 : nowNs - timesNs[first];
    }

    /** Joins the two neighbours that are closest for their age. The pair keeps the earlier time, so thinning hides no lag. */
    private void mergeClosest(long nowNs) {
        int closest = 0;
        for (int i = 1; i < count - 1; i++) {
            closest = gapShare(i, nowNs) < gapShare(closest, nowNs) ? i : closest;
        }
        count--;
        System.arraycopy(commits, closest + 1, commits, closest, count - closest);
        System.arraycopy(timesNs, closest + 2, timesNs, closest + 1, count - closest - 1);
    }

    /** The time that the sample and its successor cover together, as a share of their age. */
    private double gapShare(int sample, long nowNs) {
        long endNs = sample + 2 < count ? timesNs[sample + 2] : nowNs;
        return (double) (endNs - timesNs[sample]) / (nowNs - timesNs[sample] + 1);
    }
}
