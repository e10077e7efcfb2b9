package io.kestrel.service;

import org.agrona.concurrent.NanoClock;

/**
 * Notices that the time for a service's first timer is not being written. The stream's time had reached the last input's timestamp when that was
 * handled, so only the time that has passed since is needed, and this host's wall clock may be wrong.
 */
final class OverdueTimer {
    private final NanoClock clock;
    private final InputDispatcher dispatcher;
    private long position = -1;
    private long handledNs;

    OverdueTimer(NanoClock clock, InputDispatcher dispatcher) {
        this.clock = clock;
        this.dispatcher = dispatcher;
    }

    /** Called in every cycle. */
    boolean isOverdue() {
        if (dispatcher.timers.firstNs() == Timers.NONE) {
            return false;
        }
        long nowNs = clock.nanoTime();
        if (dispatcher.position() != position) {
            position = dispatcher.position();
            handledNs = nowNs;
        }
        return nowNs - handledNs > dispatcher.timers.firstNs() - dispatcher.timeNs();
    }
}
