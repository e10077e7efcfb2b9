package io.kestrel.transport.os;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets lightly loaded workers of one kind share one spinning thread, so that they take few cores and still need no waking. This is
 * core compaction, as in Google's Snap; journal/sharing-threads.md has the measurements.
 *
 * <p>Each thread has an instance. A thread whose load fits on an earlier thread, the <i>host</i>, hands its workers over as
 * <i>guests</i>, and parks. The host gives all its guests back as soon as it falls behind, and before it sleeps or ends, so a worker only
 * ever sleeps on its own thread. One thread at a time runs a worker: {@link #arrival} orders the hand-over, and {@link #isGuest} the return.
 */
final class ThreadSharing implements AutoCloseable {
    private static final long SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int SAMPLES_AVERAGED = 4;
    /** Two threads merge if their loads add up to less than this share of a core. */
    private static final double MERGE_LOAD = 0.75;

    private static final double SPLIT_LOAD = 0.9;
    /** A host keeps up if it gives all its workers a cycle within this time. */
    private static final long SHORT_ROUND_NS = TimeUnit.MICROSECONDS.toNanos(50);
    /** Long enough for the answers that one sync releases at a light load, and a few times what waking the guests' threads takes. */
    private static final long MAX_BEHIND_NS = TimeUnit.MICROSECONDS.toNanos(300);

    /** A cycle counts for no more than this, so that losing the core once is not taken for load. */
    private static final long MAX_CYCLE_NS = TimeUnit.MICROSECONDS.toNanos(100);

    private final WorkerThread own;
    private final List<ThreadSharing> possibleHosts;
    private final List<ThreadSharing> guests = new ArrayList<>(16);
    /** Null while this thread would take guests, this instance while it would not, or else the thread that is handing its workers over. */
    private final AtomicReference<ThreadSharing> arrival = new AtomicReference<>(this);

    private volatile boolean isGuest;
    /** The recent share of time in cycles that did work. It starts high, so that a thread merges only after a few samples. */
    private volatile double load = MERGE_LOAD;

    private long sampledNs;
    private long busyNs;
    /** The time spent on work since the last short round. */
    private long behindNs;

    private boolean isSampleFresh;

    ThreadSharing(WorkerThread own, List<ThreadSharing> possibleHosts) {
        this.own = own;
        this.possibleHosts = possibleHosts;
    }

    /** Gives the thread's own worker and each guest one cycle. Returns 0 if none of them did any work. */
    int runRound() {
        long startNs = System.nanoTime();
        if (arrival.get() != null && arrival.get() != this) {
            stopTakingGuests();
        }
        int busyWorkers = 0;
        long nowNs = startNs;
        for (int turn = 0; turn <= guests.size(); turn++) {
            WorkerThread next = turn == 0 ? own : guests.get(turn - 1).own;
            if (turn > 0 && (!next.isRunning() || behindNs > MAX_BEHIND_NS)) {
                releaseGuests();
                return 1;
            }
            boolean worked = next.runCycle() > 0;
            long endNs = System.nanoTime();
            long cycleNs = Math.min(endNs - nowNs, MAX_CYCLE_NS);
            sampledNs += cycleNs;
            if (worked) {
                busyWorkers++;
                busyNs += Math.max(0, cycleNs - next.fixedCycleNs());
                behindNs += cycleNs;
            }
            nowNs = endNs;
        }
        if (nowNs - startNs < SHORT_ROUND_NS) {
            behindNs = 0;
        }
        if (sampledNs >= SAMPLE_NS) {
            endSample();
        }
        return busyWorkers;
    }

    /** For a thread that would otherwise spin: hands its workers to a host that has room, and returns true once its own is given back. */
    boolean mergeIfLight() {
        if (!isSampleFresh) {
            return false;
        }
        isSampleFresh = false;
        stopTakingGuests();
        for (int i = 0; i < possibleHosts.size(); i++) {
            ThreadSharing host = possibleHosts.get(i);
            if (host.load + load < MERGE_LOAD && stayWith(host)) {
                return true;
            }
        }
        arrival.set(null);
        return false;
    }

    /** Gives every guest back to its own thread, and takes no more until {@link #mergeIfLight}. */
    void releaseGuests() {
        stopTakingGuests();
        while (!guests.isEmpty()) {
            ThreadSharing guest = guests.removeLast();
            guest.isGuest = false;
            guest.own.unpark();
        }
    }

    @Override
    public void close() {
        releaseGuests();
    }

    private boolean stayWith(ThreadSharing host) {
        isGuest = true;
        if (!host.arrival.compareAndSet(null, this)) {
            isGuest = false;
            return false;
        }
        while (isGuest) {
            LockSupport.park(this);
        }
        load = MERGE_LOAD;
        return true;
    }

    /** A thread that has already begun to hand its workers over is still taken in. */
    private void stopTakingGuests() {
        ThreadSharing arrived = arrival.getAndSet(this);
        if (arrived != null && arrived != this) {
            guests.add(arrived);
            while (!arrived.guests.isEmpty()) {
                guests.add(arrived.guests.removeLast());
            }
            double sum = load + arrived.load;
            load = sum;
            behindNs = 0;
        }
    }

    private void endSample() {
        double average = load;
        load = average + ((double) busyNs / sampledNs - average) / SAMPLES_AVERAGED;
        busyNs = 0;
        sampledNs = 0;
        isSampleFresh = true;
        if (load > SPLIT_LOAD) {
            releaseGuests();
        }
    }
}
