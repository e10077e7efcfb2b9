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

    private final SharedTerms shared;

    public SharedStream(Memory memory, Settings settings, long feedAddress) {
        this.shared =
                new SharedTerms(memory, Cluster.streamName(feedAddress), settings.segmentBytes(), settings.terms());
        this.terms = shared.terms;
        try {
            this.readers = memory.openRoster(Cluster.readersName(feedAddress), ReaderPage.BYTES);
        } catch (RuntimeException e) {
            shared.close();
            throw e;
        }
    }

    /** How long after a majority has confirmed a leader, readers may take its commit position for the end of the stream. */
    public static long leaseNs(Settings settings) {
        return 4 * settings.electionTimeoutNs();
    }

    /** For a process that halts without {@link #close}, and has no successor to free the memory. */
    public void unlink() {
        shared.unlink();
    }

    @Override
    public void close() {
        readers.close();
        shared.close();
    }
}
