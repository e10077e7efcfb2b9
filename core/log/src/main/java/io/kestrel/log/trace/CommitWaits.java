package io.kestrel.log.trace;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What a leader was waiting for at each of its recent heartbeats, so that a slow commit can be put down to a node. The consensus thread
 * writes it, and the collector's reads only the newer half, which is not being overwritten.
 */
public final class CommitWaits {
    private static final int CAPACITY = 256;

    private final AtomicLongArray dueNs = new AtomicLongArray(CAPACITY);
    private final AtomicLongArray sentNs = new AtomicLongArray(CAPACITY);
    private final AtomicLongArray commits = new AtomicLongArray(CAPACITY);
    private final AtomicLongArray awaited = new AtomicLongArray(CAPACITY);
    private volatile long count;

    /** @param awaitedNodes a bit for each node that has reported nothing synced beyond the commit position */
    public void onHeartbeat(long wasDueNs, long nowNs, long commit, long awaitedNodes) {
        long index = count;
        dueNs.setRelease(slot(index), wasDueNs);
        sentNs.setRelease(slot(index), nowNs);
        commits.setRelease(slot(index), commit);
        awaited.setRelease(slot(index), awaitedNodes);
        count = index + 1;
    }

    /** A bit for each node that was awaited at the last heartbeat before {@code position} was committed; 0 if none came after {@code fromNs}. */
    public long awaitedNodes(long position, long fromNs) {
        for (long end = count, index = end - 1; index >= oldest(end); index--) {
            if (sentNs.get(slot(index)) > fromNs && commits.get(slot(index)) < position) {
                return awaited.get(slot(index));
            }
        }
        return 0;
    }

    /** For how much of that period a heartbeat was overdue, which means that the leader's own core was not running. */
    public long stalledNs(long fromNs, long toNs) {
        long stalledNs = 0;
        for (long end = count, index = oldest(end); index < end; index++) {
            stalledNs +=
                    Math.max(0, Math.min(toNs, sentNs.get(slot(index))) - Math.max(fromNs, dueNs.get(slot(index))));
        }
        return stalledNs;
    }

    private static long oldest(long end) {
        return Math.max(0, end - CAPACITY / 2);
    }

    private static int slot(long index) {
        return (int) (index % CAPACITY);
    }
}
