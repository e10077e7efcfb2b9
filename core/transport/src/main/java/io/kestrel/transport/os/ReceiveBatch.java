package io.kestrel.transport.os;

import io.kestrel.log.os.LibcFunction;
import io.kestrel.log.os.Pages;
import io.kestrel.transport.Socket;
import org.agrona.concurrent.UnsafeBuffer;

/** Takes what waits on a socket in one call, and splits up what the kernel has coalesced. */
final class ReceiveBatch {
    private static final int SLOTS = 32;
    /** Room for the largest message, and staggered so that the slots' first lines do not share a cache set. */
    private static final int SLOT_BYTES = (64 << 10) + 320;

    private static final int DETAILS = SLOTS * Structs.HEADER_BYTES;
    private static final int DATA = DETAILS + SLOTS * Structs.DETAIL_BYTES;
    private static final LibcFunction RECVMMSG = LibcFunction.named("recvmmsg");

    private final UnsafeBuffer memory = Pages.sparse(DATA + SLOTS * SLOT_BYTES);
    private int used;
    private boolean delivering;

    ReceiveBatch() {
        for (int slot = 0; slot < SLOTS; slot++) {
            Structs.link(memory, slot * Structs.HEADER_BYTES, detail(slot));
            memory.putLong(detail(slot) + Structs.IOV_BASE, memory.addressOffset() + DATA + (long) slot * SLOT_BYTES);
            memory.putLong(detail(slot) + Structs.IOV_LENGTH, SLOT_BYTES);
        }
    }

    /** An unconnected socket reports no error that matters, so any failure reads as "nothing waits". */
    int receive(int descriptor, SilentHostLimiter limiter, Socket.Listener listener) {
        if (delivering) {
            throw new IllegalStateException("a listener may not receive from its own network");
        }
        for (int slot = 0; slot < used; slot++) {
            memory.putLong(slot * Structs.HEADER_BYTES + Structs.CONTROL_LENGTH, Structs.CMSG_SPACE_BYTES);
        }
        used = Math.max(0, RECVMMSG.call(descriptor, memory.addressOffset(), SLOTS));
        int datagrams = 0;
        if (used > 0) {
            limiter.onBatch();
        }
        delivering = true;
        try {
            for (int slot = 0; slot < used; slot++) {
                long from = Structs.address(memory, detail(slot));
                limiter.onReceived(from);
                datagrams += deliver(slot, from, listener);
            }
        } finally {
            delivering = false;
        }
        return datagrams;
    }

    void touch() {
        memory.setMemory(DATA, SLOTS * SLOT_BYTES, (byte) 0);
    }

    /** Nothing may be received afterwards. */
    void discard() {
        Pages.discard(memory);
    }

    /** Whether the last call may have left datagrams behind. */
    boolean wasFull() {
        return used == SLOTS;
    }

    private int deliver(int slot, long from, Socket.Listener listener) {
        int header = slot * Structs.HEADER_BYTES;
        int length = memory.getInt(header + Structs.TRANSFERRED);
        // UDP_GRO is the only control message that these sockets ask for.
        boolean coalesced = memory.getLong(header + Structs.CONTROL_LENGTH) != 0;
        int step = coalesced ? memory.getInt(detail(slot) + Structs.CMSG_VALUE) : length;
        int datagrams = 0;
        int done = 0;
        do {
            listener.onDatagram(from, memory, DATA + slot * SLOT_BYTES + done, Math.min(step, length - done));
            datagrams++;
            done += step;
        } while (done < length);
        return datagrams;
    }

    private static int detail(int slot) {
        return DETAILS + slot * Structs.DETAIL_BYTES;
    }
}
