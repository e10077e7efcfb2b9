package io.kestrel.archive.cold;

import io.kestrel.log.History;
import java.util.stream.IntStream;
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

    /** Earlier builds wrote the bare words, which are believed unless they look damaged beside the reader's own. */
    static HistoryObject read(UnsafeBuffer buffer, int length, History own, int segmentBytes) {
        int half = length / 2;
        History first = checked(buffer, 0, half);
        History second = checked(buffer, half, half);
        if (first != null || second != null) {
            return new HistoryObject(first != null ? first : second, first != null && first.equals(second));
        }
        History bare = bare(buffer, 0, length);
        return new HistoryObject(bare == null || looksDamaged(bare, own, segmentBytes) ? null : bare, false);
    }

    /** Every jump is by whole segments. And a later history has another log's end, or at least another clock's reading for its ID. */
    private static boolean looksDamaged(History bare, History own, int segmentBytes) {
        long[] words = bare.toWords();
        long[] ownWords = own.toWords();
        int flippedBits = IntStream.range(0, words.length)
                .map(i -> Long.bitCount(words[i] ^ ownWords[i]))
                .sum();
        return flippedBits == 1
                || bare.jumps().stream().anyMatch(jump -> (jump.position() - jump.offset()) % segmentBytes != 0);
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
