package io.kestrel.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A result in words. Each line is a template over its JSON, and is left out if a figure that it needs is missing. */
final class Summary {
    private static final Pattern FIELD = Pattern.compile("\\{([\\w/]+)}");
    private static final List<String> LINES = List.of(
            "workload|{seconds} s after an unmeasured warm-up of {warmup_seconds} s; {bytes}-byte messages from {gateways} gateways on {sockets} sockets",
            "rate|{offered_per_s} msg/s offered, {sequenced_per_s} sequenced",
            "runaway|{runaway_per_s} msg/s more, not counted elsewhere",
            "acknowledged|p50 {ack_us/p50} us, p99 {ack_us/p99} us, p99.9 {ack_us/p999} us, max {ack_us/max} us",
            "of which held|p50 {offer_us/p50} us, p99 {offer_us/p99} us before the client library took the message",
            "generator|late by p50 {generator_late_us/p50} us, p99 {generator_late_us/p99} us, max {generator_late_us/max} us, back-pressure aside",
            "delivered|p50 {delivery_us/p50} us, p99 {delivery_us/p99} us, p99.9 {delivery_us/p999} us, max {delivery_us/max} us",
            "answers|p50 {early_result_us/p50} us, p99 {early_result_us/p99} us, p99.9 {early_result_us/p999} us, max {early_result_us/max} us from an order to the service's result at its gateway",
            "results|p50 {result_us/p50} us, p99 {result_us/p99} us, p99.9 {result_us/p999} us, max {result_us/max} us from an order to its result in the log",
            "longest gap|{longest_gap_ms} ms",
            "elections|{elections}",
            "first fault|p99 {around_fault_p99_us/before} us in the second before, {around_fault_p99_us/after} us in the second after",
            "recovered|after {recovered_ms} ms",
            "subscribers|{subscribers_complete} of {subscribers} complete over {via}; fell behind {fell_behind} times",
            "deliveries|{deliveries_per_s} a second, in {subscriber_processes} process(es); {whole_stream} read the whole stream",
            "stream|{stream_messages} messages, with hash {stream_hash}",
            "cost|leader {leader_cores} cores and {leader_rss_mb} MiB, follower {follower_cores} cores, bench {bench_cores} cores",
            "checks|{violations} violations, {unacknowledged} unacknowledged");

    private Summary() {}

    static Map<String, String> rows(JsonNode json) {
        Map<String, String> rows = new LinkedHashMap<>();
        for (String line : LINES) {
            String[] parts = line.split("\\|");
            if (FIELD.matcher(line)
                    .results()
                    .allMatch(field -> !figure(json, field.group(1)).isEmpty())) {
                rows.put(parts[0], FIELD.matcher(parts[1]).replaceAll(field -> figure(json, field.group(1))));
            }
        }
        if (!json.path("stages_us").isEmpty()) {
            rows.put("p50 by stage", stages(json, "in_p50"));
            rows.put("p99 by stage", stages(json, "in_p99"));
        }
        return rows;
    }

    private static String stages(JsonNode json, String field) {
        return json.get("stages_us").properties().stream()
                .map(stage -> stage.getKey() + " " + figure(stage.getValue(), field))
                .collect(Collectors.joining(", ", "", " us"));
    }

    static String text(JsonNode json) {
        return rows(json).entrySet().stream()
                .map(row -> "%-13s %s".formatted(row.getKey(), row.getValue()))
                .collect(Collectors.joining("\n"));
    }

    private static String figure(JsonNode json, String path) {
        JsonNode value = json.at("/" + path);
        return value.isNumber() ? Chart.number(value.asDouble()) : value.isTextual() ? value.asText() : "";
    }
}
