package io.kestrel.archive;

/**
 * What a disk shows beyond the place at which its log breaks off.
 *
 * @param position the first that could not be read
 * @param statedCommit how far its {@link CommitRecord} or a sound batch beyond that says the stream was committed; 0 if no further than the log goes
 * @param isDamage no torn write explains the break: this disk once held more, and had synced it
 * @param hasRemains there seem to be batches beyond the break, so mending it may bring back more
 */
public record LogBreak(long position, long statedCommit, boolean isDamage, boolean hasRemains) {
    /** The log ends where the disk's committed bytes do. */
    public static final LogBreak NONE = new LogBreak(0, 0, false, false);
}
