package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.SettingHelp;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Generates the reference pages of docs/ from the code, and fails if those that are committed differ. */
class ReferenceIT {
    private static final String REGENERATE =
            "mvn verify -Dit.test=ReferenceIT -Dreference.write=true -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false";
    private static final int MOST_CORES = 128;

    @Test
    void referenceListsEverySettingAsTheParserKnowsIt() throws IOException {
        requireCurrent("settings.md", """
                # Settings

                Settings go under `[settings]` in the cluster file, or after `--set` in `kestrel init`, `dev` and `bench`. To change one, edit the file on every host and
                restart the nodes one at a time, as [the runbook](runbook.md#restart-every-node) describes. Write sizes and durations in quotes, such as `"64MiB"` and `"30d"`.

                %s

                ## Injected faults

                These are for tests. A release accepts them only in the cluster that `kestrel bench` starts.

                %s
                """.formatted(settingsTable(false), settingsTable(true)));
    }

    /** The page is made from what real processes serve, so that no metric can be left out. */
    @Test
    void referenceListsEveryMetricThatANodeOrRelayServes() throws IOException {
        Map<String, Metric> ofNodes = new TreeMap<>();
        Map<String, Metric> ofRelay;
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            String relay = "127.0.0.1:" + ProcessCluster.freePorts(1);
            Run starting = cluster.run("relay", "--json", "--listen=" + relay);
            cluster.publish(1, "one\n");
            starting.awaitJson(1);
            cluster.cluster.nodes().forEach(node -> ofNodes.putAll(scrape(Address.toString(node))));
            ofRelay = scrape(relay);
        }
        Map<String, Metric> all = new TreeMap<>(ofRelay);
        all.putAll(ofNodes);
        String rows = all.values().stream()
                .map(metric -> metric.toRow(
                        !ofNodes.containsKey(metric.name())
                                ? "relays"
                                : ofRelay.containsKey(metric.name()) ? "" : "nodes"))
                .collect(Collectors.joining("\n"));
        requireCurrent("metrics.md", """
                # Metrics

                Every node and relay serves these at `/metrics`, over TCP at its own address, for Prometheus. Counters start from 0 at each restart.
                A metric that does not apply to a process stays at 0. [Monitoring](deployment.md#monitoring) has the alerts and the dashboard.

                | metric | type | only on | meaning |
                |---|---|---|---|
                %s
                """.formatted(rows));
    }

    private record Metric(String name, String type, List<String> labels, String help) {
        String toRow(String onlyOn) {
            return row(
                    "`" + name + (labels.isEmpty() ? "" : "{" + String.join(",", labels) + "}") + "`",
                    type,
                    onlyOn,
                    help);
        }
    }

    private static Map<String, Metric> scrape(String address) {
        String page = ProcessCluster.get("http://" + address + "/metrics");
        Map<String, Metric> metrics = new TreeMap<>();
        for (String name : find("^# TYPE (\\w+)", page)) {
            List<String> help = find("^# HELP " + name + " (.+)", page);
            assertThat(help).as("the help text of %s", name).hasSize(1);
            String series = String.join(",", find("^" + name + "(?:_count)?\\{(.*)}", page));
            metrics.put(
                    name,
                    new Metric(
                            name,
                            find("^# TYPE " + name + " (.+)", page).getFirst(),
                            find("(\\w+)=\"", series),
                            help.getFirst()));
        }
        assertThat(metrics).as("the metrics at %s", address).isNotEmpty();
        return metrics;
    }

    /** The distinct values of the pattern's first group. */
    private static List<String> find(String pattern, String text) {
        return Pattern.compile(pattern, Pattern.MULTILINE)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .distinct()
                .toList();
    }

    private static String settingsTable(boolean faults) {
        return SettingHelp.all(1).stream()
                .filter(setting -> ClusterFile.FAULT_SETTINGS.contains(setting.name()) == faults)
                .map(setting ->
                        row("`" + setting.name() + "`", defaults(setting.name()), setting.limits(), setting.meaning()))
                .collect(Collectors.joining("\n", "| setting | default | limits | meaning |\n|---|---|---|---|\n", ""));
    }

    /** Each default of the setting, with the number of cores from which it applies. */
    private static String defaults(String name) {
        Map<String, Integer> leastCores = new LinkedHashMap<>();
        for (int cores = 1; cores <= MOST_CORES; cores++) {
            for (SettingHelp setting : SettingHelp.all(cores)) {
                if (setting.name().equals(name)) {
                    leastCores.putIfAbsent(
                            setting.defaultValue().isEmpty() ? "none" : "`" + setting.defaultValue() + "`", cores);
                }
            }
        }
        return leastCores.entrySet().stream()
                .map(value -> value.getKey() + (value.getValue() == 1 ? "" : " from " + value.getValue() + " cores"))
                .collect(Collectors.joining(", "));
    }

    private static String row(String... cells) {
        return "| " + String.join(" | ", cells) + " |";
    }

    private static void requireCurrent(String name, String body) throws IOException {
        Path page = Path.of("../docs", name);
        String text = "<!-- Generated from the code. Do not edit; run: " + REGENERATE + " -->\n" + body;
        if (Boolean.getBoolean("reference.write")) {
            Files.writeString(page, text);
        }
        assertThat(page)
                .as("docs/%s is stale; regenerate it with `%s`", name, REGENERATE)
                .hasContent(text);
    }
}
