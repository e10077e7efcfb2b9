package io.kestrel.cli.history;

import io.kestrel.archive.cold.Store;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.ColdStores;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.client.os.Hosts;
import io.kestrel.server.ownership.StoreClaims;
import java.util.List;
import java.util.stream.IntStream;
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
public final class LeaveStoreCommand implements Runnable {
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
            Store store = location == null ? all : named(all, cluster);
            new StoreClaims(cluster, store, Hosts.of(cluster)).leave();
            output.print(
                    "The cold store " + store.location()
                            + " is marked as left. No loss can be accepted on it, or on a copy"
                            + " of it, until that is claimed with `kestrel claim-store`.",
                    Output.object().put("store", store.location()));
        }
    }

    /** A store may be named as in the cluster file, unless two services have it under that name, or as in the nodes' logs. */
    private Store named(Store all, Cluster cluster) {
        List<Settings.ColdStore> listed = cluster.settings().cold().stores();
        List<Store> named = IntStream.range(0, listed.size())
                .filter(i -> location.equals(listed.get(i).location())
                        || location.equals(all.copies().get(i).location()))
                .mapToObj(all.copies()::get)
                .toList();
        if (named.size() != 1) {
            throw new UsageException("Give --store one of " + all.location() + ".");
        }
        return named.getFirst();
    }
}
