package io.kestrel.archive.cold;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Strides;
import io.kestrel.log.Batch;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;

/** Takes one segment at a time from the disk or from a store, and puts it into any number of stores. It belongs to one thread. */
public final class Packer {
    /** Stands in the names of a backup's objects where a node's ID would. */
    public static final int BACKUP = 99;

    /** Added to a node's ID for the other of the two names under which it may upload a segment. */
    private static final int SECOND_NAME = 100;

    private final int node;
    private final int pieces;
    private final IndexSigner signer;
    private final Codec codec = new Codec();
    private final Checksum checksum = new Checksum();
    private final Hasher hasher;
    private final Runnable giveWay;
    private final ObjectBuffer object;
    private final UnsafeBuffer indexBytes;

    /** Describes the object in the buffer; null if that holds none. */
    private Index held;

    public Packer(Geometry geometry, Memory memory, int node, IndexSigner signer, Runnable giveWay) {
        this.giveWay = giveWay;
        this.hasher = new Hasher(giveWay);
        this.node = node;
        this.signer = signer;
        this.pieces = Index.pieces(geometry);
        this.object = new ObjectBuffer(geometry, memory, codec, giveWay);
        this.indexBytes = memory.allocate(Index.signedBytes(pieces));
    }

    static boolean isOfBackup(Index index) {
        return index.uploader() % SECOND_NAME == BACKUP;
    }

    /** Compresses the segment into this packer's buffer. */
    public void pack(SegmentDigest imprint, Strides reader) {
        held = null;
        UnsafeBuffer stride = object.stride();
        int[] ends = new int[pieces];
        int[] checksums = new int[pieces];
        for (int piece = 0, at = 0; piece < pieces; at = ends[piece++]) {
            long position = imprint.segment() + (long) piece * stride.capacity();
            if (reader.read(position, stride) != stride.capacity()) {
                throw Store.failure("position " + position + " cannot be read on this node");
            }
            giveWay.run();
            int length = codec.compress(stride, object.bytes(), at);
            giveWay.run();
            ends[piece] = at + length;
            checksums[piece] = codec.checksum(object.bytes(), at, length);
        }
        held = new Index(imprint, node, 0, ends, checksums, null);
    }

    /** Reads all of an object into this packer's buffer, and returns whether it is the segment that its index's seal stands for. */
    public boolean fetch(StoreReader from, Index index) {
        held = null;
        boolean isSound = object.download(from.store(), index)
                && (signer.isNamedBy(index)
                        ? object.pieceHashes(index).equals(index.signature().pieceHashes())
                        : object.matchesSeal(index));
        held = isSound ? index : null;
        return isSound;
    }

    /** Whether {@link #store} would upload the segment with that seal. */
    public boolean holds(SegmentDigest seal) {
        return held != null && held.imprint().equals(seal);
    }

    /**
     * Uploads the segment that was packed or fetched last, reads it back, and writes its index only if what came back has the seal's
     * digest. Returns the object's length.
     *
     * @param existing the index that the store has for it, though the object is lost or damaged; or null. That index would vouch for
     *     an object of the same name before it had been read back, so this one gets another.
     * @throws UncheckedIOException if any of that failed; it is safe to take the segment again and retry
     */
    public int store(Store store, Index existing, Runnable onWritten) {
        int first = Index.uploaderOf(held.imprint(), node);
        int uploader = existing != null && existing.uploader() == first ? first + SECOND_NAME : first;
        Index sent = new Index(held.imprint(), uploader, 0, held.ends(), held.checksums(), null);
        store.put(sent.objectName(), object.bytes(), sent.objectBytes());
        onWritten.run();
        held = null;
        if (!object.download(store, sent) || !object.matchesSeal(sent)) {
            throw Store.failure(sent.objectName() + " did not read back from " + store.location()
                    + " as the segment that was sealed");
        }
        long lastTimeNs = new Batch()
                .wrapHolding(object.stride(), sent.imprint().end() - 1)
                .timeNs();
        held = new Index(sent.imprint(), uploader, lastTimeNs, sent.ends(), sent.checksums(), null);
        Index signed = signer.sign(held, object.pieceHashes(held));
        store.put(Index.name(sent.imprint().segment()), indexBytes, signed.write(indexBytes, checksum));
        return sent.objectBytes();
    }

    /** Whether the reader has all of that imprint's segment, with its digest. */
    public boolean isAsSealed(SegmentDigest imprint, Strides reader) {
        return imprint.digest().equals(hasher.hash(reader, imprint.segment(), imprint.end(), object.stride()));
    }
}
