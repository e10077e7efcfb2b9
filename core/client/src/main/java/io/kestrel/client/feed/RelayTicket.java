package io.kestrel.client.feed;

import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Key;
import io.kestrel.transport.Secret;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReferralDecoder;
import io.kestrel.transport.wire.TicketDecoder;
import io.kestrel.transport.wire.TicketRequestEncoder;
import java.util.concurrent.TimeUnit;

/**
 * A reader's ticket for one source, if that is a relay. A node issues it, through the relays between them, under a seal that
 * no relay can make. So a ticket also shows that the relay's key had not been revoked when the reader asked, and the reader
 * believes the relay only while it has a recent one.
 */
final class RelayTicket {
    private static final long RENEW_AFTER_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Key key;
    private final Handshake handshake;
    private final long address;
    private final Wire wire;
    private final Socket socket;
    private final TicketRequestEncoder request = new TicketRequestEncoder();
    private final ReferralDecoder referral = new ReferralDecoder();
    private final TicketDecoder answer = new TicketDecoder();

    /** The relay is the reader's own process. The reader still renews its ticket, which shows the relay that its key is good. */
    boolean isTrusted;

    /** When the source last asked for a ticket, which is a relay's first answer to a new reader. */
    long referredNs = Long.MIN_VALUE;

    /** What the reader shares with the nodes; null until the source has called itself a relay. */
    private SharedKey sharedKey;
    /** Null unless it holds a ticket. */
    private Grant relay;

    private long expiresNs;
    private long renewalDueNs;
    private long renewalAskedNs = Long.MIN_VALUE;

    RelayTicket(Key key, Handshake handshake, long address, Wire wire, Socket socket) {
        this.key = key;
        this.handshake = handshake;
        this.address = address;
        this.wire = wire;
        this.socket = socket;
    }

    /** Returns true if it has just given up its ticket, and the session that rests on it must end. */
    boolean expire(long nowNs) {
        if (relay == null || nowNs < expiresNs || isTrusted) {
            return false;
        }
        relay = null;
        handshake.use(key.read(), new byte[0]);
        return true;
    }

    /** Whether its ticket has run out, and the answer to a renewal could still bring one that has not. */
    boolean mayBeRenewedLate(long nowNs) {
        return relay != null && nowNs >= expiresNs && !isTrusted && nowNs - Feeds.TICKET_LIFETIME_NS < renewalAskedNs;
    }

    void renewIfDue(long nowNs) {
        if (relay != null && nowNs >= renewalDueNs) {
            renewalDueNs = nowNs + RETRY_NS;
            renewalAskedNs = nowNs;
            ask(relay.keyId(), relay.firstClient(), relay.lastClient(), nowNs);
        }
    }

    /** Takes the open datagram, which anyone could have sent. Each Hello draws one, so the handshake's timer serves for retries. A node never reads from a relay. */
    void onReferral(long nowNs) {
        if (!wire.read(referral)
                || handshake.dueNs() == Long.MAX_VALUE
                || key.grant().role() == Grant.Role.NODE) {
            return;
        }
        if (referral.isRelay() == 0) {
            expiresNs = nowNs;
            return;
        }
        referredNs = nowNs;
        sharedKey = sharedKey == null ? new SharedKey(key.read()) : sharedKey;
        ask(referral.relayKeyId(), referral.relayFirstClient(), referral.relayLastClient(), nowNs);
    }

    /** Takes the open datagram. Returns true if it holds a ticket for another relay than before, for which the reader must shake hands anew. */
    boolean onTicket(long nowNs) {
        if (sharedKey == null
                || !wire.read(answer)
                || wire.restBytes() != Secret.WRAPPED_BYTES
                || !wire.authenticate(sharedKey)
                || answer.echoNs() + Feeds.TICKET_LIFETIME_NS <= (relay == null ? nowNs : Math.max(nowNs, expiresNs))) {
            return false;
        }
        expiresNs = answer.echoNs() + Feeds.TICKET_LIFETIME_NS;
        renewalDueNs = answer.echoNs() + RENEW_AFTER_NS;
        if (relay != null
                && relay.keyId() == answer.relayKeyId()
                && relay.firstClient() == answer.relayFirstClient()
                && relay.lastClient() == answer.relayLastClient()) {
            return false;
        }
        relay = new Grant(answer.relayKeyId(), Grant.Role.RELAY, answer.relayFirstClient(), answer.relayLastClient());
        byte[] ticket = new byte[Secret.WRAPPED_BYTES];
        wire.in().getBytes(wire.restOffset(), ticket);
        handshake.use(key.readAt(relay), ticket);
        return true;
    }

    /** Just after {@link #onTicket} has returned true: the pass that came with the ticket. */
    long givenPass() {
        return answer.pass();
    }

    private void ask(long relayKeyId, int relayFirstClient, int relayLastClient, long nowNs) {
        Grant grant = key.grant();
        wire.begin(request)
                .session(handshake.id())
                .timeNs(nowNs)
                .relayKeyId(relayKeyId)
                .relayFirstClient(relayFirstClient)
                .relayLastClient(relayLastClient)
                .clusterId(key.clusterId())
                .keyId(grant.keyId())
                .role(grant.role().ordinal())
                .firstTopic(grant.readLimit().firstTopic())
                .endTopic(grant.readLimit().endTopic())
                .readFlags(grant.readLimit().flags())
                .isWriteLimited(Wire.flag(grant.writeLimit().isLimited()))
                .firstWriteTopic(grant.writeLimit().firstTopic())
                .lastWriteTopic(grant.writeLimit().lastTopic())
                .firstClient(grant.firstClient())
                .lastClient(grant.lastClient());
        wire.send(socket, address, sharedKey);
    }
}
