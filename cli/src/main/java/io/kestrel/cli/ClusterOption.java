package io.kestrel.cli;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.KeyFile;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.nio.file.Path;
import java.util.Objects;
import picocli.CommandLine.Option;

/** The mixin for {@code --cluster}. */
class ClusterOption {
    private static final String VARIABLE = "KESTREL_CLUSTER";

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "The cluster file. Default: $" + VARIABLE + ", then the one that `kestrel dev` writes.")
    Path given;

    private Cluster cluster;

    /** Where {@code dev} keeps its cluster unless told otherwise. */
    static Path devFolder() {
        return Path.of(Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home")))
                .resolve(".kestrel/dev");
    }

    /** The file that is used without {@code --cluster}. */
    static Path defaultFile() {
        String named = System.getenv(VARIABLE);
        return named == null || named.isEmpty() ? devFolder().resolve(ClusterFile.NAME) : Path.of(named);
    }

    final Path file() {
        return given == null ? defaultFile() : given;
    }

    final Cluster cluster() {
        if (cluster == null) {
            cluster = ClusterFile.read(file());
        }
        return cluster;
    }

    /** Checks a node id that came with that flag. */
    final int node(String flag, int id) {
        if (id < 0 || id >= cluster().size()) {
            throw new UsageException(
                    "There is no node " + id + "; give " + flag + " an id from 0 to " + (cluster.size() - 1) + ".");
        }
        return id;
    }

    /** Reads a key of this cluster: the one named, or else the one of that name beside the cluster file. */
    final Key key(Path named, String fallback) {
        long clusterId = cluster().id();
        Path keyFile = named == null ? file().resolveSibling(fallback) : named;
        Key key = KeyFile.read(keyFile);
        if (key.clusterId() != clusterId) {
            throw new KestrelException(
                    keyFile + " is another cluster's key; use one that was made for " + file() + ".");
        }
        return key;
    }

    /** As {@link #key(Path, String)}, for what only the nodes' key can do. */
    final Key nodeKey(Path named) {
        Key key = key(named, KeyFile.NODE);
        if (key.grant().role() != Grant.Role.NODE) {
            throw new KestrelException("This needs the nodes' key; pass " + KeyFile.NODE + " with --key.");
        }
        return key;
    }
}
