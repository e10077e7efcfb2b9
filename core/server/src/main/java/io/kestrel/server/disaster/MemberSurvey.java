package io.kestrel.server.disaster;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.MemberList;
import io.kestrel.log.StreamId;
import io.kestrel.server.replica.MemberTracker;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.Identity;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For as long as its node may accept a loss, asks every node that the log or the cluster file names for its state, as {@code status}
 * does. {@link Announcement}s are not enough: they pass only between nodes of one stream that have each other in their lists, and a
 * restored node's list may be old, or have other nodes in the same slots.
 */
final class MemberSurvey {
    private static final Logger LOG = LoggerFactory.getLogger(MemberSurvey.class);

    private final NodeContext node;
    private final Network network;
    private final Replica replica;
    private final MemberTracker members;
    private final long absentAfterNs;
    private final Map<MemberList.Member, Probe> probes = new LinkedHashMap<>();
    private long nowNs;
    private String lastObjection;

    /** The questions to one address, and the last answer. */
    private static final class Probe {
        final StatusClient client;
        NodeState state;
        long heardNs;

        Probe(StatusClient client) {
            this.client = client;
        }
    }

    MemberSurvey(NodeContext node, Network network, Replica replica, MemberTracker members, long absentAfterNs) {
        this.node = node;
        this.network = network;
        this.replica = replica;
        this.members = members;
        this.absentAfterNs = absentAfterNs;
    }

    /** Throws if the cluster file lists another cluster's node under {@code added}, as clients with that file would use the node. */
    @SuppressWarnings("ReferenceEquality")
    void poll(long atNs) {
        nowNs = atNs;
        Stream.concat(
                        MemberList.ofFounders(node.cluster().size()).members().stream(),
                        members.everyKnownMember().stream())
                .filter(member -> member.id() != node.id())
                .forEach(member -> probes.computeIfAbsent(member.asVoter(), this::open));
        probes.forEach((member, probe) -> {
            probe.client.poll();
            NodeState latest = probe.client.state(member.id()).orElse(null);
            if (latest != probe.state) {
                probe.state = latest;
                probe.heardNs = nowNs;
                requireOwnIfAdded(member, latest);
            }
        });
    }

    /** Forgets every answer. */
    void close() {
        probes.values().forEach(probe -> probe.client.close());
        probes.clear();
    }

    /** The IDs of the known members that do not answer. */
    List<Integer> silent() {
        return members.everyKnownMember().stream()
                .filter(member -> probes.containsKey(member.asVoter()))
                .map(MemberList.Member::id)
                .filter(id -> answers().noneMatch(state -> state.node() == id))
                .distinct()
                .toList();
    }

    /** The nodes that answer, and may be of this node's stream and history. */
    Stream<NodeState> ofThisHistory() {
        return answers()
                .filter(state -> match(state) == Identity.Match.SAME || match(state) == Identity.Match.NOT_YET_KNOWN);
    }

    /** Whether the answers forbid a loss for now. Logs why. */
    boolean forbidsLoss() {
        String objection = objection();
        if (objection != null && !objection.equals(lastObjection)) {
            LOG.warn("No loss is accepted while {}", objection);
        }
        lastObjection = objection;
        return objection != null;
    }

    private String objection() {
        Map<String, List<Integer>> byStream = new TreeMap<>();
        noteStream(byStream, replica.replicatedState.streamId(), node.id());
        answers().forEach(state -> noteStream(byStream, state.streamId(), state.node()));
        if (byStream.size() > 1) {
            return "the nodes hold different streams, " + byStream
                    + "; keep the unwanted stream's folders aside, and start" + " those nodes on empty ones";
        }
        // Two disks of an earlier history may come back and elect each other. That says nothing of this one.
        return answers()
                .filter(state -> state.leader() >= 0
                        && state.history() >= replica.history().id())
                .findFirst()
                .map(state -> "node " + state.leader() + " leads; a drill needs a cluster file that names no real host")
                .orElse(null);
    }

    private static void noteStream(Map<String, List<Integer>> byStream, long stream, int id) {
        if (stream != StreamId.UNKNOWN) {
            byStream.computeIfAbsent(StreamId.toString(stream), _ -> new ArrayList<>())
                    .add(id);
        }
    }

    /** The recent ones, from nodes that have this node's founders. */
    private Stream<NodeState> answers() {
        return probes.values().stream()
                .filter(probe -> probe.state != null && nowNs - probe.heardNs < absentAfterNs)
                .map(probe -> probe.state)
                .filter(state -> match(state) != Identity.Match.OTHER_FOUNDERS);
    }

    private Identity.Match match(NodeState state) {
        return node.identity(
                        replica.replicatedState.streamId(), replica.history().id())
                .compare(new Identity(state.members(), state.streamId(), state.history()));
    }

    private void requireOwnIfAdded(MemberList.Member member, NodeState state) {
        if (match(state) == Identity.Match.OTHER_FOUNDERS && members.isAddedInClusterFile(member)) {
            throw new KestrelException("The cluster file lists node " + member.id() + " at " + member.endpoint()
                    + " under `added`, but that node runs with other `nodes`; for a drill, take it out of `added` in every"
                    + " copy of the drill's file. Otherwise restart it with this file.");
        }
    }

    /** No list is later than this one, so the client is told of none, and keeps to that address. */
    private Probe open(MemberList.Member member) {
        MemberList alone = new MemberList(Long.MAX_VALUE, member.id() + 1, List.of(member));
        Cluster cluster = node.cluster().with(alone, node.host().locator());
        return new Probe(new StatusClient(node.host(), network, cluster, node.key()));
    }
}
