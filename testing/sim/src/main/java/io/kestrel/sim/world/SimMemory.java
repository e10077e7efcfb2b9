package io.kestrel.sim.world;

import io.kestrel.log.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;

/** One process's view of its host's memory, on the heap. */
final class SimMemory implements Memory {
    /** The shared regions that this process has made and still maps. */
    final List<UnsafeBuffer> created = new ArrayList<>();

    long allocatedBytes;

    private final long bootId;
    private final Map<String, byte[]> regions;
    private final String folder;

    SimMemory(Machine machine) {
        this(machine.bootId(), machine.regions, "");
    }

    private SimMemory(long bootId, Map<String, byte[]> regions, String folder) {
        this.bootId = bootId;
        this.regions = regions;
        this.folder = folder;
    }

    @Override
    public Memory under(String other) {
        return new SimMemory(bootId, regions, other);
    }

    @Override
    public UnsafeBuffer allocate(int bytes) {
        allocatedBytes += bytes;
        return new UnsafeBuffer(new byte[bytes]);
    }

    @Override
    public Region create(String name, int bytes) {
        regions.put(folder + name, new byte[bytes]);
        Region region = open(name, true);
        created.add(region.buffer());
        return region;
    }

    @Override
    public Region open(String name, boolean writable) {
        byte[] bytes = regions.get(folder + name);
        return bytes == null ? null : new Mapping(new UnsafeBuffer(bytes));
    }

    @Override
    public long bootId() {
        return bootId;
    }

    @Override
    public void remove(String name) {
        regions.remove(folder + name);
    }

    @Override
    public Inbox openInbox(String inbox, int bytes) {
        regions.put(folder + inbox, new byte[0]);
        return new Inbox() {
            @Override
            public Region take(String name) {
                byte[] offered = regions.remove(folder + inbox + "/" + name);
                return offered == null || offered.length != bytes ? null : new Mapping(new UnsafeBuffer(offered));
            }

            @Override
            public Region takeNext() {
                String prefix = folder + inbox + "/";
                return regions.keySet().stream()
                        .filter(name -> name.startsWith(prefix))
                        .findFirst()
                        .map(name -> take(name.substring(prefix.length())))
                        .orElse(null);
            }

            @Override
            public void close() {
                remove(inbox);
            }
        };
    }

    @Override
    public boolean hasInbox(String name) {
        return regions.containsKey(folder + name);
    }

    @Override
    public Offer offer(String inbox, String name, int bytes) {
        return regions.containsKey(folder + inbox) ? (Offer) create(inbox + "/" + name, bytes) : null;
    }

    private final class Mapping implements Offer {
        private final UnsafeBuffer buffer;

        Mapping(UnsafeBuffer buffer) {
            this.buffer = buffer;
        }

        @Override
        public UnsafeBuffer buffer() {
            return buffer;
        }

        @Override
        public boolean hasArrived() {
            return true;
        }

        @Override
        public void close() {
            created.removeIf(other -> other == buffer);
            buffer.wrap(new byte[0]);
        }
    }
}
