package io.kestrel.archive.cold;

import io.kestrel.archive.StreamReader;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/** Does what a {@link Packer} does, but to a scratch object and for a part of a segment, so that it can be timed at little cost. */
public final class SampleUpload {
    /** A segment is this many times the part. */
    private static final int SCALE = 8;

    private final Store store;
    private final Geometry geometry;
    private final Memory memory;
    private final Codec codec = new Codec();
    private final UnsafeBuffer oneByte;

    private UnsafeBuffer stride;
    private UnsafeBuffer object;

    public SampleUpload(Store store, Geometry geometry, Memory memory) {
        this.store = store;
        this.geometry = geometry;
        this.memory = memory;
        this.oneByte = memory.allocate(Long.BYTES);
    }

    /**
     * What a whole segment would take, from the durations of {@link #upload} and {@link #uploadAByte}. It is never less than
     * the byte took, though the part may have been quicker because the store's queue had drained by then.
     */
    public static long segmentNs(long partNs, long byteNs) {
        return byteNs + SCALE * Math.max(0, partNs - byteNs);
    }

    /** Returns false if the object does not come back. */
    public boolean uploadAByte(String name) {
        return putAndGet(name, oneByte, 1);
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
        return putAndGet(name, object, length);
    }

    private boolean putAndGet(String name, UnsafeBuffer bytes, int length) {
        store.put(name, bytes, length);
        return store.get(name, 0, bytes, length) == length;
    }
}
