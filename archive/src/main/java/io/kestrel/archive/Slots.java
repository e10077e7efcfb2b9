package io.kestrel.archive;

import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** A file of a few numbers. It has two slots that are written in turn, so that a torn write leaves the last version. */
public final class Slots {
    /** The disk answers, but bad sectors have left the file no intact slot. */
    static final class Unreadable extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        Unreadable(String name) {
            super(
                    "cannot read the file " + name
                            + " in the data folder; check the disk, and if it has failed, replace it",
                    new IOException("unreadable"));
        }
    }

    private static final long MAGIC_AND_VERSION = 0x4B45_5354_534C_0001L;
    private static final int SERIAL = 8;
    private static final int VALUES = 16;

    private final Disk disk;
    private final String name;
    private final int count;
    private final UnsafeBuffer block;

    private final CRC32C crc = new CRC32C();
    private final byte[] checked;

    private long serial;
    private Disk.File kept;

    public Slots(Disk disk, Memory memory, String name, int count) {
        this.disk = disk;
        this.name = name;
        this.count = count;
        this.checked = new byte[VALUES + count * Long.BYTES];
        this.block = memory.allocate(disk.blockBytes());
    }

    /** The latest intact version, which is durable when this returns; null if there is none. A file that cannot be read is not taken for that. */
    public long[] read() {
        long[] latest = null;
        boolean hasBadSlot = false;
        try (Disk.File file = disk.open(name)) {
            for (int slot = 0; file != null && slot < 2; slot++) {
                int bytes = readSlot(file, slot);
                hasBadSlot |= bytes < 0;
                if (bytes == block.capacity() && isIntact()) {
                    if (latest == null || block.getLong(SERIAL) > serial) {
                        serial = block.getLong(SERIAL);
                        latest = new long[count];
                        Arrays.setAll(latest, i -> block.getLong(VALUES + i * Long.BYTES));
                    }
                }
            }
            if (hasBadSlot && latest == null) {
                throw new Unreadable(name);
            }
            if (file != null) {
                file.sync();
            }
        }
        return latest;
    }

    /** As {@link #read}, for the file's owner at a start: a slot that is damaged is written again. */
    public long[] readAndRepair() {
        long[] latest = read();
        for (int slot = 0; slot < 2 && latest != null && !isUndamaged(); slot++) {
            write(latest);
        }
        return latest;
    }

    /** Whether the file is there with every bit as it was written, in the older slot too. */
    public boolean isUndamaged() {
        int bytes = block.capacity();
        int used = VALUES + count * Long.BYTES + Integer.BYTES;
        try (Disk.File file = disk.open(name)) {
            return file != null
                    && IntStream.range(0, 2)
                            .allMatch(slot -> readSlot(file, slot) == bytes
                                    && isIntact()
                                    && IntStream.range(used, bytes).allMatch(at -> block.getByte(at) == 0));
        }
    }

    /** For a file that the other has read in an earlier layout: the next write spares the slot that it found. */
    public void continueAfter(Slots earlierLayout) {
        serial = earlierLayout.serial;
    }

    /**
     * As {@link #write}, but returns false if there is no file yet and the disk has no space for one. A folder from an earlier
     * release may lack any file but the ballot and the start, and only a running node frees room. So those are written by this.
     */
    public boolean writeIfRoom(long... values) {
        try {
            boolean fits = serial > 0 || disk.canCreate(2L * block.capacity());
            if (fits) {
                write(values);
            }
            return fits;
        } catch (Disk.NoRoom e) {
            if (serial > 0) {
                throw e;
            }
            return false;
        }
    }

    /** Returns when the values are durable. Must follow {@link #read}. If it fails, the next write takes the same slot. */
    public void write(long... values) {
        writeAlsoIntactAs(count, values);
    }

    /**
     * As {@link #write}, but a reader that knows only that many values finds the slot intact too. Its checksum takes the lower
     * half of the next value.
     */
    public void writeAlsoIntactAs(int fewer, long... values) {
        Disk.File existing = serial == 0 ? null : disk.open(name);
        serial = existing == null ? 0 : serial;
        fillNext(fewer, values);
        try (Disk.File file = existing != null ? existing : disk.create(name, 2L * block.capacity())) {
            file.write((serial + 1) % 2 * block.capacity(), block, 0, block.capacity());
            if (existing == null) {
                file.write(0, block, 0, block.capacity());
            }
            file.sync();
        }
        if (existing == null) {
            disk.syncFolder();
        }
        serial++;
    }

    /** As {@link #write}, for a file that is written so often that opening it would make too much garbage. {@link #close} must follow. */
    void writeAndKeepOpen(long[] values) {
        if (kept == null || !kept.hasItsName()) {
            close();
            write(values);
            kept = disk.open(name);
            return;
        }
        fillNext(count, values);
        kept.write((serial + 1) % 2 * block.capacity(), block, 0, block.capacity());
        kept.sync();
        serial++;
    }

    void close() {
        if (kept != null) {
            kept.close();
            kept = null;
        }
    }

    private void fillNext(int fewer, long[] values) {
        block.setMemory(0, block.capacity(), (byte) 0);
        block.putLong(0, MAGIC_AND_VERSION);
        block.putLong(SERIAL, serial + 1);
        for (int i = 0; i < count; i++) {
            block.putLong(VALUES + i * Long.BYTES, values[i]);
        }
        block.putInt(VALUES + fewer * Long.BYTES, checksum(fewer));
        block.putInt(VALUES + count * Long.BYTES, checksum(count));
    }

    /** A read may be garbled on its way, so a slot that is not intact is read once more. */
    private int readSlot(Disk.File file, int slot) {
        long offset = (long) slot * block.capacity();
        int bytes = BadSectors.readBlock(disk, file, offset, block, 0);
        return bytes == block.capacity() && !isIntact() ? BadSectors.readBlock(disk, file, offset, block, 0) : bytes;
    }

    private boolean isIntact() {
        return block.getLong(0) == MAGIC_AND_VERSION && block.getInt(VALUES + count * Long.BYTES) == checksum(count);
    }

    private int checksum(int valueCount) {
        int bytes = VALUES + valueCount * Long.BYTES;
        block.getBytes(0, checked, 0, bytes);
        crc.reset();
        crc.update(checked, 0, bytes);
        return (int) crc.getValue();
    }
}
