package io.kestrel.bench;

import io.kestrel.client.os.HostNames;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node's or relay's metrics at one moment, read as an operator would. Empty if it did not answer.
 *
 * @param samples by name without the common prefix, with any labels
 */
record MetricsPage(Map<String, Double> samples) {
    static final MetricsPage NONE = new MetricsPage(Map.of());

    private static final int TIMEOUT_MS = 5000;
    private static final Pattern SAMPLE = Pattern.compile("^kestrel_(.+) (\\S+)$", Pattern.MULTILINE);

    static MetricsPage read(long named) {
        long address = HostNames.SYSTEM.current(named);
        if (!Address.isResolved(address)) {
            return NONE;
        }
        try {
            URLConnection page = URI.create("http://" + Address.toString(address) + "/metrics")
                    .toURL()
                    .openConnection();
            page.setConnectTimeout(TIMEOUT_MS);
            page.setReadTimeout(TIMEOUT_MS);
            try (InputStream in = page.getInputStream()) {
                Map<String, Double> samples = new TreeMap<>();
                SAMPLE.matcher(new String(in.readAllBytes(), StandardCharsets.UTF_8))
                        .results()
                        .forEach(sample -> samples.put(sample.group(1), Double.valueOf(sample.group(2))));
                return new MetricsPage(samples);
            }
        } catch (IOException _) {
            return NONE;
        }
    }

    /** NaN if there is no such sample. */
    double get(String name) {
        return samples.getOrDefault(name, Double.NaN);
    }

    /** How much each matching sample has grown since the earlier page, if at all, by the pattern's first group. */
    Map<String, Long> growth(Pattern names, MetricsPage earlier) {
        Map<String, Long> grown = new TreeMap<>();
        samples.forEach((name, value) -> {
            Matcher match = names.matcher(name);
            long growth = (long) (value - earlier.samples.getOrDefault(name, 0.0));
            if (match.matches() && growth != 0) {
                grown.put(match.group(1), growth);
            }
        });
        return grown;
    }
}
