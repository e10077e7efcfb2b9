package io.kestrel.archive;

import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The envelope of every stored record: its bytes, followed by their CRC32C. An instance belongs to one thread, and allocates
 * nothing once it is made.
 */
public final class Checksum {
    public static final int BYTES = Integer.BYTES;

    private static final int CHUNK_BYTES = 512;

    private final CRC32C crc = new CRC32C();
    private final byte[] chunk = new byte[CHUNK_BYTES];

    /** Writes the checksum of those bytes behind them, and returns the length of both together. */
    public int append(MutableDirectBuffer buffer, int at, int length) {
        buffer.putInt(at + length, of(buffer, at, length));
        return length + BYTES;
    }

    /** Whether those bytes are followed by their checksum. The length may be a damaged one that the buffer cannot hold. */
    public boolean matches(DirectBuffer buffer, int at, int length) {
        return length >= 0
                && length <= buffer.capacity() - at - BYTES
                && buffer.getInt(at + length) == of(buffer, at, length);
    }

    /** The length of the content, or -1 unless those bytes are some content followed by its checksum. */
    public int checkedBytes(DirectBuffer buffer, int at, int length) {
        return length > BYTES && matches(buffer, at, length - BYTES) ? length - BYTES : -1;
    }

    private int of(DirectBuffer buffer, int at, int length) {
        crc.reset();
        for (int done = 0; done < length; done += CHUNK_BYTES) {
            int bytes = Math.min(CHUNK_BYTES, length - done);
            buffer.getBytes(at + done, chunk, 0, bytes);
            crc.update(chunk, 0, bytes);
        }
        return (int) crc.getValue();
    }
}
