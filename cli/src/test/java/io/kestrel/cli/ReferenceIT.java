package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.SettingHelp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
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
                restart the nodes one at a time, as [the runbook](runbook.md) describes. Write sizes and durations in quotes, such as `"64MiB"` and `"30d"`.

                %s

                ## Injected faults

                These are for tests. A release accepts them only in the cluster that `kestrel bench` starts.

                %s
                """.formatted(settingsTable(false), settingsTable(true)));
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
