package io.kestrel.server.replica;

import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.consensus.LogClock;
import io.kestrel.log.Counters;
import io.kestrel.log.Memory;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** The storage of node 0 of three, over an empty folder, with no threads and no network. */
public final class EmptyNode implements AutoCloseable {
    public static final int SEGMENT = 64 << 10;

    public final NodeContext context;
    public final NodeStorage storage;
    public final Replica replica;

    Runnable onPublished = () -> {};

    private final FolderDisk disk;

    public EmptyNode(Path folder) {
        Memory memory = new HostMemory(folder.resolve("memory"));
        Host host = new Host(() -> 0, () -> 0, null, memory, null);
        Cluster cluster = new Cluster(1, List.of(1L << 16, 2L << 16, 3L << 16), List.of(), settings());
        Counters counters = new Counters();
        this.context = new NodeContext(host, cluster, Key.found(1, new SplittableRandom(1)), 0, counters);
        this.disk = new FolderDisk(folder.resolve("data"));
        this.storage = new NodeStorage(context, disk, null, StartMode.NORMAL);
        DiskWriter writer = new DiskWriter(
                storage.segments,
                storage.terms.ring(),
                storage.segments.tailCopy(memory, () -> {}, () -> {}),
                0,
                memory,
                host.clock(),
                counters,
                DiskWriter.Listener.NONE,
                () -> {});
        this.replica = new Replica(
                new LogClock(() -> 0, LogClock.State.NONE, () -> {}),
                Settings.DEFAULT_BEHIND_AFTER_NS,
                storage,
                writer,
                counters,
                () -> {},
                () -> onPublished.run());
    }

    @Override
    public void close() {
        storage.close();
        disk.close();
    }

    public static Settings settings() {
        return Settings.defaults(8).toBuilder()
                .segmentBytes(SEGMENT)
                .lanes(1)
                .sessionWindowBytes(SEGMENT)
                .maxSessions(16)
                .retentionNs(Long.MAX_VALUE)
                .spareSegments(1)
                .replayBytesPerSecond(1 << 30)
                .scrubBytesPerSecond(1 << 20)
                .sharedMemory("")
                .build();
    }
}
