package io.kestrel.server.runtime;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.feed.ReaderPage;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;

/** A node's or relay's term buffers, under the name by which readers on this host find them. */
public final class SharedStream implements AutoCloseable {
    public final TermBuffers terms;

    /** A {@link ReaderPage} for each reader on this host. */
    public final Memory.Roster readers;

    private final Memory memory;
    private final String name;
    private final Memory.Region region;

    public SharedStream(Memory memory, Settings settings, long feedAddress) {
        this.memory = memory;
        this.name = Cluster.streamName(feedAddress);
        try (Memory.Region left = memory.open(name, true)) {
            if (left != null) {
                TermBuffers.giveUp(left);
            }
        }
        memory.remove(name);
        this.region = memory.publish(name, TermBuffers.regionBytes(settings.segmentBytes(), settings.terms()));
        try {
            this.readers = memory.openRoster(Cluster.readersName(feedAddress), ReaderPage.BYTES);
        } catch (RuntimeException e) {
            region.close();
            memory.remove(name);
            throw e;
        }
        this.terms = TermBuffers.create(region.buffer(), settings.segmentBytes());
    }

    /** How long after a majority has confirmed a leader, readers may take its commit position for the end of the stream. */
    public static long leaseNs(Settings settings) {
        return 4 * settings.electionTimeoutNs();
    }

    /** For a process that halts without {@link #close}, and has no successor to free the memory. */
    public void unlink() {
        memory.remove(name);
    }

    @Override
    public void close() {
        readers.close();
        TermBuffers.giveUp(region);
        region.close();
        memory.remove(name);
    }
}
