package io.kestrel.server.link;

import java.util.concurrent.TimeUnit;

/**
 * Tells the time that a datagram spent in queues from the rest of its delay, as LEDBAT does: the least delay of the last few
 * seconds is taken to be distance. A one-way delay may include any offset between two clocks, as that cancels out.
 */
public final class BaseDelay {
    private static final long ERA_NS = TimeUnit.SECONDS.toNanos(3);

    /** No queue grows by so much between two datagrams, but a delay does when a process is paused or a clock is set. */
    private static final long CLOCK_STEP_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private long lastNs;
    private long eraEndNs = Long.MIN_VALUE;
    private long leastNs;
    private long earlierLeastNs;

    public long queueNs(long delayNs, long nowNs) {
        eraEndNs = delayNs - lastNs > CLOCK_STEP_NS ? Long.MIN_VALUE : eraEndNs;
        lastNs = delayNs;
        if (nowNs >= eraEndNs) {
            earlierLeastNs = nowNs - ERA_NS < eraEndNs ? leastNs : delayNs;
            leastNs = delayNs;
            eraEndNs = nowNs + ERA_NS;
        }
        leastNs = Math.min(leastNs, delayNs);
        return delayNs - Math.min(leastNs, earlierLeastNs);
    }
}
