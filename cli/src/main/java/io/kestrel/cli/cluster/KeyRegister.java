package io.kestrel.cli.cluster;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Output;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.OperatorFile;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The operator's record of keys and their names, in the file {@code issued-keys} beside the cluster file. Nodes keep no list of keys,
 * since each key proves itself. The file has no secrets, and decides nothing about who gets in.
 *
 * <p>Each line is a JSON object with a key's ID, and a later line adds its fields to an earlier one's. Lines are only ever
 * appended, so commands may run at the same time without a lock.
 */
public record KeyRegister(Path clusterFile) {
    private static final String ID_PATTERN = "\\p{XDigit}{16}";

    private Path path() {
        return clusterFile.resolveSibling("issued-keys");
    }

    public void noteIssued(String name, Grant grant) {
        append(issued(name, grant));
    }

    public void noteRenewed(String name, long oldKeyId, Grant fresh) {
        append(issued(name, fresh).put("renews", HexFormat.of().toHexDigits(oldKeyId)));
    }

    private static ObjectNode issued(String name, Grant grant) {
        ObjectNode entry = entry(grant.keyId())
                .put("name", name)
                .put("role", grant.role().name().toLowerCase(Locale.ROOT).replace('_', '-'));
        if (grant.mayPublishAs(grant.firstClient())) {
            entry.put("first_client", grant.firstClient()).put("last_client", grant.lastClient());
            if (grant.writeLimit().isLimited()) {
                entry.put("first_write_topic", grant.writeLimit().firstTopic())
                        .put("last_write_topic", grant.writeLimit().lastTopic());
            }
        }
        if (grant.maySubscribe() && !grant.mayReadEverything()) {
            entry.put("reads_only", grant.readable().toString());
        }
        return entry.put("issued", now()).put("state", "issued");
    }

    /** Call this only once the cluster has committed the revocation. */
    public void noteRevoked(long keyId) {
        append(entry(keyId).put("revoked", now()).put("state", "revoked"));
    }

    /** That ID and all others that renewals have given the same key, the oldest first. A node may still accept one that is noted as retired. */
    public List<Long> idsOfSameKey(long keyId) {
        Map<Long, Long> earlier = new TreeMap<>();
        for (ObjectNode line : read()) {
            if (line.path("renews").asText().matches(ID_PATTERN)) {
                long id = idIn(line);
                earlier.put(
                        id, HexFormat.fromHexDigitsToLong(line.path("renews").asText()));
            }
        }
        long first = keyId;
        for (int steps = earlier.size(); steps > 0 && earlier.containsKey(first); steps--) {
            first = earlier.get(first);
        }
        // Breadth first, as this release and 0.2.0 may each have renewed a copy of one ID.
        List<Long> ids = new ArrayList<>(List.of(first));
        for (int i = 0; i < ids.size(); i++) {
            for (Map.Entry<Long, Long> renewal : earlier.entrySet()) {
                if (renewal.getValue().equals(ids.get(i)) && !ids.contains(renewal.getKey())) {
                    ids.add(renewal.getKey());
                }
            }
        }
        return ids;
    }

    /** As {@link #idsOfSameKey}, without those that are retired. */
    public List<Long> liveIdsOfSameKey(long keyId) {
        List<Long> ids = new ArrayList<>(idsOfSameKey(keyId));
        ids.removeAll(read().stream()
                .filter(line -> line.has("retired"))
                .map(line -> idIn(line))
                .toList());
        return ids;
    }

    /** The names of the keys that pass that test, and have been neither renewed, revoked nor retired. */
    public List<String> unrenewed(LongPredicate isOutdated) {
        List<ObjectNode> keys = keys();
        Set<Long> settled = keys.stream()
                .filter(key -> !isOutdated.test(idIn(key))
                        || !key.path("state").asText().equals("issued"))
                .map(key -> Key.serialOf(idIn(key)))
                .collect(Collectors.toSet());
        Set<String> renewed =
                keys.stream().map(key -> key.path("renews").asText()).collect(Collectors.toSet());
        return keys.stream()
                .filter(key -> !settled.contains(Key.serialOf(idIn(key)))
                        && !renewed.contains(key.path("id").asText()))
                .map(key -> key.path("name").asText())
                .toList();
    }

    private static long idIn(ObjectNode line) {
        return HexFormat.fromHexDigitsToLong(line.path("id").asText());
    }

    /** Notes that the keys which pass that test open nothing any more. {@code handOver} is first given each that was renewed, and its latest ID. */
    public void retire(LongPredicate isOutdated, BiConsumer<Long, Long> handOver) {
        for (ObjectNode key : keys()) {
            long keyId = idIn(key);
            if (isOutdated.test(keyId) && !key.has("retired")) {
                long latest = idsOfSameKey(keyId).getLast();
                if (latest != keyId) {
                    handOver.accept(keyId, latest);
                }
                append(entry(keyId).put("retired", now()).put("state", "retired"));
            }
        }
    }

    /** One object for each key, oldest first. A key whose revocation was asked for, but never confirmed, has the state "revoking". */
    public List<ObjectNode> keys() {
        Map<String, ObjectNode> byId = new LinkedHashMap<>();
        for (ObjectNode line : read()) {
            byId.merge(line.path("id").asText(), line, ObjectNode::setAll);
        }
        for (ObjectNode key : byId.values()) {
            // Copies of the file may have been joined in any order.
            Stream.of("revoked", "retired").filter(key::has).findFirst().ifPresent(state -> key.put("state", state));
        }
        for (long keyId : RevokedKeysFile.beside(clusterFile).read()) {
            ObjectNode key = byId.computeIfAbsent(HexFormat.of().toHexDigits(keyId), _ -> entry(keyId));
            if (!key.has("revoked")) {
                key.put("state", "revoking");
            }
        }
        return List.copyOf(byId.values());
    }

    /**
     * The latest ID of the one key with that name. Revoked keys count too: otherwise, repeating a revocation would hit the key that has
     * replaced the first.
     */
    public long idOf(String name) {
        List<String> ids = keys().stream()
                .filter(key -> name.equals(key.path("name").textValue()) && !key.has("retired"))
                .map(key -> idsOfSameKey(idIn(key)).getLast())
                .distinct()
                .map(HexFormat.of()::toHexDigits)
                .toList();
        if (ids.isEmpty()) {
            throw new KestrelException("There is no " + name + ", and no key has that name; see `kestrel key list`.");
        }
        if (ids.size() > 1) {
            throw new KestrelException(
                    "Several keys are named " + name + "; give one of the IDs " + String.join(", ", ids) + ".");
        }
        return HexFormat.fromHexDigitsToLong(ids.getFirst());
    }

    /** Whether it has issued keys, but none with that serial number. A line that only notes a revocation issues nothing. */
    public boolean lacks(long keyId) {
        Set<Long> issued = names().keySet();
        return !issued.isEmpty() && issued.stream().noneMatch(id -> Key.serialOf(id) == Key.serialOf(keyId));
    }

    /** By ID, the names of the keys that have one. */
    public Map<Long, String> names() {
        return keys().stream()
                .filter(key -> key.has("name"))
                .collect(Collectors.toMap(
                        key -> idIn(key), key -> key.path("name").asText()));
    }

    private List<ObjectNode> read() {
        try (MappingIterator<ObjectNode> parser = new ObjectMapper()
                .readerFor(ObjectNode.class)
                .readValues(Files.readString(path()).replace("\uFEFF", ""))) {
            List<ObjectNode> lines = parser.readAll();
            if (!lines.stream()
                    .allMatch(line -> line != null && line.path("id").asText().matches(ID_PATTERN))) {
                throw new KestrelException(
                        path() + " has a line without a key's ID of 16 hexadecimal digits; correct it.");
            }
            return lines;
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot read " + path() + "; check that you may read it, and that each line is a JSON object.", e);
        }
    }

    /** A failure is only a warning, as the key has been made or revoked by then. */
    private void append(ObjectNode line) {
        try {
            OperatorFile.appendLine(path(), line.toString());
        } catch (IOException e) {
            Errors.say("Cannot write " + path() + "; for `kestrel key list`, add this line there yourself: " + line);
        }
    }

    private static ObjectNode entry(long keyId) {
        return Output.object().put("id", HexFormat.of().toHexDigits(keyId));
    }

    private static String now() {
        return Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    }
}
