package io.kestrel.server.backup;

import io.kestrel.log.History;

/**
 * All that a stream had committed at one moment.
 *
 * @param end an offset in that history's log
 */
public record Cut(long streamId, History history, long end) {
    /** The end, as clients are shown it. */
    public long position() {
        return history.positionOf(end);
    }
}
