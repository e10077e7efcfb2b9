package io.kestrel.sim.world;

import com.github.luben.zstd.Zstd;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.cold.Index;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** What rot, mistakes and forgers do to one store's copy of a segment, written from the documented layout. A forger has no key. */
@SuppressWarnings("ByteBufferBackingArray") // every buffer here wraps a whole array
public enum ObjectDamage {
    OBJECT_ROTS,
    INDEX_ROTS,
    OBJECT_IS_LOST,
    INDEX_IS_LOST,
    /** The stream is changed under its checksums. The index gets the new pieces' checksums and hashes, and keeps its MAC. */
    FORGED,
    /** Likewise, and the index loses its signature, as if an earlier release had written it. */
    FORGED_AND_UNSIGNED,
    /** Likewise, and the seal in the index is made to match. */
    FORGED_AND_RESEALED,
    /** Likewise, and every later index loses its signature and is chained to the new seal. */
    FORGED_AND_RECHAINED;

    /** CRC32C's polynomial. Flipping its bits anywhere in a batch leaves the checksum as it was. */
    public static final long POLYNOMIAL = 0x1_05EC_76F1L;

    private static final int PREVIOUS = 24;
    private static final int DIGEST = 56;
    private static final int UPLOADER = 128;
    private static final int COUNT = 132;
    private static final int PIECES = 144;
    private static final int HASH_BYTES = 32;

    /** Damages the segment with that position. A forgery changes five bytes from there on. */
    public void apply(Map<String, byte[]> objects, long position, int segmentBytes) {
        long segment = position - position % segmentBytes;
        String index = Index.name(segment);
        String object = Index.objectName(segment, copyOf(objects.get(index)).getInt(UPLOADER));
        switch (this) {
            case OBJECT_ROTS -> objects.compute(object, (_, bytes) -> flipped(bytes, position));
            case INDEX_ROTS -> objects.compute(index, (_, bytes) -> flipped(bytes, position));
            case OBJECT_IS_LOST -> objects.remove(object);
            case INDEX_IS_LOST -> objects.remove(index);
            default -> forge(objects, object, position, segmentBytes);
        }
    }

    /** That index as the earlier releases wrote it. */
    public static byte[] unsigned(byte[] index) {
        return Arrays.copyOf(index, unsignedBytes(copyOf(index)));
    }

    /** Those objects as the earlier releases named them, with no tag. The indexes lose their signatures, which cover the name. */
    public static NavigableMap<String, byte[]> untagged(Map<String, byte[]> objects) {
        NavigableMap<String, byte[]> result = new TreeMap<>(objects);
        objects.forEach((name, bytes) -> {
            if (Index.isName(name)) {
                ByteBuffer index = copyOf(unsigned(bytes));
                int uploader = index.getInt(UPLOADER);
                byte[] object = result.remove(Index.objectName(Index.segmentOf(name), uploader));
                result.put(Index.objectName(Index.segmentOf(name), uploader % 1000), object);
                result.put(name, withChecksums(index.putInt(UPLOADER, uploader % 1000)));
            }
        });
        return result;
    }

    private void forge(Map<String, byte[]> objects, String objectName, long position, int segmentBytes) {
        long segment = position - position % segmentBytes;
        int offset = (int) Math.min(position - segment, segmentBytes - Long.BYTES);
        ByteBuffer stream = copyOf(Zstd.decompress(objects.get(objectName), segmentBytes));
        stream.putLong(offset, stream.getLong(offset) ^ POLYNOMIAL);
        byte[] genuine = objects.get(Index.name(segment));
        ByteBuffer index = copyOf(this == FORGED ? genuine : unsigned(genuine));
        objects.put(objectName, pack(stream.array(), index));
        if (this == FORGED_AND_RESEALED || this == FORGED_AND_RECHAINED) {
            index.put(DIGEST, sha256(stream.array(), 0, segmentBytes));
        }
        objects.put(Index.name(segment), withChecksums(index));
        for (long next = segment + segmentBytes;
                this == FORGED_AND_RECHAINED && objects.containsKey(Index.name(next));
                next += segmentBytes) {
            byte[] head = sha256(index.array(), PREVIOUS, 2 * HASH_BYTES);
            index = copyOf(unsigned(objects.get(Index.name(next)))).put(PREVIOUS, head);
            objects.put(Index.name(next), withChecksums(index));
        }
    }

    /** Returns the object, and describes its pieces in the index. */
    private static byte[] pack(byte[] stream, ByteBuffer index) {
        int strideBytes = stream.length / index.getInt(COUNT);
        ByteBuffer object = ByteBuffer.allocate(2 * stream.length);
        for (int i = 0; i < index.getInt(COUNT); i++) {
            byte[] piece = Zstd.compress(Arrays.copyOfRange(stream, i * strideBytes, (i + 1) * strideBytes));
            index.putInt(PIECES + 8 * i, object.put(piece).position());
            index.putInt(PIECES + 8 * i + 4, checksum(piece, piece.length));
            if (index.capacity() > unsignedBytes(index)) {
                index.put(unsignedBytes(index) + Long.BYTES + i * HASH_BYTES, sha256(piece, 0, piece.length));
            }
        }
        return Arrays.copyOf(object.array(), object.position());
    }

    private static byte[] withChecksums(ByteBuffer index) {
        for (int end : new int[] {UPLOADER, unsignedBytes(index), index.capacity()}) {
            index.putInt(end - Integer.BYTES, checksum(index.array(), end - Integer.BYTES));
        }
        return index.array();
    }

    private static int unsignedBytes(ByteBuffer index) {
        return PIECES + 8 * index.getInt(COUNT) + Integer.BYTES;
    }

    private static byte[] flipped(byte[] bytes, long position) {
        byte[] rotten = bytes.clone();
        rotten[(int) (position % bytes.length)] ^= 1;
        return rotten;
    }

    private static ByteBuffer copyOf(byte[] bytes) {
        return ByteBuffer.wrap(bytes.clone()).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }

    private static byte[] sha256(byte[] bytes, int at, int length) {
        return new Hasher().hash(new UnsafeBuffer(bytes), at, length).bytes();
    }
}
