package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.regex.Pattern;

/** What one process of a node did beside its messages, between two readings: garbage, sealing and off-loading. */
record Upkeep(MetricsPage start, MetricsPage end) {
    private static final Pattern ALLOCATED = Pattern.compile("allocated_bytes_total\\{thread=\"(.*)\"}");

    /** The threads that a live message passes through. */
    private static final Pattern MESSAGE_PATH = Pattern.compile("(lane|core|replicator|disk-writer|feed).*");

    private static final double MIB = 1 << 20;

    /** Writes nothing if a reading is missing. */
    void writeTo(ObjectNode json, boolean hasColdTier) {
        if (start.samples().isEmpty() || end.samples().isEmpty()) {
            return;
        }
        json.put("collections", Math.round(growth("collections_total")));
        json.put("collection_ms", Math.round(growth("collection_seconds_total") * 1e3));
        Map<String, Long> allocated = end.growth(ALLOCATED, start);
        json.put(
                "message_path_allocated_bytes",
                allocated.entrySet().stream()
                        .filter(thread -> MESSAGE_PATH.matcher(thread.getKey()).matches())
                        .mapToLong(Map.Entry::getValue)
                        .sum());
        allocated.forEach(json.putObject("allocated_bytes")::put);
        putLag(json.putObject("unsealed_mb"), "sealed_end");
        if (hasColdTier) {
            putLag(json.putObject("not_offloaded_mb"), "cold_end");
        }
    }

    private double growth(String name) {
        return end.get(name) - start.get(name);
    }

    private void putLag(ObjectNode json, String position) {
        json.put("start", Scorecard.rounded((start.get("commit_position") - start.get(position)) / MIB, 0));
        json.put("end", Scorecard.rounded((end.get("commit_position") - end.get(position)) / MIB, 0));
    }
}
