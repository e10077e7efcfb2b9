package io.kestrel.archive.cold;

import org.agrona.concurrent.UnsafeBuffer;

/** Supplies the cold tier's indexes and strides to one thread, and throws what the store does. */
public interface ColdSource {
    /** Null if it is missing or damaged. */
    Index index(long segment);

    /** Fills the buffer with a whole stride. False if it is missing or damaged. */
    boolean read(long stride, UnsafeBuffer into);
}
