package io.kestrel.sim.world;

import org.agrona.collections.LongHashSet;

/** One direction between two hosts. */
final class Link {
    final RandomStream random;
    final LongHashSet blocked = new LongHashSet();
    /** How many partitions cut it at present. */
    int cuts;

    double loss;

    int maxDatagramBytes = Integer.MAX_VALUE;

    /** 0 unless it is slow. */
    long bytesPerSecond;

    long queueBytes;

    /** Added to the time that every link takes. */
    long delayNs;

    private long busyUntilNs;

    Link(RandomStream random) {
        this.random = random;
    }

    boolean passes(Datagram datagram) {
        return cuts == 0 && !blocked.contains(datagram.to()) && datagram.bytes().length <= maxDatagramBytes;
    }

    /** How long the datagram waits and takes to send; negative if the queue has no room for it. */
    long enqueue(int bytes, long nowNs) {
        long waitNs = Math.max(0, busyUntilNs - nowNs);
        if (bytesPerSecond == 0) {
            return waitNs;
        }
        if (waitNs * bytesPerSecond / World.SECOND > queueBytes) {
            return -1;
        }
        busyUntilNs = nowNs + waitNs + bytes * World.SECOND / bytesPerSecond;
        return busyUntilNs - nowNs;
    }

    boolean losesNext() {
        return loss > 0 && random.chance(loss);
    }
}
