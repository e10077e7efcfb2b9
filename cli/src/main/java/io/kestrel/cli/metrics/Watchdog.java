package io.kestrel.cli.metrics;

import io.kestrel.transport.os.WorkerThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when a thread that messages pass through is stuck in one cycle. Such a thread cannot say so itself, and the state that it
 * last published is out of date. The watchdog counts its own looks and reads no clock, so a pause of the whole process is no stall.
 */
public final class Watchdog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    private static final Duration LOOK_GAP = Duration.ofMillis(250);
    private static final int LOOKS_UNTIL_STUCK = 8;
    /** The other threads may rightly wait a long time for the cold tier or for their turn at the disk. */
    private static final Pattern WATCHED =
            Pattern.compile("core|lane-.*|replicator-.*|feed|mirror|disk-writer|disk-tail-copy");

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("watchdog").daemon().factory());
    private volatile int stuckThreads;
    private volatile boolean isCoreStuck;

    /** Call it once. */
    public void watch(List<WorkerThread> threads) {
        Watched[] watched = threads.stream()
                .filter(thread -> WATCHED.matcher(thread.name()).matches())
                .map(Watched::new)
                .toArray(Watched[]::new);
        var _ = timer.scheduleWithFixedDelay(() -> look(watched), 0, LOOK_GAP.toNanos(), TimeUnit.NANOSECONDS);
    }

    public int stuckThreads() {
        return stuckThreads;
    }

    /** If so, the node neither leads nor follows, whatever role it last had. */
    public boolean isCoreStuck() {
        return isCoreStuck;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void look(Watched[] all) {
        int stuck = 0;
        boolean includesCore = false;
        for (Watched watched : all) {
            if (watched.looksStuck()) {
                stuck++;
                includesCore |= watched.thread.name().equals("core");
            }
        }
        isCoreStuck = includesCore;
        stuckThreads = stuck;
    }

    private static final class Watched {
        final WorkerThread thread;
        private long cycle;
        private long sameLooks;

        Watched(WorkerThread thread) {
            this.thread = thread;
        }

        boolean looksStuck() {
            long present = thread.cycleUnderWay();
            sameLooks = present != 0 && present == cycle ? sameLooks + 1 : 0;
            cycle = present;
            if (sameLooks == LOOKS_UNTIL_STUCK) {
                LOG.warn(
                        "The thread {} has been stuck for {} s; check the disk, and restart this process if that lasts",
                        thread.name(),
                        LOOK_GAP.multipliedBy(LOOKS_UNTIL_STUCK).toSeconds());
            }
            return sameLooks >= LOOKS_UNTIL_STUCK;
        }
    }
}
