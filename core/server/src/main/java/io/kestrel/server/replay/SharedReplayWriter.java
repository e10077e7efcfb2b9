package io.kestrel.server.replay;

import io.kestrel.client.Cluster;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.SharedReplayBuffer;
import io.kestrel.transport.Host;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A feed's {@link SharedReplayBuffer}. They are made when a reader on this host first replays, as on most hosts none ever does. */
final class SharedReplayWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SharedReplayWriter.class);

    private final Memory memory;
    private final Geometry geometry;
    private final String name;

    private Memory.Region region;
    private SharedReplayBuffer replayBuffer;
    private boolean failed;
    private long lastStamp;

    SharedReplayWriter(Host host, Geometry geometry, long feedAddress) {
        this.memory = host.memory();
        this.geometry = geometry;
        this.name = Cluster.loansName(feedAddress);
        this.lastStamp = host.random().nextLong();
        try (Memory.Region left = memory.open(name, true)) {
            if (left != null) {
                SharedReplayBuffer.giveUp(left);
            }
        }
        memory.remove(name);
    }

    /** Returns false if the host has no room, which costs its readers only speed. */
    boolean open() {
        if (replayBuffer == null && !failed) {
            try {
                region = memory.publish(name, SharedReplayBuffer.regionBytes(geometry));
                replayBuffer = new SharedReplayBuffer(region.buffer(), geometry);
            } catch (UncheckedIOException e) {
                LOG.warn("Replays on this host will go over UDP: {}", e.getMessage());
                failed = true;
            }
        }
        return !failed;
    }

    long stamp(int slot) {
        return replayBuffer.stamp(slot);
    }

    UnsafeBuffer slot(int slot) {
        return replayBuffer.slot(slot);
    }

    /** Before the slot is refilled. */
    void restamp(int slot) {
        replayBuffer.restamp(slot, ++lastStamp);
    }

    @Override
    public void close() {
        if (region != null) {
            SharedReplayBuffer.giveUp(region);
            region.close();
            memory.remove(name);
        }
    }
}
