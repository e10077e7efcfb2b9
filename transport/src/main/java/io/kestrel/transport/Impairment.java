package io.kestrel.transport;

/** Trouble to inject into everything that a process sends. Shares are from 0 to 1. */
public record Impairment(double loss, double duplication, double reordering, long delayNs, long jitterNs) {
    public static final Impairment NONE = new Impairment(0, 0, 0, 0, 0);
}
