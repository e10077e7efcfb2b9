package io.kestrel.transport.os;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Measures what a step allocates once it is warm. */
final class Allocation {
    private Allocation() {}

    /** The JVM allocates a few times as it links and compiles; a cost per step would show in every round. */
    static long bytesPerThousand(Runnable step) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long bytes = Long.MAX_VALUE;
        for (int round = 0; round < 20 && bytes > 0; round++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < 1000; i++) {
                step.run();
            }
            bytes = threads.getCurrentThreadAllocatedBytes() - before;
        }
        return bytes;
    }
}
