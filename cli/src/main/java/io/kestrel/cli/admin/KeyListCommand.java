package io.kestrel.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Output;
import io.kestrel.client.Cluster;
import io.kestrel.transport.WriteLimit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "list",
        description = "List the keys that were made or revoked with this cluster file.",
        footer = {
            "",
            "It reads issued-keys and revoked-keys, beside the cluster file, and asks no",
            "node. So it does not show what was done with another copy of that folder.",
            "A key is 'revoking' if no answer was noted: run `key revoke` again.",
            "",
            "The column 'writes' has the topics on which a key may publish. A * marks a key",
            "that may write others than its own, as every key from before 0.3.0 may.",
            "",
            "Example:",
            "  kestrel key list --json"
        })
final class KeyListCommand implements Runnable {
    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        // A mistyped --cluster must be an error, and not an empty list.
        Cluster _ = cluster.cluster();
        List<ObjectNode> keys = new KeyRegister(cluster.file()).keys();
        if (!output.json) {
            System.out.println(row("id", "role", "clients", "writes", "issued", "state", "name"));
        }
        for (ObjectNode key : keys) {
            if (key.has("first_client")) {
                key.put("writes_others_topics", writesOthersTopics(key));
            }
            output.print(
                    row(
                            text(key, "id"),
                            text(key, "role"),
                            clients(key),
                            writes(key),
                            text(key, "issued"),
                            text(key, "state"),
                            text(key, "name")),
                    key);
        }
        long wide = keys.stream()
                .filter(key -> key.path("writes_others_topics").asBoolean())
                .filter(key -> text(key, "state").equals("issued")
                        && !text(key, "role").equals("admin"))
                .count();
        if (wide > 0 && !output.json) {
            Errors.say(
                    "* " + wide + " of these keys, besides admin keys, can forge messages on others' topics."
                            + " If a broker has one, give it a new one from `kestrel key add --client ID`, and revoke the old.");
        }
    }

    private static String row(Object... cells) {
        return "%-16s  %-17s  %-11s  %-13s  %-20s  %-8s  %s".formatted(cells);
    }

    private static String clients(ObjectNode key) {
        String first = text(key, "first_client");
        String last = text(key, "last_client");
        if (first.equals("0") && key.path("last_client").asInt() == Integer.MAX_VALUE) {
            return "any";
        }
        return range(first, last);
    }

    /** A line without a limit, which is all that earlier releases wrote, stands for a key without one. */
    private static WriteLimit writeLimit(ObjectNode key) {
        return new WriteLimit(
                key.path("first_write_topic").asLong(WriteLimit.ANY_TOPIC.firstTopic()),
                key.path("last_write_topic").asLong(WriteLimit.ANY_TOPIC.lastTopic()));
    }

    private static boolean writesOthersTopics(ObjectNode key) {
        return !writeLimit(key)
                .isWithin(
                        key.path("first_client").asInt(),
                        key.path("last_client").asInt());
    }

    private static String writes(ObjectNode key) {
        if (!key.has("first_client")) {
            return "-";
        }
        WriteLimit limit = writeLimit(key);
        String topics = limit.equals(WriteLimit.NO_TOPIC) ? "none" : range(limit.firstTopic(), limit.lastTopic());
        return (limit.isLimited() ? topics : "all") + (writesOthersTopics(key) ? " *" : "");
    }

    private static String range(Object first, Object last) {
        return first.equals(last) ? first.toString() : first + "-" + last;
    }

    private static String text(ObjectNode key, String field) {
        return key.path(field).asText("-");
    }
}
