package io.kestrel.archive;

import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One intact block of a small file: a header that says what it is and whose, a body, and a checksum of both.
 *
 * <p>The header's start has a checksum of its own, and is by itself a valid {@code ballot} of file format 1, with a segment size that no
 * cluster can have. Builds of that format therefore refuse the folder. They would take any other bytes for a damaged ballot, and go on.
 *
 * @param serial counts the file's writes, so that the later of its two slots can be told
 * @param fileId {@link Disk.File#id} of the file to which the slot was written; 0 if that is not known
 * @param isPristine whether the block's unused bytes are still zero
 */
public record Slot(
        long serial,
        SmallFiles.Owner owner,
        String name,
        int version,
        long fileId,
        UnsafeBuffer body,
        boolean isPristine) {
    public static final long MAGIC = 0x4B45_5354_534C_0001L;
    /** Stands where a ballot of format 1 has its segment size. */
    public static final long HAS_HEADER = 1L << 62;

    static final int NAME_BYTES = 24;
    static final int BODY = 84;

    private static final int SERIAL = 8;
    private static final int CLUSTER = 16;
    private static final int NODE = 24;
    private static final int FORMAT = 32;
    private static final int NAME = 40;
    private static final int VERSION = NAME + NAME_BYTES;
    private static final int LENGTH = 68;
    private static final int FIRST_CHECKSUM = 72;
    private static final int FILE_ID = 76;
    /** The last checksum starts here. From 0 it would not tie body to header, as any bytes and their CRC have one and the same CRC. */
    private static final int CHECKED = SERIAL;

    /** Null unless the block is an intact slot. */
    public static Slot parse(DirectBuffer block) {
        int length = block.getInt(LENGTH);
        if (block.getLong(0) != MAGIC
                || block.getLong(FORMAT) != HAS_HEADER
                || length < 0
                || !new Checksum().matches(block, CHECKED, BODY - CHECKED + length)) {
            return null;
        }
        byte[] body = new byte[length];
        block.getBytes(BODY, body);
        return new Slot(
                block.getLong(SERIAL),
                new SmallFiles.Owner(block.getLong(CLUSTER), (int) block.getLong(NODE)),
                block.getStringWithoutLengthAscii(NAME, NAME_BYTES).trim(),
                block.getInt(VERSION),
                block.getLong(FILE_ID),
                new UnsafeBuffer(body),
                isZeroFrom(block, BODY + length + Checksum.BYTES));
    }

    public static boolean isZeroFrom(DirectBuffer block, int from) {
        return IntStream.range(from, block.capacity()).allMatch(at -> block.getByte(at) == 0);
    }

    /** Makes a slot of a block that holds a body of that length, and zeros elsewhere. Allocates nothing. */
    static void enclose(
            MutableDirectBuffer block,
            int length,
            long serial,
            SmallFiles.Owner owner,
            RecordType<?> type,
            long fileId,
            Checksum checksum) {
        block.putLong(0, MAGIC);
        block.putLong(SERIAL, serial);
        block.putLong(CLUSTER, owner.clusterId());
        block.putLong(NODE, owner.node());
        block.putLong(FORMAT, HAS_HEADER);
        block.setMemory(NAME, NAME_BYTES, (byte) ' ');
        block.putStringWithoutLengthAscii(NAME, type.name());
        block.putInt(VERSION, type.version());
        block.putInt(LENGTH, length);
        checksum.append(block, 0, FIRST_CHECKSUM);
        block.putLong(FILE_ID, fileId);
        checksum.append(block, CHECKED, BODY - CHECKED + length);
    }
}
