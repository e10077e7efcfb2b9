package io.kestrel.log.os;

import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntBiFunction;
import java.util.stream.Stream;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Shared regions as mapped files in one folder, which belongs on a tmpfs. Every buffer has a {@code byteBuffer()}.
 *
 * <p>Closing a region unmaps it at once. Its own buffer becomes empty, but any other view of those bytes must be out of
 * use by then.
 */
public final class HostMemory implements Memory {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    /** So much of the first sessions' memory is touched. It covers 400 gateways, on a node or in one client. */
    static final long TOUCH_BUDGET_BYTES = 512L << 20;

    private final SharedFolder folder;
    private final AtomicLong touchedBytes = new AtomicLong();

    public HostMemory(Path folder) {
        this.folder = new SharedFolder(folder);
    }

    /** Makes the folder now, with the permissions that it would get on first use. */
    public Path makeFolder() throws IOException {
        folder.makeOrRefuse();
        return folder.path();
    }

    @Override
    public Memory under(String parent) {
        try {
            return new HostMemory(Path.of(parent).resolve(folder.path().getFileName()));
        } catch (InvalidPathException notInThisLocale) {
            return this;
        }
    }

    @Override
    public UnsafeBuffer allocate(int bytes) {
        if (bytes >= Pages.HUGE_PAGE_BYTES) {
            return Pages.touch(Pages.huge(bytes));
        }
        int alignment = bytes >= Pages.PAGE_BYTES ? Pages.PAGE_BYTES : BitUtil.CACHE_LINE_LENGTH;
        return new UnsafeBuffer(BufferUtil.allocateDirectAligned(bytes, alignment));
    }

    /**
     * Touching spares a busy session page faults in its first burst. For 4,000 sessions it would take seconds and
     * gigabytes, and a quiet session only ever uses the first page of a ring.
     */
    @Override
    public UnsafeBuffer allocateForSession(int bytes) {
        return touchedBytes.addAndGet(bytes) <= TOUCH_BUDGET_BYTES
                ? Pages.touch(Pages.sparse(bytes))
                : Pages.sparse(bytes);
    }

    @Override
    public Region create(String name, int bytes) {
        return create(name, bytes, Shortage::open);
    }

    private Region create(String name, int bytes, ToIntBiFunction<Path, Integer> open) {
        Path draft = draftOf(name);
        Region region = null;
        try {
            folder.makeOrRefuse();
            region = mapNew(draft, bytes, open);
            Files.setPosixFilePermissions(draft, folder.filePermissions());
            Files.move(draft, path(name), StandardCopyOption.ATOMIC_MOVE);
            return region;
        } catch (IOException e) {
            if (region != null) {
                region.close();
            }
            throw new UncheckedIOException("cannot create shared memory: " + e.getMessage(), e);
        } finally {
            remove(draft.getFileName().toString());
        }
    }

    @Override
    public Region publish(String name, int bytes) {
        // A feed that is short of descriptors must not wait, as its readers can use UDP.
        Region region = create(name, bytes, Descriptors::open);
        int file = Descriptors.open(path(name), Descriptors.O_RDONLY);
        if (file < 0) {
            region.close();
            throw LibcFunction.failure("open " + path(name), -file);
        }
        return new PublishedRegion(region, file, () -> listen(name), () -> isGone(name));
    }

    @Override
    public Region open(String name, boolean writable) {
        if (!(writable ? isTrustedForCertain() : isTrusted()) || !folder.hasOwnersFile(path(name))) {
            return null;
        }
        int descriptor = Descriptors.open(path(name), writable ? Descriptors.O_RDWR : Descriptors.O_RDONLY);
        if (descriptor == -Descriptors.ENXIO) {
            descriptor = writable ? -Descriptors.ENOENT : PublishedRegion.fetch(path(name));
        }
        if (descriptor == -Descriptors.ENOENT || descriptor == -Descriptors.EACCES) {
            return null;
        }
        LibcFunction.require(descriptor, "open " + path(name));
        try {
            if (writable) {
                folder.restrict(path(name));
            }
            long bytes = Descriptors.length(descriptor);
            // A reader's faults map many pages at a time, so only a writer pays for them in advance.
            return bytes <= 0 || bytes > Integer.MAX_VALUE
                    ? null
                    : new Mapping(Pages.shared(descriptor, (int) bytes, writable, writable));
        } finally {
            Descriptors.close(descriptor);
        }
    }

    /** Unmapping would interrupt every thread of the process. A look that fails does not say that the file has gone. */
    @Override
    public boolean exists(String name) {
        return !Files.notExists(path(name));
    }

    @Override
    public List<String> names() {
        try (Stream<Path> files = isTrusted() ? Files.list(folder.path()) : Stream.empty()) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        } catch (IOException | UncheckedIOException e) {
            return List.of();
        }
    }

    /** Whether that file system keeps its files only in memory. */
    public static boolean isInMemory(FileStore store) {
        return Set.of("tmpfs", "ramfs").contains(store.type());
    }

    @Override
    public boolean isVolatile() {
        try {
            return isInMemory(Files.getFileStore(makeFolder()));
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public long bootId() {
        try {
            UUID boot = UUID.fromString(Files.readString(BOOT_ID).strip());
            return boot.getMostSignificantBits() ^ boot.getLeastSignificantBits();
        } catch (IOException | IllegalArgumentException e) {
            return 0;
        }
    }

    @Override
    public void remove(String name) {
        try {
            if (isTrusted()) {
                Files.deleteIfExists(path(name));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot remove " + path(name), e);
        }
    }

    @Override
    public Inbox openInbox(String name, int bytes) {
        return new SocketInbox(listener(name), folder::trouble, bytes);
    }

    /**
     * As {@link #openInbox}, for a name that another process may take over meanwhile. The name stays when the inbox is closed, since no
     * system call removes a name only if it is still one's own.
     */
    public Inbox openLastingInbox(String name, int bytes) {
        return new SocketInbox(
                new DescriptorListener(() -> listen(name), () -> isGone(name), () -> {}), folder::trouble, bytes);
    }

    @Override
    public Roster openRoster(String name, int bytes) {
        return new SocketRoster(listener(name), bytes);
    }

    private DescriptorListener listener(String name) {
        return new DescriptorListener(() -> listen(name), () -> isGone(name), () -> remove(name));
    }

    @Override
    public boolean hasInbox(String name) {
        return isTrusted() && Files.exists(path(name));
    }

    private boolean isGone(String name) {
        folder.noteSharing();
        return Files.notExists(path(name));
    }

    private int listen(String name) {
        Path draft = draftOf(name);
        int listener = -1;
        try {
            folder.makeOrRefuse();
            listener = LibcFunction.require(UnixSockets.listen(draft), "listen on " + path(name));
            Files.setPosixFilePermissions(draft, folder.socketPermissions());
            Files.move(draft, path(name), StandardCopyOption.ATOMIC_MOVE);
            return listener;
        } catch (IOException e) {
            if (listener >= 0) {
                Descriptors.close(listener);
            }
            throw new UncheckedIOException("cannot create " + path(name) + ": " + e.getMessage(), e);
        } finally {
            remove(draft.getFileName().toString());
        }
    }

    @Override
    public Offer offer(String inbox, String name, int bytes) {
        if (!isTrusted() || !folder.hasOwnersFile(path(inbox))) {
            return null;
        }
        int socket = UnixSockets.connect(path(inbox));
        if (socket == -Descriptors.ENOENT || socket == -Descriptors.EACCES || socket == -UnixSockets.ECONNREFUSED) {
            return null;
        }
        LibcFunction.require(socket, "connect to " + path(inbox));
        int file = -1;
        Offer offer = null;
        try {
            file = SealedFile.create(name, bytes);
            // It is mapped first, as the inbox forbids further mappings.
            offer = new SocketOffer(new Mapping(Pages.shared(file, bytes, true, true)), socket);
            int sent = UnixSockets.send(socket, name, file);
            if (sent < 0) {
                offer.close();
                throw LibcFunction.failure("pass a pipe to " + path(inbox), -sent);
            }
            return offer;
        } finally {
            if (offer == null) {
                Descriptors.close(socket);
            }
            if (file >= 0) {
                Descriptors.close(file);
            }
        }
    }

    /** Nobody may see a file half made, so it gets its name last. */
    private Path draftOf(String name) {
        return path(name + "." + Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".new");
    }

    private static Region mapNew(Path file, int bytes, ToIntBiFunction<Path, Integer> open) {
        int flags = Descriptors.O_RDWR | Descriptors.O_CREAT | Descriptors.O_EXCL;
        int descriptor = LibcFunction.require(open.applyAsInt(file, flags), "create " + file);
        String action = "reserve " + bytes + " bytes in " + file.getParent() + " (free some, or set shared_memory)";
        try {
            LibcFunction.require(Descriptors.resize(descriptor, bytes), action);
            Region region = new Mapping(Pages.shared(descriptor, bytes, true, false));
            Pages.populate(region.buffer());
            // Without this, a full tmpfs would show itself as SIGBUS on some later store.
            int reserved = Descriptors.reserve(descriptor, bytes);
            if (reserved < 0) {
                region.close();
                throw LibcFunction.failure(action, -reserved);
            }
            Pages.touch(region.buffer());
            return region;
        } finally {
            Descriptors.close(descriptor);
        }
    }

    private boolean isTrusted() {
        try {
            return folder.isTrusted();
        } catch (IOException e) {
            return false;
        }
    }

    /** A reader can do without a region, but its owner must not take an error for absence. */
    private boolean isTrustedForCertain() {
        try {
            return folder.isTrusted();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot examine " + folder.path() + ": " + e, e);
        }
    }

    private Path path(String name) {
        if (name.contains("/")) {
            throw new IllegalArgumentException("a region's name has no slash: " + name);
        }
        return folder.path().resolve(name);
    }
}
