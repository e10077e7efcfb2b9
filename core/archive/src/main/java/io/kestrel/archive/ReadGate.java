package io.kestrel.archive;

/** Says when a {@link StreamReader} may read a stride from the disk, and in what pieces. It belongs to that reader. */
public interface ReadGate {
    /** A write that queues behind a read of this size is delayed by about one sync. */
    int USUAL_PIECE_BYTES = 128 << 10;

    /** For reads that are too rare to schedule, or are not of the local disk. */
    ReadGate OPEN = () -> USUAL_PIECE_BYTES;

    /** Returns the most to ask of the disk at a time, or 0 if the read must be tried again later. */
    int enter();

    /** The read that {@link #enter} allowed has ended. */
    default void leave() {}
}
