package io.kestrel.cli;

import io.kestrel.archive.cold.Store;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.server.Node;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "claim-store",
        description = "Make the cold store that the cluster file names belong to the members that it lists.",
        footer = {
            "",
            "Nodes use no store but their own. Run this once, as the nodes' user, when the",
            "list of members has changed or the store is a new one. Whoever used the store",
            "before is shut out, so give a drill a copy of the store, and claim that.",
            "",
            "Example:",
            "  kestrel claim-store --cluster venue/cluster.toml"
        })
final class ClaimStoreCommand implements Runnable {
    @Mixin
    ClusterOption options;

    @Option(
            names = "--empty",
            description =
                    "Claim it though it has nothing of this cluster's. What only the old store has is then missing.")
    boolean mayBeEmpty;

    @Option(
            names = "--after",
            paramLabel = "CLAIM",
            description =
                    "Outrank the claim that the nodes' logs name. Claims are ordered by the clocks of the machines"
                            + " that made them, so this is needed only if one of those was wrong.")
    long afterNs;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (afterNs < 0 || afterNs > Long.MAX_VALUE - Integer.MAX_VALUE) {
            throw new UsageException("Give --after the number that a node's log names.");
        }
        Cluster cluster = options.cluster();
        try (Store store = ColdStores.open(cluster, -1)) {
            if (store == null) {
                throw new KestrelException("The cluster file names no cold_store; set one first.");
            }
            Node.claimStore(cluster, store, Hosts.of(cluster), mayBeEmpty, afterNs);
        }
        String store = cluster.settings().cold().store();
        output.print(
                "The cold store " + store + " belongs to " + String.join(", ", cluster.members()) + ".",
                Output.object().put("store", store));
    }
}
