package io.kestrel.cli.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.Quantities;
import io.kestrel.log.From;
import io.kestrel.server.audit.ManualExpiry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "expire",
        description =
                "Show what lies before a position or a time, and with --yes delete it for good. Needs an admin key.",
        footer = {
            "",
            "Only whole segments go, from every node and from the cold tier. The newest five stay.",
            "",
            "Examples:",
            "  kestrel expire --before 2027-01-04T00:00:00Z",
            "  kestrel expire --before 671088640 --yes"
        })
public final class ExpireCommand implements Runnable {
    private static final Duration STRAGGLER_WAIT = Duration.ofSeconds(1);

    @Mixin
    ClientOptions client;

    @Option(
            names = "--before",
            required = true,
            paramLabel = "POSITION|ISO-TIME",
            description = "Everything from there on stays.")
    From before;

    /**
     * Frees the space. Off, because a deletion cannot be undone. Turn it on after reading what a run without it shows.
     * See journal/log-clock.md.
     */
    @Option(names = "--yes", description = "Delete. Without this, nothing changes.")
    boolean yes;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            defaultValue = "10s",
            description = "For each step. Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (before.kind() != From.Kind.POSITION && before.kind() != From.Kind.TIME) {
            throw new UsageException("--before takes a position, or a time such as 2027-01-04T00:00:00Z.");
        }
        try (ManualExpiry expiry = new ManualExpiry(
                Hosts.of(client.cluster()), client.learnMembers(client.key()), client.key(), timeout.toNanos())) {
            ManualExpiry.Plan plan = expiry.plan(before);
            OptionalLong retentionNs =
                    client.operator().surveyAll(STRAGGLER_WAIT).retentionNs();
            boolean deletes = yes && plan.bytes() > 0;
            List<Integer> pending = deletes ? expiry.carryOut(plan) : List.of();
            ObjectNode json = Output.object()
                    .put("start", plan.start())
                    .put("end", plan.end())
                    .put("bytes", plan.bytes())
                    .put("from", plan.from().map(Instant::toString).orElse(null))
                    .put("until", plan.until().map(Instant::toString).orElse(null))
                    .put("within_retention", isWithinRetention(plan, retentionNs))
                    .put("deleted", deletes);
            pending.forEach(json.putArray("pending_nodes")::add);
            output.print(describe(plan, retentionNs, pending), json);
        }
    }

    private String describe(ManualExpiry.Plan plan, OptionalLong retentionNs, List<Integer> pending) {
        if (plan.bytes() == 0) {
            return "There is nothing to expire. The stream starts at position " + plan.start()
                    + ", only whole segments go, and the newest five stay.";
        }
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT,
                "%s positions %d to %d: %.1f MB, with timestamps from %s to %s.",
                yes ? "Expired" : "This would delete",
                plan.start(),
                plan.end(),
                plan.bytes() / 1e6,
                describe(plan.from()),
                describe(plan.until())));
        if (!yes && isWithinRetention(plan, retentionNs)) {
            lines.add("WARNING: some of that may be younger than the retention"
                    + (retentionNs.isPresent()
                            ? " of " + Quantities.formatDuration(retentionNs.getAsLong()) + "."
                            : ", which too few nodes have told."));
        }
        if (!yes) {
            lines.add("Nothing has been deleted. To delete it for good, run this again with `--before " + plan.end()
                    + " --yes`.");
        }
        pending.forEach(
                node -> lines.add(
                        "Node " + node
                                + " has yet to delete its copy, and will when it can; its log warns of any files that it keeps aside."));
        if (yes && client.cluster().settings().cold().exists()) {
            lines.add("The cold tier's copy is being deleted in the background.");
        }
        return String.join("\n", lines);
    }

    private static boolean isWithinRetention(ManualExpiry.Plan plan, OptionalLong retentionNs) {
        Instant keptFrom = Instant.now().minusNanos(retentionNs.orElse(Long.MAX_VALUE));
        return plan.bytes() > 0 && plan.until().filter(keptFrom::isAfter).isEmpty();
    }

    private static String describe(Optional<Instant> time) {
        return time.map(Instant::toString).orElse("a time that no node can read");
    }
}
