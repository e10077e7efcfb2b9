package io.kestrel.cli.admin;

import io.kestrel.archive.cold.Store;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.ColdStores;
import io.kestrel.cli.cluster.LastLossFile;
import io.kestrel.cli.cluster.RevokedKeysFile;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.OperatorFile;
import io.kestrel.server.Node;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.transport.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "format",
        description = "Make an empty folder a founding member's storage, to found a new stream.",
        footer = {
            "",
            "The first election needs every node. The new stream gets an ID of its own and",
            "starts at position 0, so positions from any earlier stream mean nothing in it.",
            "Never format to replace a lost disk: run `kestrel node` on an empty folder.",
            "Keys stay revoked if a founder has the file revoked-keys. Caps do not stay.",
            "",
            "With a cold tier, it waits for the store, and refuses one that belongs to an",
            "earlier stream. It leaves a probe there, by which the nodes find that they see",
            "the same store, so see that it is mounted.",
            "",
            "Example:",
            "  kestrel format --cluster venue/cluster.toml --id 0 --data /data/kestrel"
        })
public final class FormatCommand implements Runnable {
    @Mixin
    ClusterOption cluster;

    @Option(names = "--id", required = true, paramLabel = "N", description = "The node's id, counted from 0.")
    int id;

    @Option(names = "--data", required = true, paramLabel = "D", description = "The folder; made if it is missing.")
    Path data;

    @Mixin
    Output output;

    @Override
    public void run() {
        Cluster members = cluster.cluster();
        int node = cluster.node("--id", id);
        if (node >= cluster.cluster().size()) {
            throw new UsageException(
                    "Node " + node + " is no founder, so it needs no format; start it on an empty folder.");
        }
        // After the loss of every disk, only this can show that an empty store is not a new one.
        Path mark = cluster.file().resolveSibling(".formatted-%016x-%d".formatted(members.id(), node));
        boolean hasStore = members.settings().cold().exists();
        format(members, node, data, Files.exists(mark));
        if (hasStore) {
            leave(mark);
        }
        Path revoked = RevokedKeysFile.beside(cluster.file()).path();
        if (!Files.exists(revoked)) {
            Errors.say(
                    "There is no " + revoked
                            + ". If you have ever revoked a key, put that file beside some founder's cluster file before its first start, or the key works again.");
        }
        LastLossFile.beside(cluster.file()).delete();
        output.print(
                "Formatted " + data + " for node " + id + ", as a founder of a new stream that starts at position 0.",
                Output.object().put("id", id).put("data", data.toString()));
    }

    public static void format(Cluster cluster, int id, Path data, boolean isAgain) {
        Host host = Hosts.of(cluster);
        try (Store store = ColdStores.open(cluster, id)) {
            if (store != null) {
                new StoreClaims(cluster, store, host).requireUnused(isAgain);
            }
            try (FolderDisk disk = new FolderDisk(data)) {
                Node.format(cluster, id, disk, store, host);
            }
        }
    }

    private static void leave(Path mark) {
        try {
            OperatorFile.create(mark);
        } catch (IOException _) {
            // The cluster file's folder may be read-only, and the nodes still compare their views of the store.
        }
    }
}
