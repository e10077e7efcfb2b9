package io.kestrel.server.disk;

import io.kestrel.log.Counter;

/** What a read of the archive is for, from the highest priority to the lowest. */
public enum ReadClass {
    /** A voter is copying what it lacks. */
    CATCH_UP(Counter.CATCH_UP_BYTES_READ),
    /** Sealing and uploading, without which no segment can be recycled. */
    RECLAIM(Counter.RECLAIM_BYTES_READ),
    /** A search for the place where a replay starts, or for the first copy of an old retry. */
    LOOKUP(Counter.REPLAY_BYTES_READ),
    REPLAY(Counter.REPLAY_BYTES_READ),
    SCRUB(Counter.SCRUBBED_BYTES);

    final Counter bytesRead;

    ReadClass(Counter bytesRead) {
        this.bytesRead = bytesRead;
    }
}
