package io.kestrel.transport.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.log.os.LibcFunction;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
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
    private volatile boolean worksInBulk;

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
    void bulkWorkerAsksForALongerSliceThanTheKernelsThreadsHaveAndAnUrgentOneForAShorter() {
        long usualNs = ownSliceNs();
        assumeTrue(usualNs > 0, "this kernel has no slices for single threads");
        assertThat(sliceOfWorkerNs()).isLessThan(usualNs);
        worksInBulk = true;
        latencyMatters = false;
        assertThat(sliceOfWorkerNs()).isGreaterThan(usualNs);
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

    @Override
    public boolean worksInBulk() {
        return worksInBulk;
    }

    private long sliceOfWorkerNs() {
        CompletableFuture<Long> sliceNs = new CompletableFuture<>();
        tasks.add(() -> sliceNs.complete(ownSliceNs()));
        try (WorkerThread _ = WorkerThread.start(this, 1, failure::complete)) {
            return sliceNs.join();
        }
    }

    /** The fourth word of what sched_getattr gives, if the first says that the policy is the ordinary one; otherwise 0. */
    private static long ownSliceNs() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment words = arena.allocate(JAVA_LONG, 6);
            LibcFunction.named("syscall")
                    .call(LibcFunction.AARCH64 ? 275 : 315, 0, words.address(), words.byteSize(), 0, 0);
            return words.getAtIndex(JAVA_LONG, 0) >>> Integer.SIZE == 0 ? words.getAtIndex(JAVA_LONG, 3) : 0;
        }
    }

    private StarvationDetector.Shared noSpinningUntil(long untilNs) {
        return new StarvationDetector.Shared(folder.resolve("schedstat"), new AtomicLong(untilNs));
    }
}
