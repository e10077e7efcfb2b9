package io.kestrel.client.feed;

import io.kestrel.transport.Address;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Secret;
import io.kestrel.transport.SessionKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.GroupHeardEncoder;
import io.kestrel.transport.wire.GroupInvitationDecoder;
import io.kestrel.transport.wire.SupplyDecoder;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * A relay's membership of its source's multicast group. It joins when a node invites it, and answers each invitation by saying whether
 * it hears the node's beacons. While it does not, the node sends by unicast. The group's datagrams go into the same flow as the session's.
 */
final class MulticastReceiver implements AutoCloseable {
    /** A node sends ten beacons a second. */
    private static final long SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(450);
    /** A key that the node has stopped naming may be known to a relay that has been revoked. */
    private static final long KEY_LIFETIME_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long JOIN_RETRY_NS = TimeUnit.SECONDS.toNanos(5);
    private static final int RECEIVES_PER_POLL = 16;

    private final Network network;
    private final Wire wire;
    private final Socket unicast;
    private final Key key;
    private final FlowReceiver flow;
    private final Socket.Listener listener = this::onDatagram;
    private final GroupInvitationDecoder invitation = new GroupInvitationDecoder();
    private final GroupHeardEncoder heard = new GroupHeardEncoder();
    private final SupplyDecoder supply = new SupplyDecoder();

    // Of the latest invitation.
    private FeedSource source;
    private int flowId;
    private long group;
    private long keyId;
    private SessionKey groupKey;
    private long expiresNs = Long.MIN_VALUE;

    /** Null unless it has joined a group. */
    private Socket socket;

    private long joinedGroup;
    private long joinDueNs = Long.MIN_VALUE;
    private long hearsUntilNs = Long.MIN_VALUE;
    private long nowNs;

    MulticastReceiver(Network network, Wire wire, Socket unicast, Key key, FlowReceiver flow) {
        this.network = network;
        this.wire = wire;
        this.unicast = unicast;
        this.key = key;
        this.flow = flow;
    }

    /** Takes the open datagram, which is authentic and from the present source. */
    void onInvitation(FeedSource from, long atNs) {
        if (from.has(Feeds.RELAY)
                || !wire.read(invitation)
                || invitation.flow() != flow.id()
                || invitation.echoNs() + KEY_LIFETIME_NS <= Math.max(expiresNs, atNs)
                || !Address.isMulticast(invitation.group())
                || (invitation.keyId() != keyId && !takeKey())) {
            return;
        }
        source = from;
        flowId = flow.id();
        group = invitation.group();
        expiresNs = Math.min(atNs, invitation.echoNs()) + KEY_LIFETIME_NS;
        wire.begin(heard).session(from.session.id()).keyId(hears(atNs) ? keyId : 0);
        from.session.send(wire, unicast);
    }

    boolean hears(long atNs) {
        return atNs < hearsUntilNs;
    }

    /**
     * Returns how many datagrams came. It reads far, and after the session's socket, as what an offer says has been sent would
     * otherwise seem lost while it is only waiting here.
     */
    int poll(long atNs) {
        nowNs = atNs;
        boolean isInvited = atNs < expiresNs && flow.isOn() && flowId == flow.id() && groupKey != null;
        if (socket != null && (!isInvited || joinedGroup != group)) {
            close();
        }
        if (socket == null && isInvited && atNs >= joinDueNs) {
            join();
        }
        int total = 0;
        for (int i = 0, datagrams = 1; socket != null && datagrams > 0 && i < RECEIVES_PER_POLL; i++) {
            datagrams = socket.receive(listener);
            total += datagrams;
        }
        return total;
    }

    @Override
    public void close() {
        if (socket != null) {
            socket.close();
            socket = null;
            hearsUntilNs = Long.MIN_VALUE;
        }
    }

    private boolean takeKey() {
        if (wire.restBytes() != Secret.WRAPPED_BYTES) {
            return false;
        }
        byte[] wrapped = new byte[Secret.WRAPPED_BYTES];
        wire.in().getBytes(wire.restOffset(), wrapped);
        Secret secret = key.unwrapGroupKey(wrapped);
        if (secret != null) {
            keyId = invitation.keyId();
            groupKey = SessionKey.ofGroupMember(wire, secret, invitation.nextNumber());
            hearsUntilNs = Long.MIN_VALUE;
        }
        return secret != null;
    }

    private void join() {
        try {
            socket = network.open(group);
            joinedGroup = group;
        } catch (UncheckedIOException noRouteToGroup) {
            joinDueNs = nowNs + JOIN_RETRY_NS;
        }
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        if (wire.open(buffer, offset, length) != SupplyDecoder.TEMPLATE_ID
                || wire.session() != keyId
                || !wire.authenticate(groupKey)
                || !wire.read(supply)) {
            return;
        }
        if (supply.position() < 0) {
            hearsUntilNs = nowNs + SILENCE_NS;
        } else {
            flow.take(supply, source, nowNs);
        }
    }
}
