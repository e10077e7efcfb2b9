package io.kestrel.cli;

import io.kestrel.archive.cold.Store;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.server.tiering.StoreClaims;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "leave-store",
        description = "Mark the cold store before a move, so that no restore takes it for the present one.",
        footer = {
            "",
            "Run this first, as the nodes' user. The nodes go on using the store. Then copy",
            "it, change cold_store, and run `kestrel claim-store`, which takes the mark off",
            "the copy. To call the move off, claim the old store.",
            "",
            "Example:",
            "  kestrel leave-store --cluster venue/cluster.toml"
        })
final class LeaveStoreCommand implements Runnable {
    @Mixin
    ClusterOption options;

    @Option(names = "--store", paramLabel = "STORE", description = "Only this one of the stores that cold_store lists.")
    String location;

    @Mixin
    Output output;

    @Override
    public void run() {
        Cluster cluster = options.cluster();
        try (Store all = ColdStores.open(cluster, -1)) {
            if (all == null) {
                throw new KestrelException(
                        "The cluster file names no cold_store; use the file that names the old one.");
            }
            Store store = location == null ? all : named(all);
            new StoreClaims(cluster, store, Hosts.of(cluster)).leave();
            output.print(
                    "The cold store " + store.location()
                            + " is marked as left. No loss can be accepted on it, or on a copy"
                            + " of it, until that is claimed with `kestrel claim-store`.",
                    Output.object().put("store", store.location()));
        }
    }

    private Store named(Store all) {
        return all.copies().stream()
                .filter(copy -> copy.location().equals(location))
                .findFirst()
                .orElseThrow(() -> new UsageException("Give --store one of " + all.location() + "."));
    }
}
