package io.kestrel.client.feed;

import io.kestrel.client.Cluster;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.log.SharedReplayBuffer;
import io.kestrel.transport.Host;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.Session;
import io.kestrel.transport.wire.LoanDecoder;
import java.util.concurrent.TimeUnit;

/** A reader's view of the {@link SharedReplayBuffer} of a node on its own host. */
public final class SharedReplayReader implements AutoCloseable {
    /** A reader that comes too late for its loans would otherwise never get anything. */
    private static final long PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

    private final Host host;
    private final Geometry geometry;

    private Session session;
    private boolean isLocal;
    private Memory.Region region;
    private SharedReplayBuffer replayBuffer;
    private long pausedUntilNs = Long.MIN_VALUE;

    public SharedReplayReader(Host host, Geometry geometry) {
        this.host = host;
        this.geometry = geometry;
    }

    /** Whether to ask that source, which is now the active one, for loans instead of bytes. */
    boolean borrowsFrom(FeedSource source, long nowNs) {
        if (source.session != session) {
            close();
            session = source.session;
            try (Memory.Region stream =
                    LocalStream.tryOpen(host.memory(), Cluster.streamName(host.current(source.address)))) {
                isLocal = stream != null;
            }
        }
        return isLocal && nowNs >= pausedUntilNs;
    }

    /** Puts what was lent into the flow. Returns false if it could not be had, and the flow may now hold rubbish. */
    boolean take(LoanDecoder loan, ReceiveWindow receiveWindow, Ring ring, long limit, long nowNs) {
        int slot = loan.slot();
        int offset = (int) (loan.position() - geometry.strideStart(loan.position()));
        if (slot >= 0
                && slot < SharedReplayBuffer.SLOTS
                && loan.length() <= geometry.strideBytes() - offset
                && isMapped()) {
            receiveWindow.accept(loan.position(), replayBuffer.slot(slot), offset, loan.length(), ring, limit, nowNs);
            if (replayBuffer.stamp(slot) == loan.stamp()) {
                return true;
            }
        }
        close();
        pausedUntilNs = nowNs + PAUSE_NS;
        return false;
    }

    @Override
    public void close() {
        if (region != null) {
            region.close();
        }
        region = null;
        replayBuffer = null;
    }

    private boolean isMapped() {
        if (replayBuffer == null && session != null) {
            region = LocalStream.tryOpen(host.memory(), Cluster.loansName(host.current(session.address())));
            boolean fits = region != null && region.buffer().capacity() == SharedReplayBuffer.regionBytes(geometry);
            replayBuffer = fits ? new SharedReplayBuffer(region.buffer(), geometry) : null;
        }
        return replayBuffer != null;
    }
}
