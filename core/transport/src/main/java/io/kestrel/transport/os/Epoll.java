package io.kestrel.transport.os;

import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.LibcFunction;
import io.kestrel.log.os.Pages;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds the ready sockets among many, at a cost that does not grow with the idle ones. */
final class Epoll implements AutoCloseable {
    private static final int ADD = 1;
    private static final int DELETE = 2;
    private static final int EPOLLIN = 1;
    private static final int MAX_EVENTS = 4096;
    // struct epoll_event is packed on x86-64 only.
    private static final int EVENT_BYTES = LibcFunction.AARCH64 ? 16 : 12;
    private static final int EVENT_DATA = EVENT_BYTES - Long.BYTES;
    private static final LibcFunction CREATE = LibcFunction.named("epoll_create1");
    private static final LibcFunction CONTROL = LibcFunction.named("epoll_ctl");
    private static final LibcFunction WAIT = LibcFunction.named("epoll_wait");

    private final UnsafeBuffer events = Pages.sparse(MAX_EVENTS * EVENT_BYTES);
    private final Int2ObjectHashMap<UdpSocket> sockets = new Int2ObjectHashMap<>();
    private final int descriptor = LibcFunction.require(CREATE.attempt(Descriptors.O_CLOEXEC), "create an epoll set");

    void add(UdpSocket socket) {
        events.putInt(0, EPOLLIN);
        events.putInt(EVENT_DATA, socket.descriptor());
        LibcFunction.require(
                CONTROL.attempt(descriptor, ADD, socket.descriptor(), events.addressOffset()), "watch a socket");
        sockets.put(socket.descriptor(), socket);
    }

    void remove(UdpSocket socket) {
        CONTROL.call(descriptor, DELETE, socket.descriptor());
        sockets.remove(socket.descriptor());
    }

    void markReadySockets() {
        int count = WAIT.call(descriptor, events.addressOffset(), MAX_EVENTS);
        for (int i = 0; i < count; i++) {
            sockets.get(events.getInt(i * EVENT_BYTES + EVENT_DATA)).markReady();
        }
    }

    /** Readable while any of the sockets is. */
    int descriptor() {
        return descriptor;
    }

    @Override
    public void close() {
        Descriptors.close(descriptor);
    }
}
