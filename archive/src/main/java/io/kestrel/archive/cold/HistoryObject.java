package io.kestrel.archive.cold;

import io.kestrel.log.History;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The format of the store's record of the latest history: its words and their CRC32C, twice over. After a loss of every disk,
 * nothing else says at which positions the stored messages were acknowledged.
 *
 * @param history null if the object is damaged beyond use
 * @param isSound every byte is as this build writes it
 */
record HistoryObject(History history, boolean isSound) {
    static final int MAX_BYTES = 2 * (History.MAX_BYTES + Integer.BYTES);

    /** Earlier builds wrote the bare words. */
    static HistoryObject read(UnsafeBuffer buffer, int length) {
        int half = length / 2;
        History first = checked(buffer, 0, half);
        History second = checked(buffer, half, half);
        if (first != null || second != null) {
            return new HistoryObject(first != null ? first : second, first != null && first.equals(second));
        }
        return new HistoryObject(bare(buffer, 0, length), false);
    }

    /** Returns the object's length. */
    static int write(History history, UnsafeBuffer buffer) {
        int half = history.bytes() + Integer.BYTES;
        for (int at = 0; at <= half; at += half) {
            history.write(buffer, at);
            buffer.putInt(at + history.bytes(), checksum(buffer, at, history.bytes()));
        }
        return 2 * half;
    }

    private static History checked(UnsafeBuffer buffer, int at, int length) {
        int bytes = length - Integer.BYTES;
        return bytes > 0 && buffer.getInt(at + bytes) == checksum(buffer, at, bytes) ? bare(buffer, at, bytes) : null;
    }

    private static History bare(UnsafeBuffer buffer, int at, int bytes) {
        History found = History.read(buffer, at, bytes);
        return found != null && found.id() != 0 && found.bytes() == bytes ? found : null;
    }

    private static int checksum(UnsafeBuffer buffer, int at, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(at, bytes);
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
