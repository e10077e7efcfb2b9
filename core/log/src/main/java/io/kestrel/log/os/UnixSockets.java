package io.kestrel.log.os;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Unix sockets that never block, for passing a descriptor to another process, which Java's own cannot. A result that is negative is
 * an errno negated.
 */
final class UnixSockets {
    static final int ECONNREFUSED = 111;

    private static final int AF_UNIX = 1;
    private static final int SOCK_SEQPACKET = 5;
    private static final int FLAGS = Descriptors.O_NONBLOCK | Descriptors.O_CLOEXEC;
    private static final int SOL_SOCKET = 1;
    private static final int SCM_RIGHTS = 1;
    private static final int MSG_NOSIGNAL = 0x4000;
    private static final int MSG_CMSG_CLOEXEC = 0x4000_0000;
    private static final short POLLIN = 1;
    private static final int BACKLOG = 4096;
    private static final int MAX_NAME_BYTES = 64;
    /** The kernel's limit for one message. */
    private static final int MAX_DESCRIPTORS = 253;

    // struct pollfd, struct sockaddr_un, struct msghdr and struct cmsghdr, on 64-bit Linux.
    private static final int POLL_BYTES = 8;
    private static final int ADDRESS_BYTES = 110;
    private static final int MESSAGE_BYTES = 56;
    private static final int MESSAGE_VECTOR = 16;
    private static final int MESSAGE_VECTOR_COUNT = 24;
    private static final int MESSAGE_CONTROL = 32;
    private static final int MESSAGE_CONTROL_BYTES = 40;
    private static final int CONTROL_LEVEL = 8;
    private static final int CONTROL_TYPE = 12;
    private static final int CONTROL_DATA = 16;

    private static final LibcFunction SOCKET = LibcFunction.named("socket");
    private static final LibcFunction BIND = LibcFunction.named("bind");
    private static final LibcFunction LISTEN = LibcFunction.named("listen");
    private static final LibcFunction CONNECT = LibcFunction.named("connect");
    private static final LibcFunction ACCEPT4 = LibcFunction.named("accept4");
    private static final LibcFunction POLL = LibcFunction.named("poll");
    private static final LibcFunction SENDMSG = LibcFunction.named("sendmsg");
    private static final LibcFunction RECVMSG = LibcFunction.named("recvmsg");

    private UnixSockets() {}

    static int listen(Path path) {
        int socket = open(path, BIND);
        return socket < 0 ? socket : keepUnlessFailed(socket, LISTEN.attempt(socket, BACKLOG));
    }

    static int connect(Path path) {
        return open(path, CONNECT);
    }

    static int accept(int listener) {
        return ACCEPT4.attempt(listener, 0, 0, FLAGS);
    }

    /** Sleeps until any of those sockets has input or has been hung up on, or the time is up. */
    static void awaitInput(int listener, List<Integer> sockets, int timeoutMs) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment polls = arena.allocate((sockets.size() + 1L) * POLL_BYTES, Integer.BYTES);
            for (int i = 0; i <= sockets.size(); i++) {
                polls.set(JAVA_INT, (long) i * POLL_BYTES, i == 0 ? listener : sockets.get(i - 1));
                polls.set(JAVA_SHORT, (long) i * POLL_BYTES + Integer.BYTES, POLLIN);
            }
            POLL.call(polls.address(), sockets.size() + 1L, timeoutMs);
        }
    }

    /** Sends a copy of the descriptor, under that name. */
    static int send(int socket, String name, int descriptor) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment control = arena.allocate(CONTROL_DATA + Long.BYTES, Long.BYTES);
            control.set(JAVA_LONG, 0, CONTROL_DATA + Integer.BYTES);
            control.set(JAVA_INT, CONTROL_LEVEL, SOL_SOCKET);
            control.set(JAVA_INT, CONTROL_TYPE, SCM_RIGHTS);
            control.set(JAVA_INT, CONTROL_DATA, descriptor);
            MemorySegment text = arena.allocateFrom(JAVA_BYTE, name.getBytes(StandardCharsets.US_ASCII));
            return SENDMSG.attempt(socket, message(arena, text, control).address(), MSG_NOSIGNAL);
        }
    }

    /** Hands over every descriptor of the next message, and returns its name: null if none has come yet, and empty if none will. */
    static String receive(int socket, IntConsumer descriptors) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment control = arena.allocate(CONTROL_DATA + (MAX_DESCRIPTORS + 1) * Integer.BYTES, Long.BYTES);
            MemorySegment text = arena.allocate(MAX_NAME_BYTES);
            int bytes = RECVMSG.attempt(socket, message(arena, text, control).address(), MSG_CMSG_CLOEXEC);
            if (bytes < 0) {
                return bytes == -Descriptors.EAGAIN ? null : "";
            }
            long end = control.get(JAVA_INT, CONTROL_TYPE) == SCM_RIGHTS ? control.get(JAVA_LONG, 0) : 0;
            for (long at = CONTROL_DATA; at < end; at += Integer.BYTES) {
                descriptors.accept(control.get(JAVA_INT, at));
            }
            return new String(text.asSlice(0, bytes).toArray(JAVA_BYTE), StandardCharsets.US_ASCII);
        }
    }

    /** An address has room for only 107 bytes of a path, so the folder is named by a descriptor. */
    private static int open(Path path, LibcFunction attach) {
        int folder = Descriptors.open(path.getParent(), Descriptors.O_RDONLY);
        if (folder < 0) {
            return folder;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment address = arena.allocate(ADDRESS_BYTES, Short.BYTES);
            address.set(JAVA_SHORT, 0, (short) AF_UNIX);
            address.setString(Short.BYTES, "/proc/self/fd/" + folder + "/" + path.getFileName());
            int socket = SOCKET.attempt(AF_UNIX, SOCK_SEQPACKET | FLAGS, 0);
            return socket < 0
                    ? socket
                    : keepUnlessFailed(socket, attach.attempt(socket, address.address(), ADDRESS_BYTES));
        } finally {
            Descriptors.close(folder);
        }
    }

    private static int keepUnlessFailed(int socket, int result) {
        if (result < 0) {
            Descriptors.close(socket);
        }
        return result < 0 ? result : socket;
    }

    private static MemorySegment message(Arena arena, MemorySegment text, MemorySegment control) {
        MemorySegment vector = arena.allocateFrom(JAVA_LONG, text.address(), text.byteSize());
        MemorySegment message = arena.allocate(MESSAGE_BYTES, Long.BYTES);
        message.set(JAVA_LONG, MESSAGE_VECTOR, vector.address());
        message.set(JAVA_LONG, MESSAGE_VECTOR_COUNT, 1);
        message.set(JAVA_LONG, MESSAGE_CONTROL, control.address());
        message.set(JAVA_LONG, MESSAGE_CONTROL_BYTES, control.byteSize());
        return message;
    }
}
