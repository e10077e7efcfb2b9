package io.kestrel.archive;

/**
 * What one pass over a whole segment has computed.
 *
 * @param history the ID of the history in which its last byte was written
 * @param matchesOwnSeal false if this node has no seal for it
 * @param version the {@link StrideHashes#version} when the pass began
 */
@SuppressWarnings("ArrayRecordComponent") // the array is never changed, and the records are never compared
public record HashedSegment(
        long segment, long history, Hash digest, boolean matchesOwnSeal, long[] strideHashes, int version) {}
