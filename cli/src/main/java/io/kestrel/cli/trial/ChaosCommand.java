package io.kestrel.cli.trial;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.chaos.Chaos;
import io.kestrel.chaos.Fault;
import io.kestrel.chaos.check.Checker;
import io.kestrel.chaos.check.Verdict;
import io.kestrel.chaos.clients.GatewayRecord;
import io.kestrel.chaos.clients.Gateways;
import io.kestrel.chaos.clients.HashingService;
import io.kestrel.chaos.clients.Venue;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.Termination;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "chaos",
        description = "Run real processes under load and random faults, and check what their clients saw.",
        footer = {
            "",
            "Every " + Chaos.ROUND_SECONDS + " seconds it checks the record, and starts a new cluster with the",
            "next seed. A seed repeats the settings and the faults, but not their timing.",
            "With --cluster it causes no faults: it publishes to that cluster, records and",
            "checks, while you cause them. Bring every node back before the time is up.",
            "",
            "Examples:",
            "  kestrel chaos --seconds 600 --nodes 5",
            "  kestrel chaos --seconds 300 --cluster test/cluster.toml --dir record",
            "  kestrel chaos --check record"
        })
public final class ChaosCommand implements Callable<Integer> {
    @Option(names = "--seconds", paramLabel = "N", defaultValue = "60", description = "Default: ${DEFAULT-VALUE}.")
    int seconds;

    @Option(names = "--seed", paramLabel = "S", description = "Default: a random one.")
    long seed = new SecureRandom().nextInt(Integer.MAX_VALUE);

    @Option(names = "--nodes", paramLabel = "3|5", defaultValue = "3", description = "Default: ${DEFAULT-VALUE}.")
    int nodes;

    @Option(
            names = "--rate",
            paramLabel = "N",
            defaultValue = "4000",
            description = "Messages a second. Default: ${DEFAULT-VALUE}.")
    int rate;

    @Option(
            names = "--faults",
            paramLabel = "NAME",
            split = ",",
            description = "Only these. Default: ${COMPLETION-CANDIDATES}.")
    List<Fault> faults = List.of();

    /**
     * Puts the relays' multicast under the faults too. Off, because joining a group is announced to the host's network. Turn it on
     * in a network namespace of its own, after a change to feeds or relays. See journal/fan-out-at-scale.md.
     */
    @Option(
            names = "--multicast",
            description = "Feed three relays by multicast. It needs a network namespace that has only loopback.")
    boolean multicast;

    @Option(names = "--dir", paramLabel = "D", description = "Keep the record here. Default: only if a promise breaks.")
    Path dir;

    @Option(names = "--check", paramLabel = "D", description = "Run nothing; check the record in this folder.")
    Path check;

    /**
     * Makes this process a publisher that a chaos run can kill. Off, because it then runs no cluster and checks
     * nothing. Only the run itself turns it on, for a child. See journal/switches.md.
     */
    @Option(names = "--doomed", hidden = true)
    boolean doomed;

    /** As {@link #doomed}, for a copy of the run's service, with its folder of snapshots; {@link #dir} is then its gateway's record. See journal/switches.md. */
    @Option(names = "--service-copy", hidden = true)
    Path serviceSnapshots;

    @Mixin
    ClientOptions client;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        if (seconds < 1 || rate < 100 || (nodes != 3 && nodes != 5)) {
            throw new UsageException("--seconds takes at least 1, --rate at least 100, and --nodes 3 or 5.");
        }
        if (doomed) {
            Gateways.runDoomed(new Venue(client.cluster(), client.key(), dir), 0, Termination.intercept());
        } else if (serviceSnapshots != null) {
            HashingService.runCopy(client.given, serviceSnapshots, new GatewayRecord(dir), Termination.intercept());
        } else if (check != null) {
            report(List.of(Checker.check(check)), check, "--check " + check);
        } else if (client.given != null) {
            Path folder = dir == null ? temporaryFolder() : Files.createDirectories(dir);
            Errors.say("the record goes to " + folder);
            Verdict verdict =
                    Chaos.observe(client.cluster(), client.key(), rate, seed, seconds, folder, System.err::println);
            report(List.of(verdict), folder, "--check " + folder);
        } else {
            runRounds();
        }
        return 0;
    }

    private void runRounds() throws IOException {
        Chaos.Plan plan = new Chaos.Plan(nodes, rate, faults.isEmpty() ? List.of(Fault.values()) : faults, multicast);
        if (multicast) {
            requireOnlyLoopback();
        }
        List<Verdict> verdicts = new ArrayList<>();
        for (int left = seconds; ; left -= Chaos.ROUND_SECONDS) {
            long roundSeed = seed + verdicts.size();
            int roundSeconds = Math.min(left, Chaos.ROUND_SECONDS);
            Path folder = dir == null
                    ? temporaryFolder()
                    : Files.createDirectory(
                            Files.createDirectories(dir).toAbsolutePath().resolve("seed-" + roundSeed));
            Errors.say("seed " + roundSeed + ", " + roundSeconds + " s on " + nodes + " nodes, in " + folder);
            verdicts.add(Chaos.round(plan, roundSeed, roundSeconds, folder, dir != null, System.err::println));
            if (left == roundSeconds || !verdicts.getLast().violations().isEmpty()) {
                String only = faults.stream().map(Fault::toString).collect(Collectors.joining(","));
                report(
                        verdicts,
                        folder,
                        "--seconds " + roundSeconds + " --seed " + roundSeed + " --nodes " + nodes + " --rate " + rate
                                + (multicast ? " --multicast" : "") + (only.isEmpty() ? "" : " --faults " + only));
                return;
            }
        }
    }

    private static void requireOnlyLoopback() throws IOException {
        for (NetworkInterface link : Collections.list(NetworkInterface.getNetworkInterfaces())) {
            if (link.isUp() && !link.isLoopback()) {
                throw new UsageException("--multicast could reach other hosts through " + link.getName()
                        + "; run it in a network namespace, as docs/internals/multicast.md shows.");
            }
        }
    }

    private void report(List<Verdict> verdicts, Path folder, String flags) {
        Verdict sum = new Verdict();
        verdicts.forEach(verdict -> verdict.counts().forEach(sum::count));
        List<Verdict.Violation> violations = verdicts.getLast().violations();
        String repeat = "./kestrel chaos " + flags;
        StringBuilder text = new StringBuilder();
        ObjectNode json = Output.object().put("rounds", verdicts.size()).put("violations", violations.size());
        ObjectNode counts = json.put("repeat", repeat).putObject("counts");
        sum.counts().forEach((name, count) -> {
            text.append(String.format(Locale.ROOT, "%-50s %,14d%n", name, count));
            counts.put(name, count);
        });
        ArrayNode failures = json.putArray("failures");
        for (Verdict.Violation violation : violations) {
            text.append('\n').append(violation);
            failures.addObject()
                    .put("promise", violation.promise())
                    .put("rule", violation.rule())
                    .put("evidence", violation.evidence());
        }
        output.print(text + (violations.isEmpty() ? "\nNo promise was broken." : ""), json);
        if (!violations.isEmpty()) {
            throw new KestrelException(
                    "A promise was broken; see " + folder + ", and repeat it with `" + repeat + "`.");
        }
        if (multicast && sum.counts().getOrDefault("paths: multicast bytes sent", 0L) == 0) {
            throw new KestrelException(
                    "Nothing went by multicast; route the group to loopback, as docs/internals/multicast.md shows.");
        }
    }

    private static Path temporaryFolder() throws IOException {
        return Files.createTempDirectory("kestrel-chaos-");
    }
}
