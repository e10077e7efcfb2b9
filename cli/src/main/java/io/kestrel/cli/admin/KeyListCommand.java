package io.kestrel.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.process.Output;
import io.kestrel.client.Cluster;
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
            System.out.println(row("id", "role", "clients", "issued", "state", "name"));
        }
        for (ObjectNode key : keys) {
            output.print(
                    row(
                            text(key, "id"),
                            text(key, "role"),
                            clients(key),
                            text(key, "issued"),
                            text(key, "state"),
                            text(key, "name")),
                    key);
        }
    }

    private static String row(Object... cells) {
        return "%-16s  %-17s  %-11s  %-20s  %-8s  %s".formatted(cells);
    }

    private static String clients(ObjectNode key) {
        String first = text(key, "first_client");
        String last = text(key, "last_client");
        if (first.equals("0") && key.path("last_client").asInt() == Integer.MAX_VALUE) {
            return "any";
        }
        return first.equals(last) ? first : first + "-" + last;
    }

    private static String text(ObjectNode key, String field) {
        return key.path(field).asText("-");
    }
}
