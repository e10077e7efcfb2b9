package io.kestrel.transport.os;

import io.kestrel.transport.Address;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A mapped file that names one process, which then neither sends nor receives a datagram, and that lists single links which
 * are dead in one direction. It can also name one whose disk is slow. It lets a test do all that to real
 * processes without privileges. Only a process whose settings name the file ever looks at it.
 */
public final class IsolationSwitch {
    private static final long NOBODY = 0;
    private static final long SELF = ProcessHandle.current().pid();
    private static final Socket.Listener DISCARD = (_, _, _, _) -> {};
    private static final int LINK_COUNT_OFFSET = Long.BYTES;
    private static final int SLOW_DISK_OFFSET = 2 * Long.BYTES;
    private static final int LINKS_OFFSET = 3 * Long.BYTES;
    private static final int FILE_BYTES = 4096;

    /** Which of a process's datagrams a dead link loses. */
    public enum Direction {
        TO,
        FROM
    }

    private final UnsafeBuffer words;

    private IsolationSwitch(Path file, FileChannel.MapMode mode, StandardOpenOption... options) {
        try (FileChannel channel = FileChannel.open(file, options)) {
            words = new UnsafeBuffer(channel.map(mode, 0, FILE_BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot map " + file + " (create it, or unset isolation_switch)", e);
        }
    }

    /** For the test: makes the file, with nobody cut off. */
    public static IsolationSwitch create(Path file) {
        return new IsolationSwitch(
                file,
                FileChannel.MapMode.READ_WRITE,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
    }

    /** For the processes under test. */
    public static IsolationSwitch watch(Path file) {
        return new IsolationSwitch(file, FileChannel.MapMode.READ_ONLY, StandardOpenOption.READ);
    }

    /** Cuts that process off, in place of any other. */
    public void isolate(long pid) {
        words.putLongVolatile(0, pid);
    }

    /** Lets that process back in, if it is the one cut off. */
    public void heal(long pid) {
        words.compareAndSetLong(0, pid, NOBODY);
    }

    /** Loses what that process sends to, or receives from, a range of ports. For one thread only. */
    public void sever(long pid, Direction direction, int firstPort, int lastPort) {
        int count = words.getInt(LINK_COUNT_OFFSET);
        words.putLongVolatile(
                LINKS_OFFSET + count * Long.BYTES, end(pid, direction) << 32 | (long) firstPort << 16 | lastPort);
        words.putIntVolatile(LINK_COUNT_OFFSET, count + 1);
    }

    /** Undoes every {@link #sever}. */
    public void mend() {
        words.putIntVolatile(LINK_COUNT_OFFSET, 0);
    }

    /** Makes each sync of that process return so much later, up to 4.29 s, in place of any other's. 0 ends it. */
    public void slowDisk(long pid, long delayNs) {
        words.putLongVolatile(SLOW_DISK_OFFSET, pid << 32 | Objects.checkIndex(delayNs, 1L << 32));
    }

    /** What to add to each sync of this process. */
    public long diskDelayNs() {
        long slow = words.getLongVolatile(SLOW_DISK_OFFSET);
        return slow >>> 32 == SELF ? Integer.toUnsignedLong((int) slow) : 0;
    }

    /** The same network, but dead in both directions while the switch names this process. */
    public Network guard(Network network) {
        return ForwardingNetwork.wrapping(network, GuardedSocket::new);
    }

    private boolean isCutOff() {
        return words.getLongVolatile(0) == SELF;
    }

    private int deadLinks() {
        return words.getIntVolatile(LINK_COUNT_OFFSET);
    }

    private boolean isSevered(Direction direction, long address) {
        int port = Address.port(address);
        for (int i = deadLinks() - 1; i >= 0; i--) {
            long link = words.getLongVolatile(LINKS_OFFSET + i * Long.BYTES);
            if (link >>> 32 == end(SELF, direction) && (link >>> 16 & 0xFFFF) <= port && port <= (link & 0xFFFF)) {
                return true;
            }
        }
        return false;
    }

    private static long end(long pid, Direction direction) {
        return pid << 1 | direction.ordinal();
    }

    private final class GuardedSocket extends ForwardingSocket {
        GuardedSocket(Socket socket) {
            super(socket);
        }

        @Override
        public int receive(Listener listener) {
            if (isCutOff()) {
                // Left in the kernel's queue, they would arrive once the cut had healed.
                super.receive(DISCARD);
                return 0;
            }
            if (deadLinks() == 0) {
                return super.receive(listener);
            }
            return super.receive((from, buffer, offset, length) -> {
                if (!isSevered(Direction.FROM, from)) {
                    listener.onDatagram(from, buffer, offset, length);
                }
            });
        }

        @Override
        public void send(long to, DirectBuffer buffer, int offset, int length) {
            if (!isCutOff() && !isSevered(Direction.TO, to)) {
                super.send(to, buffer, offset, length);
            }
        }
    }
}
