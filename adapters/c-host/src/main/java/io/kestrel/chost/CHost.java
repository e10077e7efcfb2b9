package io.kestrel.chost;

import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.Budget;
import io.kestrel.log.Memory;
import io.kestrel.log.os.HostMemory;
import io.kestrel.transport.Host;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the regions that C libraries pass to a Unix socket, gives each a {@link Session}, and frees those that have finished. */
public final class CHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CHost.class);
    private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /**
     * The most heap that a session's client keeps without borrowing: a gateway's unsettled messages, or a filtered reader's longest batch.
     * Its descriptors are two for waiting, its client's socket, and one more while a key is being proved.
     */
    private static final Budget.Need SESSION = new Budget.Need(5 << 19, 4);

    /** A socket's address has 107 bytes, which must also hold the folder's descriptor and the suffix of a draft. */
    private static final int MAX_NAME_BYTES = 64;

    private final OwnRelay relay;
    private final Host host;
    private final Memory.Inbox inbox;
    private final List<Session> sessions = new ArrayList<>();
    private final Thread thread;
    private volatile boolean isClosed;

    /** The socket's folder is made if it is missing. Whoever may read that folder may attach. */
    public CHost(Path socket, OwnRelay relay) {
        Path path = requireNoOtherFile(socket.toAbsolutePath());
        if (path.getFileName().toString().getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
            throw new KestrelException(
                    "A socket's name has at most " + MAX_NAME_BYTES + " bytes; give --c-socket a shorter one.");
        }
        this.relay = relay;
        this.host = Hosts.of(relay.cluster().get(), List.of(relay.address()));
        try {
            this.inbox = new HostMemory(path.getParent())
                    .openLastingInbox(path.getFileName().toString(), Region.BYTES);
        } catch (UncheckedIOException e) {
            throw new KestrelException(
                    "Cannot listen at " + path
                            + "; give --c-socket a short name, in a folder that only this user may write.",
                    e);
        }
        this.thread = Thread.ofPlatform().name("c-host").daemon().start(this::serve);
    }

    /** The new socket takes the place of whatever has that name. */
    private static Path requireNoOtherFile(Path path) {
        try {
            if (!Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
                    .isOther()) {
                throw new KestrelException(path + " exists, and is no socket; give --c-socket another path.");
            }
        } catch (IOException _) {
            // There is none, or listening will say what is wrong.
        }
        return path;
    }

    private void serve() {
        while (!isClosed) {
            sessions.removeIf(this::freeIfFinished);
            Memory.Region memory = inbox.takeNext();
            if (memory == null) {
                LockSupport.parkNanos(LOOK_NS);
            } else {
                host.budget()
                        .reserve(SESSION)
                        .ifPresentOrElse(shortage -> onFull(memory, shortage), () -> start(memory));
            }
        }
        sessions.forEach(Session::stop);
    }

    /** The newcomer asks again in a second, and finds the places of any that have given way. */
    private void onFull(Memory.Region newcomer, String shortage) {
        sessions.forEach(session -> session.giveWayIfSpent(sessions));
        turnAway(newcomer, "The relay " + shortage);
    }

    private boolean freeIfFinished(Session session) {
        boolean isFreed = session.freeIfFinished();
        if (isFreed) {
            host.budget().release(SESSION);
        }
        return isFreed;
    }

    private void start(Memory.Region memory) {
        try {
            sessions.add(Session.start(memory, host, relay));
        } catch (UncheckedIOException | OutOfMemoryError shortage) {
            host.budget().release(SESSION);
            LOG.warn("Cannot start a C client's session: {}", shortage.getMessage());
            turnAway(memory, "The relay is short of descriptors or threads; see its log.");
        }
    }

    /** The library sees no pulse, and so asks again. */
    private static void turnAway(Memory.Region memory, String why) {
        try (memory) {
            Outlet outlet = new Outlet(new Region(memory.buffer()));
            outlet.putObstacle(why);
            outlet.publish();
        }
    }

    /** The gateways are not reported as closed, since their programs will resume them. */
    @Override
    public void close() {
        inbox.close();
        isClosed = true;
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
