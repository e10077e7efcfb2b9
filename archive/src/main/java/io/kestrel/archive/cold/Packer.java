package io.kestrel.archive.cold;

import io.kestrel.archive.Hasher;
import io.kestrel.archive.Imprint;
import io.kestrel.archive.StreamReader;
import io.kestrel.log.Batch;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;

/** Puts segments into the store. It belongs to one thread, and takes its large buffer only when first used. */
public final class Packer {
    /** Added to a node's ID for the other of the two names under which it may upload a segment. */
    private static final int SECOND_NAME = 100;

    private final Store store;
    private final Geometry geometry;
    private final Memory memory;
    private final int node;
    private final int pieces;
    private final Codec codec = new Codec();
    private final Hasher hasher;
    private final Runnable giveWay;
    private final Batch batch = new Batch();
    private final UnsafeBuffer stride;

    private UnsafeBuffer object;

    public Packer(Store store, Geometry geometry, Memory memory, int node, Runnable giveWay) {
        this.giveWay = giveWay;
        this.hasher = new Hasher(giveWay);
        this.store = store;
        this.geometry = geometry;
        this.memory = memory;
        this.node = node;
        this.pieces = geometry.segmentBytes() / geometry.strideBytes();
        this.stride = memory.allocate(geometry.strideBytes());
    }

    /**
     * Uploads the segment that was packed last, reads it back, and writes its index only if what came back has the
     * imprint's digest.
     *
     * @throws UncheckedIOException if any of that failed; it is safe to pack the segment and try again
     */
    public void store(Index index, Runnable onWritten) {
        store.put(index.objectName(), object, index.objectBytes());
        onWritten.run();
        if (!readsBack(index)) {
            throw failure(index.objectName() + " did not read back as the segment that was sealed");
        }
        store.put(Index.name(index.imprint().segment()), object, index.write(object, codec));
    }

    /**
     * Compresses the segment into this packer's buffer.
     *
     * @param existing the index that the store has for it, though the object is lost or damaged; or null. That index would vouch for
     *     an object of the same name before it had been read back, so this one gets another.
     */
    public Index pack(Imprint imprint, Index existing, StreamReader reader) {
        allocate();
        int[] ends = new int[pieces];
        int[] checksums = new int[pieces];
        for (int piece = 0, at = 0; piece < pieces; at = ends[piece++]) {
            long position = imprint.segment() + (long) piece * stride.capacity();
            if (reader.read(position, stride) != stride.capacity()) {
                throw failure("position " + position + " cannot be read on this node");
            }
            giveWay.run();
            int length = codec.compress(stride, object, at);
            giveWay.run();
            ends[piece] = at + length;
            checksums[piece] = codec.checksum(object, at, length);
        }
        for (int offset = 0; offset < stride.capacity(); offset += batch.length()) {
            batch.wrap(stride, offset);
        }
        return new Index(
                imprint,
                existing != null && existing.uploader() == node ? node + SECOND_NAME : node,
                batch.timeNs(),
                ends,
                checksums);
    }

    /** Reads all of an object against its index's checksums. One that cannot be read is not intact, as it may lie on a bad sector. */
    public boolean isIntact(Index index) {
        try {
            return index.objectBytes() < allocate().capacity() && download(index);
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    /** Whether the reader has all of that imprint's segment, with its digest. */
    public boolean isAsSealed(Imprint imprint, StreamReader reader) {
        hasher.reset();
        for (long at = imprint.segment(); at < imprint.end(); at += stride.capacity()) {
            if (reader.read(at, stride) != stride.capacity()) {
                return false;
            }
            hasher.add(stride, stride.capacity());
        }
        return hasher.finish().equals(imprint.digest());
    }

    private UnsafeBuffer allocate() {
        if (object == null) {
            object = memory.allocate(pieces * Codec.bound(geometry.strideBytes()));
        }
        return object;
    }

    /** Returns whether the buffer now holds the object, with every checksum right. */
    private boolean download(Index index) {
        boolean isIntact = store.get(index.objectName(), 0, object, index.objectBytes() + 1) == index.objectBytes();
        for (int piece = 0; isIntact && piece < pieces; piece++) {
            int at = index.start(piece);
            isIntact = codec.checksum(object, at, index.ends()[piece] - at) == index.checksums()[piece];
            giveWay.run();
        }
        return isIntact;
    }

    private boolean readsBack(Index index) {
        if (!download(index)) {
            return false;
        }
        hasher.reset();
        for (int piece = 0; piece < pieces; piece++) {
            int at = index.start(piece);
            if (!codec.decompress(object, at, index.ends()[piece] - at, stride)) {
                return false;
            }
            hasher.add(stride, stride.capacity());
        }
        return hasher.finish().equals(index.imprint().digest());
    }

    private static UncheckedIOException failure(String message) {
        return new UncheckedIOException(message, new IOException(message));
    }
}
