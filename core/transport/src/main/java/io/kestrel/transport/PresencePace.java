package io.kestrel.transport;

import java.util.concurrent.TimeUnit;

/** How often a connection must show a node that its gateways are alive. */
public final class PresencePace {
    public static final long MAX_GAP_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int REPORTS_PER_TIMEOUT = 6;

    private PresencePace() {}

    public static long gapNs(long gatewayTimeoutNs) {
        return Math.min(MAX_GAP_NS, gatewayTimeoutNs / REPORTS_PER_TIMEOUT);
    }
}
