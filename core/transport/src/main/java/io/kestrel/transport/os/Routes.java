package io.kestrel.transport.os;

import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.LibcFunction;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Asks the kernel for a route's MTU, which includes what routers have reported. It sends and allocates nothing, and belongs to one thread. */
final class Routes {
    private static final int IP_MTU = 14;
    private static final int MTU = Structs.SOCKADDR_BYTES;
    private static final int MTU_LENGTH = MTU + Integer.BYTES;
    private static final LibcFunction CONNECT = LibcFunction.named("connect");

    private final UnsafeBuffer arguments = new UnsafeBuffer(ByteBuffer.allocateDirect(MTU_LENGTH + Integer.BYTES));

    /** Returns 0 if there is no route, or no descriptor to spare. Only a connected socket can be asked. */
    int mtuTo(long address) {
        int socket = UdpSocket.SOCKET.call(Structs.AF_INET, UdpSocket.SOCK_DGRAM | Descriptors.O_CLOEXEC, 0);
        if (socket < 0) {
            return 0;
        }
        long base = arguments.addressOffset();
        Structs.putAddress(arguments, 0, address);
        arguments.putInt(MTU_LENGTH, Integer.BYTES);
        boolean isKnown = CONNECT.call(socket, base, Structs.SOCKADDR_BYTES) == 0
                && SendBatch.GETSOCKOPT.call(socket, UdpSocket.SOL_IP, IP_MTU, base + MTU, base + MTU_LENGTH, 0) == 0;
        Descriptors.close(socket);
        return isKnown ? arguments.getInt(MTU) : 0;
    }
}
