package io.kestrel.bench;

/** A gateway whose next message is always due at once. */
final class Runaway implements Arrivals {
    private final RunClock clock;
    private final Traffic traffic;
    private final int bytes;
    private long dueNs;

    Runaway(RunClock clock, Traffic traffic) {
        this.clock = clock;
        this.traffic = traffic;
        this.bytes = traffic.meanBytes();
        this.dueNs = -traffic.warmupNs() / 2;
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
        long nowNs = clock.nowNs();
        dueNs = nowNs < traffic.durationNs() ? nowNs : NEVER;
    }
}
