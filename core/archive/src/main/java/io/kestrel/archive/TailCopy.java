package io.kestrel.archive;

import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A doublewrite buffer for the block in which the log ends. The next write of the log covers that block again, with the
 * acknowledged bytes in front, and a device that loses power meanwhile may leave neither version. So that write waits until
 * the bytes are also in this file, from which {@link Recovery} puts them back.
 *
 * <p>The copy is made on a thread of its own, beside the write that first stores those bytes, so no acknowledgment waits for
 * it. That write relies on the copy before, so two slots are written in turn. A slot is the block's bytes up to the log's end,
 * with that end in its last word. It needs no checksum, as it is believed only if its batches join the log.
 *
 * <p>On a disk that is quicker than waking that thread, the log's writer makes the copy itself, once its own write is durable.
 *
 * <p>The file is made at a node's first start and is never deleted, so a disk that fills later cannot leave the node without it.
 * A copy that fails all the same counts as a failed write of the log.
 */
public final class TailCopy implements AutoCloseable {
    public static final String FILE = "tail";
    static final int SLOTS = 2;

    private final Segments segments;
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
    private UncheckedIOException failure;

    /** @param wake has {@link #doWork} called soon */
    TailCopy(Segments segments, Memory memory, Runnable wake, Runnable onDone) {
        this.segments = segments;
        this.disk = segments.disk();
        this.blockBytes = disk.blockBytes();
        this.block = memory.allocate(blockBytes);
        this.wake = wake;
        this.onDone = onDone;
        try {
            // No spare is taken until the log grows: the files beyond a damaged log's end may be the last copies.
            open(Long.MAX_VALUE);
        } catch (Disk.NoRoom e) {
            // Only a running node frees room. The first copy tries again.
            failure = e;
        }
    }

    /** Reads that slot into the buffer's start, and returns where the log ended then; 0 if the slot holds nothing. */
    static long read(Disk disk, int slot, UnsafeBuffer into) {
        int bytes = disk.blockBytes();
        try (Disk.File file = disk.open(FILE)) {
            boolean isWhole = file != null && BadSectors.readBlock(disk, file, (long) slot * bytes, into, 0) == bytes;
            return isWhole ? into.getLong(bytes - Long.BYTES) : 0;
        }
    }

    /** Before the log is set aside, so that no block of it is put back into the next one. */
    static void erase(Disk disk, UnsafeBuffer zeros) {
        try (Disk.File file = disk.open(FILE)) {
            if (file != null) {
                file.write(0, zeros, 0, zeros.capacity());
                file.sync();
            }
        }
    }

    /** For the log's writer, unless {@link #isBusy}: has the copy's own thread make it. */
    void begin(Ring ring, long end) {
        if (take(ring, end)) {
            isBusy = true;
            wake.run();
        }
    }

    /**
     * For the log's writer, unless {@link #isBusy}: takes the bytes for the next copy. Returns false if the log ends with a block, and
     * so needs none.
     */
    boolean take(Ring ring, long end) {
        int bytes = (int) (end % blockBytes);
        if (bytes > 0) {
            ring.get(end - bytes, block, 0, bytes);
            block.setMemory(bytes, blockBytes - bytes, (byte) 0);
            block.putLong(blockBytes - Long.BYTES, end);
        }
        return bytes > 0;
    }

    /** For the log's writer, unless {@link #isBusy}: returns whether somebody has deleted or replaced the file. The next copy then makes it again. */
    boolean closeIfRemoved() {
        boolean isRemoved = file != null && !file.hasItsName();
        if (isRemoved) {
            close();
        }
        return isRemoved;
    }

    boolean isBusy() {
        return isBusy;
    }

    /** For the log's writer, unless {@link #isBusy}: why the last copy failed, once; otherwise null. */
    UncheckedIOException takeFailure() {
        UncheckedIOException taken = failure;
        if (taken != null) {
            failure = null;
        }
        return taken;
    }

    public int doWork() {
        if (!isBusy) {
            return 0;
        }
        if (!step()) {
            isBusy = false;
            onDone.run();
        }
        return 1;
    }

    /** Writes what has been {@linkplain #take taken}, or syncs it. Returns false once the copy is complete, or has failed. */
    boolean step() {
        try {
            if (isWritten) {
                file.sync();
                slot = (slot + 1) % SLOTS;
            } else {
                open(block.getLong(blockBytes - Long.BYTES));
                file.write((long) slot * blockBytes, block, 0, blockBytes);
                isWritten = true;
                return true;
            }
        } catch (UncheckedIOException e) {
            failure = e;
            close();
        }
        isWritten = false;
        return false;
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private void open(long logEnd) {
        if (file == null) {
            file = segments.files().openTail(logEnd);
            disk.syncFolder();
        }
    }
}
