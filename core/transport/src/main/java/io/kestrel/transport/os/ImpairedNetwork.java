package io.kestrel.transport.os;

import io.kestrel.transport.Impairment;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.NanoClock;

/**
 * Loses, repeats, delays and reorders what its sockets send. Jitter keeps the order, as a queue on a real path does; a
 * reordered datagram is held a millisecond longer, so that others pass it. There is no thread: what is due leaves during
 * the owner's next call.
 */
public final class ImpairedNetwork extends ForwardingNetwork {
    static final long REORDER_HOLD_NS = 1_000_000;

    private static final int MIN_LINE_BYTES = 8 << 20;
    private static final int MAX_LINE_BYTES = 512 << 20;

    private final Impairment impairment;
    private final NanoClock clock;
    private final RandomGenerator random;
    private final DelayLine delayed;
    private final DelayLine reordered;
    private final DelayLine.Exit exit = this::leave;
    private final Int2ObjectHashMap<Socket> sockets = new Int2ObjectHashMap<>();
    private int nextSocketId;
    private Socket unflushed;

    public ImpairedNetwork(Network network, Impairment impairment, NanoClock clock, long seed) {
        super(network, network::open);
        this.impairment = impairment;
        this.clock = clock;
        random = new SplittableRandom(seed);
        // A byte for each nanosecond of delay is room for 1 GB/s.
        int lineBytes = Math.clamp(impairment.delayNs() + impairment.jitterNs(), MIN_LINE_BYTES, MAX_LINE_BYTES);
        delayed = new DelayLine(lineBytes);
        reordered = new DelayLine(lineBytes);
    }

    @Override
    public Socket open(long address) {
        Socket socket = super.open(address);
        sockets.put(nextSocketId, socket);
        return new ImpairedSocket(nextSocketId++, socket);
    }

    @Override
    public void select() {
        sendWhatIsDue();
        super.select();
    }

    @Override
    public void await(long timeoutNs) {
        sendWhatIsDue();
        long nowNs = clock.nanoTime();
        super.await(Math.min(timeoutNs, Math.min(delayed.waitNs(nowNs), reordered.waitNs(nowNs))));
        sendWhatIsDue();
    }

    private void sendWhatIsDue() {
        if (!delayed.isEmpty() || !reordered.isEmpty()) {
            release(clock.nanoTime());
        }
        flushReleased();
    }

    private void release(long nowNs) {
        delayed.release(nowNs, exit);
        reordered.release(nowNs, exit);
    }

    private void leave(int socketId, long to, DirectBuffer buffer, int offset, int length) {
        Socket socket = sockets.get(socketId);
        if (socket != null) {
            if (socket != unflushed) {
                flushReleased();
                unflushed = socket;
            }
            socket.send(to, buffer, offset, length);
        }
    }

    private void flushReleased() {
        if (unflushed != null) {
            unflushed.flush();
            unflushed = null;
        }
    }

    private boolean happens(double share) {
        return share > 0 && random.nextDouble() < share;
    }

    private final class ImpairedSocket extends ForwardingSocket {
        private final int id;

        ImpairedSocket(int id, Socket socket) {
            super(socket);
            this.id = id;
        }

        @Override
        public int receive(Listener listener) {
            sendWhatIsDue();
            return super.receive(listener);
        }

        @Override
        public void send(long to, DirectBuffer buffer, int offset, int length) {
            int copies = happens(impairment.loss()) ? 0 : happens(impairment.duplication()) ? 2 : 1;
            for (int copy = 0; copy < copies; copy++) {
                long jitterNs = impairment.jitterNs() > 0 ? random.nextLong(impairment.jitterNs() + 1) : 0;
                long delayNs = impairment.delayNs() + jitterNs;
                if (happens(impairment.reordering())) {
                    hold(reordered, delayNs + REORDER_HOLD_NS, to, buffer, offset, length);
                } else if (delayNs > 0 || !delayed.isEmpty()) {
                    hold(delayed, delayNs, to, buffer, offset, length);
                } else {
                    super.send(to, buffer, offset, length);
                }
            }
        }

        @Override
        public void flush() {
            sendWhatIsDue();
            super.flush();
        }

        @Override
        public void close() {
            sendWhatIsDue();
            sockets.remove(id);
            super.close();
        }

        private void hold(DelayLine line, long delayNs, long to, DirectBuffer buffer, int offset, int length) {
            long nowNs = clock.nanoTime();
            release(nowNs);
            line.add(nowNs + delayNs, id, to, buffer, offset, length);
        }
    }
}
