package io.kestrel.server.audit;

import io.kestrel.archive.Imprint;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Index;
import org.agrona.concurrent.UnsafeBuffer;

/** The cold tier, read straight from its store. */
final class ColdCopy implements Copy {
    private final ColdReader reader;
    private final long start;
    private final long end;

    /**
     * @param onDisks where the nodes' own segments start
     * @param end how far the nodes believe that it reaches
     */
    ColdCopy(ColdReader reader, long onDisks, long end) {
        this.reader = reader;
        this.start = Math.min(onDisks, reader.first());
        this.end = end;
    }

    @Override
    public String name() {
        return "the cold tier";
    }

    @Override
    public long start() {
        return start;
    }

    @Override
    public long end() {
        return end;
    }

    @Override
    public Imprint imprint(long segment) {
        Index index = segment >= start && segment < end ? reader.index(segment) : null;
        return index == null ? null : index.imprint();
    }

    @Override
    public int read(long stride, UnsafeBuffer into) {
        return reader.read(stride, into) ? into.capacity() : 0;
    }

    @Override
    public boolean hasLetGo(long segment) {
        long first = reader.first();
        return first > segment && first > start && first != Long.MAX_VALUE;
    }
}
