package io.kestrel.consensus;

import io.kestrel.log.Batch;
import io.kestrel.log.Section;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * One kind of state that is derived from the log, and saved in one {@link Section} of each checkpoint. The {@link ReplicatedState}
 * shows every record to every kind, and each ignores the types that are not its own. A record is any frame but a message.
 *
 * <p>A leader does not apply its own batches. It claims a record's frame first and changes the state afterwards, because the
 * claim may write a checkpoint, which must hold the state from before that record.
 */
interface LogState {
    Section section();

    /** Takes in the batch's current frame, which may not be committed yet. */
    default void apply(Batch record) {}

    /** The log is being cut. This is called with the position of each dropped batch, before {@link #undo} gets its records. */
    default void truncate(long position) {}

    /** Takes back the batch's current frame. Records come oldest first, so the first to mention a value says what it was before. */
    default void undo(Batch record) {}

    /** Nothing before that position will be undone. This is called for every commit, so it must be cheap. */
    default void onCommit(long commit) {}

    /** Goes back to the state of an empty log, which is also what a checkpoint without this section means. */
    void clear();

    /** Whether the next checkpoint needs the section at all. */
    default boolean hasSection() {
        return true;
    }

    /** The length of the section's body. */
    int sectionBytes();

    void writeSection(MutableDirectBuffer buffer, int offset);

    /** Called after {@link #clear}. Nothing that precedes the checkpoint will be undone. */
    void readSection(DirectBuffer buffer, int offset, int bytes);
}
