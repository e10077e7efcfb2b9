package io.kestrel.client.status;

import io.kestrel.client.Cluster;
import io.kestrel.client.status.AdminChange.Verdict;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AdminRequestEncoder;
import io.kestrel.transport.wire.AdminStateDecoder;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.DirectBuffer;

/**
 * Asks every member for an {@link AdminChange}, again and again, and whichever leads acts. Each also says how far it has got with an upgrade
 * or a change of the nodes' key, and lists its {@link OutdatedClient}s. It needs an admin key, and the present list of members.
 */
public final class AdminClient extends ToolClient {
    private static final int LIST_IS_WHOLE = -1;

    /**
     * What one node has last said. Roots are given by their {@linkplain io.kestrel.transport.Roots#label labels}.
     *
     * @param cap that of the change's key, or 0 if the log has none
     * @param sharedCap in a ruling: as {@code cap}, but also one that only the key's old ID has
     * @param fileCap in a ruling: what the leader's {@code key_rates} gives either ID, or 0
     * @param hasFoundersRoot whether the node says that it still accepts the root that {@code init} drew; one of 0.2.0 never does
     * @param isRevoked whether the change's key has been revoked
     */
    public record Report(
            int clusterVersion,
            int nodeVersion,
            long currentRoot,
            long oldestRoot,
            long newestRoot,
            int cap,
            int sharedCap,
            long fileCap,
            boolean hasFoundersRoot,
            boolean isRevoked,
            Verdict verdict) {}

    /** What the next request to one node takes from its answers. */
    private static final class Exchange {
        long challenge;
        long capsRevision;
        int skippedClients;
    }

    private final Cluster cluster;
    private final AdminChange change;
    private final Map<Integer, Exchange> exchanges = new HashMap<>();
    private final SortedMap<Integer, Report> reports = new TreeMap<>();
    private final Set<OutdatedClient> outdated = new TreeSet<>(OutdatedClient.ORDER);
    private Report ruling;

    public AdminClient(Host host, Network network, Cluster cluster, Key key, AdminChange change) {
        super(
                host,
                network,
                requireAdmin(key, "This needs an admin key; pass one with --key."),
                Math.min(cluster.settings().datagramBytes(), Wire.USUAL_DATAGRAM_BYTES));
        this.cluster = cluster;
        this.change = change;
        cluster.ids().forEach(id -> exchanges.put(id, new Exchange()));
    }

    /** The last report that had a leader's verdict. */
    public Optional<Report> ruling() {
        return Optional.ofNullable(ruling);
    }

    public boolean isDone() {
        return ruling != null && ruling.verdict == Verdict.DONE;
    }

    /** By ID, for the members that have answered. */
    public SortedMap<Integer, Report> reports() {
        return Collections.unmodifiableSortedMap(reports);
    }

    /** The members that have not answered, or have not listed all their outdated clients. */
    public List<Integer> awaited() {
        return cluster.ids().stream()
                .filter(id -> exchanges.get(id).skippedClients != LIST_IS_WHOLE)
                .toList();
    }

    public List<OutdatedClient> outdatedClients() {
        return List.copyOf(outdated);
    }

    @Override
    void askAll(long nowNs) {
        cluster.ids().forEach(this::ask);
    }

    private void ask(int node) {
        Grant grant = key.grant();
        Exchange exchange = exchanges.get(node);
        wire.begin(new AdminRequestEncoder())
                .clusterId(key.clusterId())
                .nonce(nonce)
                .keyId(grant.keyId())
                .role(grant.role().ordinal())
                .firstClient(grant.firstClient())
                .lastClient(grant.lastClient())
                .skippedClients(exchange.skippedClients)
                .challenge(exchange.challenge)
                .capsRevision(exchange.capsRevision)
                .subjectKeyId(change.keyId())
                .amount(change.amount())
                .kind((short) (isDone() ? AdminChange.Kind.NOTHING : change.kind()).ordinal());
        int padding = wire.room() - Wire.SALT_BYTES;
        wire.out().setMemory(wire.extend(padding), padding, (byte) 0);
        wire.send(socket, cluster.peerAddress(node), sharedKey);
    }

    @Override
    void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        AdminStateDecoder in = new AdminStateDecoder();
        if (wire.open(buffer, offset, length) != AdminStateDecoder.TEMPLATE_ID
                || wire.session() != nonce
                || !wire.authenticate(sharedKey)
                || !wire.read(in)
                || !exchanges.containsKey(in.node())) {
            return;
        }
        Report report = new Report(
                in.clusterVersion(),
                in.nodeVersion(),
                in.currentRoot(),
                in.oldestRoot(),
                in.newestRoot(),
                in.subjectCap(),
                in.sharedCap() == AdminStateDecoder.sharedCapNullValue() ? in.subjectCap() : in.sharedCap(),
                in.fileCap(),
                in.hasFoundersRoot() > 0,
                in.isSubjectRevoked() != 0,
                in.verdict() < Verdict.values().length ? Verdict.values()[in.verdict()] : Verdict.NONE);
        reports.put(in.node(), report);
        ruling = report.verdict == Verdict.NONE || isDone() ? ruling : report;
        Exchange exchange = exchanges.get(in.node());
        exchange.challenge = in.challenge();
        exchange.capsRevision = in.capsRevision();
        if (exchange.skippedClients != LIST_IS_WHOLE && in.skippedClients() == exchange.skippedClients) {
            int count = wire.restBytes() / OutdatedClient.BYTES;
            for (int i = 0; i < count; i++) {
                outdated.add(OutdatedClient.read(wire.in(), wire.restOffset() + i * OutdatedClient.BYTES));
            }
            exchange.skippedClients = count == 0 ? LIST_IS_WHOLE : exchange.skippedClients + count;
            ask(in.node());
            socket.flush();
        }
    }
}
