package io.kestrel.server.runtime;

import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;

/** Term buffers that this process writes, under a name by which readers on this host find them. */
public final class SharedTerms implements AutoCloseable {
    public final TermBuffers terms;

    private final Memory memory;
    private final String name;
    private final Memory.Region region;

    public SharedTerms(Memory memory, String name, int termBytes, int count) {
        this.memory = memory;
        this.name = name;
        removeLeftover(memory, name);
        this.region = memory.publish(name, TermBuffers.regionBytes(termBytes, count));
        this.terms = TermBuffers.create(region.buffer(), termBytes);
    }

    /** Frees what an earlier process left under that name, even if stalled readers still map it. */
    public static void removeLeftover(Memory memory, String name) {
        try (Memory.Region left = memory.open(name, true)) {
            if (left != null) {
                TermBuffers.giveUp(left);
            }
        }
        memory.remove(name);
    }

    void unlink() {
        memory.remove(name);
    }

    @Override
    public void close() {
        TermBuffers.giveUp(region);
        region.close();
        unlink();
    }
}
