package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.os.ForwardingNetwork;
import io.kestrel.transport.os.ForwardingSocket;
import io.kestrel.transport.wire.SupplyDecoder;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;

/** Loses the first copy of one stretch of the stream on every subscriber's socket, as a switch that overflows would. */
final class CommonLoss {
    /** A stretch, and what became of it. */
    static final class Hole {
        final AtomicInteger socketsHit = new AtomicInteger();
        final AtomicInteger socketsRepaired = new AtomicInteger();
        final AtomicLong slowestRepairNs = new AtomicLong();
        private final long start;
        private final long end;

        Hole(long start, long end) {
            this.start = start;
            this.end = end;
        }

        void writeTo(ObjectNode json) {
            json.put("subscribers_hit", socketsHit.get()).put("subscribers_repaired", socketsRepaired.get());
            json.put("slowest_repair_ms", Scorecard.rounded(slowestRepairNs.get() / 1e6, 2));
        }
    }

    private final int datagramBytes;
    private final AtomicLong furthestSeen = new AtomicLong();
    private volatile Hole hole = new Hole(0, 0);

    CommonLoss(int datagramBytes) {
        this.datagramBytes = datagramBytes;
    }

    Network afflict(Network network) {
        Wire wire = new Wire(datagramBytes);
        return ForwardingNetwork.wrapping(network, socket -> new LossySocket(socket, wire));
    }

    /** Picks a stretch that no subscriber has yet, given that the stream may move on by {@code leadBytes} meanwhile. */
    Hole open(long leadBytes, long bytes) {
        long start = furthestSeen.get() + leadBytes;
        Hole opened = new Hole(start, start + bytes);
        hole = opened;
        return opened;
    }

    private final class LossySocket extends ForwardingSocket implements Socket.Listener {
        private final Wire wire;
        private final SupplyDecoder supply = new SupplyDecoder();
        private Listener listener;
        private long seen;
        private Hole hitBy;
        private long hitNs;
        private boolean repaired;

        LossySocket(Socket socket, Wire wire) {
            super(socket);
            this.wire = wire;
        }

        @Override
        public int receive(Listener to) {
            listener = to;
            return super.receive(this);
        }

        @Override
        public void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
            boolean isSupply = wire.open(buffer, offset, length) == SupplyDecoder.TEMPLATE_ID && wire.read(supply);
            if (!isSupply || survives(supply.position(), supply.position() + wire.restBytes())) {
                listener.onDatagram(from, buffer, offset, length);
            }
        }

        private boolean survives(long start, long end) {
            Hole present = hole;
            boolean firstCopy = start >= seen;
            seen = Math.max(seen, end);
            if (end > furthestSeen.get()) {
                furthestSeen.accumulateAndGet(end, Math::max);
            }
            if (end <= present.start || start >= present.end) {
                return true;
            }
            if (firstCopy && hitBy != present) {
                hitBy = present;
                hitNs = System.nanoTime();
                repaired = false;
                present.socketsHit.incrementAndGet();
            } else if (!firstCopy && hitBy == present && !repaired && end >= present.end) {
                repaired = true;
                present.socketsRepaired.incrementAndGet();
                present.slowestRepairNs.accumulateAndGet(System.nanoTime() - hitNs, Math::max);
            }
            return !firstCopy;
        }
    }
}
