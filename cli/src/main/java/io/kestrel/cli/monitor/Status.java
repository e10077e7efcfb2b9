package io.kestrel.cli.monitor;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Output;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.HostNames;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the nodes' answers say of the cluster. A recovering node speaks only for itself. */
record Status(Cluster cluster, Operator.Answers answers, History lastLoss) {
    private static final String ROW = "%-5s %-22s %-12s %14s  %-7s  %s";

    ObjectNode json() {
        ObjectNode json = Output.object()
                .put("leader", answers.leader().map(NodeState::node).orElse(null))
                .put("epoch", furthest(NodeState::epoch))
                .put("commit", furthest(NodeState::commit))
                .put("version", clusterVersion());
        ArrayNode nodes = json.putArray("nodes");
        for (int id : cluster.ids()) {
            Optional<NodeState> state = answers.of(id);
            ObjectNode node = nodes.addObject()
                    .put("id", id)
                    .put("role", role(id))
                    .put("durable", state.map(NodeState::durable).orElse(null))
                    .put("metrics", "http://" + address(id) + "/metrics")
                    .put("address", address(id))
                    .put("resolves", resolves(id))
                    .put("voter", cluster.memberList().isVoter(id));
            lagOfStandby(id).ifPresent(lag -> node.put("lag_ms", lag.toMillis()));
            Optional.ofNullable(answers.otherVersions().get(id))
                    .ifPresent(theirs -> node.put("other_wire_version", theirs.newest()));
            state.ifPresent(known -> node.put("epoch", known.epoch())
                    .put("commit", known.commit())
                    .put("oldest", known.oldest())
                    .put("version", known.counters().get(Counter.NODE_VERSION))
                    .put("disk", known.disk().name().toLowerCase(Locale.ROOT))
                    .put("stream", StreamId.toString(known.streamId()))
                    .put("history", known.history())
                    .put("unproven_bytes", known.counters().get(Counter.UNPROVEN_BYTES))
                    .put("behind_bytes", known.behindBytes())
                    .put("catch_up_ms", known.catchUpNs() == 0 ? null : Math.ceilDiv(known.catchUpNs(), 1_000_000L)));
        }
        if (answers.leader().isEmpty()) {
            advice().awaited().forEach(json.putArray("waiting_for")::add);
            json.put("advice", advice().withoutLeader());
        } else {
            advice().withLeader().ifPresent(advice -> json.put("advice", advice));
        }
        List<String> warnings = advice().warnings();
        if (!warnings.isEmpty()) {
            warnings.forEach(json.putArray("warnings")::add);
        }
        List<String> differences = advice().differences();
        if (!differences.isEmpty()) {
            differences.forEach(json.putArray("differences")::add);
        }
        return json;
    }

    String headline() {
        return answers.leader()
                .map(it -> "Node %d leads in epoch %d, and has committed up to position %d."
                                .formatted(it.node(), it.epoch(), it.commit())
                        + advice().withLeader().map(" "::concat).orElse(""))
                .orElseGet(() -> (answers.otherVersions().isEmpty()
                                ? "There is no leader. "
                                : "Cannot tell which node leads, if any. ")
                        + advice().withoutLeader());
    }

    String text() {
        List<String> lines = new ArrayList<>();
        lines.add(headline());
        lines.addAll(advice().warnings());
        lines.addAll(advice().differences());
        onUpgrade().ifPresent(lines::add);
        lines.add("");
        lines.add(ROW.formatted("node", "address", "role", "durable", "version", "")
                .stripTrailing());
        for (int id : cluster.ids()) {
            Optional<NodeState> state = answers.of(id);
            String durable = state.map(it -> String.valueOf(it.durable())).orElse("-");
            lines.add(ROW.formatted(
                            id,
                            address(id),
                            role(id),
                            durable,
                            state.map(it -> it.counters().get(Counter.NODE_VERSION))
                                    .map(String::valueOf)
                                    .orElse("-"),
                            Stream.concat(
                                            lagOfStandby(id).map(lag -> "lag " + lag.toMillis() + "ms").stream(),
                                            Stream.of(state.map(this::progress).orElse(whySilent(id))))
                                    .filter(note -> !note.isEmpty())
                                    .collect(Collectors.joining("; ")))
                    .stripTrailing());
        }
        return String.join("\n", lines);
    }

    /** The highest that any node knows to be committed; null if none says. */
    private Long clusterVersion() {
        return highest(Counter.CLUSTER_VERSION).orElse(null);
    }

    private Optional<String> onUpgrade() {
        return highest(Counter.NODE_VERSION)
                .filter(newest -> newest > clusterVersion())
                .map(_ -> "The cluster's version is still " + clusterVersion()
                        + ", so nodes may go back. `kestrel raise-version` shows what is left to upgrade.");
    }

    private Optional<Long> highest(Counter counter) {
        return answers.nodes().stream()
                .flatMap(state -> state.map(it -> it.counters().get(counter)).stream())
                .max(Comparator.naturalOrder());
    }

    /** The leader's value; without one, the highest among the nodes in good standing; without those, null. */
    private Long furthest(ToLongFunction<NodeState> value) {
        return answers.leader().map(List::of).orElseGet(answers::inGoodStanding).stream()
                .map(value::applyAsLong)
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private String address(int id) {
        return cluster.endpoint(id);
    }

    /** Empty for a voter, and without a leader to say. */
    Optional<Duration> lagOfStandby(int id) {
        return answers.leader()
                .filter(_ -> !cluster.memberList().isVoter(id))
                .map(_ -> answers.lags().get(id));
    }

    private String whySilent(int id) {
        if (answers.otherVersions().containsKey(id)) {
            return "speaks " + answers.otherVersions().get(id);
        }
        return resolves(id) ? "" : "its name does not resolve";
    }

    private boolean resolves(int id) {
        return Address.isResolved(HostNames.SYSTEM.current(cluster.peerAddress(id)));
    }

    String role(int id) {
        return answers.of(id)
                .map(state ->
                        isOfOtherStream(state) || isOfOtherHistory(state) ? NodeState.Role.RECOVERING : state.role())
                .map(role -> cluster.memberList().isVoter(id) ? role : NodeState.Role.STANDBY)
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .orElse("unreachable");
    }

    private boolean isOfOtherStream(NodeState state) {
        return answers.leader()
                .filter(leader -> StreamId.differ(leader.streamId(), state.streamId()))
                .isPresent();
    }

    /** It has yet to hear of the leader's, and counts for nothing there whatever it believes. */
    private boolean isOfOtherHistory(NodeState state) {
        return answers.leader()
                .filter(leader -> leader.history() != state.history())
                .isPresent();
    }

    private String progress(NodeState state) {
        if (isOfOtherStream(state)) {
            return "its folder is of another stream; keep it aside, and start the node on an empty one";
        }
        if (isOfOtherHistory(state)) {
            return "its disk is of another history";
        }
        if (state.role() != NodeState.Role.RECOVERING
                && state.leader() < 0
                && answers.leader()
                        .filter(leader -> leader.node() != state.node())
                        .isPresent()) {
            return "does not hear the leader";
        }
        long unprovenBytes = state.counters().getOrDefault(Counter.UNPROVEN_BYTES, 0L);
        if (unprovenBytes > 0 && state.isReady(cluster.settings())) {
            return String.format(Locale.ROOT, "comparing %.1f MB of its log with its peers", unprovenBytes / 1e6);
        }
        boolean catchingUp = state.isCatchingUp(cluster.settings()) || state.role() == NodeState.Role.RECOVERING;
        if (!catchingUp || state.behindBytes() <= 0) {
            return switch (state.disk()) {
                case LOST -> "its disk is empty or old";
                case COPIED -> "its folder is a copy, not yet shown to be current";
                case RESTORED -> "waits for --accept-loss";
                case FORMATTED, INTACT ->
                    state.role() == NodeState.Role.RECOVERING ? "not yet shown to be current" : stall(state.node());
            };
        }
        String left = state.catchUpNs() == 0
                ? ", not gaining so far"
                : ", about " + Math.ceilDiv(state.catchUpNs(), TimeUnit.SECONDS.toNanos(1)) + "s left";
        return String.format(Locale.ROOT, "catching up: %.1f MB behind%s", state.behindBytes() / 1e6, left);
    }

    /** A standby's lag is always shown. */
    private String stall(int id) {
        return answers.members().isVoter(id) && answers.isStalled(id)
                ? "has not synced what was committed " + answers.lags().get(id).toSeconds() + "s ago; check its disk"
                : "";
    }

    private Advice advice() {
        return new Advice(cluster, answers, lastLoss);
    }
}
