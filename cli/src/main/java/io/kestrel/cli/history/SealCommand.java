package io.kestrel.cli.history;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.process.Output;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.Hosts;
import io.kestrel.server.audit.Head;
import io.kestrel.server.backup.Sealing;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "seal",
        description =
                "Print one hash that covers every message so far, once the cold tier has them all. Needs an admin key.",
        footer = {
            "",
            "Run it at the end of a trading day, and keep the head where the cluster's",
            "operators cannot change it. `kestrel verify --head` confirms it later.",
            "Publishers go on meanwhile, and it can be run any number of times.",
            "",
            "Example:",
            "  kestrel seal --json"
        })
public final class SealCommand implements Runnable {
    @Mixin
    ClientOptions client;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            defaultValue = "60s",
            description = "For each step. Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Mixin
    Output output;

    @Override
    public void run() {
        Cluster cluster = client.learnMembers(client.key());
        Sealing.Result result = Sealing.seal(Hosts.of(cluster), cluster, client.key(), timeout.toNanos());
        Head head = result.head();
        output.print(
                "Every message before position " + head.position() + " is sealed"
                        + (result.isStored()
                                ? ", and is in the cold tier."
                                : "; there is no cold tier, so only the nodes have them.")
                        + "\nhead " + head,
                Output.object()
                        .put("position", head.position())
                        .put("head", head.hash().toString())
                        .put("in_cold_tier", result.isStored()));
    }
}
