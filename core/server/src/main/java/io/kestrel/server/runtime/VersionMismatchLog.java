package io.kestrel.server.runtime;

import io.kestrel.transport.Address;
import io.kestrel.transport.VersionRange;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs that one socket gets datagrams of a wire version that this build does not speak. Their tags cannot be checked, so anyone
 * could have sent them: each peer's address gets one line a minute, and all other addresses share one.
 */
public final class VersionMismatchLog {
    private static final Logger LOG = LoggerFactory.getLogger(VersionMismatchLog.class);
    private static final long GAP_NS = TimeUnit.MINUTES.toNanos(1);

    private final long[] peers;
    private final LongUnaryOperator resolver;
    /** By peer, and then one for all other senders. */
    private final long[] dueNs;

    /** For a socket that no peer's core sends to. */
    public VersionMismatchLog() {
        this(List.of(), LongUnaryOperator.identity());
    }

    /** {@code resolver} gives the present address of a peer that the cluster file lists by name. */
    public VersionMismatchLog(List<Long> peerAddresses, LongUnaryOperator resolver) {
        this.resolver = resolver;
        this.peers = peerAddresses.stream().mapToLong(Long::longValue).toArray();
        this.dueNs = new long[peers.length + 1];
        Arrays.fill(dueNs, Long.MIN_VALUE);
    }

    /** Takes a datagram that the wire has refused to open. */
    public void onRefused(long from, DirectBuffer datagram, int offset, int length, long nowNs) {
        int sender = 0;
        while (sender < peers.length && resolver.applyAsLong(peers[sender]) != from) {
            sender++;
        }
        VersionRange theirs = nowNs < dueNs[sender] ? null : VersionRange.ofDatagram(datagram, offset, length);
        if (theirs != null && !theirs.overlaps(VersionRange.CURRENT)) {
            dueNs[sender] = nowNs + GAP_NS;
            LOG.warn(
                    "Refusing a message of type {} from {}{}: it needs {}, and this build speaks {}; upgrade the older program,"
                            + " as docs/runbook.md#upgrade describes",
                    new MessageHeaderDecoder().wrap(datagram, offset).templateId(),
                    sender < peers.length ? "node " + sender + " at " : "",
                    Address.toString(from),
                    theirs,
                    VersionRange.CURRENT);
        }
    }
}
