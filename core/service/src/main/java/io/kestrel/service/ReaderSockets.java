package io.kestrel.service;

import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.os.ForwardingNetwork;
import io.kestrel.transport.os.ForwardingSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * The sockets of a subscriber that its copy may stop polling. An unread datagram would keep the copy's thread from sleeping, so a long pause
 * discards them. The subscriber later asks for them again, as after any loss on the network.
 */
final class ReaderSockets {
    /** Short pauses are usual under load, and a repair would prolong each. */
    private static final long KEEP_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long NOT_PAUSED = Long.MAX_VALUE;

    /** The subscriber must open its sockets here. */
    final Network network;

    private final NanoClock clock;
    private final List<Socket> sockets = new ArrayList<>();
    private long pausedNs = NOT_PAUSED;

    ReaderSockets(Network shared, NanoClock clock) {
        this.network = ForwardingNetwork.wrapping(shared, this::track);
        this.clock = clock;
    }

    /** Called once in each of the copy's cycles. */
    void onCycle(boolean pollsSubscriber) {
        if (pollsSubscriber) {
            pausedNs = NOT_PAUSED;
            return;
        }
        long nowNs = clock.nanoTime();
        pausedNs = Math.min(pausedNs, nowNs);
        if (nowNs - pausedNs >= KEEP_NS) {
            sockets.forEach(socket -> socket.receive((_, _, _, _) -> {}));
        }
    }

    private Socket track(Socket socket) {
        sockets.add(socket);
        return new ForwardingSocket(socket) {
            @Override
            public void close() {
                sockets.remove(socket);
                super.close();
            }
        };
    }
}
