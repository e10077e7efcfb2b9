package io.kestrel.archive;

import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads around blocks that the disk cannot return. Such a block reads as zeros here, so it is damage like any other: it fails its
 * checksum, and is well again once it has been written.
 *
 * <p>That verdict has lasting effects, so a block is bad only if it fails time after time while a control block is read in between.
 * A disk that fails the control too says nothing of the block, and the error is thrown.
 */
final class BadSectors {
    private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);

    /** Before a control is looked for, so that a brief error costs nothing. */
    private static final int PLAIN_TRIES = 5;

    /** Errors that strike at random pass each such test at most one time in four. */
    private static final int TRIES_TO_CONVICT = 16;

    /** Both blocks of these have been written. A block that has not can be read without the device, and so is no control. */
    private static final List<String> CONTROLS = List.of("start", "ballot");

    private BadSectors() {}

    /** As {@link Disk.File#read}, into the buffer's start. It still throws if no block can be read, as the whole file may be at fault. */
    static int read(Disk disk, Disk.File file, long offset, UnsafeBuffer into, int length) {
        return read(disk, file, offset, into, length, false);
    }

    /** As {@link #read}, for what the log can do without: every block may be bad. */
    static int readWhatCanBe(Disk disk, Disk.File file, long offset, UnsafeBuffer into, int length) {
        return read(disk, file, offset, into, length, true);
    }

    /** Returns how many bytes were read, or -1 if the block is bad and has been filled with zeros. */
    static int readBlock(Disk disk, Disk.File file, long offset, UnsafeBuffer into, int at) {
        for (int tries = 1; ; tries++) {
            try {
                return file.read(offset, into, at, disk.blockBytes());
            } catch (UncheckedIOException e) {
                if (tries == PLAIN_TRIES) {
                    return readBesideControl(disk, file, offset, into, at, e);
                }
            }
        }
    }

    private static int read(
            Disk disk, Disk.File file, long offset, UnsafeBuffer into, int length, boolean mayAllBeBad) {
        try {
            return file.read(offset, into, 0, length);
        } catch (UncheckedIOException e) {
            int blockBytes = disk.blockBytes();
            BitSet bad = new BitSet();
            int bytes = 0;
            for (int last = blockBytes; bytes < length && last == blockBytes; bytes += last) {
                last = readBlock(disk, file, offset + bytes, into, bytes);
                bad.set(bytes / blockBytes, last < 0);
                last = last < 0 ? blockBytes : last;
            }
            if (!mayAllBeBad && bad.cardinality() * blockBytes >= bytes) {
                throw e;
            }
            // An error of this file alone may have passed while the later blocks were read.
            for (int block : bad.stream().toArray()) {
                int at = block * blockBytes;
                bad.set(block, tryBlock(disk, file, offset + at, into, at) < 0);
            }
            if (!bad.isEmpty()) {
                LOG.warn("{} unreadable block(s) count as damage: {}", bad.cardinality(), e.getMessage());
            }
            return bytes;
        }
    }

    private static int readBesideControl(
            Disk disk, Disk.File file, long offset, UnsafeBuffer into, int at, UncheckedIOException failure) {
        int blockBytes = disk.blockBytes();
        for (String name : CONTROLS) {
            try (Disk.File control = disk.open(name)) {
                for (long place = 0; control != null && place <= blockBytes; place += blockBytes) {
                    if (tryBlock(disk, control, place, into, at) > 0) {
                        int bytes = -1;
                        for (int tries = 0; bytes < 0 && tries < TRIES_TO_CONVICT; tries++) {
                            control.read(place, into, at, blockBytes);
                            bytes = tryBlock(disk, file, offset, into, at);
                        }
                        return bytes;
                    }
                }
            }
        }
        throw failure;
    }

    private static int tryBlock(Disk disk, Disk.File file, long offset, UnsafeBuffer into, int at) {
        try {
            into.setMemory(at, disk.blockBytes(), (byte) 0);
            return file.read(offset, into, at, disk.blockBytes());
        } catch (UncheckedIOException e) {
            into.setMemory(at, disk.blockBytes(), (byte) 0);
            return -1;
        }
    }
}
