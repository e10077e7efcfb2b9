package io.kestrel.transport.os;

import io.kestrel.log.os.LibcFunction;
import io.kestrel.log.os.Pages;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Datagrams on their way out of one socket. A run of equal size to one address, whose last may be shorter, crosses the
 * kernel as a single message and is cut up as late as possible.
 */
final class SendBatch {
    private static final int MAX_RUNS = 64;
    private static final int MAX_RUN_DATAGRAMS = 64;
    private static final int DETAILS = MAX_RUNS * Structs.HEADER_BYTES;
    private static final int DATA = DETAILS + MAX_RUNS * Structs.DETAIL_BYTES;
    private static final int END = DATA + (256 << 10);
    private static final int CMSG_HEADER_BYTES = 16;
    private static final int SO_MEMINFO = 55;

    // After the data come the first nine words that SO_MEMINFO gives, and then their length.
    private static final int MEMINFO_BYTES = 9 * Integer.BYTES;
    private static final int RMEM_ALLOC = END;
    private static final int WMEM_ALLOC = END + 2 * Integer.BYTES;
    private static final int SNDBUF = END + 3 * Integer.BYTES;
    private static final int DROPS = END + 8 * Integer.BYTES;
    private static final int MEMINFO_LENGTH = END + MEMINFO_BYTES;

    static final LibcFunction GETSOCKOPT = LibcFunction.named("getsockopt");
    private static final LibcFunction SENDTO = LibcFunction.named("sendto");
    private static final LibcFunction SENDMMSG = LibcFunction.named("sendmmsg");

    private final UnsafeBuffer memory = Pages.sparse(MEMINFO_LENGTH + Integer.BYTES);
    private final boolean mayCoalesce;
    private int descriptor = -1;
    private int runs;
    private int tail = DATA;

    private long runTo;
    private int runStep;
    private int runBytes;
    /** How many more datagrams the last run can take. */
    private int runRoom;

    SendBatch(boolean mayCoalesce) {
        this.mayCoalesce = mayCoalesce;
        for (int run = 0; run < MAX_RUNS; run++) {
            Structs.link(memory, run * Structs.HEADER_BYTES, detail(run));
            memory.putLong(detail(run) + Structs.CMSG_LENGTH, CMSG_HEADER_BYTES + Short.BYTES);
            memory.putInt(detail(run) + Structs.CMSG_LEVEL, Structs.SOL_UDP);
            memory.putInt(detail(run) + Structs.CMSG_TYPE, Structs.UDP_SEGMENT);
        }
    }

    void add(int from, long to, DirectBuffer buffer, int offset, int length) {
        if (length > Structs.MAX_DATAGRAM_BYTES) {
            throw new IllegalArgumentException("no datagram holds " + length + " bytes");
        }
        boolean joins = runRoom > 0
                && to == runTo
                && length > 0
                && length <= runStep
                && runBytes + length <= Structs.MAX_DATAGRAM_BYTES;
        if (from != descriptor || tail + length > END || (!joins && runs == MAX_RUNS)) {
            flush();
            descriptor = from;
            joins = false;
        }
        memory.putBytes(tail, buffer, offset, length);
        if (joins) {
            extendRun(length);
        } else {
            startRun(to, length);
        }
        tail += length;
    }

    void flush() {
        if (runs == 1 && runBytes == runStep) {
            sendAlone(0, memory.addressOffset() + DATA, runBytes);
        } else {
            int next = 0;
            while (next < runs) {
                long headers = memory.addressOffset() + (long) next * Structs.HEADER_BYTES;
                next += Math.max(0, SENDMMSG.call(descriptor, headers, runs - next));
                if (next < runs) {
                    salvage(next++);
                }
            }
        }
        runs = 0;
        runRoom = 0;
        tail = DATA;
    }

    /** How full that socket's send buffer is once this batch has been flushed; 0 if the kernel does not say. */
    int usedPercent(int socket) {
        flush();
        return readMemoryInfo(socket)
                ? (int) (100L * memory.getInt(WMEM_ALLOC) / Math.max(1, memory.getInt(SNDBUF)))
                : 0;
    }

    /** As {@link io.kestrel.transport.Socket#drops}. */
    int drops(int socket) {
        return readMemoryInfo(socket) ? memory.getInt(DROPS) : 0;
    }

    /** As {@link io.kestrel.transport.Socket#backlogBytes}. The kernel counts its own overhead for each packet too. */
    int backlogBytes(int socket) {
        return readMemoryInfo(socket) ? memory.getInt(RMEM_ALLOC) : 0;
    }

    private boolean readMemoryInfo(int socket) {
        long base = memory.addressOffset();
        memory.putInt(MEMINFO_LENGTH, MEMINFO_BYTES);
        return GETSOCKOPT.call(socket, UdpSocket.SOL_SOCKET, SO_MEMINFO, base + END, base + MEMINFO_LENGTH, 0) == 0;
    }

    /** Nothing may be added afterwards. */
    void discard() {
        Pages.discard(memory);
    }

    private void startRun(long to, int length) {
        int run = runs++;
        Structs.putAddress(memory, detail(run), to);
        memory.putLong(detail(run) + Structs.IOV_BASE, memory.addressOffset() + tail);
        memory.putLong(detail(run) + Structs.IOV_LENGTH, length);
        memory.putShort(detail(run) + Structs.CMSG_VALUE, (short) length);
        memory.putLong(run * Structs.HEADER_BYTES + Structs.CONTROL_LENGTH, 0);
        runTo = to;
        runStep = length;
        runBytes = length;
        runRoom = mayCoalesce ? MAX_RUN_DATAGRAMS - 1 : 0;
    }

    private void extendRun(int length) {
        int run = runs - 1;
        runBytes += length;
        runRoom = length < runStep ? 0 : runRoom - 1;
        memory.putLong(detail(run) + Structs.IOV_LENGTH, runBytes);
        memory.putLong(run * Structs.HEADER_BYTES + Structs.CONTROL_LENGTH, Structs.CMSG_SPACE_BYTES);
    }

    /**
     * The kernel stopped at this run. Its route may be one that cannot segment, so its datagrams are tried singly; if
     * that fails too, they are lost as on any network. Neither case needs the errno.
     */
    private void salvage(int run) {
        long base = memory.getLong(detail(run) + Structs.IOV_BASE);
        int bytes = (int) memory.getLong(detail(run) + Structs.IOV_LENGTH);
        int step = Short.toUnsignedInt(memory.getShort(detail(run) + Structs.CMSG_VALUE));
        int done = 0;
        while (step < bytes && done < bytes && sendAlone(run, base + done, Math.min(step, bytes - done))) {
            done += step;
        }
    }

    private boolean sendAlone(int run, long data, int length) {
        return SENDTO.call(descriptor, data, length, 0, memory.addressOffset() + detail(run), Structs.SOCKADDR_BYTES)
                >= 0;
    }

    private static int detail(int run) {
        return DETAILS + run * Structs.DETAIL_BYTES;
    }
}
