package io.kestrel.server.feed;

import io.kestrel.consensus.RevokedKeys;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReceiptDecoder;
import io.kestrel.transport.wire.ReceiptEncoder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.collections.Long2LongHashMap;

/**
 * A relay's proofs of the revocations that it has relayed, as it may be the last to know of one after a loss. Its key may not revoke
 * others, so its word is not enough: it asks a node for a tag over each revoked key's ID, and hands that back if the stream lacks the
 * revocation, or may be about to.
 */
final class RevocationReceipts {
    private static final long NO_PROOF = 0;
    private static final long ROUND_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int PER_ROUND = 32;

    private final Grant relay;
    private final SharedKey sharedKey;
    private final RevokedKeys revoked;
    private final Supplier<List<Long>> nodeFeeds;
    private final Wire wire;
    private final Socket socket;
    /** Mixed with a key's ID, it names the request to the relays that route its answer. */
    private final long nonce;

    private final Long2LongHashMap proofs = new Long2LongHashMap(NO_PROOF);
    private final ReceiptEncoder out = new ReceiptEncoder();
    private final ReceiptDecoder in = new ReceiptDecoder();

    private long dueNs = Long.MIN_VALUE;
    private int next;

    RevocationReceipts(
            Key key, RevokedKeys revoked, Supplier<List<Long>> nodeFeeds, Wire wire, Socket socket, long nonce) {
        this.relay = key.grant();
        this.sharedKey = new SharedKey(key.read());
        this.revoked = revoked;
        this.nodeFeeds = nodeFeeds;
        this.wire = wire;
        this.socket = socket;
        this.nonce = nonce;
    }

    /** Out of touch, it tells every node, so that they know before they start a new history. */
    void poll(long source, boolean isInTouch, long nowNs) {
        long[] keyIds = revoked.forGood();
        if (nowNs < dueNs || (isInTouch && proofs.size() == keyIds.length && revoked.unlogged().length == 0)) {
            return;
        }
        dueNs = nowNs + ROUND_NS;
        for (int seen = 0, sent = 0; seen < keyIds.length && sent < PER_ROUND; seen++) {
            next = (next + 1) % keyIds.length;
            long keyId = keyIds[next];
            if (!isInTouch || !proofs.containsKey(keyId) || revoked.isUnlogged(keyId)) {
                sent++;
                for (long feed : isInTouch ? List.of(source) : nodeFeeds.get()) {
                    send(keyId, feed);
                }
            }
        }
        socket.flush();
    }

    /** Takes the open datagram, and returns false unless it is an answer to this relay. */
    boolean onReceipt() {
        if (!wire.read(in)
                || in.isAnswer() == 0
                || in.session() != (nonce ^ in.revokedKeyId())
                || !wire.authenticate(sharedKey)) {
            return false;
        }
        if (in.proof() != NO_PROOF) {
            proofs.put(in.revokedKeyId(), in.proof());
        }
        return true;
    }

    private void send(long keyId, long to) {
        wire.begin(out)
                .session(nonce ^ keyId)
                .revokedKeyId(keyId)
                .proof(proofs.get(keyId))
                .relayKeyId(relay.keyId())
                .relayFirstClient(relay.firstClient())
                .relayLastClient(relay.lastClient());
        wire.send(socket, to, sharedKey);
    }
}
