package io.kestrel.archive;

import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads around blocks that the disk cannot return. Such a block reads as zeros here, so it is damage like any other: it fails its
 * checksum, and is well again once it has been written. A block is tried several times first, so that a passing error costs nothing.
 */
final class BadSectors {
    private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);
    private static final int TRIES = 5;

    private BadSectors() {}

    /** As {@link Disk.File#read}, into the buffer's start. It still throws if no block can be read, as the whole disk may be at fault. */
    static int read(Disk.File file, long offset, UnsafeBuffer into, int length, int blockBytes) {
        try {
            return file.read(offset, into, 0, length);
        } catch (UncheckedIOException e) {
            int bytes = 0;
            int bad = 0;
            for (int last = blockBytes; bytes < length && last == blockBytes; bytes += last) {
                last = readBlock(file, offset + bytes, into, bytes, blockBytes);
                bad += last < 0 ? 1 : 0;
                last = last < 0 ? blockBytes : last;
            }
            if (bad * blockBytes >= bytes) {
                throw e;
            }
            if (bad > 0) {
                LOG.warn("{} unreadable block(s) count as damage: {}", bad, e.getMessage());
            }
            return bytes;
        }
    }

    /** Returns how many bytes were read, or -1 if the block is bad and has been filled with zeros. */
    static int readBlock(Disk.File file, long offset, UnsafeBuffer into, int at, int blockBytes) {
        for (int tries = 1; ; tries++) {
            try {
                return file.read(offset, into, at, blockBytes);
            } catch (UncheckedIOException e) {
                if (tries == TRIES) {
                    into.setMemory(at, blockBytes, (byte) 0);
                    return -1;
                }
            }
        }
    }
}
