package io.kestrel.archive;

import java.util.concurrent.TimeUnit;

/** How long publishers are made to wait for a cold tier that shows no sign of making room. */
final class Patience {
    private static final long FAILING_NS = TimeUnit.SECONDS.toNanos(3);

    private final long silentNs;

    private long hadRoomNs;
    private long furthestStored;
    private long failuresWhileThereWasRoom;

    /** @param silentNs for a store that has not failed, and may be only starting, or in the middle of a long upload */
    Patience(long silentNs) {
        this.silentNs = silentNs;
    }

    /** An upload is as good a sign as room, which follows once this node has checked it. */
    boolean lasts(boolean hasRoom, long storedEnd, long failures, long nowNs) {
        if (hasRoom || storedEnd > furthestStored) {
            hadRoomNs = nowNs;
            furthestStored = Math.max(furthestStored, storedEnd);
            failuresWhileThereWasRoom = failures;
        }
        return nowNs - hadRoomNs < (failures > failuresWhileThereWasRoom ? FAILING_NS : silentNs);
    }
}
