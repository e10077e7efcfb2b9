package io.kestrel.server.relay;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.TermIndex;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A relay's {@link TermIndex}, under the name by which readers on this host find it. A relay that has no room for one runs without. */
final class SharedIndex implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SharedIndex.class);

    private final Memory memory;
    private final String name;
    private Memory.Region region;
    private TermIndex index;

    SharedIndex(Memory memory, String name, TermBuffers terms, Geometry geometry) {
        this.memory = memory;
        this.name = name;
        try {
            memory.remove(name);
            region = memory.publish(name, TermIndex.regionBytes(terms));
            index = new TermIndex(terms, region.buffer(), geometry);
        } catch (UncheckedIOException e) {
            LOG.warn("This relay keeps no index, so filtered subscribers here read every message: {}", e.getMessage());
        }
    }

    void update() {
        if (index != null) {
            index.update();
        }
    }

    @Override
    public void close() {
        if (region != null) {
            region.discardFrom(0);
            region.close();
            memory.remove(name);
        }
    }
}
