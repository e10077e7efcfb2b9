package io.kestrel.server.tiering;

import org.agrona.collections.LongArrayList;

/** Measures for how long the reading of a whole object occupies one of the {@link Uploader}s. For any thread. */
final class ObjectReadTimer {
    /** When each of the readings that are under way began. */
    private final LongArrayList underWay = new LongArrayList();

    private long lastNs;

    synchronized void onBegan(long nowNs) {
        underWay.addLong(nowNs);
    }

    /** A reading that failed says nothing of the path's speed. */
    synchronized void onEnded(long beganNs, long nowNs, boolean succeeded) {
        underWay.removeLong(beganNs);
        lastNs = succeeded ? nowNs - beganNs : lastNs;
    }

    /** Whether at least that many readings that are under way had begun by that time. */
    synchronized boolean hasUnderWay(int readings, long beganByNs) {
        return underWay.size() >= readings && underWay.getLong(readings - 1) <= beganByNs;
    }

    /** How long the last reading took, or one that is under way has taken if that is longer; 0 before the first. */
    synchronized long durationNs(long nowNs) {
        return underWay.isEmpty() ? lastNs : Math.max(lastNs, nowNs - underWay.getLong(0));
    }
}
