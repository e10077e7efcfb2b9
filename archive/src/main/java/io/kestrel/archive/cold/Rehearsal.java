package io.kestrel.archive.cold;

import io.kestrel.archive.StreamReader;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/** Does what a {@link Packer} does, but to a scratch object and for a part of a segment, so that it can be timed at little cost. */
public final class Rehearsal {
    /** A segment is this many times the part. */
    public static final int SCALE = 8;

    private final Store store;
    private final Geometry geometry;
    private final Memory memory;
    private final Codec codec = new Codec();

    private UnsafeBuffer stride;
    private UnsafeBuffer object;

    public Rehearsal(Store store, Geometry geometry, Memory memory) {
        this.store = store;
        this.geometry = geometry;
        this.memory = memory;
    }

    /** Returns false if the segment cannot be read, or the object does not come back whole. */
    public boolean upload(String name, long segment, StreamReader reader, Runnable giveWay) {
        int partBytes = geometry.segmentBytes() / SCALE;
        int strides = Math.ceilDiv(partBytes, geometry.strideBytes());
        if (object == null) {
            stride = memory.allocate(geometry.strideBytes());
            object = memory.allocate(strides * Codec.bound(geometry.strideBytes()));
        }
        int length = 0;
        for (int i = 0; i < strides; i++) {
            if (reader.read(segment + (long) i * stride.capacity(), stride) != stride.capacity()) {
                return false;
            }
            length += codec.compress(stride, object, length);
            giveWay.run();
        }
        // The part may be less than a stride.
        length = (int) ((long) length * partBytes / ((long) strides * stride.capacity()));
        store.put(name, object, length);
        return store.get(name, 0, object, length) == length;
    }
}
