package io.kestrel.archive;

import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A doublewrite buffer for the block in which the log ends. The next write of the log covers that block again, with the
 * acknowledged bytes in front, and a device that loses power meanwhile may leave neither version. So that write waits until
 * the bytes are also in this file, from which {@link Recovery} puts them back.
 *
 * <p>The copy is made on a thread of its own, beside the write that first stores those bytes, so no acknowledgment waits for
 * it. That write relies on the copy before, so two slots are written in turn. A slot is the block's bytes up to the log's end,
 * with that end in its last word. It needs no checksum, as it is believed only if its batches join the log.
 */
public final class TailCopy implements AutoCloseable {
    public static final String FILE = "tail";
    static final int SLOTS = 2;

    private static final Logger LOG = LoggerFactory.getLogger(TailCopy.class);

    private final Disk disk;
    private final int blockBytes;
    private final UnsafeBuffer block;
    private final Runnable wake;
    private final Runnable onDone;

    /** While this is set, the other fields belong to the thread that copies; otherwise to the log's writer. */
    private volatile boolean isBusy;

    private Disk.File file;
    /** The one to write next. It moves on only after a sync, so that a failure never turns the writes to the only good one. */
    private int slot = 1;

    private boolean isWritten;
    private boolean hasWarned;

    /** @param wake has {@link #doWork} called soon */
    TailCopy(Disk disk, Memory memory, Runnable wake, Runnable onDone) {
        this.disk = disk;
        this.blockBytes = disk.blockBytes();
        this.block = memory.allocate(blockBytes);
        this.wake = wake;
        this.onDone = onDone;
    }

    /** Reads that slot into the buffer's start, and returns where the log ended then; 0 if the slot holds nothing. */
    static long read(Disk disk, int slot, UnsafeBuffer into) {
        int bytes = disk.blockBytes();
        try (Disk.File file = disk.open(FILE)) {
            boolean isWhole = file != null && BadSectors.readBlock(disk, file, (long) slot * bytes, into, 0) == bytes;
            return isWhole ? into.getLong(bytes - Long.BYTES) : 0;
        }
    }

    /** For the log's writer, unless {@link #isBusy}. A log that ends with a block needs no copy. */
    void begin(Ring ring, long end) {
        int bytes = (int) (end % blockBytes);
        if (bytes > 0) {
            ring.get(end - bytes, block, 0, bytes);
            block.setMemory(bytes, blockBytes - bytes, (byte) 0);
            block.putLong(blockBytes - Long.BYTES, end);
            isBusy = true;
            wake.run();
        }
    }

    boolean isBusy() {
        return isBusy;
    }

    /** A copy that fails stops nothing: the log is as sound as before, and the other nodes have copies of their own. */
    public int doWork() {
        if (!isBusy) {
            return 0;
        }
        try {
            if (isWritten) {
                file.sync();
                slot = (slot + 1) % SLOTS;
            } else if (open()) {
                file.write((long) slot * blockBytes, block, 0, blockBytes);
                isWritten = true;
                return 1;
            }
        } catch (UncheckedIOException e) {
            if (!hasWarned) {
                LOG.warn("Going on without the file {} for as long as it cannot be written: {}", FILE, e.getMessage());
            }
            hasWarned = true;
            close();
        }
        isWritten = false;
        isBusy = false;
        onDone.run();
        return 1;
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    /** Returns false if there is no file, and no space for one. */
    private boolean open() {
        if (file == null || !file.hasItsName()) {
            close();
            file = disk.open(FILE);
            if (file == null && disk.canCreate((long) SLOTS * blockBytes)) {
                file = disk.create(FILE, (long) SLOTS * blockBytes);
            }
            if (file != null) {
                disk.syncFolder();
            }
        }
        return file != null;
    }
}
