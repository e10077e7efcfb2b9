package io.kestrel.client.status;

import io.kestrel.client.Cluster;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.MemberList;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.VersionProbe;
import io.kestrel.transport.VersionRange;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.InquiryEncoder;
import io.kestrel.transport.wire.MembersDecoder;
import io.kestrel.transport.wire.RejectDecoder;
import io.kestrel.transport.wire.StateDecoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** Asks every node for its state, again and again until closed. Only answers to this survey's own inquiry count. */
public final class StatusClient extends ToolClient {

    /** The error message for when {@link #isKeyRevoked}. */
    public static final String REVOKED_MESSAGE = "A node turned this away, as " + Rejection.REVOKED.advice() + ".";

    /** An answer is no longer than its inquiry, so without this a later release's longer block would push the last counters out. */
    private static final int SPARE_BYTES = 128;

    private final MemberDirectory directory;
    private final StateDecoder decoder = new StateDecoder();
    private final Map<Integer, NodeState> states = new TreeMap<>();
    /** By node, the counters so far of a state that takes several answers. */
    private final Map<Integer, Map<Counter, Long>> partCounters = new TreeMap<>();

    private final Map<Integer, VersionProbe> probes = new TreeMap<>();

    private final int[] lagsMs = new int[MemberList.SLOTS];
    private NodeState confirmed;
    private long stampNs = Long.MIN_VALUE;
    private long stampedEnd = -1;
    private boolean isKeyRevoked;

    public StatusClient(Host host, Network network, Cluster cluster, Key key) {
        super(host, network, key, cluster.settings().datagramBytes());
        this.directory = new MemberDirectory(host, cluster);
    }

    /** With the latest members that any node has told of. */
    public Cluster cluster() {
        return directory.cluster();
    }

    @Override
    void askAll(long nowNs) {
        cluster().ids().forEach(node -> ask(node, nowNs));
    }

    private void ask(int node, long nowNs) {
        Grant grant = key.grant();
        wire.begin(new InquiryEncoder())
                .clusterId(key.clusterId())
                .nonce(nonce)
                .stampNs(stampNs)
                .membersVersion(directory.committed().version())
                .keyId(grant.keyId())
                .role(grant.role().ordinal())
                .firstTopic(grant.readLimit().firstTopic())
                .endTopic(grant.readLimit().endTopic())
                .readFlags(grant.readLimit().flags())
                .isWriteLimited(Wire.flag(grant.writeLimit().isLimited()))
                .firstWriteTopic(grant.writeLimit().firstTopic())
                .lastWriteTopic(grant.writeLimit().lastTopic())
                .firstClient(grant.firstClient())
                .lastClient(grant.lastClient())
                .firstCounter((short) countersOf(node).size());
        int answerBytes = StateDecoder.BLOCK_LENGTH + Counter.values().length * Long.BYTES + SPARE_BYTES;
        int padding = Math.clamp(answerBytes - InquiryEncoder.BLOCK_LENGTH, 0, wire.room());
        wire.out().setMemory(wire.extend(padding), padding, (byte) 0);
        wire.send(socket, cluster().peerAddress(node), sharedKey);
        probe(node).onRequest(wire, nowNs);
    }

    /** From the next poll on, also asks for the {@link #stampedEnd} of that time, in nanoseconds since 1970. */
    public void askWhereTimeEnds(long timeNs) {
        stampNs = timeNs;
    }

    /** Every message that is, or will ever be, stamped before the time that was asked about is before this position. */
    public OptionalLong stampedEnd() {
        return stampedEnd < 0 ? OptionalLong.empty() : OptionalLong.of(stampedEnd);
    }

    /** Whether a node has said that the key's revocation is committed. That is final, so there is no point in asking on. */
    public boolean isKeyRevoked() {
        return isKeyRevoked;
    }

    /** The node's latest answer. */
    public Optional<NodeState> state(int node) {
        return Optional.ofNullable(states.get(node));
    }

    /** The wire versions that a node speaks, if it has not answered because this program speaks none of them. */
    public Optional<VersionRange> otherVersions(int node) {
        return probe(node).otherVersions();
    }

    /** The answer of a leader that a majority confirmed after this survey began. */
    public Optional<NodeState> confirmedLeader() {
        return Optional.ofNullable(confirmed);
    }

    /** By the {@link #confirmedLeader}'s word, for how long that member has lacked something that is committed. */
    public Duration lag(int node) {
        return Duration.ofMillis(lagsMs[MemberList.slotOf(node)]);
    }

    private Map<Counter, Long> countersOf(int node) {
        return partCounters.computeIfAbsent(node, _ -> new EnumMap<>(Counter.class));
    }

    /** Returns whether no more will come. A node of 0.3.0 sends only the first that fit, and the rest then stay unknown. */
    private boolean readCounters(Map<Counter, Long> counters) {
        Counter[] all = Counter.values();
        int next = Math.max(0, decoder.firstCounter());
        if (next > counters.size()) {
            return false;
        }
        for (; next < all.length && wire.restBytes() >= Long.BYTES; wire.skip(Long.BYTES)) {
            counters.put(all[next++], wire.in().getLong(wire.restOffset()));
        }
        return next >= Math.min(all.length, decoder.counterCount());
    }

    private VersionProbe probe(int node) {
        return probes.computeIfAbsent(
                node, _ -> new VersionProbe(cluster().laneAddress(node, 0), nonce + node, socket));
    }

    @Override
    void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == Wire.MALFORMED) {
            for (VersionProbe probe : probes.values()) {
                probe.onRefused(buffer, offset, length);
            }
        }
        if (type == RejectDecoder.TEMPLATE_ID && wire.session() == nonce && wire.authenticate(sharedKey)) {
            RejectDecoder reject = new RejectDecoder();
            isKeyRevoked |= wire.read(reject) && reject.reason() == Rejection.REVOKED.ordinal();
        }
        if (type == MembersDecoder.TEMPLATE_ID
                && wire.session() == nonce
                && wire.authenticate(sharedKey)
                && directory.learn(MemberDirectory.readDatagram(wire, new MembersDecoder()))) {
            dueNs = Long.MIN_VALUE;
        }
        if (type != StateDecoder.TEMPLATE_ID
                || wire.session() != nonce
                || !wire.authenticate(sharedKey)
                || !wire.read(decoder)) {
            return;
        }
        boolean knownRole = decoder.role() >= 0 && decoder.role() < NodeState.Role.values().length;
        if (!knownRole || !cluster().memberList().contains(decoder.node())) {
            return;
        }
        probe(decoder.node()).onUnderstood();
        if (!readCounters(countersOf(decoder.node()))) {
            return;
        }
        NodeState state = new NodeState(
                decoder.node(),
                NodeState.Role.values()[decoder.role()],
                decoder.epoch(),
                decoder.leader(),
                decoder.commit(),
                decoder.durable(),
                decoder.oldest(),
                decoder.behindBytes(),
                decoder.catchUpNs(),
                decoder.confirmed() != 0,
                DiskState.of(decoder.disk()),
                decoder.members(),
                decoder.streamId(),
                decoder.history(),
                NodeState.differences(MemberList.SLOTS, decoder::differences),
                partCounters.remove(decoder.node()));
        states.put(state.node(), state);
        stampedEnd = Math.max(stampedEnd, decoder.stampedEnd());
        if (state.confirmed() && (confirmed == null || state.epoch() >= confirmed.epoch())) {
            confirmed = state;
            Arrays.setAll(lagsMs, decoder::lagMs);
        }
    }
}
