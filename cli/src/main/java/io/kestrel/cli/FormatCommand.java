package io.kestrel.cli;

import io.kestrel.archive.cold.Store;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.Hosts;
import io.kestrel.server.Node;
import io.kestrel.transport.Host;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "format",
        description = "Make an empty folder a founding member's storage. The first election needs every node.",
        footer = {
            "",
            "Never format to replace a lost disk: run `kestrel node` on an empty folder.",
            "With a cold tier, it waits for the store, and refuses if that holds the stream.",
            "Otherwise it marks the store as this cluster's, so see that it is mounted.",
            "",
            "Example:",
            "  kestrel format --cluster venue/cluster.toml --id 0 --data /data/kestrel"
        })
final class FormatCommand implements Runnable {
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
        format(cluster.cluster(), cluster.node("--id", id), data);
        output.print(
                "Formatted " + data + " for node " + id + ".",
                Output.object().put("id", id).put("data", data.toString()));
    }

    static void format(Cluster cluster, int id, Path data) {
        Host host = Hosts.of(cluster);
        try (Store store = ColdStores.open(cluster, id)) {
            if (store != null) {
                Node.requireUnused(cluster, store, host.memory());
            }
            try (FolderDisk disk = new FolderDisk(data)) {
                Node.format(cluster, id, disk, store, host);
            }
        }
    }
}
