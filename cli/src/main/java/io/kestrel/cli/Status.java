package io.kestrel.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.Cluster;
import io.kestrel.client.NodeState;
import io.kestrel.client.os.HostNames;
import io.kestrel.transport.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the nodes' answers say of the cluster. A recovering node speaks only for itself. */
record Status(Cluster cluster, Operator.Answers answers) {
    private static final String ROW = "%-5s %-22s %-12s %14s  %s";

    ObjectNode json() {
        ObjectNode json = Output.object()
                .put("leader", answers.leader().map(NodeState::node).orElse(null))
                .put("epoch", furthest(NodeState::epoch))
                .put("commit", furthest(NodeState::commit));
        ArrayNode nodes = json.putArray("nodes");
        for (int id = 0; id < cluster.size(); id++) {
            Optional<NodeState> state = answers.nodes().get(id);
            ObjectNode node = nodes.addObject()
                    .put("id", id)
                    .put("role", role(id))
                    .put("durable", state.map(NodeState::durable).orElse(null))
                    .put("metrics", "http://" + address(id) + "/metrics")
                    .put("address", address(id))
                    .put("resolves", resolves(id));
            state.ifPresent(known -> node.put("epoch", known.epoch())
                    .put("commit", known.commit())
                    .put("oldest", known.oldest())
                    .put("behind_bytes", known.behindBytes())
                    .put("catch_up_ms", known.catchUpNs() == 0 ? null : Math.ceilDiv(known.catchUpNs(), 1_000_000L)));
        }
        if (answers.leader().isEmpty()) {
            awaited().forEach(json.putArray("waiting_for")::add);
            json.put("advice", advice());
        }
        return json;
    }

    String headline() {
        return answers.leader()
                .map(it -> "Node %d leads in epoch %d, and has committed up to position %d."
                        .formatted(it.node(), it.epoch(), it.commit()))
                .orElseGet(() -> "There is no leader. " + advice());
    }

    String text() {
        List<String> lines = new ArrayList<>();
        lines.add(headline());
        lines.add("");
        lines.add(ROW.formatted("node", "address", "role", "durable", "").stripTrailing());
        for (int id = 0; id < cluster.size(); id++) {
            Optional<NodeState> state = answers.nodes().get(id);
            String durable = state.map(it -> String.valueOf(it.durable())).orElse("-");
            lines.add(ROW.formatted(
                            id,
                            address(id),
                            role(id),
                            durable,
                            state.map(this::progress).orElse(resolves(id) ? "" : "its name does not resolve"))
                    .stripTrailing());
        }
        return String.join("\n", lines);
    }

    /** The leader's value; without one, the highest among the nodes in good standing; without those, null. */
    private Long furthest(ToLongFunction<NodeState> value) {
        return answers.leader().map(List::of).orElseGet(answers::inGoodStanding).stream()
                .map(value::applyAsLong)
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private String address(int id) {
        return cluster.members().get(id);
    }

    private boolean resolves(int id) {
        return Address.isResolved(HostNames.SYSTEM.current(cluster.peerAddress(id)));
    }

    String role(int id) {
        return answers.nodes()
                .get(id)
                .map(state -> state.role().name().toLowerCase(Locale.ROOT))
                .orElse("unreachable");
    }

    private String progress(NodeState state) {
        boolean catchingUp = state.catchUpNs() > 0 || state.role() == NodeState.Role.RECOVERING;
        if (!catchingUp || state.behindBytes() <= 0) {
            return state.role() == NodeState.Role.RECOVERING ? "not yet shown to be current" : "";
        }
        String left = state.catchUpNs() == 0
                ? ""
                : ", about " + Math.ceilDiv(state.catchUpNs(), TimeUnit.SECONDS.toNanos(1)) + "s left";
        return String.format(Locale.ROOT, "catching up: %.1f MB behind%s", state.behindBytes() / 1e6, left);
    }

    private List<Integer> awaited() {
        return IntStream.range(0, cluster.size())
                .filter(id -> answers.nodes().get(id).isEmpty())
                .boxed()
                .toList();
    }

    /** Service needs a majority in good standing, or every node. */
    private String advice() {
        int missing = cluster.size() / 2 + 1 - answers.inGoodStanding().size();
        List<Integer> awaited = awaited();
        if (missing <= 0) {
            return "A majority is in good standing, so an election should end soon; if it does not, check that the"
                    + " nodes can reach each other.";
        }
        if (awaited.isEmpty()) {
            return "Every node is up, so a unanimous election should end soon; if it does not, check that the nodes"
                    + " can reach each other, and that the founders' folders were made with `kestrel format`.";
        }
        String waits = "The cluster waits for " + names(awaited) + ": it needs " + missing
                + " more in good standing, or every node. ";
        List<Integer> recovering = IntStream.range(0, cluster.size())
                .filter(id -> role(id).equals("recovering"))
                .boxed()
                .toList();
        return recovering.isEmpty()
                ? waits + "Restart what is down, each on its own data folder."
                : waits + "Restart what is down, on an empty folder if its own is lost. If a host cannot come back, and"
                        + " you are sure that the disk of " + names(recovering)
                        + " is as it last wrote it, restart that"
                        + " with `kestrel node --trust-disk`; if you are wrong, sequenced messages may be lost.";
    }

    private static String names(List<Integer> ids) {
        return (ids.size() == 1 ? "node " : "nodes ")
                + ids.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
