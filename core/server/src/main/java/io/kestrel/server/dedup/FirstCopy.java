package io.kestrel.server.dedup;

import org.agrona.concurrent.UnsafeBuffer;

/** A message as the log has it, copied out of a {@link LoadedStride}. */
public final class FirstCopy {
    /** The frame is at its start. */
    public final UnsafeBuffer frame = new UnsafeBuffer(new byte[0]);

    public long position;
    /** The generation of the twin whose copy it is, or 0. */
    public int author;

    void copyFrame(UnsafeBuffer from, int offset, int bytes) {
        if (bytes > frame.capacity()) {
            frame.wrap(new byte[bytes]);
        }
        frame.putBytes(0, from, offset, bytes);
    }
}
