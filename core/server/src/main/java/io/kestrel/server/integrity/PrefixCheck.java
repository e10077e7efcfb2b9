package io.kestrel.server.integrity;

import io.kestrel.server.retention.LogPrefix;

/**
 * Tells a peer that has this log from one that has a <i>fork</i>: old copies of the folders that have gone on by
 * themselves. A fork has this stream's ID and history, uses its epochs and positions again, may be a majority, and may
 * answer this node's heartbeats. Only its bytes give it away. So whatever a peer says that could cost this node
 * committed bytes comes with a {@link LogPrefix} of the peer's log, and counts only as far as this log has the same
 * prefix.
 *
 * <p>The prefix ends as late as both logs allow. Damage or a forgery before that end leaves the checksum there as it
 * was, so the peers of a sound stream can still outvote this node. The prefix need not be committed, as nodes may need
 * a seal before they can commit. It belongs to the thread of its {@link RangeHasher}.
 */
record PrefixCheck(RangeHasher hasher) {
    /** This log's longest prefix up to that position, or {@link LogPrefix#NONE} if its last stride cannot be read. */
    LogPrefix upTo(long position) {
        long end = Math.min(position, hasher.end());
        RangeHasher.Digest last = end <= 0 ? null : hasher.digest(end - 1, end, false);
        return last == null ? LogPrefix.NONE : new LogPrefix(end, last.checksum());
    }

    /** Whether a peer with that prefix has the same stream as this node, at least up to {@code end}. */
    boolean isSharedThrough(long end, LogPrefix theirs) {
        return theirs.end() >= end && theirs.equals(upTo(theirs.end()));
    }
}
