package io.kestrel.client.publish;

import java.util.concurrent.TimeUnit;

/** When a {@link io.kestrel.client.Connection} has waited longer than usual for an answer, and whom it then asks for a sign of life. */
public final class LivenessProber {
    private static final long MIN_GAP_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private long waitingSinceNs;
    private long usualWaitNs;
    private boolean isOverdue;

    /** Whether the last {@link #probeIfOverdue} found the answer late. */
    public boolean isOverdue() {
        return isOverdue;
    }

    public void waitFrom(long nowNs) {
        waitingSinceNs = nowNs;
    }

    public void onAnswer(long nowNs) {
        usualWaitNs += (Math.min(nowNs - waitingSinceNs, MAX_GAP_NS) - usualWaitNs) / 8;
        waitingSinceNs = nowNs;
    }

    /** First the leader, for a lost datagram; soon all the nodes, for a new leader whose call was lost. Returns when to call again. */
    public long probeIfOverdue(Outbox outbox, NodeSession[] nodeSessions, NodeSession leader, long nowNs) {
        if (outbox.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long waitedNs = nowNs - waitingSinceNs;
        long firstGapNs = MIN_GAP_NS + 2 * usualWaitNs;
        isOverdue = waitedNs >= firstGapNs || waitedNs < 0 || !outbox.awaitsAnswer();
        if (!isOverdue) {
            return waitingSinceNs + firstGapNs;
        }
        long gapNs = Math.max(firstGapNs, Math.min(waitedNs / 4, MAX_GAP_NS));
        for (NodeSession nodeSession : nodeSessions) {
            if (nodeSession == leader || leader == null || waitedNs >= 8 * firstGapNs) {
                nodeSession.probe(gapNs, nowNs);
            }
        }
        return nowNs + gapNs;
    }
}
