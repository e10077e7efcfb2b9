package io.kestrel.server.egress;

import java.util.concurrent.TimeUnit;

/**
 * Tells the time that a datagram spent in queues from the rest of its delay, as LEDBAT does: the least delay of the last few
 * seconds is taken to be distance. A one-way delay may include any offset between two clocks, as that cancels out.
 */
public final class BaseDelay {
    private static final long ERA_NS = TimeUnit.SECONDS.toNanos(3);

    private long eraEndNs = Long.MIN_VALUE;
    private long leastNs;
    private long earlierLeastNs;

    public long queueNs(long delayNs, long nowNs) {
        if (nowNs >= eraEndNs) {
            earlierLeastNs = nowNs - ERA_NS < eraEndNs ? leastNs : delayNs;
            leastNs = delayNs;
            eraEndNs = nowNs + ERA_NS;
        }
        leastNs = Math.min(leastNs, delayNs);
        return delayNs - Math.min(leastNs, earlierLeastNs);
    }
}
