package io.kestrel.bench;

import io.kestrel.log.Memory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Lets subscribers in one process read through one mapping, where 2,000 would each need page tables of their own. Only
 * opens that come close together share, because a restarted node puts a new region under the old name.
 */
final class SharedMappings implements Memory {
    static final long FRESH_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Memory memory;
    private final NanoClock clock;
    private final Map<String, Mapping> latest = new HashMap<>();

    SharedMappings(Memory memory, NanoClock clock) {
        this.memory = memory;
        this.clock = clock;
    }

    @Override
    public UnsafeBuffer allocate(int bytes) {
        return memory.allocate(bytes);
    }

    @Override
    public UnsafeBuffer allocateForSession(int bytes) {
        return memory.allocateForSession(bytes);
    }

    @Override
    public Region create(String name, int bytes) {
        return memory.create(name, bytes);
    }

    @Override
    public synchronized Region open(String name, boolean writable) {
        if (writable) {
            return memory.open(name, true);
        }
        Mapping mapping = latest.get(name);
        if (mapping == null || mapping.users == 0 || clock.nanoTime() - mapping.openedNs > FRESH_NS) {
            Region region = memory.open(name, false);
            if (region == null) {
                return null;
            }
            mapping = new Mapping(region, clock.nanoTime());
            latest.put(name, mapping);
        }
        mapping.users++;
        return new Use(mapping);
    }

    @Override
    public Inbox openInbox(String name, int bytes) {
        return memory.openInbox(name, bytes);
    }

    @Override
    public Offer offer(String inbox, String name, int bytes) {
        return memory.offer(inbox, name, bytes);
    }

    @Override
    public void remove(String name) {
        memory.remove(name);
    }

    private static final class Mapping {
        final Region region;
        final long openedNs;
        int users;

        Mapping(Region region, long openedNs) {
            this.region = region;
            this.openedNs = openedNs;
        }
    }

    private final class Use implements Region {
        private final Mapping mapping;
        private boolean closed;

        Use(Mapping mapping) {
            this.mapping = mapping;
        }

        @Override
        public UnsafeBuffer buffer() {
            return mapping.region.buffer();
        }

        @Override
        public void close() {
            synchronized (SharedMappings.this) {
                if (!closed && --mapping.users == 0) {
                    mapping.region.close();
                }
                closed = true;
            }
        }
    }
}
