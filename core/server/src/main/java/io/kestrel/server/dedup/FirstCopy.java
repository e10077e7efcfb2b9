package io.kestrel.server.dedup;

import org.agrona.ExpandableArrayBuffer;

/** A message as the log has it, copied out of a {@link LoadedStride}. */
public final class FirstCopy {
    /** The frame is at its start. */
    public final ExpandableArrayBuffer frame = new ExpandableArrayBuffer(0);

    public long position;
    /** The generation of the twin whose copy it is, or 0. */
    public int author;
}
