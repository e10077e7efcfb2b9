package io.kestrel.consensus;

import io.kestrel.log.History;

/** Where a log ends, and the epoch of its last batch. The greater of two is the more up to date. */
public record LogEnd(int epoch, long position) {
    public static final LogEnd EMPTY = new LogEnd(0, 0);

    /** That of the log from which that history was started. */
    public static LogEnd founding(History history) {
        return new LogEnd(history.epoch(), history.end());
    }

    public boolean isBehind(LogEnd other) {
        return epoch != other.epoch ? epoch < other.epoch : position < other.position;
    }
}
