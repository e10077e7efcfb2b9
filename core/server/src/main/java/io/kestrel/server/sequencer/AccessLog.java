package io.kestrel.server.sequencer;

import io.kestrel.transport.Key;
import io.kestrel.transport.TokenBucket;
import java.util.HexFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the operator which key fenced a publisher or revoked a key. The leader writes the line as it appends the record, so no record
 * takes effect unreported because its leader died before the commit. For the same reason, a new leader may yet drop that record.
 */
final class AccessLog {
    /** Enough for 400 gateways to restart at once, and too few to crowd other lines out of the log's queue. */
    private static final int BURST_OF_FENCES = 512;

    /** Any publisher can cause fences, so beyond the burst their lines are limited. */
    private static final int FENCES_PER_SECOND = 10;

    private static final Logger LOG = LoggerFactory.getLogger(AccessLog.class);

    private final TokenBucket lines;
    private long omittedFences;

    AccessLog(long nowNs) {
        lines = new TokenBucket(FENCES_PER_SECOND, BURST_OF_FENCES, nowNs);
    }

    void onFence(int client, long lastSeq, long keyId, long nowNs) {
        if (lines.available(nowNs) == 0) {
            omittedFences++;
            return;
        }
        lines.spend(1);
        if (omittedFences > 0) {
            LOG.warn("{} fences came too fast to be logged", omittedFences);
            omittedFences = 0;
        }
        LOG.info(
                "Key {} takes over client {} after its message {}, which fences any earlier publisher",
                describe(keyId),
                client,
                lastSeq);
    }

    /** A report is only its client's word, so it names the key, and shares the fences' limit. */
    void onRollbackReport(int client, long lostSeq, long keyId, long nowNs) {
        if (lines.available(nowNs) > 0) {
            lines.spend(1);
            LOG.error(
                    "Key {} reports that message {} of client {} was acknowledged, and is no longer in the stream. If the"
                            + " voters' volumes were rolled back, stop the nodes, and put the latest folders back or accept the loss",
                    describe(keyId),
                    lostSeq,
                    client);
        }
    }

    void onRevocation(long revokedKeyId, long keyId) {
        LOG.info("Key {} revokes key {}", describe(keyId), describe(revokedKeyId));
    }

    private static String describe(long keyId) {
        return Key.isNodesId(keyId) ? "node.key" : HexFormat.of().toHexDigits(keyId);
    }
}
