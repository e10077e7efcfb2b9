package io.kestrel.server.feed;

import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Session;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReceiptDecoder;
import io.kestrel.transport.wire.RejectEncoder;
import io.kestrel.transport.wire.TicketDecoder;
import io.kestrel.transport.wire.TicketRequestDecoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Hashing;

/**
 * Checks readers' keys on a relay, whose own key reveals none of theirs. A reader shows a ticket from a node. It may reach no
 * node itself, so the relay forwards its request towards one, and the answer back, without being able to check or alter either.
 * It does the same for other relays' {@link RevocationReceipts}.
 */
final class RelayAuth implements ReaderAuth {
    /** A request whose route is overwritten before its answer comes is sent again by its reader. */
    private static final int ROUTES = 1 << 14;

    private static final long BUSY_POLL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Feed feed;
    private final Wire wire;
    private final Key key;
    /** The feed's own socket may be on an interface that leads to no node. */
    private final Socket uplink;

    private final RetiredKeys retiredKeys;
    private final RevocationReceipts receipts;
    /** One of a relay's feeds is enough for that. */
    private final boolean keepsReceipts;

    private final long[] routedSessions = new long[ROUTES];
    /** Where each request came from; 0 once it has been answered. */
    private final long[] routedFrom = new long[ROUTES];

    private final Socket.Listener answers = this::onAnswer;

    private long pollDueNs = Long.MIN_VALUE;

    RelayAuth(Feed feed, Feed.Station station, Socket uplink, long nonce) {
        this.feed = feed;
        this.wire = feed.wire;
        this.key = station.key();
        this.receipts = new RevocationReceipts(
                key,
                station.replicatedState().revokedKeys(),
                () -> station.directory().cluster().memberFeeds(),
                wire,
                uplink,
                nonce);
        this.retiredKeys = new RetiredKeys(key, feed.feedGroup.freshTickets, wire, uplink, ~nonce);
        this.uplink = uplink;
        this.keepsReceipts = station.tellsNodes();
    }

    @Override
    public Secret proofOf(Grant reader) {
        if (wire.restBytes() != Secret.WRAPPED_BYTES) {
            return null;
        }
        byte[] ticket = new byte[Secret.WRAPPED_BYTES];
        wire.in().getBytes(wire.restOffset(), ticket);
        Secret proof = key.openTicket(reader, ticket);
        // Without a proof the reader is referred to a node for a new ticket, which settles any doubt.
        return proof != null
                        && retiredKeys.onShown(reader, ticket, feed.revocationGuard.isInTouch(), feed.clock.nanoTime())
                ? proof
                : null;
    }

    @Override
    public boolean isRetired(long keyId) {
        return retiredKeys.contains(keyId);
    }

    @Override
    public Grant relay() {
        return key.grant();
    }

    /** Only a node that was in touch can have issued its ticket, which is therefore as good as a pass. */
    @Override
    public boolean admitsOutOfTouch(Grant reader, long pass) {
        return true;
    }

    @Override
    public long passFor(Grant reader) {
        return 0;
    }

    @Override
    public void onAdmitted(Session session) {
        retiredKeys.countSessions(session.grant(), 1);
        if (session.grant().role() == Grant.Role.RELAY) {
            feed.feedGroup.forwardingLimit.onRelayAdmitted(session.address());
        }
        if (feed.balancer != null) {
            feed.balancer.onAdmitted(session);
        }
    }

    @Override
    public void onClosed(Session session) {
        retiredKeys.countSessions(session.grant(), -1);
        if (feed.balancer != null) {
            feed.balancer.onClosed(session);
        }
    }

    @Override
    public boolean onRequest(int type, long from, long nowNs) {
        if (wire.bodyBytes() != TicketRequestDecoder.BLOCK_LENGTH) {
            return false;
        }
        long session = wire.session();
        int route = Hashing.hash(session, ROUTES - 1);
        // The same request from another address has gone round a ring of relays.
        boolean hasLooped = routedSessions[route] == session && routedFrom[route] != 0 && routedFrom[route] != from;
        if (!feed.revocationGuard.isInTouch()) {
            wire.begin(new RejectEncoder()).session(session).reason(Rejection.OUT_OF_TOUCH.ordinal());
            wire.send(feed.socket, from, feed.hintKey);
        } else if (hasLooped) {
            routedFrom[route] = 0;
        } else if (mayForward(session, from, nowNs)) {
            routedSessions[route] = session;
            routedFrom[route] = from;
            wire.forward(uplink, feed.feedGroup.source);
            uplink.flush();
        }
        return true;
    }

    @Override
    public void poll(boolean isIdle, long nowNs) {
        if (isIdle || nowNs >= pollDueNs) {
            pollDueNs = nowNs + BUSY_POLL_NS;
            uplink.receive(answers);
            if (feed.revocationGuard.isInTouch()) {
                retiredKeys.poll(feed.feedGroup.source, nowNs);
            } else {
                retiredKeys.onOutOfTouch(nowNs);
            }
            if (keepsReceipts) {
                receipts.poll(feed.feedGroup.source, feed.revocationGuard.isInTouch(), nowNs);
            }
        }
    }

    private boolean mayForward(long session, long from, long nowNs) {
        Session open = feed.subscriberSessions.find(session);
        return (open != null && open.address() == from) || feed.feedGroup.forwardingLimit.tryForward(from, nowNs);
    }

    /** One answer to a request, and no longer than it. */
    private void onAnswer(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == Wire.MALFORMED
                || wire.bodyBytes() > TicketRequestDecoder.BLOCK_LENGTH
                || (type == ReceiptDecoder.TEMPLATE_ID
                        && (retiredKeys.onReceipt(feed.clock.nanoTime()) || receipts.onReceipt()))) {
            return;
        }
        int route = Hashing.hash(wire.session(), ROUTES - 1);
        if (routedSessions[route] == wire.session() && routedFrom[route] != 0) {
            if (type == TicketDecoder.TEMPLATE_ID && from == feed.feedGroup.source) {
                retiredKeys.onIssued(feed.clock.nanoTime());
            }
            wire.forward(feed.socket, routedFrom[route]);
            routedFrom[route] = 0;
        }
    }
}
