package io.kestrel.s3;

import java.time.Duration;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Kills an {@link Agent} that leaves a call unanswered for too long, so that the call fails and is made again. The client's own
 * timeouts cover only HTTP, and not a credential process that hangs or an agent that is frozen. It is safe for any thread.
 */
final class AgentWatchdog {
    private static final int CHECKS_PER_DEADLINE = 10;

    private final Duration deadline;
    private final Long2LongHashMap startNsByThread = new Long2LongHashMap(Long.MIN_VALUE);

    AgentWatchdog(Duration deadline) {
        this.deadline = deadline;
    }

    synchronized void onCalled() {
        startNsByThread.put(Thread.currentThread().threadId(), System.nanoTime());
    }

    synchronized void onReturned() {
        startNsByThread.remove(Thread.currentThread().threadId());
    }

    /** Watches until that process ends. */
    void watch(Process agent) {
        Thread.ofPlatform().daemon().name("s3-watchdog").start(() -> {
            try {
                while (!agent.waitFor(deadline.dividedBy(CHECKS_PER_DEADLINE))) {
                    if (isAnyCallOverdue()) {
                        List<ProcessHandle> children = agent.descendants().toList();
                        agent.destroyForcibly();
                        children.forEach(ProcessHandle::destroyForcibly);
                    }
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private synchronized boolean isAnyCallOverdue() {
        return !startNsByThread.isEmpty() && System.nanoTime() - startNsByThread.minValue() > deadline.toNanos();
    }
}
