package io.kestrel.server.feed;

import io.kestrel.consensus.RevokedKeys;
import io.kestrel.server.runtime.OutdatedClients;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReadLimit;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Session;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.TicketCheck;
import io.kestrel.transport.Wire;
import io.kestrel.transport.WriteLimit;
import io.kestrel.transport.wire.ReceiptDecoder;
import io.kestrel.transport.wire.ReceiptEncoder;
import io.kestrel.transport.wire.RejectEncoder;
import io.kestrel.transport.wire.TicketEncoder;
import io.kestrel.transport.wire.TicketRequestDecoder;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Checks readers' keys on a node, and issues their passes and their tickets for relays.
 *
 * <p>A node that is out of touch cannot tell a cluster without a majority from one that has revoked a key behind its back. So
 * it issues no ticket, and lets in only a reader with a <em>pass</em>: a tag that any node gives to a reader that it lets in, and
 * that the key does not reveal. Such a reader is carrying on, as it could in a session that it had kept open.
 */
final class NodeAuth implements ReaderAuth {
    /** Every reader of a relay renews its ticket every few seconds, and making one leaves kilobytes of garbage. */
    private static final int MAX_CACHED = 1 << 14;

    /** Renewals come round in a cycle, so in a full cache only what is out of use gives way, or every look-up would miss. */
    private static final long UNUSED_NS = TimeUnit.SECONDS.toNanos(30);

    /** A reader may name any relay, even one that does not exist, so what it can make a node keep is bounded. */
    private static final int MAX_TICKETS_PER_KEY = 256;

    private static final int MAX_TICKETS = 1 << 16;

    /** What has been derived for one key: about 2 KB, and 130 bytes for each ticket. */
    private static final class Issued {
        final SharedKey sharedKey;
        final long pass;
        /** By relay, the oldest first. */
        final SequencedMap<Grant, byte[]> tickets = new LinkedHashMap<>(2);

        long usedNs;

        Issued(SharedKey sharedKey, long pass) {
            this.sharedKey = sharedKey;
            this.pass = pass;
        }
    }

    private final Feed feed;
    private final Wire wire;
    private final Key nodeKey;
    private final RevokedKeys revoked;
    private final OutdatedClients outdated;
    private final SequencedMap<Grant, Issued> cache = new LinkedHashMap<>();
    private final TicketRequestDecoder request = new TicketRequestDecoder();
    private final TicketEncoder answer = new TicketEncoder();

    private int cachedTickets;

    NodeAuth(Feed feed, Key nodeKey, RevokedKeys revoked, OutdatedClients outdated) {
        this.outdated = outdated;
        this.revoked = revoked;
        this.feed = feed;
        this.wire = feed.wire;
        this.nodeKey = nodeKey;
    }

    @Override
    public Secret proofOf(Grant reader) {
        return wire.restBytes() == 0 ? nodeKey.issue(reader).read() : null;
    }

    @Override
    public Grant relay() {
        return null;
    }

    /** A node's key cannot be revoked, and an operator must be able to read what is committed when there is no majority. */
    @Override
    public boolean admitsOutOfTouch(Grant reader, long pass) {
        return reader.role() == Grant.Role.NODE || reader.role() == Grant.Role.ADMIN || pass == passFor(reader);
    }

    @Override
    public long passFor(Grant reader) {
        return nodeKey.roots().of(reader.keyId()).derive("pass", reader.keyId()).firstWord() | 1;
    }

    @Override
    public void onAdmitted(Session session) {
        outdated.onOpened(session);
    }

    @Override
    public void onClosed(Session session) {
        outdated.onClosed(session);
    }

    @Override
    public boolean onRequest(int type, long from, long nowNs) {
        return type == ReceiptDecoder.TEMPLATE_ID ? onReceipt(from, nowNs) : onTicketRequest(from, nowNs);
    }

    /** See {@link RevocationReceipts}. A proof is good whoever brings it, even a relay that has been revoked itself. */
    private boolean onReceipt(long from, long nowNs) {
        ReceiptDecoder in = new ReceiptDecoder();
        if (!wire.read(in) || in.isAnswer() != 0) {
            return false;
        }
        Grant relay = new Grant(in.relayKeyId(), Grant.Role.RELAY, in.relayFirstClient(), in.relayLastClient());
        Issued issued = cache.get(relay);
        SharedKey sharedKey = issued != null
                ? issued.sharedKey
                : new SharedKey(nodeKey.issue(relay).read());
        if (!wire.authenticate(sharedKey)) {
            return false;
        }
        use(relay, issued, sharedKey, nowNs);
        if (in.ticketWord() != 0) {
            return onTicketCheck(in, relay, from, sharedKey, nowNs);
        }
        long keyId = in.revokedKeyId();
        long proof = nodeKey.roots().of(relay.keyId()).derive("revoked", keyId).firstWord() | 1;
        if (in.proof() == proof) {
            revoked.remember(keyId);
        }
        if (revoked.containsForGood(keyId)) {
            wire.begin(new ReceiptEncoder())
                    .session(in.session())
                    .revokedKeyId(keyId)
                    .proof(proof)
                    .isAnswer(Wire.flag(true));
            wire.send(feed.socket, from, sharedKey);
        }
        return true;
    }

    /** See {@link RetiredKeys}. A node that is out of touch may have an old key itself, and so says nothing. */
    private boolean onTicketCheck(ReceiptDecoder in, Grant relay, long from, SharedKey sharedKey, long nowNs) {
        ReadLimit limit = ReadLimit.decode(in.firstTopic(), in.endTopic(), in.readFlags());
        Grant reader = Grant.decode(
                in.keyId(),
                in.role(),
                in.firstClient(),
                in.lastClient(),
                limit,
                WriteLimit.decode(in.isWriteLimited(), in.firstWriteTopic(), in.lastWriteTopic()));
        if (reader == null || !feed.revocationGuard.isInTouch()) {
            return reader != null;
        }
        Issued issued = cache.get(reader);
        byte[] ticket = issued != null
                ? ticket(reader, relay, issued)
                : nodeKey.issue(reader).ticketFor(nodeKey.issue(relay));
        boolean isStillIssued = TicketCheck.wordOf(ticket) == in.ticketWord();
        if (isStillIssued && !revoked.contains(reader.keyId()) && !revoked.contains(relay.keyId())) {
            outdated.onTicket(reader, from, wire.commonVersion(), nowNs);
        }
        wire.begin(new ReceiptEncoder())
                .session(in.session())
                .isAnswer(Wire.flag(true))
                .ticketVerdict(isStillIssued ? TicketCheck.STILL_ISSUED : TicketCheck.RETIRED);
        wire.send(feed.socket, from, sharedKey);
        return true;
    }

    private boolean onTicketRequest(long from, long nowNs) {
        Grant reader = wire.read(request)
                ? Grant.decode(
                        request.keyId(),
                        request.role(),
                        request.firstClient(),
                        request.lastClient(),
                        ReadLimit.decode(request.firstTopic(), request.endTopic(), request.readFlags()),
                        WriteLimit.decode(
                                request.isWriteLimited(), request.firstWriteTopic(), request.lastWriteTopic()))
                : null;
        if (reader == null || reader.role() == Grant.Role.NODE) {
            return false;
        }
        Grant relay = new Grant(
                request.relayKeyId(), Grant.Role.RELAY, request.relayFirstClient(), request.relayLastClient());
        Issued issued = cache.get(reader);
        SharedKey sharedKey = issued != null
                ? issued.sharedKey
                : new SharedKey(nodeKey.issue(reader).read());
        if (request.clusterId() != nodeKey.clusterId() || !wire.authenticate(sharedKey)) {
            reject(
                    from,
                    request.clusterId() != nodeKey.clusterId() ? Rejection.OTHER_CLUSTER : Rejection.BAD_KEY,
                    feed.hintKey);
            return false;
        }
        issued = use(reader, issued, sharedKey, nowNs);
        Rejection rejection = screen(reader, relay);
        if (rejection != null) {
            reject(from, rejection, sharedKey);
        } else {
            outdated.onTicket(reader, from, wire.commonVersion(), nowNs);
            send(from, relay, issued, ticket(reader, relay, issued));
        }
        return true;
    }

    private Rejection screen(Grant reader, Grant relay) {
        Rejection ofReader = feed.subscriberSessions.screen(reader);
        if (ofReader != null) {
            return ofReader;
        }
        if (feed.subscriberSessions.isRevoked(relay)) {
            return Rejection.RELAY_REVOKED;
        }
        // The process may have been paused since this cycle began, and a ticket lasts from when it was asked for.
        return feed.revocationGuard.isInTouchAt(feed.clock.nanoTime()) ? null : Rejection.OUT_OF_TOUCH;
    }

    /** For a request that bore the seal. {@code cached} may be null. */
    private Issued use(Grant grant, Issued cached, SharedKey sharedKey, long nowNs) {
        Issued issued = cached != null ? cached : new Issued(sharedKey, passFor(grant));
        issued.usedNs = nowNs;
        while (cached == null && !cache.isEmpty() && nowNs - cache.firstEntry().getValue().usedNs > UNUSED_NS) {
            cachedTickets -= cache.pollFirstEntry().getValue().tickets.size();
        }
        if (cached != null || cache.size() < MAX_CACHED) {
            cache.putLast(grant, issued);
        }
        return issued;
    }

    /** It may be sent only in answer to a request that has passed {@link #screen}. */
    private byte[] ticket(Grant reader, Grant relay, Issued issued) {
        byte[] ticket = issued.tickets.get(relay);
        if (ticket != null) {
            return ticket;
        }
        ticket = nodeKey.issue(reader).ticketFor(nodeKey.issue(relay));
        if (issued.tickets.size() == MAX_TICKETS_PER_KEY) {
            issued.tickets.pollFirstEntry();
            cachedTickets--;
        }
        if (cachedTickets < MAX_TICKETS && cache.containsKey(reader)) {
            issued.tickets.put(relay, ticket);
            cachedTickets++;
        }
        return ticket;
    }

    private void send(long to, Grant relay, Issued issued, byte[] ticket) {
        wire.begin(answer)
                .session(request.session())
                .echoNs(request.timeNs())
                .relayKeyId(relay.keyId())
                .relayFirstClient(relay.firstClient())
                .relayLastClient(relay.lastClient())
                .pass(issued.pass);
        wire.out().putBytes(wire.extend(ticket.length), ticket);
        wire.send(feed.socket, to, issued.sharedKey);
    }

    private void reject(long to, Rejection rejection, SharedKey sharedKey) {
        wire.begin(new RejectEncoder()).session(request.session()).reason(rejection.ordinal());
        wire.send(feed.socket, to, sharedKey);
    }
}
