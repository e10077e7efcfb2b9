package io.kestrel.bench;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Poisson arrivals of one size, shared among the gateways by Zipf's law with s = 1. */
public final class PoissonTraffic extends Traffic {
    /** The first third of the warm-up runs this many times slower, so that cold code builds up no backlog. */
    private static final int GENTLENESS = 5;

    private final double busiestRate;
    private final int gateways;
    private final int bytes;
    private final long durationNs;
    private final SplittableRandom seeds = new SplittableRandom();

    public PoissonTraffic(double rate, int gateways, int bytes, long warmupNs, long durationNs) {
        super(warmupNs);
        this.busiestRate = rate
                / IntStream.rangeClosed(1, gateways)
                        .mapToDouble(rank -> 1.0 / rank)
                        .sum();
        this.gateways = gateways;
        this.bytes = bytes;
        this.durationNs = durationNs;
    }

    @Override
    public int gateways() {
        return gateways;
    }

    @Override
    long durationNs() {
        return durationNs;
    }

    @Override
    double rate(int gateway) {
        return busiestRate / (gateway + 1);
    }

    @Override
    int meanBytes() {
        return bytes;
    }

    @Override
    Arrivals arrivals(int gateway) {
        Arrivals arrivals = new Cursor(1e9 / rate(gateway));
        arrivals.advance();
        return arrivals;
    }

    private final class Cursor implements Arrivals {
        private final SplittableRandom random = seeds.split();
        private final long fullRateFromNs = -warmupNs() * 2 / 3;
        private final double meanGapNs;
        private double steadyNs = fullRateFromNs - warmupNs() / (3.0 * GENTLENESS);
        private long dueNs;

        Cursor(double meanGapNs) {
            this.meanGapNs = meanGapNs;
        }

        @Override
        public long dueNs() {
            return dueNs;
        }

        @Override
        public int bytes() {
            return bytes;
        }

        @Override
        public void advance() {
            steadyNs += meanGapNs * random.nextExponential();
            long atNs = (long) steadyNs;
            dueNs = atNs < durationNs ? atNs + Math.min(0, atNs - fullRateFromNs) * (GENTLENESS - 1) : NEVER;
        }
    }
}
