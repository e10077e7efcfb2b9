package io.kestrel.server.census;

import io.kestrel.consensus.ClientRecord;
import io.kestrel.consensus.KeyCaps;
import io.kestrel.log.Frame;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.runtime.GatewayReports;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.SharedCaps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Lists a leader's client IDs, for any thread. Nothing is counted for it on a message's path: sequence numbers are dense, so they count
 * the messages already, and sizes are sampled from the log.
 */
public final class ClientCensus {
    private static final int SAMPLED_MESSAGES = 32;

    private final Supplier<Leadership> leadership;
    private final TermBuffers terms;
    private final KeyCaps capsOfLog;
    private final NodeContext node;

    /** @param leadership gives null unless this node leads */
    public ClientCensus(Supplier<Leadership> leadership, TermBuffers terms, KeyCaps capsOfLog, NodeContext node) {
        this.capsOfLog = capsOfLog;
        this.node = node;
        this.leadership = leadership;
        this.terms = terms;
    }

    /** Empty unless this node leads. */
    public Optional<List<ClientRow>> rows() {
        UnsafeBuffer header = new UnsafeBuffer(new byte[Frame.HEADER_BYTES]);
        Map<Long, Long> caps = new SharedCaps(node.key(), capsOfLog.inForce())
                .byNewestId(node.settings().keyBytesPerSecond());
        return Optional.ofNullable(leadership.get())
                .map(present -> present.gateways.holders.values().stream()
                        .map(holder -> rowOf(holder, caps, header))
                        .toList());
    }

    private ClientRow rowOf(GatewayReports.Holder holder, Map<Long, Long> caps, UnsafeBuffer header) {
        ClientRecord client = holder.record;
        long lastSeq = client.lastSeq();
        boolean hasDeparted = holder.isClosed() || client.hasDeparted();
        long address = holder.address;
        long keyId = holder.keyId;
        return new ClientRow(
                client.id(),
                hasDeparted,
                lastSeq,
                meanPayloadBytes(client, lastSeq, header),
                address,
                keyId,
                caps.getOrDefault(node.key().newestIdOf(keyId), 0L),
                holder.path,
                hasDeparted ? 0 : Math.clamp(holder.heldBackPercent, 0, 100));
    }

    /** The consensus thread may be changing the record and the log, so a frame counts only if it is the one that was looked for. */
    private int meanPayloadBytes(ClientRecord client, long lastSeq, UnsafeBuffer header) {
        int bytes = 0;
        int found = 0;
        for (long seq = lastSeq; seq > Math.max(0, lastSeq - SAMPLED_MESSAGES); seq--) {
            if (terms.copy(client.guessPositionOf(seq), header, 0, Frame.HEADER_BYTES)
                    && Frame.client(header, 0) == client.id()
                    && Frame.seq(header, 0) == seq) {
                bytes += Frame.payloadBytes(header, 0);
                found++;
            }
        }
        return found == 0 ? 0 : bytes / found;
    }
}
