package io.kestrel.client.os;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.log.MemberList;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads and writes {@code cluster.toml}. Whatever is wrong with one is a {@link KestrelException}. */
public final class ClusterFile {
    public static final String NAME = "cluster.toml";
    /** These are for tests, so a new file lists only those that are set. */
    public static final List<String> FAULT_SETTINGS =
            List.of("loss", "duplication", "reordering", "delay", "jitter", "isolation_switch", "founding_version");

    private static final Pattern ADDED_MEMBER = Pattern.compile("(\\d{1,9})=(.+)");

    private ClusterFile() {}

    /**
     * Unset settings take this host's defaults. A host name that does not resolve now is reached when it does, as
     * {@link HostNames} describes, but at least one node must have an address.
     */
    public static Cluster read(Path file) {
        return read(file, HostNames.SYSTEM);
    }

    static Cluster read(Path file, HostNames names) {
        return Toml.read(file, "name one with --cluster, or make one with `kestrel dev` or `kestrel init`", table -> {
            Toml.allowOnly(table, "id", "nodes", "added", "relays", "settings");
            List<Endpoint> nodeEndpoints = endpoints(table, "nodes");
            List<Endpoint> relayEndpoints = endpoints(table, "relays");
            checkSize(nodeEndpoints.size());
            List<MemberList.Member> added = added(table, nodeEndpoints.size());
            List<Long> all = names.addressesOfCluster(
                    Stream.concat(
                                    nodeEndpoints.stream(),
                                    added.stream().map(member -> Endpoint.parse(member.endpoint())))
                            .toList(),
                    relayEndpoints);
            List<Long> nodes = all.subList(0, nodeEndpoints.size());
            List<Long> relays = all.subList(nodeEndpoints.size() + added.size(), all.size());
            checkMembers(asWritten(nodeEndpoints), asWritten(relayEndpoints));
            Settings settings = SettingsTable.parse(settings(table.path("settings")), defaults());
            List<String> members =
                    table.path("nodes").valueStream().map(JsonNode::asText).toList();
            MemberList list = MemberList.ofFounders(nodes.size());
            for (MemberList.Member member : added) {
                list = list.withListed(member.id(), member.endpoint());
            }
            return new Cluster(Toml.identifier(table, "id"), nodes, relays, settings, members)
                    .with(list, text -> names.address(Endpoint.parse(text)));
        });
    }

    /**
     * The cluster as that node needs it: with its own address fixed, since it listens there for as long as it runs.
     *
     * @throws KestrelException if that node's name does not resolve
     */
    public static Cluster forNode(Cluster cluster, int id) {
        return cluster.withAddress(id, HostNames.SYSTEM.require(cluster.peerAddress(id)));
    }

    /** Lists in that file the members that are no founders, so that a program finds the cluster even when no founder answers. */
    public static void writeAdded(Path file, MemberList list) {
        List<String> added = list.members().stream()
                .filter(member -> !member.endpoint().isEmpty())
                .map(member -> member.id() + "=" + member.endpoint())
                .toList();
        try {
            String text = Files.readString(file);
            String next = Toml.withArray(text, "added", added, "nodes")
                    .orElseThrow(() -> new KestrelException(
                            "Write this line in " + file + " yourself: added = " + Toml.array(added)));
            if (!next.equals(text)) {
                Toml.write(file, next, OperatorFile.Access.PUBLIC);
            }
        } catch (IOException e) {
            throw new KestrelException("Cannot update " + file + "; check its permissions.", e);
        }
    }

    /** Throws unless every running node and client of that cluster could reach a new member there. */
    public static void checkNewMember(Cluster cluster, Endpoint endpoint) {
        if (endpoint.toString().length() > MemberList.Member.MAX_ENDPOINT_BYTES) {
            throw new KestrelException("That host name is too long; use a shorter one.");
        }
        if (!endpoint.isLiteral() && cluster.nodes().stream().noneMatch(Address::isNamed)) {
            throw new KestrelException(
                    "The cluster file gives its nodes by address, so running programs look up no names; write the new member's address too.");
        }
        long address = endpoint.resolve();
        if (cluster.nodes().stream().allMatch(Hosts::isLoopback) != Hosts.isLoopback(address)
                && cluster.nodes().stream().allMatch(Address::isResolved)) {
            throw new KestrelException(
                    "A loopback address and another host's cannot reach each other; give the new member an address of the same kind as the nodes'.");
        }
        Map<Endpoint, Endpoint> users = new HashMap<>();
        Stream.concat(cluster.ids().stream().map(cluster::peerAddress), Stream.of(address))
                .map(HostNames.SYSTEM::current)
                .filter(Address::isResolved)
                .forEach(node -> claimPorts(Endpoint.parse(Address.toString(node)), Cluster.PORTS, users));
        claimPorts(endpoint, Cluster.PORTS, new HashMap<>());
    }

    /** Checks all but the host names, which may be known only elsewhere, and then replaces the file. */
    public static void write(
            Path file, long id, List<String> nodeEndpoints, List<String> relayEndpoints, Map<String, String> settings) {
        checkMembers(nodeEndpoints, relayEndpoints);
        Settings _ = settings(settings);
        StringBuilder text = new StringBuilder(
                """
                # A Kestrel cluster. Every node and client needs this file; it holds no secrets.
                id = %s

                # By node id. A node uses up to %d ports, from its own upward.
                nodes = %s
                relays = %s

                # The comments show the defaults where this was written; election_timeout, lanes and spin depend on the
                # number of cores. Only segment is fixed for the life of the cluster.
                [settings]
                """.formatted(Toml.quote(id), Cluster.PORTS, Toml.array(nodeEndpoints), Toml.array(relayEndpoints)));
        SettingsTable.describe(defaults()).forEach((name, fallback) -> {
            if (FAULT_SETTINGS.contains(name) && !settings.containsKey(name)) {
                return;
            }
            String value = settings.getOrDefault(name, fallback);
            boolean bare = Toml.texts(value).isPresent() || value.matches("true|false|(0|[1-9]\\d*)(\\.\\d+)?");
            text.append(settings.containsKey(name) ? "" : "# ").append(name).append(" = ");
            text.append(bare ? value : Toml.quote(value)).append('\n');
        });
        Toml.write(file, text.toString(), OperatorFile.Access.PUBLIC);
    }

    /** Reads settings by their names in the file. The others have their defaults. */
    public static Settings settings(Map<String, String> given) {
        return SettingsTable.parse(given, defaults());
    }

    private static Settings defaults() {
        return Settings.defaults(Runtime.getRuntime().availableProcessors());
    }

    private static List<Endpoint> endpoints(JsonNode table, String name) {
        JsonNode array = table.path(name);
        if (!array.isArray() && !array.isMissingNode()) {
            throw new KestrelException(name + " must be a list; write it as [\"HOST:PORT\", ...].");
        }
        return array.valueStream().map(text -> Endpoint.parse(text.asText())).toList();
    }

    /** Whether they vote is for the log to say. */
    private static List<MemberList.Member> added(JsonNode table, int founders) {
        JsonNode array = table.path("added");
        return (array.isValueNode() ? Stream.of(array) : array.valueStream())
                .map(entry -> {
                    Matcher parts = ADDED_MEMBER.matcher(entry.asText());
                    if (!parts.matches() || Integer.parseInt(parts.group(1)) < founders) {
                        throw new KestrelException("added must be a list such as [\"" + founders
                                + "=HOST:PORT\"], without the founders' IDs; correct it.");
                    }
                    return new MemberList.Member(Integer.parseInt(parts.group(1)), false, parts.group(2));
                })
                .sorted(Comparator.comparingInt(MemberList.Member::id))
                .toList();
    }

    /**
     * Only the file's own text can clash. A dead host's name may still have an address that another has been given, and
     * that must not stop the living.
     */
    private static List<String> asWritten(List<Endpoint> endpoints) {
        return endpoints.stream()
                .map(endpoint ->
                        endpoint.host().equals("localhost") ? new Endpoint("127.0.0.1", endpoint.port()) : endpoint)
                .map(Endpoint::toString)
                .toList();
    }

    private static Map<String, String> settings(JsonNode table) {
        if (!table.isObject() && !table.isMissingNode()) {
            throw new KestrelException("settings must be a table; start it with the line [settings].");
        }
        Map<String, String> given = new LinkedHashMap<>();
        table.forEachEntry((name, value) -> given.put(name, value.isValueNode() ? value.asText() : value.toString()));
        return given;
    }

    private static void checkSize(int nodes) {
        if (nodes != 3 && nodes != 5) {
            throw new KestrelException(nodes + " nodes are named; name 3 or 5.");
        }
    }

    private static void checkMembers(List<String> nodes, List<String> relays) {
        checkSize(nodes.size());
        Map<Endpoint, Endpoint> users = new HashMap<>();
        nodes.forEach(node -> claimPorts(Endpoint.parse(node), Cluster.PORTS, users));
        relays.forEach(relay -> claimPorts(Endpoint.parse(relay), 1, users));
    }

    private static void claimPorts(Endpoint member, int ports, Map<Endpoint, Endpoint> users) {
        if (member.host().equals("0.0.0.0")) {
            throw new KestrelException(member + " cannot be called; write the address at which others reach it.");
        }
        if (member.port() + ports - 1 > Endpoint.MAX_PORT) {
            throw new KestrelException(
                    member + " leaves no room for a node's " + ports + " ports; choose a lower one.");
        }
        for (int i = 0; i < ports; i++) {
            Endpoint other = users.put(new Endpoint(member.host(), member.port() + i), member);
            if (other != null) {
                throw new KestrelException(other + " and " + member + " would share ports; leave each node "
                        + Cluster.PORTS + " from its own upward.");
            }
        }
    }
}
