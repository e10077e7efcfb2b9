package io.kestrel.server.runtime;

import io.kestrel.log.StreamId;

/**
 * What tells apart two clusters that have the same ID and keys, such as the real one and a rehearsal of its restore.
 *
 * @param founders the {@linkplain io.kestrel.client.Cluster#membersChecksum checksum} of {@code nodes} in the cluster file
 * @param stream see {@link StreamId}
 * @param history the ID of a {@link io.kestrel.log.History}
 */
public record Identity(long founders, long stream, long history) {
    /** Where several parts differ, the first of these applies. */
    public enum Match {
        OTHER_FOUNDERS,
        OTHER_STREAM,
        OTHER_HISTORY,
        /** One of the two has no stream yet. Neither may save anything that the other says of its own. */
        NOT_YET_KNOWN,
        SAME
    }

    public Match compare(Identity other) {
        if (founders != other.founders) {
            return Match.OTHER_FOUNDERS;
        }
        if (StreamId.differ(stream, other.stream)) {
            return Match.OTHER_STREAM;
        }
        if (history != other.history) {
            return Match.OTHER_HISTORY;
        }
        // Every stream's first history has the ID 0, but a later history's ID belongs to one stream.
        boolean isKnown = history != 0 || (stream != StreamId.UNKNOWN && other.stream != StreamId.UNKNOWN);
        return isKnown ? Match.SAME : Match.NOT_YET_KNOWN;
    }
}
