package io.kestrel.archive;

/**
 * What a start has loaded from the disk into memory.
 *
 * @param provenEnd keyed hashes vouch for all of it that is before this position
 * @param hasTailHash whether they reach a {@link TailHash} of this node's key, and so cover all that is recorded as committed
 */
public record LoadedLog(long provenEnd, long end, boolean hasTailHash) {
    static final LoadedLog NONE = new LoadedLog(0, 0, false);
}
