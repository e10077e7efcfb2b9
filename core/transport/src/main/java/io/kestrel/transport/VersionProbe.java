package io.kestrel.transport;

import io.kestrel.transport.wire.HelloEncoder;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.MessageHeaderEncoder;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds out whether a silent lane or feed speaks another wire version.
 *
 * <p>Releases before version 7 drop other versions without a word, but answer a Hello of their own version even if its tag is
 * wrong. A probe is therefore such a Hello, sent once for each of those versions. Its header gives a block length of 0, which
 * they ignore, and by which later versions know it for a probe. Every answer starts with the probe's nonce, and has the
 * server's versions in its header. Answers are not authenticated, so they only explain a failure and never cause one.
 */
public final class VersionProbe {
    private static final int[] RELEASED_WITHOUT_RANGE = {2, 4, 5, 6};
    private static final int SHORT_HEADER_BYTES = 8;
    /** The place of the session's ID in their Hello, after the cluster's. */
    private static final int NONCE_OFFSET = SHORT_HEADER_BYTES + Long.BYTES;
    /** The length of version 6's Hello, which is the longest of them. */
    private static final int PROBE_BYTES = 85;

    /** Longer than a fail-over, so that a busy or restarting server is spared, and shorter than {@code kestrel status} waits. */
    private static final long SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long GAP_NS = TimeUnit.SECONDS.toNanos(2);
    /** An answer is forgotten once two further probes have had none, as that server has then stopped. */
    private static final int PROBES_PER_ANSWER = 2;

    private final long server;
    private final long nonce;
    private final Socket socket;

    private long dueNs = Long.MAX_VALUE;
    private VersionRange theirs;
    private int unanswered;

    public VersionProbe(long server, long nonce, Socket socket) {
        this.server = server;
        this.nonce = nonce;
        this.socket = socket;
    }

    /** For a server, and a datagram that {@link Wire#open} has refused. */
    static boolean isProbe(DirectBuffer datagram, int offset, int length) {
        return length == PROBE_BYTES
                && datagram.getShort(offset + MessageHeaderDecoder.blockLengthEncodingOffset()) == 0
                && datagram.getShort(offset + MessageHeaderDecoder.schemaIdEncodingOffset())
                        == MessageHeaderDecoder.SCHEMA_ID;
    }

    static long nonceOf(DirectBuffer probe, int offset) {
        return probe.getLong(offset + NONCE_OFFSET);
    }

    /** To be called whenever the server is sent a request that it has yet to answer. Overwrites the wire's datagram. */
    public void onRequest(Wire wire, long nowNs) {
        if (dueNs == Long.MAX_VALUE) {
            dueNs = nowNs + SILENCE_NS;
        } else if (nowNs >= dueNs) {
            dueNs = nowNs + GAP_NS;
            theirs = unanswered++ < PROBES_PER_ANSWER ? theirs : null;
            send(wire.out());
        }
    }

    /** The server has answered in a version that this program speaks. */
    public void onUnderstood() {
        dueNs = Long.MAX_VALUE;
        theirs = null;
    }

    /** Takes a datagram that {@link Wire#open} has refused. */
    public void onRefused(DirectBuffer datagram, int offset, int length) {
        VersionRange claimed = VersionRange.ofDatagram(datagram, offset, length);
        if (claimed == null || claimed.overlaps(VersionRange.CURRENT)) {
            return;
        }
        int headerBytes = claimed.newest() < VersionRange.FIRST_WITH_RANGE ? SHORT_HEADER_BYTES : Wire.HEADER_BYTES;
        if (datagram.getLong(offset + headerBytes) == nonce && dueNs != Long.MAX_VALUE) {
            theirs = claimed;
            unanswered = 0;
        }
    }

    /** The versions that the server has lately said it speaks, if this program speaks none of them. */
    public Optional<VersionRange> otherVersions() {
        return Optional.ofNullable(theirs);
    }

    private void send(UnsafeBuffer probe) {
        probe.setMemory(0, PROBE_BYTES, (byte) 0);
        probe.putLong(NONCE_OFFSET, nonce);
        MessageHeaderEncoder header = new MessageHeaderEncoder()
                .wrap(probe, 0)
                .templateId(HelloEncoder.TEMPLATE_ID)
                .schemaId(MessageHeaderEncoder.SCHEMA_ID);
        for (int version : RELEASED_WITHOUT_RANGE) {
            header.version(version);
            socket.send(server, probe, 0, PROBE_BYTES);
        }
    }
}
