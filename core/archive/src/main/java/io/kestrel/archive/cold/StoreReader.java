package io.kestrel.archive.cold;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads indexes and single strides from one store of the cold tier, and throws what that store does. It belongs to one thread. */
public final class StoreReader {
    /** The object that has the record of expiry: a position, and its complement. */
    private static final String START = "start";

    static final int START_BYTES = 2 * Long.BYTES;

    private final Store store;
    private final Geometry geometry;
    private final Shared shared;
    private final Checksum checksum = new Checksum();
    /** Null for a tool, which has neither the nodes' key nor their seals. */
    private final SealCheck seals;

    /** The index of the segment that was read last, and the hashes that its pieces must have. */
    private Index latest;

    private List<Hash> pieceHashes;

    /** What the readers of one thread have in common. */
    private record Shared(
            List<StoreReader> readers, UnsafeBuffer buffer, ObjectBuffer object, Codec codec, Hasher hasher) {}

    private StoreReader(Store store, Geometry geometry, Shared shared, SealCheck seals) {
        this.store = store;
        this.geometry = geometry;
        this.shared = shared;
        this.seals = seals;
    }

    /** One reader for each of the store's copies. */
    static List<StoreReader> ofCopies(Store store, Geometry geometry, Memory memory, SealCheck seals) {
        Codec codec = new Codec();
        int bytes = Math.max(Codec.bound(geometry.strideBytes()), Index.signedBytes(Index.pieces(geometry)) + 1);
        ObjectBuffer object = new ObjectBuffer(geometry, memory, codec, () -> {});
        Shared shared = new Shared(new ArrayList<>(), memory.allocate(bytes), object, codec, new Hasher());
        store.copies().forEach(copy -> shared.readers.add(new StoreReader(copy, geometry, shared, seals)));
        return List.copyOf(shared.readers);
    }

    public Store store() {
        return store;
    }

    /** The digest of the segment that the object of that name holds; null if that is missing or damaged. It reads the whole object. */
    public Hash digestOf(String object) {
        return shared.object.digestOf(store, object);
    }

    /** How far the store says that the stream has expired; 0 if that record is missing or damaged. */
    public long recordedExpiry() {
        return recordedExpiry(store, shared.buffer, START_BYTES);
    }

    /** As {@link #recordedExpiry()}, but 0 unless all before that was too old, or ordered to expire. One more byte says so. */
    public long recordedAgedEnd() {
        return recordedExpiry(store, shared.buffer, START_BYTES + 1);
    }

    static long recordedExpiry(Store store, UnsafeBuffer buffer, int bytes) {
        boolean isThere = store.get(START, 0, buffer, bytes) == bytes;
        return isThere && buffer.getLong(0) == ~buffer.getLong(Long.BYTES) ? buffer.getLong(0) : 0;
    }

    public void recordExpiry(long end, boolean isAged) {
        shared.buffer.putLong(0, end);
        shared.buffer.putLong(Long.BYTES, ~end);
        shared.buffer.putByte(START_BYTES, (byte) 1);
        store.put(START, shared.buffer, isAged ? START_BYTES + 1 : START_BYTES);
    }

    /** Null if it is missing or damaged, or has been changed since it was signed. */
    public Index index(long segment) {
        int pieces = Index.pieces(geometry);
        int length = store.get(Index.name(segment), 0, shared.buffer, Index.signedBytes(pieces) + 1);
        Index index = Index.read(shared.buffer, length, pieces, checksum);
        boolean isSound = index != null
                && index.imprint().segment() == segment
                && index.imprint().end() == segment + geometry.segmentBytes()
                && (seals == null || !seals.signer.disowns(index));
        latest = isSound && seals == null ? index : null;
        return isSound ? index : null;
    }

    /** Whether the object that this index names is there, at its full length. The index may be null. */
    public boolean hasObject(Index index) {
        return index != null && store.get(index.objectName(), index.objectBytes() - 1, shared.buffer, 2) == 1;
    }

    /** As {@link #index}, but only if the object is still there too, at its full length. */
    public Index stored(long segment) {
        Index index = index(segment);
        return hasObject(index) ? index : null;
    }

    /** Fills the buffer with a whole stride. False if it is missing, or is not what was sealed. */
    public boolean read(long stride, UnsafeBuffer into) {
        long segment = geometry.segmentStart(stride);
        Index index = latest != null && latest.imprint().segment() == segment ? latest : open(segment);
        // After a failure the index is read afresh, as the segment may have been mended under another name.
        latest = null;
        if (index != null && readPiece(index, (int) (stride - segment) / geometry.strideBytes(), into)) {
            latest = index;
        }
        return latest != null;
    }

    /** As {@link #read(long, UnsafeBuffer)}, with the segment's index in hand, or null to read that afresh. Only for a reader that goes by checksums. */
    public boolean read(Index index, long stride, UnsafeBuffer into) {
        latest = seals == null ? index : null;
        return read(stride, into);
    }

    private Index open(long segment) {
        Index index = index(segment);
        if (index == null || seals == null) {
            return index;
        }
        pieceHashes = seals.admits(index, shared.readers) ? pieceHashesOf(index) : null;
        return pieceHashes == null ? null : index;
    }

    /** Without a signature, only the seal can vouch for a piece, and that takes the whole object. Null if it does not match. */
    private List<Hash> pieceHashesOf(Index index) {
        if (seals.signer.isNamedBy(index)) {
            return index.signature().pieceHashes();
        }
        var id = new ProvenObjects.ObjectId(index.imprint(), Arrays.hashCode(index.checksums()));
        ObjectBuffer object = shared.object;
        return seals.proven.pieceHashes(
                id,
                () -> object.download(store, index) && object.matchesSeal(index) ? object.pieceHashes(index) : null,
                seals.pause);
    }

    private boolean readPiece(Index index, int piece, UnsafeBuffer into) {
        UnsafeBuffer buffer = shared.buffer;
        int length = index.length(piece);
        return length <= buffer.capacity()
                && store.get(index.objectName(), index.start(piece), buffer, length) == length
                && shared.codec.checksum(buffer, 0, length) == index.checksums()[piece]
                && (seals == null || shared.hasher.hash(buffer, 0, length).equals(pieceHashes.get(piece)))
                && shared.codec.decompress(buffer, 0, length, into);
    }
}
