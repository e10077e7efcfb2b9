package io.kestrel.sim.check;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Folder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;

/** Reads the cold tier and the nodes' imprints from their documented layout, with none of the archive's code. */
public final class Vault {
    private static final int IMPRINT_BYTES = 128;
    private static final int IMPRINT_PREVIOUS = 24;
    private static final int HASH_BYTES = 32;
    private static final int PIECE_TRAILER_BYTES = 48;

    private final List<Bucket> buckets;
    private final int segmentBytes;
    private final IdentityHashMap<byte[], byte[]> decoded = new IdentityHashMap<>();

    public Vault(List<Bucket> buckets, int segmentBytes) {
        this.buckets = buckets;
        this.segmentBytes = segmentBytes;
    }

    /** Whether every store has been given the batch, and at least one still has it. */
    boolean holds(StoredBatch batch) {
        return buckets.stream().anyMatch(bucket -> holds(bucket, batch))
                && buckets.stream()
                        .allMatch(bucket -> holds(bucket, batch) || bucket.isDamaged(stem(batch) + ".index"));
    }

    boolean holdsInEveryStore(StoredBatch batch) {
        return buckets.stream().allMatch(bucket -> holds(bucket, batch));
    }

    /** A piece is named for its end, and holds one stride. */
    boolean hasPieceInEveryStore(StoredBatch batch) {
        int strideBytes = segmentBytes / 4;
        int offset = batch.offset() % strideBytes;
        int length = batch.bytes().length;
        return buckets.stream()
                .allMatch(bucket -> bucket.objects().subMap("tails/", "tails0").entrySet().stream()
                        .filter(piece ->
                                (Long.parseLong(piece.getKey().replaceAll(".*_|\\.zst", ""), 16) - 1) / strideBytes
                                        == batch.position() / strideBytes)
                        .map(piece ->
                                decoded.computeIfAbsent(piece.getValue(), object -> decodePiece(object, strideBytes)))
                        .anyMatch(stride -> stride.length == strideBytes
                                && Arrays.equals(stride, offset, offset + length, batch.bytes(), 0, length)));
    }

    /** Empty if the upload arrived damaged. */
    private static byte[] decodePiece(byte[] object, int strideBytes) {
        try {
            return Zstd.decompress(Arrays.copyOf(object, object.length - PIECE_TRAILER_BYTES), strideBytes);
        } catch (ZstdException _) {
            return new byte[0];
        }
    }

    private static String stem(StoredBatch batch) {
        return batch.file().substring(0, 7) + "/" + batch.file().substring(0, 16);
    }

    /** Whether the store has an index for its segment, and the object that the index names has the batch. */
    private boolean holds(Bucket bucket, StoredBatch batch) {
        if (bucket.objects().isEmpty()) {
            return false;
        }
        String stem = stem(batch);
        byte[] index = bucket.objects().get(stem + ".index");
        int uploader = index == null
                ? -1
                : ByteBuffer.wrap(index).order(ByteOrder.LITTLE_ENDIAN).getInt(IMPRINT_BYTES);
        byte[] object = bucket.objects().get(stem + "." + uploader + ".zst");
        if (object == null || bucket.isDamaged(stem + ".index")) {
            return false;
        }
        byte[] segment = decoded.computeIfAbsent(object, frames -> Zstd.decompress(frames, segmentBytes));
        int length = batch.bytes().length;
        return Arrays.equals(segment, batch.offset(), batch.offset() + length, batch.bytes(), 0, length);
    }

    /** Whether the disk has the right imprint for the last segment that those batches fill. */
    boolean isSealedOn(Folder folder, List<StoredBatch> batches) {
        MessageDigest sha256 = sha256();
        byte[] head = new byte[HASH_BYTES];
        byte[] expected = null;
        long segment = 0;
        for (StoredBatch batch : batches) {
            sha256.update(batch.bytes());
            if (batch.end() % segmentBytes == 0) {
                expected = ByteBuffer.allocate(2 * HASH_BYTES)
                        .put(head)
                        .put(sha256.digest())
                        .array();
                head = sha256.digest(expected);
                segment = batch.end() / segmentBytes - 1;
            }
        }
        long inFile = segment % (segmentBytes / 4 / IMPRINT_BYTES);
        String name = HexFormat.of().toHexDigits((segment - inFile) * segmentBytes) + ".imprints";
        return expected == null || folder.holds(name, (int) inFile * IMPRINT_BYTES + IMPRINT_PREVIOUS, expected);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
