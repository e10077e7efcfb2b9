package io.kestrel.transport.os;

import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A mapped file that names one process, which then neither sends nor receives a datagram. It lets a test partition real
 * processes without privileges. Only a process whose settings name the file ever looks at it.
 */
public final class IsolationSwitch {
    private static final long NOBODY = 0;
    private static final long SELF = ProcessHandle.current().pid();
    private static final Socket.Listener DISCARD = (_, _, _, _) -> {};

    private final UnsafeBuffer word;

    private IsolationSwitch(Path file, FileChannel.MapMode mode, StandardOpenOption... options) {
        try (FileChannel channel = FileChannel.open(file, options)) {
            word = new UnsafeBuffer(channel.map(mode, 0, Long.BYTES));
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
        word.putLongVolatile(0, pid);
    }

    /** Lets that process back in, if it is the one cut off. */
    public void heal(long pid) {
        word.compareAndSetLong(0, pid, NOBODY);
    }

    /** The same network, but dead in both directions while the switch names this process. */
    public Network guard(Network network) {
        return new ForwardingNetwork(network, GuardedSocket::new);
    }

    private boolean isCutOff() {
        return word.getLongVolatile(0) == SELF;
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
            return super.receive(listener);
        }

        @Override
        public void send(long to, DirectBuffer buffer, int offset, int length) {
            if (!isCutOff()) {
                super.send(to, buffer, offset, length);
            }
        }
    }
}
