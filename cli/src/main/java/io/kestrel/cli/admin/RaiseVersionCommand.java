package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Output;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "raise-version",
        description = "End a rolling upgrade, after which no node can go back. Needs an admin key.",
        footer = {
            "",
            "Without --yes it only lists the nodes, relays and clients that still run the",
            "earlier release. See docs/runbook.md#upgrade.",
            "",
            "Example:",
            "  kestrel raise-version --yes"
        })
public final class RaiseVersionCommand implements Runnable {
    @Mixin
    ClientOptions client;

    /**
     * Lets the nodes use what the new release adds. Off, because no node can go back afterwards. Turn it on once every node has run
     * the new release for long enough. See journal/rolling-upgrades.md.
     */
    @Option(names = "--yes", description = "Raise the version.")
    boolean isConfirmed;

    /**
     * Ends an upgrade without waiting for every client. Off, because older clients and relays stop at the raise. Turn it on when those that are
     * listed may stop. See journal/rolling-upgrades.md.
     */
    @Option(names = "--shut-out", description = "Go on although older clients or relays are connected.")
    boolean mayShutOut;

    @Option(names = "--timeout", paramLabel = "TIME", defaultValue = "5s", description = "Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Mixin
    Output output;

    @Override
    public void run() {
        Operator operator = client.operator();
        AdminClient answers = operator.takeStock(timeout);
        int present = answers.ruling()
                .orElseThrow(() -> new KestrelException("The leader has changed; run this again."))
                .clusterVersion();
        int target = answers.reports().values().stream()
                .mapToInt(AdminClient.Report::nodeVersion)
                .max()
                .orElseThrow();
        Stragglers old =
                Stragglers.of(answers, node -> node.nodeVersion() < target, it -> it.version() < target, client.file());
        String list = old.text("run an earlier release", "run an earlier release");
        int version = isConfirmed && present < target ? raise(operator, old, target) : present;
        String next = version < target ? " `kestrel raise-version --yes` raises it to " + target + "." : "";
        output.print(
                "The cluster's version is " + version + "." + next + list,
                old.addTo(Output.object().put("version", version).put("newest_version", target)));
    }

    private int raise(Operator operator, Stragglers old, int target) {
        if (!old.behind().isEmpty()) {
            throw new KestrelException(
                    "The nodes " + old.behind() + " could not follow version " + target + "; upgrade them first.");
        }
        if (!old.silent().isEmpty()) {
            throw new KestrelException("The nodes " + old.silent()
                    + " do not answer, and may run an earlier release; start them, or remove them from the cluster.");
        }
        if (!old.clients().isEmpty() && !mayShutOut) {
            throw new KestrelException(
                    "Clients or relays of an earlier release are connected, which `kestrel raise-version` lists; upgrade them, or add --shut-out.");
        }
        if (!operator.administer(AdminChange.raiseVersion(target), AdminClient::isDone, timeout)
                .isDone()) {
            throw new KestrelException(
                    "The raise was not confirmed in time, though it may yet take effect; take no node back, start any that is down, and run this again.");
        }
        return target;
    }
}
