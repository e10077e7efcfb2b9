package io.kestrel.cli.serve;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.log.Budget;
import io.kestrel.log.FilterTable;
import org.slf4j.LoggerFactory;

/** What a server reserves from its {@link Budget} as it starts: its tables, and a place for every session that its settings allow. */
enum HeapNeed {
    /**
     * A publisher's session and a reader's each take at most half of a place, and each place can hold one of both. A full client table with its
     * recent positions was measured at 80 MiB.
     */
    NODE(16 << 10, 96 << 20, 16 << 10),
    RELAY(8 << 10, 0, 5 << 10);

    /** Large filters, and a relay's C and SoupBinTCP sessions, reserve as they come. The places leave them so much, or half in a small heap. */
    private static final long LEFT_BYTES = 32 << 20;

    /** Release 0.3.0 counted this much beside its places. A heap that it accepted must outlast an upgrade. */
    private static final long EARLIER_FIXED_BYTES = 320 << 20;

    private final int placeBytes;
    private final long tableBytes;
    private final int earlierPlaceBytes;

    HeapNeed(int placeBytes, long clientTableBytes, int earlierPlaceBytes) {
        this.placeBytes = placeBytes;
        this.tableBytes = clientTableBytes + FilterTable.MAX_BYTES;
        this.earlierPlaceBytes = earlierPlaceBytes;
    }

    /** A small heap may serve a small cluster well, so only sessions beyond the default number are held against it. The budget must be unused. */
    void reserve(Settings settings, Budget budget) {
        long freeBytes = budget.unreservedBytes();
        long neededBytes = tableBytes + (long) settings.maxSessions() * placeBytes;
        long fitting = Math.max(Settings.defaults(1).maxSessions(), (freeBytes - tableBytes) / placeBytes);
        if (settings.maxSessions() > fitting) {
            // Some collectors report less than -Xmx as usable.
            long neededMib = Math.ceilDiv(Budget.heapBytesFor(neededBytes), 1 << 20) + 32;
            String advice = "max_sessions is " + settings.maxSessions() + ", but the heap holds " + fitting
                    + "; lower it, or set KESTREL_JAVA_OPTS=-Xmx" + neededMib + "m.";
            if (settings.maxSessions() > (Budget.heapBytesFor(freeBytes) - EARLIER_FIXED_BYTES) / earlierPlaceBytes) {
                throw new KestrelException(advice);
            }
            LoggerFactory.getLogger(HeapNeed.class).warn("{}", advice);
        }
        long mostBytes = freeBytes - Math.min(LEFT_BYTES, freeBytes / 2);
        var _ = budget.reserve(Budget.Need.ofHeap(Math.min(neededBytes, mostBytes)));
    }
}
