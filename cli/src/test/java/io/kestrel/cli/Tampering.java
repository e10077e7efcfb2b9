package io.kestrel.cli;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** What rot and forgers do to a stopped node's files of 1 MiB segments, written from the documented layout. */
@SuppressWarnings("ByteBufferBackingArray") // every buffer here wraps a whole array
final class Tampering {
    static final int SEGMENT = 1 << 20;

    private Tampering() {}

    static Path segment(Path data, long position) {
        return data.resolve(HexFormat.of().toHexDigits(position & -SEGMENT) + ".segment");
    }

    /** Returns where the batch that holds that position starts. Records may lie between its header and its first message. */
    static long batchStart(Path data, long position) throws IOException {
        ByteBuffer bytes =
                ByteBuffer.wrap(Files.readAllBytes(segment(data, position))).order(ByteOrder.LITTLE_ENDIAN);
        int at = 0;
        while (at + bytes.getInt(at + 4) <= position % SEGMENT) {
            at += bytes.getInt(at + 4);
        }
        return (position & -SEGMENT) + at;
    }

    /** Doing it twice undoes it. */
    static void flipBit(Path file, long offset, int bit) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.seek(offset);
            int old = bytes.read();
            bytes.seek(offset);
            bytes.write(old ^ 1 << bit);
        }
    }

    /** Changes the first byte of that message, and makes every checksum in its segment right again. */
    static void rewrite(Path data, long position) throws IOException {
        Path file = segment(data, position);
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        bytes.array()[(int) (position % SEGMENT) + 16] ^= 1;
        for (int at = 0, previous = bytes.getInt(16); at < SEGMENT; at += bytes.getInt(at + 4)) {
            previous = checksum(bytes.putInt(at + 16, previous), at + 4, bytes.getInt(at + 4) - 4);
            bytes.putInt(at, previous);
        }
        Files.write(file, bytes.array());
    }

    /** Makes that segment's imprint match what the file now holds. */
    static void reseal(Path data, long position) throws IOException {
        Path file = data.resolve("0000000000000000.imprints");
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        int at = (int) (position / SEGMENT) * 128;
        bytes.put(at + 56, sha256(Files.readAllBytes(segment(data, position))));
        Files.write(file, bytes.putInt(at + 124, checksum(bytes, at, 124)).array());
    }

    /** Changes that message by the CRC's own polynomial, which leaves every checksum as it was, and blanks its seal. */
    static void forgeAndUnseal(Path data, long position) throws IOException {
        Path file = segment(data, position);
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        int payload = (int) (position % SEGMENT) + 16;
        Files.write(
                file,
                bytes.putLong(payload, bytes.getLong(payload) ^ 0x1_05EC_76F1L).array());
        try (RandomAccessFile seals =
                new RandomAccessFile(data.resolve("0000000000000000.imprints").toFile(), "rw")) {
            seals.seek(position / SEGMENT * 128);
            seals.write(new byte[128]);
        }
    }

    /** The head after that many segments, as an auditor would compute it. */
    static String head(Path data, int segments) throws IOException {
        byte[] head = new byte[32];
        for (long i = 0; i < segments; i++) {
            byte[] digest = sha256(Files.readAllBytes(segment(data, i * SEGMENT)));
            byte[] both = Arrays.copyOf(head, 64);
            System.arraycopy(digest, 0, both, 32, 32);
            head = sha256(both);
        }
        return (long) segments * SEGMENT + ":" + HexFormat.of().formatHex(head);
    }

    private static int checksum(ByteBuffer bytes, int at, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.array(), at, length);
        return (int) crc.getValue();
    }

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
