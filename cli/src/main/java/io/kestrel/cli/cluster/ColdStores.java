package io.kestrel.cli.cluster;

import io.kestrel.archive.cold.Codec;
import io.kestrel.archive.cold.MirroredStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.os.FolderStore;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.s3.AgentStore;
import io.kestrel.s3.S3Store;
import java.nio.file.Path;
import java.util.HexFormat;

/** Opens the stores that the cluster file names. Each cluster keeps to a folder or prefix named by its id. */
public final class ColdStores {
    private ColdStores() {}

    /**
     * Null if there is no cold tier. Nothing is touched yet, so a store that is down keeps no node from starting.
     *
     * @param node -1 for a tool that only reads
     */
    public static Store open(Cluster cluster, int node) {
        Settings.Cold cold = cluster.settings().cold();

        return MirroredStore.of(
                cold.stores().stream().map(store -> open(cluster, store, node)).toList());
    }

    /** For a tool: a folder that has a cold store's layout, such as a backup. */
    public static Store openFolder(Cluster cluster, Path folder) {
        return open(cluster, new Settings.ColdStore(folder.toString(), "", ""), -1);
    }

    public static Store open(Cluster cluster, Settings.ColdStore store, int node) {
        // Otherwise every node would start, and then stop at its first upload.
        compression().require();
        String prefix = HexFormat.of().toHexDigits(cluster.id());
        if (!store.location().startsWith("s3://")) {
            return new FolderStore(Path.of(store.location()), prefix, node);
        }
        String location = store.location() + "/" + prefix;
        return node < 0
                ? new S3Store(location, store.endpoint(), store.profile())
                : new AgentStore(location, store.endpoint(), store.profile());
    }

    /** Only a cold tier needs it. */
    public static Diagnosis compression() {
        String check = "compression";
        String temporary = System.getProperty("java.io.tmpdir");
        return Codec.load()
                .map(
                        why -> Diagnosis.fail(
                                check,
                                "the cold tier needs zstd, which cannot be loaded from " + temporary + " (" + why + ")",
                                "set KESTREL_JAVA_OPTS=-Djava.io.tmpdir=D, for a folder that has room and is not mounted noexec"))
                .orElseGet(() -> Diagnosis.ok(check, "zstd loads from " + temporary));
    }
}
