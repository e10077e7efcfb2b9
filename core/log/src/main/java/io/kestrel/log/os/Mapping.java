package io.kestrel.log.os;

import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/** A region whose buffer came from {@link Pages#shared}. */
record Mapping(UnsafeBuffer buffer) implements Memory.Region {
    @Override
    public synchronized void discardFrom(int offset) {
        if (offset < buffer.capacity()) {
            Pages.punchHole(buffer.addressOffset() + offset, buffer.capacity() - offset);
        }
    }

    @Override
    public synchronized void close() {
        long address = buffer.addressOffset();
        int bytes = buffer.capacity();
        if (bytes > 0) {
            buffer.wrap(new byte[0]);
            Pages.unmap(address, bytes);
        }
    }
}
