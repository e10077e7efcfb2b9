package io.kestrel.archive.os;

import static io.kestrel.log.os.Descriptors.O_CREAT;
import static io.kestrel.log.os.Descriptors.O_RDONLY;
import static io.kestrel.log.os.Descriptors.O_RDWR;
import static io.kestrel.log.os.LibcFunction.require;

import io.kestrel.archive.cold.Store;
import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.FileKind;
import io.kestrel.log.os.LibcFunction;
import io.kestrel.log.os.Shortage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A cold tier in a folder that every node sees, such as a network mount. The root is never created here: if it is
 * missing the mount is, and that is an outage, not an empty store.
 *
 * <p>Every call goes through a descriptor of the root, which stays with its file system whatever becomes of the root's name. A node
 * holds one for a call, or while it is {@link #pinned}. A tool holds one until it ends, so all its steps see one folder.
 */
public final class FolderStore implements Store {
    private static final int DONT_NEED = 4;
    private static final int CHUNK_BYTES = 1 << 20;
    private static final LibcFunction PREAD = LibcFunction.named("pread");
    private static final LibcFunction PWRITE = LibcFunction.named("pwrite");
    private static final LibcFunction FSYNC = LibcFunction.named("fsync");
    private static final LibcFunction FADVISE = LibcFunction.named("posix_fadvise");

    private final Path root;
    private final String prefix;
    private final String draftSuffix;
    private final ScopedValue<OpenFolder> pin = ScopedValue.newInstance();

    /** Null in a node. */
    private final OpenFolder toolsPin;

    /** @param writer tells this process's unfinished files from another node's; negative for a tool */
    public FolderStore(Path root, String prefix, int writer) {
        this.root = root;
        this.prefix = prefix;
        this.draftSuffix = "-" + writer + ".partial";
        this.toolsPin = writer < 0 ? new OpenFolder(root) : null;
    }

    @Override
    public <T> T pinned(Supplier<T> calls) {
        if (pin.isBound() || toolsPin != null) {
            return calls.get();
        }
        try (OpenFolder opened = new OpenFolder(root)) {
            return ScopedValue.where(pin, opened).call(calls::get);
        }
    }

    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        change(folder -> put(folder, name, from, length));
    }

    @Override
    public int get(String name, long offset, UnsafeBuffer into, int length) {
        Objects.checkFromIndexSize(0, length, into.capacity());
        return inFolder(folder -> get(folder.resolve(name), offset, into, length));
    }

    @Override
    public List<String> list(String after, int limit) {
        return inFolder(folder -> list(folder, after, limit));
    }

    @Override
    public void delete(String name) {
        change(folder -> delete(folder.resolve(name)));
    }

    @Override
    public String location() {
        return root.toString();
    }

    @Override
    public boolean isMounted() {
        return true;
    }

    @Override
    public void close() {
        if (toolsPin != null) {
            toolsPin.close();
        }
    }

    private <T> T inFolder(Function<Path, T> call) {
        return pinned(
                () -> (toolsPin != null ? toolsPin : pin.get()).apply(opened -> call.apply(opened.resolve(prefix))));
    }

    private void change(Consumer<Path> call) {
        Object _ = inFolder(folder -> {
            call.accept(folder);
            return null;
        });
    }

    private void put(Path folder, String name, UnsafeBuffer from, int length) {
        Path path = folder.resolve(name);
        // It sorts before the index, so what a crash leaves goes when its segment expires.
        Path draft = folder.resolve(name.replaceFirst("\\.", ".-") + draftSuffix);
        try {
            FolderDisk.makeDurably(path.getParent());
            Files.deleteIfExists(draft);
            try {
                write(draft, from, length);
                Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException | UncheckedIOException e) {
                // In a full store, drafts would take the room that expiry frees.
                boolean _ = draft.toFile().delete();
                throw e;
            }
            FolderDisk.sync(path.getParent());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path + ": " + e, e);
        }
    }

    private static int get(Path path, long offset, UnsafeBuffer into, int length) {
        int descriptor = openUncached(path);
        if (descriptor == -Descriptors.ENOENT) {
            return MISSING;
        }
        FolderDisk.requireOpen(descriptor, path);
        try {
            int done = 0;
            for (int count = 1; count > 0 && done < length; done += count) {
                count = require(
                        PREAD.attempt(descriptor, into.addressOffset() + done, length - done, offset + done),
                        "read " + path);
            }
            FADVISE.attempt(descriptor, offset, length, DONT_NEED);
            return done;
        } finally {
            Reference.reachabilityFence(into);
            Descriptors.close(descriptor);
        }
    }

    private static List<String> list(Path folder, String after, int limit) {
        List<String> names = new ArrayList<>();
        for (Path subfolder : entries(folder)) {
            String prefix = subfolder.getFileName() + "/";
            boolean isWanted = names.size() < limit && (prefix.compareTo(after) > 0 || after.startsWith(prefix));
            if (isWanted && FileKind.of(subfolder) == FileKind.FOLDER) {
                entries(subfolder).stream()
                        .map(path -> prefix + path.getFileName())
                        .filter(name -> name.compareTo(after) > 0)
                        .limit(limit - names.size())
                        .forEach(names::add);
            }
        }
        return names;
    }

    private static void delete(Path path) {
        try {
            if (Files.deleteIfExists(path)) {
                syncUnlessRemoved(path.getParent());
            }
            // A link would go however much its folder holds.
            if (Files.isDirectory(path.getParent(), LinkOption.NOFOLLOW_LINKS)) {
                Files.deleteIfExists(path.getParent());
            }
        } catch (DirectoryNotEmptyException _) {
            // It goes with its last object.
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + path + ": " + e, e);
        }
    }

    /**
     * NFS remembers that a name was absent until it next looks at the folder's attributes, which may take a minute. Opening the folder makes
     * it look, by the protocol's close-to-open rule.
     */
    private static int openUncached(Path path) {
        int descriptor = Shortage.open(path, O_RDONLY);
        int parent = descriptor == -Descriptors.ENOENT ? Shortage.open(path.getParent(), O_RDONLY) : -1;
        if (parent < 0) {
            return descriptor;
        }
        Descriptors.close(parent);
        return Shortage.open(path, O_RDONLY);
    }

    /** The cached pages are dropped, so that reading back asks the device. */
    private static void write(Path path, UnsafeBuffer from, int length) {
        int descriptor = require(Shortage.open(path, O_RDWR | O_CREAT), "create " + path);
        try {
            for (int done = 0; done < length; ) {
                int part = Math.min(CHUNK_BYTES, length - done);
                done += require(PWRITE.attempt(descriptor, from.addressOffset() + done, part, done), "write " + path);
            }
            require(FSYNC.attempt(descriptor), "sync " + path);
            FADVISE.attempt(descriptor, 0, 0, DONT_NEED);
        } finally {
            Reference.reachabilityFence(from);
            Descriptors.close(descriptor);
        }
    }

    private static List<Path> entries(Path parent) {
        try {
            return FolderDisk.entries(parent).stream().sorted().toList();
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + parent + ": " + e, e);
        }
    }

    /** Another node may have removed the subfolder, with its last object. */
    private static void syncUnlessRemoved(Path subfolder) {
        try {
            FolderDisk.sync(subfolder);
        } catch (UncheckedIOException e) {
            if (FileKind.of(subfolder) != FileKind.ABSENT) {
                throw e;
            }
        }
    }
}
