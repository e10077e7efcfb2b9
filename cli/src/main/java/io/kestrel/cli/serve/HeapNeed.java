package io.kestrel.cli.serve;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;

/** The heap that a process needs when every session that its settings allow is in use. The launcher gives a fixed one. */
enum HeapNeed {
    /** A publisher's session and a reader's each take less than half of this, and each place can hold one of both. */
    NODE(16 << 10),
    RELAY(5 << 10);

    /** So much stays free for what is allocated during a collection. A thread that finds no room waits for the collection's end. */
    private static final long HEADROOM_BYTES = 224 << 20;

    /** Besides, a full client table with its recent positions, which was measured at 80 MiB, or a relay's SoupBinTCP sessions. */
    private static final long FIXED_BYTES = HEADROOM_BYTES + (96 << 20);

    private final int sessionBytes;

    HeapNeed(int sessionBytes) {
        this.sessionBytes = sessionBytes;
    }

    /** A small heap may serve a small cluster well, so only sessions beyond the default number are held against it. */
    void require(Settings settings, long heapBytes) {
        long fitting = Math.max(Settings.defaults(1).maxSessions(), (heapBytes - FIXED_BYTES) / sessionBytes);
        if (settings.maxSessions() > fitting) {
            // Some collectors report less than -Xmx as usable.
            long neededMib = Math.ceilDiv(FIXED_BYTES + (long) settings.maxSessions() * sessionBytes, 1 << 20) + 32;
            throw new KestrelException("max_sessions is " + settings.maxSessions() + ", but the heap holds " + fitting
                    + "; lower it, or set KESTREL_JAVA_OPTS=-Xmx" + neededMib + "m.");
        }
    }
}
