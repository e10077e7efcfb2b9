package io.kestrel.service;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Socket;
import io.kestrel.transport.os.ForwardingNetwork;
import io.kestrel.transport.os.ForwardingSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * One of a copy's two subscribers, which the copy may stop polling. An unread datagram would keep the copy's thread from sleeping, so a long pause
 * discards them. The subscriber later asks for them again, as after any loss on the network.
 */
final class CopyReader {
    /** Short pauses are usual under load, and a repair would prolong each. */
    private static final long KEEP_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long NOT_PAUSED = Long.MAX_VALUE;
    private static final long UNKNOWN = -1;

    final Subscriber subscriber;

    private final NanoClock clock;
    private final List<Socket> sockets = new ArrayList<>();
    private long pausedNs = NOT_PAUSED;
    private long firstHistoryStart = UNKNOWN;

    CopyReader(ServiceCopy.Access access, Network shared, SnapshotFolder.Place place, Filter filter) {
        this.clock = access.host().clock();
        this.subscriber = access.subscribe(ForwardingNetwork.wrapping(shared, this::track), place.from(), filter);
        subscriber.keepToStream(place.streamId());
    }

    int poll(Subscriber.Handler handler) {
        pausedNs = NOT_PAUSED;
        int work = subscriber.poll(handler);
        if (work == 0 && !subscriber.hasSource() && subscriber.rejection().orElse(null) == Rejection.REVOKED) {
            throw new KestrelException("A node turned this service away, as " + Rejection.REVOKED.advice() + ".");
        }
        return work;
    }

    /** In the place of a poll, so it returns no work. */
    int pause() {
        long nowNs = clock.nanoTime();
        pausedNs = Math.min(pausedNs, nowNs);
        if (nowNs - pausedNs >= KEEP_NS) {
            sockets.forEach(socket -> socket.receive((_, _, _, _) -> {}));
        }
        return 0;
    }

    /** Call it in each cycle. A subscriber that held nothing of a lost part goes on, and a twin that opens afterwards is never told. */
    boolean hasSeenLoss() {
        if (firstHistoryStart == UNKNOWN && subscriber.isLocated()) {
            firstHistoryStart = subscriber.historyStart();
        }
        return firstHistoryStart != UNKNOWN && subscriber.historyStart() != firstHistoryStart;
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
