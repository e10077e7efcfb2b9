package io.kestrel.client.status;

import io.kestrel.client.KestrelException;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/** Asks the members one question, outside any session, and repeats it on a timer in place of a retransmission. */
public abstract class ToolClient implements AutoCloseable {
    /** How long the owner may sleep between polls. */
    public static final long PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(20);

    final NanoClock clock;
    final Key key;
    final SharedKey sharedKey;
    final Socket socket;
    final Wire wire;
    /** An answer counts only if it bears this, so none from before this client was made can be replayed. */
    final long nonce;

    /** When the question is next repeated. */
    long dueNs = Long.MIN_VALUE;

    ToolClient(Host host, Network network, Key key, int datagramBytes) {
        this.clock = host.clock();
        this.key = key;
        this.sharedKey = new SharedKey(key.write());
        this.socket = network.open(0);
        this.wire = new Wire(host, datagramBytes);
        this.nonce = host.random().nextLong();
    }

    /** Takes the answers that have come, and returns how many datagrams that was. */
    public final int poll() {
        int work = socket.receive(this::onDatagram);
        long nowNs = clock.nanoTime();
        if (nowNs >= dueNs) {
            dueNs = nowNs + PATIENCE_NS;
            askAll(nowNs);
            socket.flush();
        }
        return work;
    }

    @Override
    public final void close() {
        socket.close();
    }

    static Key requireAdmin(Key key, String complaint) {
        if (!key.grant().mayAdminister()) {
            throw new KestrelException(complaint);
        }
        return key;
    }

    abstract void askAll(long nowNs);

    abstract void onDatagram(long from, DirectBuffer buffer, int offset, int length);
}
