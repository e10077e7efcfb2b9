package io.kestrel.transport.os;

import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.LibcFunction;
import io.kestrel.transport.Address;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.Semaphore;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A TCP port by which this host's kernel tells other hosts that this process has died. A {@link LifelineWatcher} connects to it. Nothing
 * is ever accepted, read or sent: the connections wait in the backlog, and the kernel resets them when the socket closes.
 *
 * <p>Linux frees a dead process's memory before it closes its descriptors, which takes a node far longer than an election timeout. So
 * the socket is moved to an idle thread with a descriptor table of its own, which closes as soon as that one thread has gone. Only the
 * last thread to go frees the memory, so of two lifelines at least one is prompt. See journal/death-notices.md.
 *
 * <p>That table starts as a copy, so whatever the process has open stays open until the lifeline is closed. Open a lifeline before any
 * data file or socket. The thread must keep the copies, because the JVM loads classes through them.
 */
public final class Lifeline implements AutoCloseable {
    private static final int SOCK_STREAM = 1;
    private static final int SOL_SOCKET = 1;
    private static final int SO_REUSEADDR = 2;
    private static final int SO_RCVBUF = 8;
    private static final int SYS_CLOSE_RANGE = 436;
    private static final int CLOSE_RANGE_UNSHARE = 2;

    /** Each start of a peer takes one place for good. When none is left, later peers fall back on the timeout. */
    private static final int BACKLOG = 4096;

    private static final LibcFunction SOCKET = LibcFunction.named("socket");
    private static final LibcFunction SETSOCKOPT = LibcFunction.named("setsockopt");
    private static final LibcFunction BIND = LibcFunction.named("bind");
    private static final LibcFunction LISTEN = LibcFunction.named("listen");
    private static final LibcFunction SYSCALL = LibcFunction.named("syscall");
    private static final LibcFunction CLOSE = LibcFunction.named("close");

    private final Semaphore stepDone = new Semaphore(0);
    private final Semaphore mayClose = new Semaphore(0);
    private final int descriptor;

    private volatile boolean hasOwnTable;
    private boolean closed;

    /**
     * Listens at that address.
     *
     * @throws UncheckedIOException if the address is in use or is not this host's
     */
    public Lifeline(long address) {
        descriptor = listen(address);
        Thread.ofPlatform().name("lifeline").daemon().start(this::hold);
        stepDone.acquireUninterruptibly();
        if (hasOwnTable) {
            CLOSE.call(descriptor);
        }
    }

    /** False if the kernel gave the thread no table of its own, as before Linux 5.9. The notice then comes after the memory is freed. */
    public boolean isPrompt() {
        return hasOwnTable;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            mayClose.release();
            stepDone.acquireUninterruptibly();
        }
    }

    /** The range to close is empty. Containers commonly allow this call, and refuse {@code unshare} itself. */
    private void hold() {
        if (SYSCALL.call(SYS_CLOSE_RANGE, Integer.MAX_VALUE, Integer.MAX_VALUE, CLOSE_RANGE_UNSHARE, 0, 0) == 0) {
            hasOwnTable = true;
        }
        stepDone.release();
        mayClose.acquireUninterruptibly();
        CLOSE.call(descriptor);
        stepDone.release();
    }

    private static int listen(long address) {
        int socket = LibcFunction.require(
                SOCKET.attempt(Structs.AF_INET, SOCK_STREAM | Descriptors.O_CLOEXEC), "open a socket");
        try (Arena arena = Arena.ofConfined()) {
            long one = arena.allocateFrom(ValueLayout.JAVA_INT, 1).address();
            SETSOCKOPT.call(socket, SOL_SOCKET, SO_REUSEADDR, one, Integer.BYTES, 0);
            // The least buffer that the kernel allows bounds what strangers can leave in the backlog.
            SETSOCKOPT.call(socket, SOL_SOCKET, SO_RCVBUF, one, Integer.BYTES, 0);
            long name = arena.allocate(Structs.SOCKADDR_BYTES, Long.BYTES).address();
            Structs.putAddress(new UnsafeBuffer(name, Structs.SOCKADDR_BYTES), 0, address);
            String action = "listen on TCP port " + Address.toString(address);
            LibcFunction.require(BIND.attempt(socket, name, Structs.SOCKADDR_BYTES), action);
            LibcFunction.require(LISTEN.attempt(socket, BACKLOG), action);
            return socket;
        } catch (UncheckedIOException e) {
            CLOSE.call(socket);
            throw e;
        }
    }
}
