package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerThreadTest implements Worker {
    private static final long HOUR_NS = TimeUnit.HOURS.toNanos(1);

    @TempDir
    private Path folder;

    private final Network network = new UdpNetwork();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong cycles = new AtomicLong();
    private final AtomicLong sleeps = new AtomicLong();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private volatile boolean latencyMatters = true;

    @AfterEach
    void close() {
        network.close();
    }

    @Test
    void anIdleWorkerSleepsUntilItIsWokenOrClosed() {
        try (WorkerThread _ = WorkerThread.start(this, 0, failure::complete)) {
            await().until(() -> sleeps.get() == 1);
            tasks.add(() -> {});
            network.wake();
            await().until(() -> sleeps.get() == 2);
            assertThat(cycles).hasValue(3);
        }
        assertThat(failure).isNotDone();
    }

    @Test
    void workerSpinsAfterWorkOnlyWhileLatencyMatters() {
        tasks.add(() -> {});
        try (WorkerThread _ = WorkerThread.start(this, HOUR_NS, noSpinningUntil(Long.MIN_VALUE), failure::complete)) {
            await().until(() -> cycles.get() > 1000);
            assertThat(sleeps).hasValue(0);
            latencyMatters = false;
            await().until(() -> sleeps.get() == 1);
        }
    }

    @Test
    void workerStopsSpinningWhileAnotherThreadIsStarved() {
        tasks.add(() -> {});
        try (WorkerThread _ = WorkerThread.start(this, HOUR_NS, noSpinningUntil(Long.MAX_VALUE), failure::complete)) {
            await().until(() -> sleeps.get() == 1);
        }
    }

    @Test
    void aFailureEndsTheThreadAndIsReported() {
        Error error = new Error("broken invariant");
        tasks.add(() -> {
            throw error;
        });
        try (WorkerThread _ = WorkerThread.start(this, 0, failure::complete)) {
            assertThat(failure.join()).isSameAs(error);
        }
        assertThat(cycles).hasValue(1);
    }

    @Override
    public String name() {
        return "worker";
    }

    @Override
    public int doWork() {
        cycles.incrementAndGet();
        Runnable task = tasks.poll();
        if (task == null) {
            return 0;
        }
        task.run();
        return 1;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public long patienceNs() {
        sleeps.incrementAndGet();
        return HOUR_NS;
    }

    @Override
    public boolean latencyMatters() {
        return latencyMatters;
    }

    private StarvationDetector.Shared noSpinningUntil(long untilNs) {
        return new StarvationDetector.Shared(folder.resolve("schedstat"), new AtomicLong(untilNs));
    }
}
