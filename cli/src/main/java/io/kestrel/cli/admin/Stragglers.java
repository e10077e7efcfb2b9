package io.kestrel.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.client.status.AdminClient;
import io.kestrel.client.status.OutdatedClient;
import io.kestrel.transport.Address;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The members, clients and relays that an upgrade, or a step in changing the nodes' key, has yet to reach. */
record Stragglers(List<Integer> silent, List<Integer> behind, List<OutdatedClient> clients, Map<Long, String> names) {
    static final int UNKNOWN_VERSION = 0;

    static Stragglers of(
            AdminClient answers,
            Predicate<AdminClient.Report> isBehind,
            Predicate<OutdatedClient> matters,
            Path clusterFile) {
        return new Stragglers(
                answers.awaited(),
                answers.reports().keySet().stream()
                        .filter(id -> isBehind.test(answers.reports().get(id)))
                        .toList(),
                answers.outdatedClients().stream().filter(matters).toList(),
                new KeyRegister(clusterFile).names());
    }

    Stragglers with(List<OutdatedClient> more) {
        return new Stragglers(
                silent,
                behind,
                Stream.concat(clients.stream(), more.stream()).distinct().toList(),
                names);
    }

    /** Lines for people, each after a line break. The two phrases say what is wrong with the nodes that are behind, and with the clients. */
    String text(String ofNodes, String ofClients) {
        return (silent.isEmpty() ? "" : "\nThe nodes " + silent + " do not answer.")
                + (behind.isEmpty() ? "" : "\nThe nodes " + behind + " " + ofNodes + ".")
                + (clients.isEmpty() ? "" : "\nThese clients and relays " + ofClients + ":")
                + clients.stream()
                        .map(client -> "\n  %s  %-15s  version %s  %s"
                                .formatted(
                                        id(client),
                                        host(client),
                                        client.version() == UNKNOWN_VERSION ? "?" : client.version(),
                                        names.getOrDefault(client.keyId(), ""))
                                .stripTrailing())
                        .collect(Collectors.joining());
    }

    ObjectNode addTo(ObjectNode json) {
        silent.forEach(json.putArray("silent_nodes")::add);
        behind.forEach(json.putArray("outdated_nodes")::add);
        ArrayNode list = json.putArray("outdated_clients");
        clients.forEach(client -> list.addObject()
                .put("key", id(client))
                .put("name", names.get(client.keyId()))
                .put("host", host(client))
                .put("version", client.version() == UNKNOWN_VERSION ? null : client.version()));
        return json;
    }

    private static String id(OutdatedClient client) {
        return HexFormat.of().toHexDigits(client.keyId());
    }

    private static String host(OutdatedClient client) {
        return Address.toString(Address.of(client.ip(), 0)).replaceFirst(":0$", "");
    }
}
