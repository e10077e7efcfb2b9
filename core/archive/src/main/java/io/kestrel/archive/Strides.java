package io.kestrel.archive;

import org.agrona.concurrent.UnsafeBuffer;

/** Supplies the stream a stride at a time. */
@FunctionalInterface
public interface Strides {
    /** Fills the buffer from the stride's start, and returns with how many bytes. A failure gives 0 or less. */
    int read(long stride, UnsafeBuffer into);
}
