package io.kestrel.server;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.transport.Outflow;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReplicateEncoder;
import io.kestrel.transport.wire.ReportDecoder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** The leader's flows to its followers, straight from the term buffers. */
final class Replicator {
    private static final int BURST_DATAGRAMS = 44;
    private static final int BURST_BYTES = 64 << 10;
    /** Under load the next data brings the commit position soon enough, and costs nothing. */
    private static final long COMMIT_NOTICE_GAP_NS = TimeUnit.MICROSECONDS.toNanos(30);

    private final int id;
    private final int epoch;
    private final Replica replica;
    private final Peers peers;
    private final Counters counters;
    private final Flow[] flows;
    private final ReplicateEncoder encoder = new ReplicateEncoder();
    private final int datagramBytes;
    private final int payloadBytes;
    private final int burstBytes;

    /** The last burst, sealed. Followers that keep up all need the same one. */
    private final UnsafeBuffer burst;

    private long burstPosition = -1;
    private int burstPayloadBytes;
    private int burstLength;
    private long burstCommit;
    private long nowNs;

    /** To one follower. A new number from the follower starts it afresh. */
    final class Flow implements Outflow.Source {
        final Outflow outflow = new Outflow();
        private final long address;
        long incarnation;
        int number;
        private long toldCommit;
        private long sentNs;

        private Flow(long address) {
            this.address = address;
        }

        @Override
        public int send(long position, int maxBytes) {
            if (position < replica.terms.floor()) {
                return 0;
            }
            int bytes = Math.min(maxBytes, burstBytes);
            transmit(position, bytes);
            return bytes;
        }

        private void transmit(long position, int bytes) {
            if (position != burstPosition || bytes != burstPayloadBytes || burstCommit != replica.commit()) {
                prepare(position, bytes);
            }
            for (int at = 0; at < burstLength; at += datagramBytes) {
                peers.socket.send(address, burst, at, Math.min(datagramBytes, burstLength - at));
            }
            toldCommit = burstCommit;
            sentNs = nowNs;
        }
    }

    Replicator(Context node, Replica replica, Peers peers, int epoch) {
        this.id = node.id();
        this.epoch = epoch;
        this.replica = replica;
        this.peers = peers;
        this.counters = node.counters();
        this.flows = new Flow[node.cluster().size()];
        Arrays.setAll(flows, peer -> new Flow(peers.address(peer)));
        this.datagramBytes = node.settings().datagramBytes();
        peers.wire.begin(encoder);
        this.payloadBytes = peers.wire.room();
        int datagrams = Math.clamp(BURST_BYTES / datagramBytes, 1, BURST_DATAGRAMS);
        this.burstBytes = datagrams * payloadBytes;
        this.burst = new UnsafeBuffer(new byte[datagrams * datagramBytes]);
    }

    Flow flow(int node) {
        return flows[node];
    }

    /** The report's gaps are next in the wire. */
    void onReport(int node, ReportDecoder report) {
        Flow flow = flows[node];
        if (flow.incarnation != report.incarnation()) {
            flow.incarnation = report.incarnation();
            flow.number = 0;
            flow.outflow.restartAt(0);
        }
        if (report.flow() > flow.number) {
            flow.number = report.flow();
            flow.outflow.restartAt(report.received());
        }
        if (report.flow() == flow.number && flow.number > 0) {
            flow.outflow.onStatus(report.received(), report.window());
            if (peers.wire.restBytes() > 0) {
                counters.increment(Counter.NAKS_RECEIVED);
                flow.outflow.onGaps(peers.wire, Integer.MAX_VALUE);
            }
        }
    }

    int send(long atNs) {
        nowNs = atNs;
        int bytes = 0;
        for (Flow flow : flows) {
            if (flow.outflow.needsRepair()) {
                int repaired = flow.outflow.repair(burstBytes, flow);
                counters.add(Counter.REPAIR_BYTES_SENT, repaired);
                bytes += repaired;
            }
        }
        for (Flow flow : flows) {
            if (flow.number > 0) {
                bytes += flow.outflow.advance(replica.end(), 2 * burstBytes, flow);
                if (atNs >= noticeDueNs(flow)) {
                    flow.transmit(0, 0);
                }
            }
        }
        return bytes;
    }

    long dueNs() {
        long dueNs = Long.MAX_VALUE;
        for (Flow flow : flows) {
            dueNs = Math.min(dueNs, noticeDueNs(flow));
        }
        return dueNs;
    }

    private long noticeDueNs(Flow flow) {
        boolean owed = flow.number > 0 && flow.toldCommit < Math.min(replica.commit(), flow.outflow.sent());
        return owed ? flow.sentNs + COMMIT_NOTICE_GAP_NS : Long.MAX_VALUE;
    }

    private void prepare(long position, int bytes) {
        Wire wire = peers.wire;
        burstPosition = position;
        burstPayloadBytes = bytes;
        burstCommit = replica.commit();
        burstLength = 0;
        for (int done = 0; done == 0 || done < bytes; done += payloadBytes) {
            int part = Math.min(payloadBytes, bytes - done);
            wire.begin(encoder)
                    .sender(id)
                    .epoch(epoch)
                    .position(position + done)
                    .commit(burstCommit);
            replica.terms.ring().get(position + done, wire.out(), wire.extend(part), part);
            int length = wire.finish(peers.seal);
            burst.putBytes(burstLength, wire.out(), 0, length);
            burstLength += length;
        }
    }
}
