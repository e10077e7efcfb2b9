package io.kestrel.cli.cluster;

import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.TestTools;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.os.HostNames;
import io.kestrel.client.os.KeyFile;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Option;

/** The mixin for {@code --cluster}. */
public class ClusterOption {
    private static final String VARIABLE = "KESTREL_CLUSTER";

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "The cluster file. Default: $" + VARIABLE + ", then the one that `kestrel dev` writes.")
    public Path given;

    private Cluster cluster;

    /** Where {@code dev} keeps its cluster unless told otherwise. */
    public static Path devFolder() {
        return Path.of(Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home")))
                .resolve(".kestrel/dev");
    }

    /** The file that is used without {@code --cluster}. */
    public static Path defaultFile() {
        String named = System.getenv(VARIABLE);
        return named == null || named.isEmpty() ? devFolder().resolve(ClusterFile.NAME) : Path.of(named);
    }

    public final Path file() {
        return given == null ? defaultFile() : given;
    }

    public final Cluster cluster() {
        if (cluster == null) {
            cluster = ClusterFile.read(file());
            TestTools.requireAllowed(cluster.settings());
        }
        return cluster;
    }

    /**
     * The feeds of the relays or nodes that a flag names. A name that does not resolve is only a warning, because the
     * nodes stand in until it does.
     */
    public final List<Long> feeds(List<Endpoint> named) {
        List<Long> addresses = HostNames.SYSTEM.addresses(named);
        for (int i = 0; i < named.size(); i++) {
            if (!Address.isResolved(addresses.get(i))) {
                Errors.say("'" + named.get(i).host() + "' does not resolve, and will be tried when it does.");
            }
        }
        return addresses.stream().map(this::feedAt).toList();
    }

    /** A node is named by its first port, and a relay by its feed's. */
    private long feedAt(long address) {
        long current = HostNames.SYSTEM.current(address);
        return cluster().ids().stream()
                .filter(id -> cluster.peerAddress(id) == address
                        || (Address.isResolved(current)
                                && HostNames.SYSTEM.current(cluster.peerAddress(id)) == current))
                .mapToLong(cluster::feedAddress)
                .findFirst()
                .orElse(address);
    }

    /** From now on {@link #cluster} has the members that the running nodes tell of, if any answer. */
    public final Cluster learnMembers(Key key) {
        cluster = new Operator(cluster(), key).learnMembers();
        return cluster;
    }

    /** Checks a node id that came with that flag. */
    public final int node(String flag, int id) {
        List<Integer> ids = cluster().ids();
        if (!ids.contains(id)) {
            throw new UsageException("There is no node " + id + "; give " + flag
                    + (ids.getLast() == ids.size() - 1 ? " an id from 0 to " + ids.getLast() : " one of " + ids) + ".");
        }
        return id;
    }

    /** Reads a key of this cluster: the one named, or else the one of that name beside the cluster file. */
    public final Key key(Path named, String fallback) {
        long clusterId = cluster().id();
        Path keyFile = named == null ? file().resolveSibling(fallback) : named;
        Key key = KeyFile.read(keyFile);
        if (key.clusterId() != clusterId) {
            throw new KestrelException(
                    keyFile + " is another cluster's key; use one that was made for " + file() + ".");
        }
        return key;
    }

    public final boolean hasNodeKey() {
        return Files.isReadable(file().resolveSibling(KeyFile.NODE));
    }

    /** As {@link #key(Path, String)}, for what only the nodes' key can do. */
    public final Key nodeKey(Path named) {
        Key key = key(named, KeyFile.NODE);
        if (key.grant().role() != Grant.Role.NODE) {
            throw new KestrelException("This needs the nodes' key; pass " + KeyFile.NODE + " with --key.");
        }
        return key;
    }
}
