package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreadSharingTest {
    private static final long HOUR_NS = TimeUnit.HOURS.toNanos(1);
    private static final long MILLISECOND_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final List<Probe> workers = Stream.generate(Probe::new).limit(3).toList();
    private final List<WorkerThread> threads = new ArrayList<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @AfterEach
    void close() {
        threads.forEach(WorkerThread::close);
        workers.forEach(worker -> worker.network.close());
        assertThat(workers).noneMatch(worker -> worker.ranTwiceAtOnce);
    }

    @Test
    void lightWorkersShareOneThreadAndPartWhenTheyGetBusy() {
        start(HOUR_NS);
        until(() -> threadsInUse() == 1);

        workers.forEach(worker -> worker.cycle = ThreadSharingTest::workForAMillisecond);
        until(() -> threadsInUse() == workers.size());

        workers.forEach(worker -> worker.cycle = () -> 0);
        until(() -> threadsInUse() == 1);
    }

    @Test
    void workersThatAreBusyOnlyWithTheFixedCostOfTheirCyclesShareOneThread() {
        for (Probe worker : workers) {
            worker.fixedCycleNs = 10_000;
            worker.cycle = () -> worker.cycles.get() % 2 == 0 ? 0 : spinFor(worker.fixedCycleNs);
        }

        start(HOUR_NS);

        until(() -> threadsInUse() < workers.size());
    }

    @Test
    void guestGoesOnWhenItsHostIsClosed() {
        start(HOUR_NS);
        until(() -> threadsInUse() == 1);

        threads.getFirst().close();

        long cycles = workers.getLast().cycles.get();
        until(() -> workers.getLast().cycles.get() > cycles);
    }

    @Test
    void closedGuestIsNeverRunAgain() {
        start(HOUR_NS);
        until(() -> threadsInUse() == 1);

        threads.getLast().close();

        long cycles = workers.getLast().cycles.get();
        long hostCycles = workers.getFirst().cycles.get();
        until(() -> workers.getFirst().cycles.get() > hostCycles + 1000);
        assertThat(workers.getLast().cycles).hasValue(cycles);
    }

    @Test
    void guestThatThrowsIsReportedAndNeverRunAgain() throws InterruptedException {
        start(HOUR_NS);
        until(() -> threadsInUse() == 1);
        Error error = new Error("broken invariant");
        AtomicInteger failedCycles = new AtomicInteger();

        workers.getLast().cycle = () -> {
            failedCycles.incrementAndGet();
            throw error;
        };

        assertThat(failure.join()).isSameAs(error);
        assertThat(threads.getLast().awaitEnd(Duration.ofMinutes(1))).isTrue();
        assertThat(failedCycles).hasValue(1);
    }

    @Test
    void noWakeUpIsLostWhileWorkersMergePartAndSleep() {
        start(8 * MILLISECOND_NS);
        ThreadLocalRandom random = ThreadLocalRandom.current();
        for (int task = 0; task < 500; task++) {
            Probe worker = workers.get(random.nextInt(workers.size()));
            boolean isLong = random.nextInt(8) == 0;
            CompletableFuture<Void> done = new CompletableFuture<>();
            worker.cycle = () -> !done.complete(null) ? 0 : isLong ? workForAMillisecond() : 1;
            worker.network.wake();
            done.join();
            LockSupport.parkNanos(random.nextLong(10 * MILLISECOND_NS));
        }
        assertThat(workers).anyMatch(worker -> worker.moves.get() > 10);
    }

    private void start(long spinNs) {
        workers.forEach(worker -> threads.add(WorkerThread.startBeside(threads, worker, spinNs, failure::complete)));
    }

    private long threadsInUse() {
        return workers.stream().anyMatch(worker -> worker.thread == null)
                ? 0
                : workers.stream().map(worker -> worker.thread).distinct().count();
    }

    private static void until(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(30))
                .pollInterval(Duration.ofMillis(5))
                .until(condition);
    }

    private static int spinFor(long durationNs) {
        for (long endNs = System.nanoTime() + durationNs; System.nanoTime() < endNs; ) {
            Thread.onSpinWait();
        }
        return 1;
    }

    private static int workForAMillisecond() {
        LockSupport.parkNanos(MILLISECOND_NS);
        return 1;
    }

    private static final class Probe implements Worker {
        final Network network = new UdpNetwork();
        final AtomicLong cycles = new AtomicLong();
        final AtomicInteger moves = new AtomicInteger();
        private final AtomicInteger runners = new AtomicInteger();
        volatile IntSupplier cycle = () -> 0;
        volatile Thread thread;
        volatile boolean ranTwiceAtOnce;
        long fixedCycleNs;

        @Override
        public long fixedCycleNs() {
            return fixedCycleNs;
        }

        @Override
        public int doWork() {
            if (runners.incrementAndGet() > 1) {
                ranTwiceAtOnce = true;
            }
            if (thread != Thread.currentThread()) {
                thread = Thread.currentThread();
                moves.incrementAndGet();
            }
            // A thread spins only after it has done some work.
            int work = cycles.incrementAndGet() == 1 ? 1 : cycle.getAsInt();
            runners.decrementAndGet();
            return work;
        }

        @Override
        public String name() {
            return "probe";
        }

        @Override
        public Network network() {
            return network;
        }

        @Override
        public long patienceNs() {
            return HOUR_NS;
        }

        @Override
        public boolean mayShareThread() {
            return true;
        }
    }
}
