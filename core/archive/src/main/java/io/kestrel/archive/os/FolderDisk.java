package io.kestrel.archive.os;

import static io.kestrel.log.os.Descriptors.O_CREAT;
import static io.kestrel.log.os.Descriptors.O_DIRECT;
import static io.kestrel.log.os.Descriptors.O_RDONLY;
import static io.kestrel.log.os.Descriptors.O_RDWR;
import static io.kestrel.log.os.LibcFunction.require;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.kestrel.archive.Disk;
import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.FileKind;
import io.kestrel.log.os.LibcFunction;
import io.kestrel.log.os.Shortage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A folder whose files bypass the page cache where the file system allows. The lock is on the folder itself, so it
 * needs no file and ends with the process.
 */
public final class FolderDisk implements Disk, AutoCloseable {
    static final int BLOCK_BYTES = 4096;

    private static final int LOCK_EXCLUSIVE_NOW = 2 | 4;
    private static final int UNLOCK = 8;
    private static final LibcFunction FLOCK = LibcFunction.named("flock");
    private static final LibcFunction FSYNC = LibcFunction.named("fsync");
    private static final LibcFunction RENAME = LibcFunction.named("rename");
    private static final LibcFunction STATVFS = LibcFunction.named("statvfs");
    // The layout of struct statvfs on 64-bit Linux: its size, and the indexes of its words.
    private static final int STATVFS_BYTES = 112;
    private static final int FRAGMENT_BYTES = 1;
    private static final int FRAGMENTS_AVAILABLE = 4;
    private static final int INODES = 5;
    private static final int INODES_AVAILABLE = 7;

    /** Several threads may each make a file after one measurement. */
    private static final int SPARE_INODES = 8;

    private final Path folder;
    private final int access;
    private int lock;
    private PolledWriter polledWriter;

    /** Makes the folder if it is missing, and fails if it is in use. */
    public FolderDisk(Path folder) {
        this(folder, O_RDWR);
    }

    /** For a tool that changes nothing, so that the folder may be on a read-only mount. */
    public static FolderDisk forReading(Path folder) {
        return new FolderDisk(folder, O_RDONLY);
    }

    private FolderDisk(Path folder, int access) {
        this.access = access;
        this.folder = folder.toAbsolutePath();
        makeDurably(this.folder);
        lock = require(Descriptors.open(this.folder, O_RDONLY), "open " + folder);
        int locked = FLOCK.attempt(lock, LOCK_EXCLUSIVE_NOW);
        if (locked < 0) {
            Descriptors.close(lock);
        }
        if (locked == -Descriptors.EAGAIN) {
            String message = folder + " is in use; stop the process that has it, or choose another folder";
            throw new UncheckedIOException(message, new IOException(message));
        }
        require(locked, "lock " + folder);
    }

    /** Before any file is opened: has {@linkplain File#writeUrgently urgent writes} polled for whenever that condition holds. */
    public FolderDisk pollingWhile(BooleanSupplier hasCoreToSpare) {
        return pollingWith(new PolledWriter(PolledWriter.Kernel.REAL, hasCoreToSpare));
    }

    FolderDisk pollingWith(PolledWriter writer) {
        polledWriter = writer;
        return this;
    }

    @Override
    public int blockBytes() {
        return BLOCK_BYTES;
    }

    @Override
    public void forEachName(Predicate<String> isWanted, Consumer<String> action) {
        try (Stream<Path> entries = openEntries(folder)) {
            entries.map(entry -> entry.getFileName().toString())
                    .filter(isWanted.and(this::has))
                    .forEach(action);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + folder, e);
        }
    }

    @Override
    public boolean has(String name) {
        return FileKind.of(folder.resolve(name)) == FileKind.FILE;
    }

    @Override
    public File open(String name) {
        Path path = folder.resolve(name);
        int descriptor = openDirect(path, access);
        return descriptor == -Descriptors.ENOENT
                ? null
                : new DirectFile(path, requireOpen(descriptor, path), polledWriter);
    }

    @Override
    public File create(String name, long bytes) {
        Path path = folder.resolve(name);
        delete(name);
        int descriptor = openDirect(path, O_RDWR | O_CREAT);
        if (descriptor < 0) {
            throw refusal("create " + path, -descriptor);
        }
        int reserved = Descriptors.reserve(descriptor, bytes);
        if (reserved < 0) {
            Descriptors.close(descriptor);
            delete(name);
            throw refusal("reserve " + bytes + " bytes for " + path, -reserved);
        }
        return new DirectFile(path, descriptor, polledWriter);
    }

    @Override
    public void rename(String from, String to) {
        try (Arena arena = Arena.ofConfined()) {
            int renamed = RENAME.attempt(
                    arena.allocateFrom(folder.resolve(from).toString()).address(),
                    arena.allocateFrom(folder.resolve(to).toString()).address());
            if (renamed < 0) {
                throw refusal("rename " + folder.resolve(from) + " to " + to, -renamed);
            }
        }
    }

    @Override
    public void delete(String name) {
        try {
            Files.deleteIfExists(folder.resolve(name));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + folder.resolve(name), e);
        }
    }

    @Override
    public void syncFolder() {
        sync(folder);
    }

    @Override
    public long freeBytes() {
        return freeBytes(measure());
    }

    @Override
    public boolean canCreate(long bytes) {
        return canCreate(measure(), bytes);
    }

    /** A file system that has no limit on files reports no inodes at all. */
    static boolean canCreate(long[] statvfs, long bytes) {
        boolean hasInodes = statvfs[INODES] == 0 || Long.compareUnsigned(statvfs[INODES_AVAILABLE], SPARE_INODES) >= 0;
        return hasInodes && freeBytes(statvfs) >= bytes;
    }

    private static long freeBytes(long[] statvfs) {
        return statvfs[FRAGMENT_BYTES] * statvfs[FRAGMENTS_AVAILABLE];
    }

    private long[] measure() {
        // File.getUsableSpace answers 0 when it fails, which would pass for a full disk.
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment statvfs = arena.allocate(STATVFS_BYTES);
            require(
                    STATVFS.attempt(arena.allocateFrom(folder.toString()).address(), statvfs.address()),
                    "measure " + folder);
            return statvfs.toArray(JAVA_LONG);
        }
    }

    /** Releases the folder. Open files are their owners' to close. */
    @Override
    public synchronized void close() {
        if (polledWriter != null) {
            polledWriter.close();
        }
        if (lock >= 0) {
            // A child process that is just starting shares the descriptor, so closing alone might not unlock.
            FLOCK.call(lock, UNLOCK, 0);
            Descriptors.close(lock);
            lock = -1;
        }
    }

    /** For a call that takes space, and that can be made again if there was none. */
    static UncheckedIOException refusal(String action, int errno) {
        UncheckedIOException failure = LibcFunction.failure(action, errno);
        return errno == Descriptors.ENOSPC || errno == Descriptors.EDQUOT ? new NoRoom(failure) : failure;
    }

    static int requireOpen(int descriptor, Path path) {
        if (descriptor < 0) {
            throw new CannotOpen(LibcFunction.failure("open " + path, -descriptor));
        }
        return descriptor;
    }

    static List<Path> entries(Path folder) throws IOException {
        try (Stream<Path> entries = openEntries(folder)) {
            return entries.toList();
        }
    }

    @SuppressWarnings("StreamResourceLeak") // The callers close it.
    private static Stream<Path> openEntries(Path folder) throws IOException {
        while (true) {
            try {
                return Files.list(folder);
            } catch (FileSystemException e) {
                if (!Shortage.waitsAfter(e.getReason())) {
                    throw e;
                }
            }
        }
    }

    private static int openDirect(Path path, int flags) {
        int descriptor = Shortage.open(path, flags | O_DIRECT);
        return descriptor == -Descriptors.EINVAL ? Shortage.open(path, flags) : descriptor;
    }

    /** A synced file is still lost if the folders that lead to it are. */
    static void makeDurably(Path folder) {
        if (FileKind.of(folder) == FileKind.FOLDER) {
            return;
        }
        makeDurably(folder.getParent());
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot make the folder " + folder, e);
        }
        sync(folder.getParent());
    }

    static void sync(Path folder) {
        int descriptor = require(Shortage.open(folder, O_RDONLY), "open " + folder);
        int synced = FSYNC.attempt(descriptor);
        Descriptors.close(descriptor);
        require(synced, "sync " + folder);
    }
}
