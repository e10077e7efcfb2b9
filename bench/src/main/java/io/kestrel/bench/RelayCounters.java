package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a relay's counters from its metrics page, as an operator would. They run from the start of its process. */
final class RelayCounters {
    private static final int TIMEOUT_MS = 5000;
    private static final Pattern SAMPLE = Pattern.compile("^kestrel_(\\w+)_total (\\S+)$", Pattern.MULTILINE);

    private RelayCounters() {}

    static void writeTo(ObjectNode json, long relay) {
        json.put("address", Address.toString(relay));
        try {
            URLConnection page = URI.create("http://" + Address.toString(relay) + "/metrics")
                    .toURL()
                    .openConnection();
            page.setConnectTimeout(TIMEOUT_MS);
            page.setReadTimeout(TIMEOUT_MS);
            try (InputStream in = page.getInputStream()) {
                Matcher sample = SAMPLE.matcher(new String(in.readAllBytes(), StandardCharsets.UTF_8));
                ObjectNode counters = json.putObject("counters");
                while (sample.find()) {
                    long value = (long) Double.parseDouble(sample.group(2));
                    if (value != 0) {
                        counters.put(sample.group(1), value);
                    }
                }
            }
        } catch (IOException _) {
            json.putNull("counters");
        }
    }
}
