package io.kestrel.archive;

import java.util.concurrent.TimeUnit;

/** How long publishers are made to wait for a cold tier that shows no sign of making room. */
final class Patience {
    private static final long FAILING_NS = TimeUnit.SECONDS.toNanos(3);

    /** A store that has not failed may be only starting, or in the middle of a long upload. */
    private static final long SILENT_NS = TimeUnit.SECONDS.toNanos(20);

    private long hadRoomNs;
    private long furthestStored;
    private long failuresWhileThereWasRoom;

    /** An upload is as good a sign as room, which follows once this node has checked it. */
    boolean lasts(boolean hasRoom, long storedEnd, long failures, long nowNs) {
        if (hasRoom || storedEnd > furthestStored) {
            hadRoomNs = nowNs;
            furthestStored = Math.max(furthestStored, storedEnd);
            failuresWhileThereWasRoom = failures;
        }
        return nowNs - hadRoomNs < (failures > failuresWhileThereWasRoom ? FAILING_NS : SILENT_NS);
    }
}
