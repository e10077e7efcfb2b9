package io.kestrel.transport.os;

import io.kestrel.transport.Worker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Runs one {@link Worker} on a thread of its own. The worker's network stays open when the thread ends. */
public final class WorkerThread implements AutoCloseable {
    /** A shorter sleep costs the host about as much as spinning through it. A datagram or a wake-up still ends it. */
    private static final long CROWDED_NAP_NS = TimeUnit.MICROSECONDS.toNanos(200);
    /** Keeps the word that is written in every cycle on a cache line of its own. */
    private static final int PADDING_WORDS = 16;

    private static final int CYCLES_BEGUN = PADDING_WORDS + 1;
    private static final int BUSY_CYCLES_PER_LOOK = 8;

    private final Worker worker;
    private final long spinNs;
    private final StarvationDetector.Shared starvation;
    private final Consumer<Throwable> onFailure;
    private final Thread thread;
    private final AtomicLongArray cycleUnderWay = new AtomicLongArray(2 * PADDING_WORDS);
    private final ThreadSharing sharing;
    private volatile boolean running = true;

    private WorkerThread(
            Worker worker,
            long spinNs,
            StarvationDetector.Shared starvation,
            Consumer<Throwable> onFailure,
            List<WorkerThread> earlier) {
        this.worker = worker;
        this.spinNs = spinNs;
        this.starvation = starvation;
        this.onFailure = onFailure;
        this.sharing = new ThreadSharing(
                this,
                earlier.stream()
                        .filter(other -> other.worker.getClass() == worker.getClass())
                        .map(other -> other.sharing)
                        .toList());
        thread = Thread.ofPlatform().name(worker.name()).unstarted(this::run);
    }

    /**
     * Starts the thread.
     *
     * @param spinNs how long it keeps cycling after its last work before it sleeps, unless a thread of this process is starved of a core
     * @param onFailure is told, on that thread, of whatever ended it
     */
    public static WorkerThread start(Worker worker, long spinNs, Consumer<Throwable> onFailure) {
        return start(worker, spinNs, StarvationDetector.Shared.OF_PROCESS, onFailure);
    }

    static WorkerThread start(
            Worker worker, long spinNs, StarvationDetector.Shared starvation, Consumer<Throwable> onFailure) {
        WorkerThread started = new WorkerThread(worker, spinNs, starvation, onFailure, List.of());
        started.thread.start();
        return started;
    }

    /** As {@link #start}, but the thread neither spins nor keeps the JVM from exiting. */
    public static WorkerThread startDaemon(Worker worker, Consumer<Throwable> onFailure) {
        WorkerThread started = new WorkerThread(worker, 0, StarvationDetector.Shared.OF_PROCESS, onFailure, List.of());
        started.thread.setDaemon(true);
        started.thread.start();
        return started;
    }

    /** As {@link #start}, but a worker that {@linkplain Worker#mayShareThread may share a thread} does so with its kind among {@code earlier}. */
    public static WorkerThread startBeside(
            List<WorkerThread> earlier, Worker worker, long spinNs, Consumer<Throwable> onFailure) {
        WorkerThread started =
                new WorkerThread(worker, spinNs, StarvationDetector.Shared.OF_PROCESS, onFailure, earlier);
        started.thread.start();
        return started;
    }

    /** For a thread that would spin within a cycle: whether no thread of this process is starved of a core. */
    public static boolean hasCoreToSpare() {
        return System.nanoTime()
                >= StarvationDetector.Shared.OF_PROCESS.noSpinningUntilNs().get();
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

    boolean isRunning() {
        return running;
    }

    long fixedCycleNs() {
        return worker.fixedCycleNs();
    }

    void unpark() {
        LockSupport.unpark(thread);
    }

    /** For whichever thread has the worker at present. A worker that has thrown is never run again. */
    int runCycle() {
        long cycle = cycleUnderWay.getPlain(CYCLES_BEGUN) + 1;
        cycleUnderWay.setPlain(CYCLES_BEGUN, cycle);
        cycleUnderWay.setOpaque(PADDING_WORDS, cycle);
        try {
            int work = worker.doWork();
            cycleUnderWay.setOpaque(PADDING_WORDS, 0);
            return work;
        } catch (Throwable failure) {
            running = false;
            throw failure;
        }
    }

    private void run() {
        try (sharing;
                StarvationDetector detector = new StarvationDetector(starvation, System.nanoTime())) {
            if (spinNs > 0 && (worker.latencyMatters() || worker.worksInBulk())) {
                TimeSlice.request(worker.worksInBulk() ? TimeSlice.LONG_NS : TimeSlice.SHORT_NS);
            }
            boolean shares = spinNs > 0 && worker.mayShareThread();
            boolean worked = false;
            long spinEndNs = System.nanoTime();
            for (long round = 1; running; round++) {
                if ((shares ? sharing.runRound() : runCycle()) > 0) {
                    worked = true;
                    if (round % BUSY_CYCLES_PER_LOOK == 0 && worker.latencyMatters()) {
                        detector.onBusy(System.nanoTime());
                    }
                    continue;
                }
                long nowNs = System.nanoTime();
                detector.onIdle(nowNs);
                if (worked) {
                    worked = false;
                    spinEndNs = nowNs + spinNs;
                }
                boolean wouldSpin = nowNs - spinEndNs < 0 && worker.latencyMatters();
                if (!wouldSpin || !detector.allowsSpinning(nowNs)) {
                    sleep(wouldSpin ? CROWDED_NAP_NS : 0);
                } else {
                    worker.network().giveWay();
                    worked = sharing.mergeIfLight();
                }
            }
        } catch (Throwable failure) {
            onFailure.accept(failure);
        }
    }

    private void sleep(long leastNs) {
        sharing.releaseGuests();
        if (running) { // the cycle itself may have slept, and used up the wake-up from close()
            worker.network().await(Math.max(worker.patienceNs(), leastNs));
        }
    }
}
