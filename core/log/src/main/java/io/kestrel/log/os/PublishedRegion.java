package io.kestrel.log.os;

import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A region that readers can still open after a cleaner has removed its file. Linux cannot link such a file again, so a Unix socket
 * takes its name, and hands a read-only descriptor of the file to whoever connects. A thread of the region's own does that.
 */
final class PublishedRegion implements Memory.Region {
    private static final int LOOK_MS = 200;

    /** The writer may be paused, and a reader has other sources to attend to. */
    private static final int PATIENCE_MS = 10;

    private final Memory.Region region;
    private final int file;
    private final IntSupplier listen;
    private final BooleanSupplier nameIsGone;

    private volatile boolean isClosed;
    /** Negative while the file has its name. */
    private int listener = -1;

    /**
     * @param file a read-only descriptor, which this object closes
     * @param listen gives a new socket the region's name, and returns its descriptor
     */
    PublishedRegion(Memory.Region region, int file, IntSupplier listen, BooleanSupplier nameIsGone) {
        this.region = region;
        this.file = file;
        this.listen = listen;
        this.nameIsGone = nameIsGone;
        Thread.ofPlatform().name("region").daemon().start(this::serve);
    }

    /** For a reader that has found a socket at that path: the file's descriptor, or ENOENT negated if no writer answers. */
    static int fetch(Path path) {
        int socket = UnixSockets.connect(path);
        List<Integer> passed = new ArrayList<>();
        if (socket >= 0) {
            UnixSockets.awaitInput(socket, List.of(), PATIENCE_MS);
            UnixSockets.receive(socket, passed::add);
            Descriptors.close(socket);
        }
        return passed.isEmpty() ? -Descriptors.ENOENT : passed.getFirst();
    }

    @Override
    public UnsafeBuffer buffer() {
        return region.buffer();
    }

    @Override
    public void discardFrom(int offset) {
        region.discardFrom(offset);
    }

    /** The name is not made again after this. */
    @Override
    public synchronized void close() {
        isClosed = true;
        region.close();
    }

    private void serve() {
        while (!isClosed) {
            keepName();
            int connection = listener < 0 ? -1 : UnixSockets.accept(listener);
            if (connection >= 0) {
                UnixSockets.send(connection, "region", file);
                Descriptors.close(connection);
            } else if (connection == -Descriptors.EAGAIN) {
                UnixSockets.awaitInput(listener, List.of(), LOOK_MS);
            } else {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
            }
        }
        closeListener();
        Descriptors.close(file);
    }

    private synchronized void keepName() {
        if (!isClosed && nameIsGone.getAsBoolean()) {
            closeListener();
            try {
                listener = listen.getAsInt();
            } catch (UncheckedIOException e) {
                // Readers use UDP until a later try succeeds.
            }
        }
    }

    private void closeListener() {
        if (listener >= 0) {
            Descriptors.close(listener);
        }
        listener = -1;
    }
}
