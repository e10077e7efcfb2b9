package io.kestrel.cli;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;

/** The heap that a process needs when every session that its settings allow is in use. The launcher gives a fixed one. */
enum HeapNeed {
    /** A publisher's session was measured at 8.5 KB and a reader's at 3.8 KB, and each place can hold one of both. */
    NODE(16 << 10),
    RELAY(5 << 10);

    /** The launcher's. Sessions that overflowed into it would make every collection a full one, which outlasts an election timeout. */
    private static final long YOUNG_BYTES = 224 << 20;

    /** Besides, a full client table with its recent positions, which was measured at 80 MiB, or a relay's SoupBinTCP sessions. */
    private static final long FIXED_BYTES = YOUNG_BYTES + (96 << 20);

    private final int sessionBytes;

    HeapNeed(int sessionBytes) {
        this.sessionBytes = sessionBytes;
    }

    /** A small heap may serve a small cluster well, so only sessions beyond the default number are held against it. */
    void require(Settings settings, long heapBytes) {
        long fitting = Math.max(Settings.defaults(1).maxSessions(), (heapBytes - FIXED_BYTES) / sessionBytes);
        if (settings.maxSessions() > fitting) {
            // The collector keeps a survivor space of about 13 MiB empty.
            long neededMib = Math.ceilDiv(FIXED_BYTES + (long) settings.maxSessions() * sessionBytes, 1 << 20) + 32;
            throw new KestrelException("max_sessions is " + settings.maxSessions() + ", but the heap holds " + fitting
                    + "; lower it, or set KESTREL_JAVA_OPTS=-Xmx" + neededMib + "m.");
        }
    }
}
