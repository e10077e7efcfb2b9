package io.kestrel.archive.os;

import io.kestrel.archive.Disk;
import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.LibcFunction;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** An open file. Nothing here allocates or retries: after a failed sync, a second one may succeed and mean nothing. */
final class DirectFile implements Disk.File {
    private static final LibcFunction PREAD = LibcFunction.named("pread");
    private static final LibcFunction PWRITE = LibcFunction.named("pwrite");
    private static final LibcFunction FDATASYNC = LibcFunction.named("fdatasync");
    // statx is called by its number, because glibc before 2.28 and musl before 1.2.5 have no function for it.
    private static final LibcFunction SYSCALL = LibcFunction.named("syscall");
    private static final int SYS_STATX = LibcFunction.AARCH64 ? 291 : 332;
    private static final LibcFunction IOCTL = LibcFunction.named("ioctl");
    private static final long FS_IOC_GETVERSION = 0x8008_7601L;
    private static final int AT_FDCWD = -100;
    private static final int AT_EMPTY_PATH = 0x1000;
    private static final int STATX_MTIME = 0x40;
    private static final int STATX_INO = 0x100;
    private static final int STATX_BTIME = 0x800;
    // The layout of struct statx, which is the same on every processor.
    private static final int STATX_BYTES = 256;
    private static final int MASK = 0;
    private static final int INODE = 32;
    private static final int BIRTH = 80;
    private static final int MODIFIED = 112;
    private static final int DEVICE = 136;

    private final Path openedAs;
    /** Null if no write is polled for. */
    private final PolledWriter polledWriter;

    private int descriptor;
    /** A struct statx and then the path, for {@link #hasItsName}; null until that is first called. */
    private UnsafeBuffer lookup;

    /** An urgent write syncs only its own bytes, so it stands for a sync of the file only if there are no others. */
    private boolean mayHaveUnsyncedWrites = true;

    private boolean isNextSyncDone;
    private long inode;
    private long device;
    /** 0 on a file system that keeps no birth times. */
    private long birthNs;

    DirectFile(Path openedAs, int descriptor, PolledWriter polledWriter) {
        this.openedAs = openedAs;
        this.polledWriter = polledWriter;
        this.descriptor = descriptor;
    }

    @Override
    public int read(long offset, UnsafeBuffer into, int at, int length) {
        long address = address(offset, into, at, length);
        int done = 0;
        while (done < length && done % FolderDisk.BLOCK_BYTES == 0) {
            int count = transfer(PREAD, into, address + done, length - done, offset + done);
            if (count < 0) {
                throw failure("read");
            }
            if (count == 0) {
                break;
            }
            done += count;
        }
        return done;
    }

    @Override
    public void write(long offset, UnsafeBuffer from, int at, int length) {
        long address = address(offset, from, at, length);
        isNextSyncDone = false;
        mayHaveUnsyncedWrites = true;
        int done = 0;
        while (done < length) {
            int count = transfer(PWRITE, from, address + done, length - done, offset + done);
            if (count <= 0) {
                // Should the JVM have overwritten errno, either verdict is safe: the node stops, or writes all of it
                // again.
                int errno = LibcFunction.lastErrno();
                throw FolderDisk.refusal("write " + openedAs, errno);
            }
            done += count;
        }
    }

    @Override
    public void writeUrgently(long offset, UnsafeBuffer from, int at, int length) {
        long address = address(offset, from, at, length);
        int done;
        try {
            done = polledWriter == null ? 0 : polledWriter.write(descriptor, address, length, offset);
        } finally {
            Reference.reachabilityFence(from);
        }
        if (done == length) {
            isNextSyncDone = !mayHaveUnsyncedWrites;
            return;
        }
        if (done >= 0 || done == -Descriptors.ENOSPC || done == -Descriptors.EDQUOT) {
            // If there is no room for the write itself, this says so. Otherwise it was the sync that failed.
            write(offset, from, at, length);
        }
        if (done < 0) {
            throw LibcFunction.failure("write and sync " + openedAs, -done);
        }
    }

    @Override
    public void sync() {
        if (!isNextSyncDone && FDATASYNC.call(descriptor) < 0) {
            throw failure("sync");
        }
        isNextSyncDone = false;
        mayHaveUnsyncedWrites = false;
    }

    /** Asking only for the inode leaves the file's timestamps coarse, so the next sync has no more to write. */
    @Override
    public boolean hasItsName() {
        if (lookup == null) {
            identify(0);
        }
        long path = lookup.addressOffset() + STATX_BYTES;
        return SYSCALL.call(SYS_STATX, AT_FDCWD, path, 0, STATX_INO, lookup.addressOffset()) == 0
                && lookup.getLong(INODE) == inode
                && lookup.getLong(DEVICE) == device;
    }

    /** A new file may get a deleted one's inode, but not its birth time. The device's number may change at a reboot. */
    @Override
    public long id() {
        if (lookup == null) {
            identify(0);
        }
        return (Long.rotateLeft(inode, Integer.SIZE) ^ (birthNs != 0 ? birthNs : generation() << 1)) | 1;
    }

    /** A number that changes whenever the inode is used for another file; 0 on a file system that keeps none. */
    private long generation() {
        lookup.putLong(0, 0);
        boolean isKept = IOCTL.call(descriptor, FS_IOC_GETVERSION, lookup.addressOffset()) == 0;
        return isKept ? Integer.toUnsignedLong(lookup.getInt(0)) : 0;
    }

    @Override
    public boolean predatesItsBirth() {
        identify(STATX_MTIME);
        return timeNs(MODIFIED) < birthNs;
    }

    @Override
    public void close() {
        if (descriptor >= 0) {
            Descriptors.close(descriptor);
            descriptor = -1;
        }
    }

    private void identify(int moreFields) {
        byte[] path = openedAs.toString().getBytes(StandardCharsets.UTF_8);
        lookup = new UnsafeBuffer(ByteBuffer.allocateDirect(STATX_BYTES + path.length + 1));
        lookup.putBytes(STATX_BYTES, path);
        long emptyPath = lookup.addressOffset() + STATX_BYTES + path.length;
        if (SYSCALL.call(
                        SYS_STATX,
                        descriptor,
                        emptyPath,
                        AT_EMPTY_PATH,
                        STATX_INO | STATX_BTIME | moreFields,
                        lookup.addressOffset())
                < 0) {
            throw failure("examine");
        }
        inode = lookup.getLong(INODE);
        device = lookup.getLong(DEVICE);
        if ((lookup.getInt(MASK) & STATX_BTIME) != 0) {
            birthNs = timeNs(BIRTH);
        }
    }

    private long timeNs(int field) {
        return TimeUnit.SECONDS.toNanos(lookup.getLong(field)) + lookup.getInt(field + Long.BYTES);
    }

    private int transfer(LibcFunction function, UnsafeBuffer owner, long address, int length, long offset) {
        try {
            return function.call(descriptor, address, length, offset, 0, 0);
        } finally {
            // The collector must not free the memory while the kernel uses it.
            Reference.reachabilityFence(owner);
        }
    }

    /** Alignment is checked even where the file system would not mind, so that a mistake shows on every host. */
    private static long address(long offset, UnsafeBuffer buffer, int at, int length) {
        Objects.checkFromIndexSize(at, length, buffer.capacity());
        long address = buffer.addressOffset() + at;
        if (buffer.byteArray() != null || (offset | address | length) % FolderDisk.BLOCK_BYTES != 0) {
            throw new IllegalArgumentException(
                    "not whole blocks of native memory: offset " + offset + ", at " + at + ", length " + length);
        }
        return address;
    }

    private UncheckedIOException failure(String verb) {
        int errno = LibcFunction.lastErrno();
        return LibcFunction.failure(verb + " " + openedAs, errno);
    }
}
