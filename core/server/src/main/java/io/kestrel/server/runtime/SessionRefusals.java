package io.kestrel.server.runtime;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator that clients are being turned away for lack of places, in a counter and a rare log line. For any thread. */
public final class SessionRefusals {
    private static final Logger LOG = LoggerFactory.getLogger(SessionRefusals.class);
    private static final long LOG_GAP_NS = TimeUnit.MINUTES.toNanos(1);

    private final String clients;
    private final int maxSessions;
    private final AtomicLong logDueNs = new AtomicLong(Long.MIN_VALUE);

    /** @param clients what the log calls them, in the plural */
    public SessionRefusals(String clients, int maxSessions) {
        this.clients = clients;
        this.maxSessions = maxSessions;
    }

    public void onRefused(Counters counters, long nowNs) {
        counters.increment(Counter.SESSIONS_REFUSED);
        long dueNs = logDueNs.get();
        if (nowNs >= dueNs && logDueNs.compareAndSet(dueNs, nowNs + LOG_GAP_NS)) {
            LOG.warn("Turning {} away, as max_sessions is {}; close some, or raise it", clients, maxSessions);
        }
    }
}
