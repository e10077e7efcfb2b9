package io.kestrel.cli.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.client.os.Quantities;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What the nodes did between two surveys. A figure that those cannot give, as across a restart, is null. */
record Activity(Status status, Operator.Answers earlier, long intervalNs) {
    private static final String ROW = "%-4s %-11s %9s %9s %9s %8s %7s %8s %7s";

    ObjectNode json() {
        ObjectNode json = status.json();
        ArrayNode nodes = json.withArrayProperty("nodes");
        for (JsonNode node : nodes) {
            int id = node.get("id").asInt();
            ((ObjectNode) node)
                    .put("sequenced_per_s", perSecond(id, Counter.MESSAGES_SEQUENCED))
                    .put("commit_us", meanUs(id, Counter.COMMIT_NS, Counter.COMMITS_TIMED))
                    .put("sync_us", meanUs(id, Counter.SYNC_NS, Counter.SYNCS))
                    .put("request_p50_us", percentileUs(id, Counter.REQUEST_P50_NS))
                    .put("request_p99_us", percentileUs(id, Counter.REQUEST_P99_NS))
                    .put("disk_p50_us", percentileUs(id, Counter.DISK_P50_NS))
                    .put("disk_p99_us", percentileUs(id, Counter.DISK_P99_NS))
                    .put("naks_per_s", perSecond(id, Counter.NAKS_RECEIVED))
                    .put("subscribers", now(id, Counter.SUBSCRIBERS))
                    .put("subscribers_behind", now(id, Counter.SUBSCRIBERS_BEHIND))
                    .put("archive_room_bytes", now(id, Counter.ARCHIVE_ROOM_BYTES));
        }
        return json;
    }

    /** The table fits 80 columns. */
    String text() {
        List<String> lines = new ArrayList<>(List.of(status.headline(), ""));
        lines.add(ROW.formatted("node", "role", "msg/s", "commit us", "sync us", "behind", "NAK/s", "readers", "room"));
        for (int id : status.cluster().ids()) {
            Long slow = now(id, Counter.SUBSCRIBERS_BEHIND);
            lines.add(ROW.formatted(
                    id,
                    status.role(id),
                    number(perSecond(id, Counter.MESSAGES_SEQUENCED)),
                    number(meanUs(id, Counter.COMMIT_NS, Counter.COMMITS_TIMED)),
                    number(meanUs(id, Counter.SYNC_NS, Counter.SYNCS)),
                    size(state(id).map(NodeState::behindBytes).orElse(null)),
                    number(perSecond(id, Counter.NAKS_RECEIVED)),
                    number(now(id, Counter.SUBSCRIBERS)) + (slow == null || slow == 0 ? "" : "(" + slow + ")"),
                    size(now(id, Counter.ARCHIVE_ROOM_BYTES))));
        }
        lines.add("");
        lines.add("Times are means. Readers are those that a node serves over UDP or from its");
        lines.add("archive, with the slow ones in brackets. `kestrel readers` names them all.");
        return String.join("\n", lines);
    }

    private Optional<NodeState> state(int id) {
        return status.answers().of(id);
    }

    private Long now(int id, Counter counter) {
        return state(id).map(state -> state.counters().get(counter)).orElse(null);
    }

    private Long growth(int id, Counter counter) {
        Long after = now(id, counter);
        Long before = earlier.of(id).map(state -> state.counters().get(counter)).orElse(null);
        return after == null || before == null || after < before ? null : after - before;
    }

    private Long perSecond(int id, Counter counter) {
        Long growth = growth(id, counter);
        return growth == null ? null : Math.round((double) growth * 1e9 / (double) intervalNs);
    }

    private Long meanUs(int id, Counter sumNs, Counter count) {
        Long totalNs = growth(id, sumNs);
        Long times = growth(id, count);
        return totalNs == null || times == null || times == 0 ? null : totalNs / times / 1000;
    }

    private Long percentileUs(int id, Counter counter) {
        Long timeNs = now(id, counter);
        return timeNs == null || timeNs == 0 ? null : Math.ceilDiv(timeNs, 1000);
    }

    static String number(Long value) {
        return value == null ? "-" : String.format(Locale.ROOT, "%,d", value);
    }

    private static String size(Long bytes) {
        return bytes == null ? "-" : Quantities.roughBytes(bytes);
    }
}
