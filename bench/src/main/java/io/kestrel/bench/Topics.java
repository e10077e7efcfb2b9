package io.kestrel.bench;

import io.kestrel.log.Topic;
import java.io.Serial;
import java.io.Serializable;
import java.util.SplittableRandom;

/**
 * A run's topics, which stand for symbols. The topic of rank r has a share in proportion to 1 / (r + shift), which is the law of Zipf and
 * Mandelbrot. Of 5,000 topics the busiest has 12% of the stream with no shift, and 1.5% with a shift of 10.
 */
public final class Topics implements Serializable {
    public static final Topics NONE = new Topics(0, 0);

    @Serial
    private static final long serialVersionUID = 1;

    /** Ranks are multiplied by this prime, so that the busy topics lie scattered, as busy symbols do in the alphabet. */
    private static final long SCATTER = 2_654_435_761L;

    private final int count;
    /** Ranks are drawn from the density 1 / x, between this and {@link #count} more. */
    private final double least;

    private final double logSpan;

    public Topics(int count, double shift) {
        this.count = count;
        this.least = shift + 0.5;
        this.logSpan = Math.log1p(count / least);
    }

    int count() {
        return count;
    }

    /** The topic that those random bits choose, or {@link Topic#NONE} if the run has no topics. */
    long draw(long bits) {
        if (count == 0) {
            return Topic.NONE;
        }
        long rank = (long) (least * (Math.exp((bits >>> 11) * 0x1p-53 * logSpan) - 1));
        return Math.min(rank, count - 1) * SCATTER % count;
    }

    /** So many different topics, drawn by popularity. */
    int[] interests(int each, SplittableRandom random) {
        return random.longs()
                .mapToInt(bits -> (int) draw(bits))
                .distinct()
                .limit(each)
                .toArray();
    }

    /** Roughly what share of the stream such {@link #interests} have. */
    double shareOf(int each) {
        double sumOfSquaredShares = (1 / least - 1 / (least + count)) / (logSpan * logSpan);
        return Math.min(1, each * sumOfSquaredShares);
    }
}
