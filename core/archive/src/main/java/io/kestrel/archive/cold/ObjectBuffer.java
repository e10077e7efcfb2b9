package io.kestrel.archive.cold;

import com.github.luben.zstd.ZstdInputStream;
import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.io.DirectBufferInputStream;

/** Holds the whole object of one segment, and checks it. It belongs to one thread, and takes its large buffer only when first used. */
final class ObjectBuffer {
    /** After {@link #matchesSeal}, the segment's last stride. */
    private UnsafeBuffer stride;

    private UnsafeBuffer bytes;

    private final Geometry geometry;
    private final Memory memory;
    private final Codec codec;
    private final Runnable giveWay;
    private final Hasher hasher;

    ObjectBuffer(Geometry geometry, Memory memory, Codec codec, Runnable giveWay) {
        this.geometry = geometry;
        this.memory = memory;
        this.codec = codec;
        this.giveWay = giveWay;
        this.hasher = new Hasher(giveWay);
    }

    UnsafeBuffer bytes() {
        if (bytes == null) {
            bytes = memory.allocate(Index.pieces(geometry) * Codec.bound(geometry.strideBytes()));
        }
        return bytes;
    }

    UnsafeBuffer stride() {
        if (stride == null) {
            stride = memory.allocate(geometry.strideBytes());
        }
        return stride;
    }

    /** Returns whether the buffer now holds the object that the index names, with every checksum right. */
    boolean download(Store store, Index index) {
        int length = index.objectBytes();
        boolean isIntact = length < bytes().capacity() && store.get(index.objectName(), 0, bytes, length + 1) == length;
        for (int piece = 0; isIntact && piece < index.ends().length; piece++) {
            isIntact = codec.checksum(bytes, index.start(piece), index.length(piece)) == index.checksums()[piece];
            giveWay.run();
        }
        return isIntact;
    }

    /** Whether the object decompresses to a segment with the digest in that index. */
    boolean matchesSeal(Index index) {
        hasher.reset();
        for (int piece = 0; piece < index.ends().length; piece++) {
            if (!codec.decompress(bytes, index.start(piece), index.length(piece), stride())) {
                return false;
            }
            hasher.add(stride, stride.capacity());
        }
        return hasher.finish().equals(index.imprint().digest());
    }

    /** The digest of what that object decompresses to, which takes no index; null unless that is as long as a segment. */
    Hash digestOf(Store store, String name) {
        int length = Math.max(0, store.get(name, 0, bytes(), bytes().capacity()));
        hasher.reset();
        try (InputStream in = new ZstdInputStream(new DirectBufferInputStream(bytes, 0, length))) {
            byte[] part = new byte[geometry.strideBytes()];
            for (int piece = 0; piece < Index.pieces(geometry); piece++) {
                if (in.readNBytes(part, 0, part.length) < part.length) {
                    return null;
                }
                hasher.add(new UnsafeBuffer(part), part.length);
            }
            return in.read() < 0 ? hasher.finish() : null;
        } catch (IOException _) {
            return null;
        }
    }

    List<Hash> pieceHashes(Index index) {
        return IntStream.range(0, index.ends().length)
                .mapToObj(piece -> hasher.hash(bytes, index.start(piece), index.length(piece)))
                .toList();
    }
}
