package io.kestrel.archive.cold;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.lang.ref.Cleaner;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns a stride into one zstd frame and back. It belongs to one thread. */
public final class Codec {
    private static final int LEVEL = 1;
    private static final int SCRATCH_BYTES = 4096;
    private static final Cleaner CLEANER = Cleaner.create();

    private final CRC32C crc32c = new CRC32C();
    private final byte[] scratch = new byte[SCRATCH_BYTES];

    private ZstdCompressCtx compressor;
    private ZstdDecompressCtx decompressor;

    Codec() {}

    /** Loads zstd's library, which is unpacked into the temporary folder, and returns why that failed if it did. */
    public static Optional<String> load() {
        try {
            Native.load();
            return Optional.empty();
        } catch (LinkageError e) {
            return Optional.of(
                    String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
        }
    }

    /** More than zstd can make of that many bytes. */
    static int bound(int bytes) {
        return bytes + bytes / 128 + 128;
    }

    /** Returns the frame's length. */
    int compress(UnsafeBuffer stride, UnsafeBuffer into, int at) {
        if (compressor == null) {
            compressor = new ZstdCompressCtx().setLevel(LEVEL);
            CLEANER.register(this, compressor::close);
        }
        int room = bound(stride.capacity());
        return into.byteArray() != null
                ? compressor.compressByteArray(into.byteArray(), at, room, stride.byteArray(), 0, stride.capacity())
                : compressor.compressDirectByteBuffer(
                        into.byteBuffer(), at, room, stride.byteBuffer(), 0, stride.capacity());
    }

    /** Returns whether those bytes decode to a whole stride. */
    boolean decompress(UnsafeBuffer from, int at, int length, UnsafeBuffer stride) {
        if (decompressor == null) {
            decompressor = new ZstdDecompressCtx();
            CLEANER.register(this, decompressor::close);
        }
        int room = stride.capacity();
        try {
            return room
                    == (from.byteArray() != null
                            ? decompressor.decompressByteArray(
                                    stride.byteArray(), stride.wrapAdjustment(), room, from.byteArray(), at, length)
                            : decompressor.decompressDirectByteBuffer(
                                    stride.byteBuffer(), stride.wrapAdjustment(), room, from.byteBuffer(), at, length));
        } catch (ZstdException e) {
            return false;
        }
    }

    int checksum(DirectBuffer buffer, int at, int length) {
        crc32c.reset();
        for (int done = 0; done < length; done += SCRATCH_BYTES) {
            int part = Math.min(SCRATCH_BYTES, length - done);
            buffer.getBytes(at + done, scratch, 0, part);
            crc32c.update(scratch, 0, part);
        }
        return (int) crc32c.getValue();
    }
}
