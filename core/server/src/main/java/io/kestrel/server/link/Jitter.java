package io.kestrel.server.link;

import java.util.concurrent.TimeUnit;

/**
 * How much delay is no sign of a queue, as hosts and networks differ. Like TCP's retransmission timeout, it is the mean of the
 * samples and a few times their mean deviation.
 */
final class Jitter {
    private static final long MIN_NS = TimeUnit.MICROSECONDS.toNanos(700);
    private static final long MAX_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int DEVIATIONS = 3;
    /** On a slow link, waiting behind so few is no queue either. */
    private static final int DATAGRAMS = 3;
    /** Many more than a probe's queue lasts for. */
    private static final int MEMORY_SAMPLES = 128;

    private double meanNs;
    private double deviationNs;
    private long datagramsNs;

    long toleratedNs() {
        return Math.max(datagramsNs, Math.clamp((long) (meanNs + DEVIATIONS * deviationNs), MIN_NS, MAX_NS));
    }

    void setDatagramNs(double sendingNs) {
        datagramsNs = (long) (DATAGRAMS * sendingNs);
    }

    /** A real queue is far longer than any jitter, and counts for no more than twice what is tolerated. */
    void onSample(long queueNs) {
        double errorNs = Math.min(queueNs, 2 * toleratedNs()) - meanNs;
        meanNs += errorNs / MEMORY_SAMPLES;
        deviationNs += (Math.abs(errorNs) - deviationNs) / MEMORY_SAMPLES;
    }
}
