package io.kestrel.cli.cluster;

import io.kestrel.client.Cluster;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.History;
import io.kestrel.transport.Key;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The mixin for {@code --cluster} and {@code --key}, for verbs that talk to a running cluster. */
public final class ClientOptions extends ClusterOption {
    @Option(
            names = "--key",
            paramLabel = "FILE",
            description = "The key. Default: " + KeyFile.OPERATOR + " beside the cluster file.")
    public Path keyFile;

    public Key key() {
        return key(keyFile, KeyFile.OPERATOR);
    }

    /** As {@link #node}, but it asks the cluster about a node that the file does not have. */
    public int member(String flag, int id) {
        if (!cluster().ids().contains(id)) {
            Cluster _ = learnMembers(key());
        }
        return node(flag, id);
    }

    /** As a node with this cluster file would find it recorded. */
    public History lastLoss() {
        return LastLossFile.beside(file()).readLatestIfSound();
    }

    public Operator operator() {
        return new Operator(cluster(), key());
    }
}
