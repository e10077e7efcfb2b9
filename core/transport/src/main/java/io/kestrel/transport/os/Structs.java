package io.kestrel.transport.os;

import io.kestrel.transport.Address;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;

/** The kernel's socket structures, which are laid out alike on x86-64 and aarch64. */
final class Structs {
    static final int AF_INET = 2;
    static final int SOL_UDP = 17;
    static final int UDP_SEGMENT = 103;
    static final int UDP_GRO = 104;
    static final int MAX_DATAGRAM_BYTES = 65_507;
    static final int SOCKADDR_BYTES = 16;

    // struct mmsghdr
    static final int HEADER_BYTES = 64;
    static final int NAME = 0;
    static final int NAME_LENGTH = 8;
    static final int IOV = 16;
    static final int IOV_COUNT = 24;
    static final int CONTROL = 32;
    static final int CONTROL_LENGTH = 40;
    static final int TRANSFERRED = 56;

    // What one header points to, in one cache line: a sockaddr_in, an iovec and a cmsghdr with its value.
    static final int DETAIL_BYTES = 64;
    static final int IOV_BASE = 16;
    static final int IOV_LENGTH = 24;
    static final int CMSG_LENGTH = 32;
    static final int CMSG_LEVEL = 40;
    static final int CMSG_TYPE = 44;
    static final int CMSG_VALUE = 48;
    static final int CMSG_SPACE_BYTES = 24;

    private Structs() {}

    /** Points the header at {@code header} to the details at {@code detail}. */
    static void link(UnsafeBuffer memory, int header, int detail) {
        long base = memory.addressOffset() + detail;
        memory.putLong(header + NAME, base);
        memory.putInt(header + NAME_LENGTH, SOCKADDR_BYTES);
        memory.putLong(header + IOV, base + IOV_BASE);
        memory.putLong(header + IOV_COUNT, 1);
        memory.putLong(header + CONTROL, base + CMSG_LENGTH);
        memory.putLong(header + CONTROL_LENGTH, CMSG_SPACE_BYTES);
    }

    static void putAddress(UnsafeBuffer memory, int at, long address) {
        memory.putShort(at, (short) AF_INET);
        memory.putShort(at + 2, (short) Address.port(address), ByteOrder.BIG_ENDIAN);
        memory.putInt(at + 4, Address.ip(address), ByteOrder.BIG_ENDIAN);
    }

    static long address(UnsafeBuffer memory, int at) {
        return Address.of(
                memory.getInt(at + 4, ByteOrder.BIG_ENDIAN),
                Short.toUnsignedInt(memory.getShort(at + 2, ByteOrder.BIG_ENDIAN)));
    }
}
