package io.kestrel.archive;

/**
 * What a start has loaded from the disk into memory.
 *
 * @param provenEnd keyed hashes vouch for all of it that is before this position
 */
public record LoadedLog(long provenEnd, long end) {
    static final LoadedLog NONE = new LoadedLog(0, 0);
}
