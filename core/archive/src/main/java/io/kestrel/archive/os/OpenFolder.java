package io.kestrel.archive.os;

import io.kestrel.archive.Disk;
import io.kestrel.archive.cold.Store;
import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.Shortage;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Function;

/** A descriptor of a store's root, which is opened at its first use. Any thread may use it, and it is closed once none does. */
final class OpenFolder implements AutoCloseable {
    private static final int O_PATH = 0x200000;
    private static final int ENOTDIR = 20;

    private final Path root;
    private int descriptor = -1;

    OpenFolder(Path root) {
        this.root = root;
    }

    /** Gives that call a path which leads through the descriptor. Its failures name the root, as the operator knows no other path. */
    <T> T apply(Function<Path, T> call) {
        Path opened = Path.of("/proc/self/fd/" + descriptor());
        try {
            return call.apply(opened);
        } catch (UncheckedIOException e) {
            var named =
                    new UncheckedIOException(e.getMessage().replace(opened.toString(), root.toString()), e.getCause());
            throw e instanceof Disk.CannotOpen ? new Disk.CannotOpen(named) : named;
        }
    }

    @Override
    public synchronized void close() {
        if (descriptor >= 0) {
            Descriptors.close(descriptor);
            descriptor = -1;
        }
    }

    private synchronized int descriptor() {
        if (descriptor < 0) {
            // The dot makes an automounter mount the root, and refuses a root that is a file.
            descriptor = Shortage.open(root.resolve("."), O_PATH);
        }
        if (descriptor == -Descriptors.ENOENT || descriptor == -ENOTDIR) {
            throw Store.failure("the cold store " + root + " is not there; mount or create it");
        }
        return FolderDisk.requireOpen(descriptor, root);
    }
}
