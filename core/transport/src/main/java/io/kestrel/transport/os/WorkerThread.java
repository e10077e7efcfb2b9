package io.kestrel.transport.os;

import io.kestrel.transport.Worker;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/** Runs one {@link Worker} on a thread of its own. The worker's network stays open when the thread ends. */
public final class WorkerThread implements AutoCloseable {
    /** A shorter sleep costs the host about as much as spinning through it. A datagram or a wake-up still ends it. */
    private static final long CROWDED_NAP_NS = TimeUnit.MICROSECONDS.toNanos(200);
    /** Keeps the word that is written in every cycle on a cache line of its own. */
    private static final int PADDING_WORDS = 16;

    private final Worker worker;
    private final long spinNs;
    private final RunQueue runQueue;
    private final Consumer<Throwable> onFailure;
    private final Thread thread;
    private final AtomicLongArray cycleUnderWay = new AtomicLongArray(2 * PADDING_WORDS);
    private volatile boolean running = true;

    private WorkerThread(Worker worker, long spinNs, RunQueue runQueue, Consumer<Throwable> onFailure) {
        this.worker = worker;
        this.spinNs = spinNs;
        this.runQueue = runQueue;
        this.onFailure = onFailure;
        thread = Thread.ofPlatform().name(worker.name()).unstarted(this::run);
    }

    /**
     * Starts the thread.
     *
     * @param spinNs how long it keeps cycling after its last work before it sleeps, if the host has cores to spare
     * @param onFailure is told, on that thread, of whatever ended it
     */
    public static WorkerThread start(Worker worker, long spinNs, Consumer<Throwable> onFailure) {
        return start(worker, spinNs, RunQueue.OF_HOST, onFailure);
    }

    static WorkerThread start(Worker worker, long spinNs, RunQueue runQueue, Consumer<Throwable> onFailure) {
        WorkerThread started = new WorkerThread(worker, spinNs, runQueue, onFailure);
        started.thread.start();
        return started;
    }

    public String name() {
        return thread.getName();
    }

    /** For any thread: the number of the cycle that the worker is in, counted from 1; or 0 between cycles. */
    public long cycleUnderWay() {
        return cycleUnderWay.getOpaque(PADDING_WORDS);
    }

    /** Has the thread stop after its current cycle. */
    public void stop() {
        running = false;
        worker.network().wake();
    }

    /** Waits that long at most, and returns whether the thread has ended. */
    public boolean awaitEnd(Duration patience) throws InterruptedException {
        return thread.join(patience);
    }

    /** Stops the thread, and waits for that unless called from it. */
    @Override
    public void close() {
        stop();
        boolean interrupted = false;
        while (thread.isAlive() && thread != Thread.currentThread()) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                // The caller is about to free what the worker uses, so it cannot leave early.
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        try {
            if (spinNs > 0 && worker.latencyMatters()) {
                TimeSlice.shorten();
            }
            boolean worked = false;
            long spinEndNs = System.nanoTime();
            for (long cycle = 1; running; cycle++) {
                cycleUnderWay.setOpaque(PADDING_WORDS, cycle);
                int work = worker.doWork();
                cycleUnderWay.setOpaque(PADDING_WORDS, 0);
                if (work > 0) {
                    worked = true;
                    continue;
                }
                long nowNs = System.nanoTime();
                if (worked) {
                    worked = false;
                    spinEndNs = nowNs + spinNs;
                }
                boolean wouldSpin = nowNs - spinEndNs < 0 && worker.latencyMatters();
                if (wouldSpin && !runQueue.isCrowded(nowNs)) {
                    worker.network().giveWay();
                } else if (running) { // the cycle itself may have slept, and used up the wake-up from close()
                    long patienceNs = worker.patienceNs();
                    worker.network().await(wouldSpin ? Math.max(patienceNs, CROWDED_NAP_NS) : patienceNs);
                }
            }
        } catch (Throwable failure) {
            onFailure.accept(failure);
        }
    }
}
