package io.kestrel.server.replication;

import io.kestrel.log.Ring;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReplicateDecoder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A trial, for the usual MTU only: while a follower is overloaded, a second thread receives its datagrams and checks their tags. It ignores
 * impaired sockets and changes of history.
 */
final class ReceiveAhead implements Socket.Listener {
    static final boolean IS_ON = Boolean.getBoolean("kestrel.receiveAhead");
    private static final int RING_BYTES = 8 << 20;
    private static final int SLOT_BYTES = 1536;
    private static final int HEADER_BYTES = 16;
    private static final int BYTES_PER_POLL = 256 << 10;
    private static final long SAMPLE_NS = 50_000_000;
    private static final int MIN_DATAGRAMS_PER_SAMPLE = 15_000;

    private final PeerChannel peers;
    private final Pipe writer;
    private final Pipe reader;
    private final Thread thread = Thread.ofPlatform().name("receive-ahead").daemon().unstarted(this::run);
    private Wire wire;
    private volatile boolean isActive;
    private int prefetched;

    ReceiveAhead(NodeContext node, PeerChannel peers) {
        this.peers = peers;
        UnsafeBuffer region = node.host().memory().allocate(MemoryPipe.regionBytes(RING_BYTES, 64));
        writer = MemoryPipe.asking(region, RING_BYTES);
        reader = MemoryPipe.answering(region, RING_BYTES);
        thread.start();
    }

    void start() {
        isActive = true;
        LockSupport.unpark(thread);
    }

    boolean hasSocket() {
        return isActive || reader.readable() > 0;
    }

    int receive(PeerDispatcher dispatcher) {
        Ring in = reader.in();
        long end = reader.consumed() + Math.min(BYTES_PER_POLL, reader.readable());
        int sum = in.prefetch(reader.consumed(), (int) (end - reader.consumed()));
        int datagrams = 0;
        for (; reader.consumed() < end; datagrams++) {
            long at = reader.consumed();
            dispatcher.isTagChecked = in.getInt(at + 12) != 0;
            dispatcher.onDatagram(in.getLong(at), in.buffer(), in.offset(at) + HEADER_BYTES, in.getInt(at + 8));
            reader.consume(slotBytes(in, at));
        }
        dispatcher.isTagChecked = false;
        if (sum == Integer.MIN_VALUE) {
            prefetched++;
        }
        reader.flush(prefetched);
        return datagrams;
    }

    @Override
    public void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        if (length > SLOT_BYTES - HEADER_BYTES) {
            return;
        }
        boolean isChecked = wire.open(buffer, offset, length) == ReplicateDecoder.TEMPLATE_ID && wire.bears(peers.secondMac);
        Ring out = writer.out();
        long at = writer.written();
        out.putLong(at, from);
        out.putInt(at + 8, length);
        out.putInt(at + 12, isChecked ? 1 : 0);
        out.put(at + HEADER_BYTES, buffer, offset, length);
        writer.write(slotBytes(out, at));
        if (out.offset(at) % (32 * SLOT_BYTES) == 0) {
            writer.flush(0);
        }
    }

    private static int slotBytes(Ring ring, long at) {
        int left = ring.capacity() - ring.offset(at);
        return left < 2 * SLOT_BYTES ? left : SLOT_BYTES;
    }

    private void run() {
        wire = new Wire(Wire.USUAL_DATAGRAM_BYTES);
        ToIntFunction<Socket.Listener> socket = peers.socket.secondReader();
        while (true) {
            while (!isActive) {
                LockSupport.park();
            }
            int datagrams = 0;
            for (long endNs = System.nanoTime() + SAMPLE_NS; System.nanoTime() < endNs; ) {
                datagrams += writer.writable() > RING_BYTES / 2 ? socket.applyAsInt(this) : 0;
                if (!writer.flush(0)) {
                    Thread.yield();
                }
            }
            if (datagrams < MIN_DATAGRAMS_PER_SAMPLE) {
                isActive = false;
            }
        }
    }
}
