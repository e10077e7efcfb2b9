package io.kestrel.server.backup;

import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.ManifestHeader;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.Head;
import io.kestrel.server.audit.StoredStream;

/** The place that holds one cluster's backup: segments as in a cold store, the unfinished segment's pieces, and a {@link Manifest}. */
public record BackupStore(Store store, Cluster cluster, Memory memory) {
    /** Not a cold store's name for it, because a copy of a backup may become a cold store, and no node has signed these pieces. */
    private static final String TAIL_FOLDER = "unfinished/";

    /** The last backup that has finished. Throws if there is none. */
    public Manifest requireFinished() {
        Manifest manifest = Manifest.readFrom(store, cluster, memory);
        if (manifest == null) {
            throw new KestrelException("There is no backup of this cluster in " + store.location() + ", as it lacks "
                    + "%016x/%s; name the folder that `kestrel backup --to` was given, and that cluster's file."
                            .formatted(cluster.id(), ManifestHeader.NAME));
        }
        if (!manifest.isFinished()) {
            throw new KestrelException("The first backup to " + store.location()
                    + " never finished; run `kestrel backup` again, or use another backup.");
        }
        return manifest;
    }

    /**
     * Checks every byte from that position's segment on, and that the manifest's head stands for them.
     *
     * @param kept may be null
     */
    public Audit.Result verify(long from, Head kept, Audit.Progress progress) {
        Manifest manifest = requireFinished();
        StoredStream stream = stream(manifest);
        Audit.Result result = stream.verify(memory, from, kept, progress);
        stream.confirm(memory, manifest.head());
        return new Audit.Result(result.start(), result.end(), manifest.head(), result.copies(), result.ranges());
    }

    StoredStream stream(Manifest manifest) {
        Cut cut = manifest.cut();
        return new StoredStream(
                "the backup", geometry(), segments(cut), tail(cut), cut.history(), manifest.start(), cut.end());
    }

    ColdReader segments(Cut cut) {
        return HistoryStore.reader(store, geometry(), memory, cut.history());
    }

    StoredTail tail(Cut cut) {
        return new StoredTail(store, TAIL_FOLDER, geometry(), memory, null).list(cut.streamId(), cut.history());
    }

    private Geometry geometry() {
        return cluster.settings().geometry();
    }
}
