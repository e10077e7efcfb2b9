package io.kestrel.transport.os;

import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.LibcFunction;
import io.kestrel.log.os.Shortage;
import io.kestrel.transport.Address;
import io.kestrel.transport.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A descriptor and little else: the batches are its network's, as one thread may have thousands of sockets. */
final class UdpSocket implements Socket {
    static final int SOCK_DGRAM = 2;
    static final int SOL_IP = 0;
    private static final int IP_ADD_MEMBERSHIP = 35;
    static final int SOL_SOCKET = 1;
    private static final int SO_SNDBUF = 7;
    private static final int SO_RCVBUF = 8;
    private static final int SO_REUSEPORT = 15;
    private static final int SO_SNDBUFFORCE = 32;
    private static final int SO_RCVBUFFORCE = 33;
    private static final int EADDRNOTAVAIL = 99;
    private static final int BUFFER_BYTES = 4 << 20;
    static final LibcFunction SOCKET = LibcFunction.named("socket");
    private static final LibcFunction BIND = LibcFunction.named("bind");
    private static final LibcFunction GETSOCKNAME = LibcFunction.named("getsockname");
    private static final LibcFunction SETSOCKOPT = LibcFunction.named("setsockopt");

    private final UdpNetwork network;
    private final int descriptor;
    private final long address;
    private final SilentHostLimiter limiter;
    private boolean ready;
    private boolean closed;

    UdpSocket(UdpNetwork network, long wanted, boolean sharesPort) {
        this.network = network;
        int type = SOCK_DGRAM | Descriptors.O_NONBLOCK | Descriptors.O_CLOEXEC;
        descriptor =
                LibcFunction.require(Shortage.outlast(() -> SOCKET.attempt(Structs.AF_INET, type)), "open a socket");
        // Only a privileged process may exceed the host's limit; any other gets as much as that allows.
        if (!set(SOL_SOCKET, SO_RCVBUFFORCE, BUFFER_BYTES) || !set(SOL_SOCKET, SO_SNDBUFFORCE, BUFFER_BYTES)) {
            set(SOL_SOCKET, SO_RCVBUF, BUFFER_BYTES);
            set(SOL_SOCKET, SO_SNDBUF, BUFFER_BYTES);
        }
        set(Structs.SOL_UDP, Structs.UDP_GRO, 1);
        if (sharesPort || Address.isMulticast(wanted)) {
            set(SOL_SOCKET, SO_REUSEPORT, 1);
        }
        limiter = new SilentHostLimiter(
                System::nanoTime, () -> network.sendBatch().usedPercent(descriptor));
        address = bind(wanted);
        if (Address.isMulticast(wanted)) {
            join(wanted);
        }
    }

    @Override
    public int receive(Listener listener) {
        if (closed || (network.isSelecting() && !ready)) {
            return 0;
        }
        ReceiveBatch batch = network.receiveBatch();
        int datagrams = batch.receive(descriptor, limiter, listener);
        ready = batch.wasFull();
        return datagrams;
    }

    @Override
    public void send(long to, DirectBuffer buffer, int offset, int length) {
        // A closed socket's number may be another's by now.
        if (!closed && limiter.maySend(to)) {
            network.sendBatch().add(descriptor, to, buffer, offset, length);
        }
    }

    @Override
    public void flush() {
        network.flush();
    }

    @Override
    public int backlogBytes() {
        return closed ? 0 : network.sendBatch().backlogBytes(descriptor);
    }

    @Override
    public int drops() {
        return closed ? 0 : network.sendBatch().drops(descriptor);
    }

    @Override
    public long address() {
        return address;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            network.release(this);
        }
    }

    int descriptor() {
        return descriptor;
    }

    void markReady() {
        ready = true;
    }

    /** A kernel that does not know of segmentation would send a whole run as one datagram. */
    boolean canSegment() {
        return set(Structs.SOL_UDP, Structs.UDP_SEGMENT, 0);
    }

    boolean set(int level, int option, int value) {
        try (Arena arena = Arena.ofConfined()) {
            long pointer = arena.allocateFrom(ValueLayout.JAVA_INT, value).address();
            return SETSOCKOPT.call(descriptor, level, option, pointer, Integer.BYTES, 0) == 0;
        }
    }

    private void join(long group) {
        try (Arena arena = Arena.ofConfined()) {
            // A struct ip_mreq: the group, and no particular interface.
            long request = arena.allocateFrom(
                            ValueLayout.JAVA_INT.withOrder(ByteOrder.BIG_ENDIAN), Address.ip(group), 0)
                    .address();
            if (SETSOCKOPT.call(descriptor, SOL_IP, IP_ADD_MEMBERSHIP, request, 2 * Integer.BYTES, 0) != 0) {
                Descriptors.close(descriptor);
                throw new UncheckedIOException(new IOException("cannot join the group " + Address.host(group)));
            }
        }
    }

    private long bind(long wanted) {
        try (Arena arena = Arena.ofConfined()) {
            long name = arena.allocate(Structs.SOCKADDR_BYTES, Long.BYTES).address();
            UnsafeBuffer view = new UnsafeBuffer(name, Structs.SOCKADDR_BYTES);
            Structs.putAddress(view, 0, wanted);
            int bound = BIND.attempt(descriptor, name, Structs.SOCKADDR_BYTES);
            if (bound < 0) {
                Descriptors.close(descriptor);
                UncheckedIOException failure = LibcFunction.failure("listen on " + Address.toString(wanted), -bound);
                throw bound == -EADDRNOTAVAIL
                        ? new UncheckedIOException(
                                failure.getMessage()
                                        + "; run this on the host that has that address, or correct the address or --id",
                                failure.getCause())
                        : failure;
            }
            long nameLength = arena.allocateFrom(ValueLayout.JAVA_INT, Structs.SOCKADDR_BYTES)
                    .address();
            GETSOCKNAME.call(descriptor, name, nameLength);
            return Structs.address(view, 0);
        }
    }
}
