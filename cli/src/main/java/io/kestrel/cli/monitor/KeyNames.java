package io.kestrel.cli.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.process.Errors;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.KeyFile;
import io.kestrel.transport.Key;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** The names that keys were given, by the {@link KeyRegister}. Servers know keys only by their IDs. */
final class KeyNames {
    private final Map<String, String> byId = new HashMap<>();

    /** A damaged register is only a warning, as it must not keep an operator from a list. */
    KeyNames(Path clusterFile) {
        try {
            new KeyRegister(clusterFile)
                    .keys()
                    .forEach(key ->
                            byId.put(key.path("id").asText(), key.path("name").textValue()));
        } catch (KestrelException e) {
            Errors.say(e.getMessage());
        }
    }

    /** The name in a row, or else the ID. */
    static String label(JsonNode row) {
        return row.path("key_name").asText(row.path("key").asText("-"));
    }

    void addTo(ObjectNode row, long keyId) {
        row.put("key", id(keyId)).put("key_name", Key.isNodesId(keyId) ? KeyFile.NODE : byId.get(id(keyId)));
    }

    private static String id(long keyId) {
        return HexFormat.of().toHexDigits(keyId);
    }
}
