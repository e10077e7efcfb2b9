package io.kestrel.client.os;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Ranges;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReadLimit;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Secret;
import io.kestrel.transport.WriteLimit;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;

/** A {@link Key} in a file that only its owner may read. */
public final class KeyFile {
    /** The operator's key, beside the cluster file. */
    public static final String OPERATOR = "operator.key";
    /** The key that the nodes share, beside the cluster file. */
    public static final String NODE = "node.key";

    private KeyFile() {}

    public static Key read(Path file) {
        return Toml.read(file, "name a key with --key, or have one made with `kestrel key add`", KeyFile::interpret);
    }

    /** From the text of such a file. */
    public static Key parse(String text) {
        return interpret(Toml.parse(text).orElseThrow(() -> damaged("id")));
    }

    private static Key interpret(JsonNode table) {
        Toml.allowOnly(
                table,
                "cluster",
                "id",
                "role",
                "first_client",
                "last_client",
                "topics",
                "first_topic",
                "last_topic",
                "reads_own_clients",
                "first_write_topic",
                "last_write_topic",
                "write",
                "read",
                "root",
                "next_root",
                "previous_root");
        Grant grant = new Grant(
                Toml.identifier(table, "id"),
                role(table),
                client(table, "first_client"),
                client(table, "last_client"),
                readLimit(table),
                writeLimit(table));
        // Older files have a secret named read, and a relay's the root of all those. Neither opens anything now.
        Secret write = secret(table, "write");
        Roots roots = grant.role() == Grant.Role.NODE ? roots(table) : null;
        Key key = new Key(Toml.identifier(table, "cluster"), grant, write, roots);
        // A node with such a key would vote and follow, and then find no peer to let it catch up.
        if (roots != null && !key.issue(grant).write().toHex().equals(write.toHex())) {
            throw new KestrelException("its lines do not belong together; copy the key again from where it was made.");
        }
        return key;
    }

    public static void write(Path file, Key key) {
        Grant grant = key.grant();
        String text = """
                # A Kestrel key. Keep it secret. Changing any line makes it useless.
                cluster = %s
                id = %s
                role = "%s"
                first_client = %s
                last_client = %s
                write = "%s"
                """.formatted(
                        Toml.quote(key.clusterId()),
                        Toml.quote(grant.keyId()),
                        grant.role().name().toLowerCase(Locale.ROOT),
                        grant.firstClient(),
                        grant.lastClient(),
                        key.write().toHex());
        Roots roots = key.roots();
        String rootLines = roots == null
                ? ""
                : line("root", roots.current())
                        + line("next_root", roots.next())
                        + line("previous_root", roots.previous());
        Toml.write(
                file,
                text + format(grant.readLimit()) + format(grant.writeLimit()) + rootLines,
                OperatorFile.Access.SECRET);
    }

    private static String line(String name, Secret secret) {
        return secret == null ? "" : name + " = " + Toml.quote(secret.toHex()) + "\n";
    }

    private static Roots roots(JsonNode table) {
        if (table.has("next_root") && table.has("previous_root")) {
            throw damaged("next_root");
        }
        return new Roots(
                secret(table, "root"),
                table.has("next_root") ? secret(table, "next_root") : null,
                table.has("previous_root") ? secret(table, "previous_root") : null);
    }

    private static String format(ReadLimit limit) {
        String topics = "first_topic = " + limit.firstTopic() + "\nlast_topic = " + (limit.endTopic() - 1) + "\n";
        return (limit.hasDigest()
                        ? "topics = \"" + limit.topics() + "\"\n"
                        : limit.topics().count() == 0 ? "" : topics)
                + (limit.hasOwnClients() ? "reads_own_clients = true\n" : "");
    }

    private static ReadLimit readLimit(JsonNode table) {
        boolean hasOwnClients = table.path("reads_own_clients").asBoolean();
        if (table.has("topics")) {
            try {
                Ranges topics = Ranges.parse(table.path("topics").asText());
                return ReadLimit.of(topics, hasOwnClients, Toml.identifier(table, "id"));
            } catch (IllegalArgumentException _) {
                throw damaged("topics");
            }
        }
        if (!table.has("first_topic") && !table.has("last_topic")) {
            return new ReadLimit(0, 0, hasOwnClients);
        }
        long first = table.path("first_topic").asLong(-1);
        long last = table.path("last_topic").asLong(-1);
        if (first < 0 || last < first) {
            throw damaged(first < 0 ? "first_topic" : "last_topic");
        }
        return new ReadLimit(first, last + 1, hasOwnClients);
    }

    private static String format(WriteLimit limit) {
        return limit.isLimited()
                ? "first_write_topic = " + limit.firstTopic() + "\nlast_write_topic = " + limit.lastTopic() + "\n"
                : "";
    }

    private static WriteLimit writeLimit(JsonNode table) {
        return table.has("first_write_topic") || table.has("last_write_topic")
                ? new WriteLimit(number(table, "first_write_topic"), number(table, "last_write_topic"))
                : WriteLimit.ANY_TOPIC;
    }

    /** {@link Toml} gives an integer of 19 digits as text. */
    private static long number(JsonNode table, String name) {
        try {
            return Long.parseLong(table.path(name).asText());
        } catch (NumberFormatException _) {
            throw damaged(name);
        }
    }

    private static Grant.Role role(JsonNode table) {
        return Arrays.stream(Grant.Role.values())
                .filter(role -> role.name().equalsIgnoreCase(table.path("role").asText()))
                .findFirst()
                .orElseThrow(() -> damaged("role"));
    }

    private static int client(JsonNode table, String name) {
        if (!table.path(name).isIntegralNumber() || !table.path(name).canConvertToInt()) {
            throw damaged(name);
        }
        return table.path(name).asInt();
    }

    private static Secret secret(JsonNode table, String name) {
        String hex = table.path(name).asText();
        if (hex.length() != 2 * Secret.BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
            throw damaged(name);
        }
        return Secret.fromHex(hex);
    }

    private static KestrelException damaged(String name) {
        return new KestrelException("'" + name + "' is missing or damaged; copy the key again from where it was made.");
    }
}
