package io.kestrel.bench;

import java.util.stream.IntStream;

/** Which gateway has a message due when, from the start of the warm-up to the end of the measured time. */
public abstract sealed class Traffic permits PoissonTraffic, Schedule {
    private final long warmupNs;

    Traffic(long warmupNs) {
        this.warmupNs = warmupNs;
    }

    /** A rate that this machine should hold while it also runs the nodes. */
    public static long comfortableRate() {
        int cores = Runtime.getRuntime().availableProcessors();
        return cores >= 32 ? 2_000_000 : cores >= 16 ? 500_000 : cores * 10_000L;
    }

    public abstract int gateways();

    final long warmupNs() {
        return warmupNs;
    }

    abstract long durationNs();

    /** Messages a second, by which the load generator is sized: the mean, or the warm-up's if that is higher. */
    abstract double rate(int gateway);

    final double rate() {
        return IntStream.range(0, gateways()).mapToDouble(this::rate).sum();
    }

    abstract int meanBytes();

    abstract Arrivals arrivals(int gateway);
}
