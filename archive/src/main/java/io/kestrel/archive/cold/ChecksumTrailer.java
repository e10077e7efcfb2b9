package io.kestrel.archive.cold;

import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** The CRC32C that follows the content of a small object. */
public final class ChecksumTrailer {
    private ChecksumTrailer() {}

    /** Returns the length of the content and its checksum. */
    public static int append(UnsafeBuffer buffer, int at, int contentBytes) {
        buffer.putInt(at + contentBytes, checksum(buffer, at, contentBytes));
        return contentBytes + Integer.BYTES;
    }

    /** The length of the content, or -1 unless those bytes are some content followed by its checksum. */
    public static int checkedBytes(UnsafeBuffer buffer, int at, int length) {
        int bytes = length - Integer.BYTES;
        return bytes > 0 && buffer.getInt(at + bytes) == checksum(buffer, at, bytes) ? bytes : -1;
    }

    private static int checksum(UnsafeBuffer buffer, int at, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(at, bytes);
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
