package io.kestrel.log;

/** What a node knows of its own disk's past. The order is part of the wire and file formats. */
public enum DiskState {
    /** It started empty, or was shown to be an old or damaged copy, and the node has not caught up since. */
    LOST,
    /** It was made by {@code format}, and has yet to meet a leader. */
    FORMATTED,
    /** Nothing is known against it. That does not make it current: a disk that was rolled back block for block looks just the same. */
    INTACT,
    /** It holds, or is behind, what the cold tier has of the stream. The node takes no part in elections. */
    RESTORED,
    /**
     * The file system shows the folder to be a copy, and nothing shows whether it is the latest. The node rejoins as after a reboot,
     * but is not {@linkplain #isCredible credible} until it has, or until the operator says that the folder was only moved.
     */
    COPIED;

    private static final DiskState[] ALL = values();

    /** What is not understood is not trusted. */
    public static DiskState of(long ordinal) {
        return ordinal >= 0 && ordinal < ALL.length ? ALL[(int) ordinal] : LOST;
    }

    /**
     * Whether such a disk helps to make the majority that a unanimous election needs. Nothing is committed before
     * every founder has met a leader, so a disk that is still as {@code format} left it by then was formatted again.
     */
    public boolean isCredible(boolean hasCommitted) {
        return this == INTACT || (this == FORMATTED && !hasCommitted);
    }
}
