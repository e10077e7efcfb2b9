package io.kestrel.server.ingress;

import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.transport.UdpPipe;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A lane's few large receive rings, for sessions whose rate times their round trip exceeds the usual window. This is TCP's
 * receive window auto-tuning, with a bound on the memory that all sessions together can cause.
 */
final class WideWindows {
    private static final int RINGS_PER_LANE = 4;

    private final Memory memory;
    private final Queue<Ring> spare = new ArrayDeque<>();
    private int lent;

    WideWindows(Memory memory) {
        this.memory = memory;
    }

    /** Widens the pipe's window if that holds its sender back, and a ring is left. */
    void offerTo(UdpPipe pipe) {
        if (pipe.isWindowTooNarrow() && lent < RINGS_PER_LANE) {
            lent++;
            pipe.widenIn(spare.isEmpty() ? new Ring(memory.allocate(UdpPipe.WIDE_WINDOW_BYTES)) : spare.remove());
        }
    }

    /** The pipe's session has ended. */
    void reclaimFrom(UdpPipe pipe) {
        if (pipe.isInWidened()) {
            lent--;
            spare.add(pipe.in());
        }
    }
}
