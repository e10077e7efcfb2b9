package io.kestrel.server.ingress;

import io.kestrel.server.runtime.GatewayPath;
import io.kestrel.server.runtime.GatewayReports;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.PresenceDecoder;
import io.kestrel.transport.wire.PresenceEntryDecoder;

/** Reads a lane's {@code Presence} datagrams, in which a connection says which gateways it carries and what time they wait for. */
final class PresenceReceiver {
    private final PresenceDecoder presence = new PresenceDecoder();
    private final PresenceEntryDecoder entry = new PresenceEntryDecoder();
    private final Network coreNetwork;
    private final LaneDirectory directory;

    PresenceReceiver(Network coreNetwork, LaneDirectory directory) {
        this.directory = directory;
        this.coreNetwork = coreNetwork;
    }

    /** Points the decoder at the open datagram's next entry. Returns false if there is none. */
    static boolean readEntry(Wire wire, PresenceEntryDecoder entry) {
        if (wire.restBytes() < PresenceEntryDecoder.BLOCK_LENGTH) {
            return false;
        }
        entry.wrap(
                wire.in(), wire.restOffset(), PresenceEntryDecoder.BLOCK_LENGTH, PresenceEntryDecoder.SCHEMA_VERSION);
        wire.skip(PresenceEntryDecoder.BLOCK_LENGTH);
        return true;
    }

    /** Returns false if the wire's open datagram is malformed. {@code leadership} is null unless this node leads. */
    boolean onPresence(Wire wire, PublisherSession sender, Leadership leadership) {
        if (!wire.read(presence)) {
            return false;
        }
        if (leadership == null || (sender.isClosed && presence.isClosing() == 0)) {
            return true;
        }
        while (readEntry(wire, entry)) {
            Grant grant = sender.session.grant();
            GatewayReports.Holder holder = leadership.gateways.holder(entry.client(), entry.token());
            if (holder == null
                    || !grant.mayPublishAs(entry.client())
                    || !holder.advanceSerial(entry.token(), sender.session.id(), presence.serial())) {
                continue;
            }
            if (holder.isTwins() && !directory.presence.hasHeard(entry.client(), entry.token())) {
                holder.hasTwinOnLanesOnly = true;
            }
            holder.heldBackPercent = entry.heldBackPercent();
            holder.path = sender instanceof RelayedSession
                    ? GatewayPath.RELAY
                    : sender.region != null ? GatewayPath.SHM : GatewayPath.UDP;
            holder.keyId = grant.keyId();
            holder.address = sender.session.address();
            boolean wakes = presence.isClosing() != 0
                    ? leadership.gateways.onClosing(holder, entry.token(), directory.succession.stopForwarding(sender))
                    : leadership.gateways.onPresence(holder, entry.client(), entry.token(), entry.wantedTimeNs());
            if (wakes) {
                coreNetwork.wake();
            }
        }
        return true;
    }
}
