package io.kestrel.cli.serve;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.log.Budget;
import io.kestrel.log.FilterTable;

/** What a server reserves from its {@link Budget} as it starts: its tables, and a place for every session that its settings allow. */
enum HeapNeed {
    /**
     * A publisher's session and a reader's each take at most half of a place, and each place can hold one of both. A full client table with its
     * recent positions was measured at 80 MiB.
     */
    NODE(16 << 10, 96 << 20),
    RELAY(8 << 10, 0);

    private final int placeBytes;
    private final long tableBytes;

    HeapNeed(int placeBytes, long clientTableBytes) {
        this.placeBytes = placeBytes;
        this.tableBytes = clientTableBytes + FilterTable.MAX_BYTES;
    }

    /** A small heap may serve a small cluster well, so only sessions beyond the default number are held against it. */
    void reserve(Settings settings, Budget budget) {
        long neededBytes = tableBytes + (long) settings.maxSessions() * placeBytes;
        if (budget.reserve(Budget.Need.ofHeap(neededBytes)).isEmpty()) {
            return;
        }
        long fitting =
                Math.max(Settings.defaults(1).maxSessions(), (budget.unreservedBytes() - tableBytes) / placeBytes);
        if (settings.maxSessions() > fitting) {
            // Some collectors report less than -Xmx as usable.
            long neededMib = Math.ceilDiv(Budget.heapBytesFor(neededBytes), 1 << 20) + 32;
            throw new KestrelException("max_sessions is " + settings.maxSessions() + ", but the heap holds " + fitting
                    + "; lower it, or set KESTREL_JAVA_OPTS=-Xmx" + neededMib + "m.");
        }
        var _ = budget.reserve(Budget.Need.ofHeap(budget.unreservedBytes() / 2));
    }
}
