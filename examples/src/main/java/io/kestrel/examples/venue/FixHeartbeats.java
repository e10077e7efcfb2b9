package io.kestrel.examples.venue;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import quickfix.Session;
import quickfix.field.TestReqID;
import quickfix.fix44.TestRequest;

/**
 * A session's heartbeats and timeouts, by the monotonic clock. It is for the session's thread.
 *
 * <p>QuickFIX/J measures silence by the wall clock, so a step back would hide a dead connection and a step forward
 * would end a live one. Its own timers stay off, because it is never told the heartbeat interval.
 */
final class FixHeartbeats {
    private final Session session;
    private final double timeoutMultiplier;

    private Duration interval = Duration.ZERO;
    private long sentNs;
    private long receivedNs;
    private long logoutNs;
    private boolean hasSentTestRequest;

    /** @param timeoutMultiplier QuickFIX/J's HeartBeatTimeoutMultiplier */
    FixHeartbeats(Session session, double timeoutMultiplier) {
        this.session = session;
        this.timeoutMultiplier = timeoutMultiplier;
    }

    Duration interval() {
        return interval;
    }

    void onLogon(Duration agreedInterval) {
        interval = agreedInterval;
    }

    void onSent() {
        sentNs = System.nanoTime();
    }

    /** Only the answer ends the wait that this starts, whatever else is sent meanwhile. */
    void onFirstLogout() {
        logoutNs = System.nanoTime();
    }

    void onReceived() {
        receivedNs = System.nanoTime();
        hasSentTestRequest = false;
    }

    /** Sends what is due, or ends a connection that has timed out. */
    void poll() throws IOException {
        if (!session.isLoggedOn() || !session.hasResponder()) {
            return;
        }
        long nowNs = System.nanoTime();
        double silentIntervals = (double) (nowNs - receivedNs) / interval.toNanos();
        if (silentIntervals >= 1 + timeoutMultiplier) {
            session.disconnect("Timed out waiting for heartbeat", true);
        } else if (session.sentLogout()) {
            if (nowNs - logoutNs >= TimeUnit.SECONDS.toNanos(session.getLogoutTimeout())) {
                session.disconnect("Timed out waiting for logout response", true);
            }
        } else if (!hasSentTestRequest && silentIntervals >= 1 + session.getTestRequestDelayMultiplier()) {
            hasSentTestRequest = true;
            session.send(new TestRequest(new TestReqID("TEST")));
        } else if (nowNs - sentNs >= interval.toNanos()) {
            session.generateHeartbeat();
        }
    }
}
