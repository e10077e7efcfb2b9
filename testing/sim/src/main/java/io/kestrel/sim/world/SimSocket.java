package io.kestrel.sim.world;

import io.kestrel.transport.Socket;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A socket with a bounded receive buffer, which sends nothing until it is flushed. */
final class SimSocket implements Socket {
    private static final int BUFFER_DATAGRAMS = 256;
    private static final int BATCH_DATAGRAMS = 16;

    final boolean sharesPort;
    boolean ready;

    private final SimNetwork network;
    private final Fabric fabric;
    private final long address;
    private final Queue<Datagram> inbox = new ArrayDeque<>();
    private final Queue<Datagram> outbox = new ArrayDeque<>();
    private final UnsafeBuffer view = new UnsafeBuffer(new byte[0]);
    private boolean closed;
    private int drops;

    SimSocket(SimNetwork network, long address, boolean sharesPort) {
        this.sharesPort = sharesPort;
        this.network = network;
        this.fabric = network.program.machine.fabric;
        this.address = address;
    }

    @Override
    public int receive(Listener listener) {
        int count = 0;
        for (; count < BATCH_DATAGRAMS && hasInput() && (ready || !network.selects); count++) {
            Datagram datagram = inbox.remove();
            fabric.readTap.accept(datagram);
            view.wrap(datagram.onWire());
            listener.onDatagram(datagram.from(), view, 0, view.capacity());
        }
        return count;
    }

    @Override
    public void send(long to, DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        outbox.add(new Datagram(address, to, network.program.world.ciphers.plainTextOf(bytes, buffer), bytes));
    }

    @Override
    public void flush() {
        while (!closed && !outbox.isEmpty()) {
            fabric.send(outbox.remove());
        }
    }

    @Override
    public int backlogBytes() {
        return inbox.stream().mapToInt(datagram -> datagram.onWire().length).sum();
    }

    @Override
    public int drops() {
        return drops;
    }

    @Override
    public long address() {
        return address;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            inbox.clear();
            network.sockets.remove(this);
            fabric.unbind(this);
        }
    }

    boolean hasInput() {
        return !inbox.isEmpty();
    }

    void deliver(Datagram datagram) {
        if (inbox.size() < BUFFER_DATAGRAMS) {
            inbox.add(datagram);
            network.onArrival(this);
        } else {
            drops++;
        }
    }
}
