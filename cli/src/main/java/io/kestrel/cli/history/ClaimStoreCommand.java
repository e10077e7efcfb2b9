package io.kestrel.cli.history;

import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.ColdStores;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Output;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.status.NodeState;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.ownership.StoreClaims.Heir;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "claim-store",
        description = "Hand the cold store that the cluster file names to this cluster.",
        footer = {
            "",
            "Nodes use no store but their own. Run this once, as the nodes' user, after an",
            "accepted loss, a move, or a change to `nodes` or to the list of stores. After a",
            "loss, run it while the cluster has a leader, which says what the history is.",
            "Whoever used the store before is shut out, so a drill must claim only a copy.",
            "",
            "Example:",
            "  kestrel claim-store --cluster venue/cluster.toml"
        })
public final class ClaimStoreCommand implements Runnable {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    @Mixin
    ClusterOption options;

    /**
     * Lets uploads go on to a new, empty store. Off, because a bare mount point looks the same. Turn it on when the old
     * store is gone for good. See journal/store-ownership.md.
     */
    @Option(
            names = "--empty",
            description =
                    "Claim it though it has nothing of this cluster's. What only the old store has is then missing.")
    boolean mayBeEmpty;

    /**
     * Hands a store over when no leader can say which history is real. Off, because any later history then counts as a drill. Turn it
     * on when a node's log asks for it, or before you restore a backup. See journal/store-ownership.md.
     */
    @Option(
            names = "--history",
            paramLabel = "ID",
            description =
                    "The real history, as `status --json` or a node's log names it; the first is 0. Any later one that has"
                            + " used the store then counts as a drill.")
    Long history;

    @Mixin
    Output output;

    @Override
    public void run() {
        Cluster cluster = options.cluster();
        try (Store store = ColdStores.open(cluster, -1)) {
            if (store == null) {
                throw new KestrelException("The cluster file names no cold_store; set one first.");
            }
            Optional<Operator.Answers> answers = history != null ? Optional.empty() : survey(cluster);
            Heir heir = history != null
                    ? new Heir(history, true)
                    : answers.flatMap(Operator.Answers::leader)
                            .map(leader -> new Heir(leader.history(), false))
                            .orElse(Heir.NONE);
            long owner = new StoreClaims(cluster, store, Hosts.of(cluster)).claim(mayBeEmpty, heir);
            answers.ifPresent(some -> requireHandedOver(owner, some));
            output.print(
                    "The cold store " + store.location() + " belongs to " + String.join(", ", cluster.members())
                            + (owner < 0 ? "." : ", in history " + owner + "."),
                    Output.object().put("store", store.location()).put("history", owner < 0 ? null : (Long) owner));
        }
    }

    /** Only a leader shows that a history is real, so without one the store may have stayed with an earlier history than the nodes'. */
    private static void requireHandedOver(long owner, Operator.Answers answers) {
        long latest = answers.nodes().stream()
                .flatMap(Optional::stream)
                .mapToLong(NodeState::history)
                .max()
                .orElse(0);
        if (answers.leader().isEmpty() && owner != StoreIdentity.CLAIMANT && latest > Math.max(owner, 0)) {
            throw new KestrelException("These nodes may use the cold store, but it was not handed to their history, "
                    + latest + ", which has no confirmed leader; run this again once `kestrel status` shows one.");
        }
    }

    /** The nodes may be down, or this machine may have no key. The store then keeps its owner. */
    private Optional<Operator.Answers> survey(Cluster cluster) {
        return Stream.of(KeyFile.OPERATOR, KeyFile.NODE)
                .filter(name -> Files.isReadable(options.file().resolveSibling(name)))
                .findFirst()
                .map(name -> new Operator(cluster, options.key(null, name)).surveyAll(PATIENCE));
    }
}
