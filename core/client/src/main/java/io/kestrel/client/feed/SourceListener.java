package io.kestrel.client.feed;

import io.kestrel.log.History;
import io.kestrel.log.Place;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Host;
import io.kestrel.transport.LongPath;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Session;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ExtractDecoder;
import io.kestrel.transport.wire.FilterWantedDecoder;
import io.kestrel.transport.wire.FoundDecoder;
import io.kestrel.transport.wire.GroupInvitationDecoder;
import io.kestrel.transport.wire.MembersDecoder;
import io.kestrel.transport.wire.OfferDecoder;
import io.kestrel.transport.wire.ReferralDecoder;
import io.kestrel.transport.wire.SeatDecoder;
import io.kestrel.transport.wire.SupplyDecoder;
import io.kestrel.transport.wire.TicketDecoder;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/** The listening half of an {@link Upstream}: it authenticates each datagram, and hands it to the part that it is for. */
final class SourceListener implements Socket.Listener {
    /** More than the unasked offers that a feed sends before it forgets a silent reader. */
    private static final int MAX_DATAGRAMS_PER_POLL = 256;

    /** About what a socket holds. */
    private static final int MAX_EXTRACTS_PER_POLL = 4096;

    private final RandomGenerator random;
    private final int segmentBytes;
    private final SourceMonitor monitor;
    private final MulticastReceiver multicast;
    private final SweepRider rider;
    private final Wire wire;
    private final Socket socket;
    private final SourceSelector sourceSelector;
    private final StreamFilter filter;
    private final FlowReceiver flow;
    private final SeekRequest seekRequest;
    private final StatusSender statusSender;
    private final NanoClock clock;
    private final NanoClock bootClock;
    private final boolean isRelay;
    private final OfferDecoder offer = new OfferDecoder();
    /**
     * A reader that is polled seldom finds its new ticket in the socket, behind what the relay sent before it. Those datagrams wait here
     * until the socket is empty or the ticket has been read, so the session lasts, and yet nothing is believed without a ticket.
     */
    private final HeldDatagrams beforeTicket = new HeldDatagrams();

    private long nowNs;
    private long socketEmptyNs;
    private long sleptWhenEmptyNs;

    /** What this poll finds cannot have come before this, as it would have been seen, or have woken the reader. */
    private long watchedUntilNs;

    private boolean hasReadUnaskedOffer;

    /** The stream of the source that found the last place. */
    long streamOfPlace = StreamId.UNKNOWN;
    /** The reader's ID if it is a relay, and otherwise 0. */
    int ownRelay;

    boolean takesInvitations = true;

    SourceListener(
            Host host,
            Grant grant,
            RandomGenerator random,
            int segmentBytes,
            SourceMonitor monitor,
            MulticastReceiver multicast,
            SweepRider rider) {
        this.rider = rider;
        this.random = random;
        this.segmentBytes = segmentBytes;
        this.monitor = monitor;
        this.multicast = multicast;
        this.wire = monitor.wire;
        this.socket = monitor.socket;
        this.sourceSelector = monitor.sourceSelector;
        this.filter = monitor.filter;
        this.flow = monitor.flow;
        this.seekRequest = monitor.seekRequest;
        this.statusSender = monitor.statusSender;
        this.clock = host.clock();
        this.bootClock = host.bootClock();
        this.isRelay = grant.role() == Grant.Role.RELAY;
    }

    /** Takes what has arrived, and returns how many datagrams that was. {@code sleptNs} is how long the reader has ever waited for its sockets. */
    int receive(long atNs, long sleptNs) {
        nowNs = atNs;
        watchedUntilNs = socketEmptyNs + (sleptNs - sleptWhenEmptyNs);
        int datagrams = 0;
        // Unasked offers pile up between rare polls, and only the last is a fresh proof. Extracts pile up too, and a
        // few
        // can cover so much that the reader would seem level while seconds of the stream lay in its socket.
        int taken;
        do {
            hasReadUnaskedOffer = false;
            taken = socket.receive(this);
            datagrams += taken;
        } while (flow.extracts == null && beforeTicket.isEmpty()
                ? hasReadUnaskedOffer && datagrams < MAX_DATAGRAMS_PER_POLL
                : taken > 0 && datagrams < MAX_EXTRACTS_PER_POLL);
        beforeTicket.releaseTo(this);
        datagrams += multicast.poll(atNs);
        flow.recordSupplies();
        socketEmptyNs = datagrams == 0 ? atNs : socketEmptyNs;
        sleptWhenEmptyNs = datagrams == 0 ? sleptNs : sleptWhenEmptyNs;
        return datagrams;
    }

    @Override
    public void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == Wire.MALFORMED) {
            sourceSelector.onRefused(buffer, offset, length);
            return;
        }
        FeedSource source = sourceSelector.find(wire.session());
        if (source == null) {
            return;
        }
        if (source.ticket.mayBeRenewedLate(nowNs)) {
            if (type == TicketDecoder.TEMPLATE_ID) {
                onTicket(source);
                // An answer to an older question, or a forged one, settles nothing.
                if (!source.ticket.mayBeRenewedLate(nowNs)) {
                    beforeTicket.releaseTo(this);
                }
                return;
            } else if (beforeTicket.hold(from, buffer, offset, length)) {
                return;
            }
        }
        source.checkTicket(nowNs);
        if (Handshake.handles(type)) {
            onHandshake(source, type);
        } else if (type == ReferralDecoder.TEMPLATE_ID) {
            source.ticket.onReferral(nowNs);
            socket.flush();
        } else if (type == TicketDecoder.TEMPLATE_ID) {
            onTicket(source);
        } else if (source.session != null && wire.authenticate(source.session.key())) {
            switch (type) {
                case SupplyDecoder.TEMPLATE_ID -> onSupply(source);
                case SeatDecoder.TEMPLATE_ID -> rider.onSeat(source);
                case ExtractDecoder.TEMPLATE_ID -> onExtract(source);
                case FilterWantedDecoder.TEMPLATE_ID -> onFilterWanted(source);
                case OfferDecoder.TEMPLATE_ID -> onOffer(source);
                case GroupInvitationDecoder.TEMPLATE_ID -> onInvitation(source);
                case MembersDecoder.TEMPLATE_ID -> {
                    if (monitor.memberSources != null && filter.isOfOwnStream(source)) {
                        monitor.memberSources.onMembers(wire);
                    }
                }
                case FoundDecoder.TEMPLATE_ID -> onFound(source);
                default -> {}
            }
        }
    }

    private void onHandshake(FeedSource source, int type) {
        int attempt = source.handshake.attempt();
        Session opened = source.handshake.onDatagram(type, nowNs);
        // Only an authentic refusal ends its attempt.
        if (source.handshake.rejection() == Rejection.FULL && source.handshake.attempt() != attempt) {
            source.fullUntilNs = nowNs + FeedSource.FULL_NS;
        }
        if (opened != null) {
            monitor.showPass(source.handshake.givenPass());
            source.onSession(opened, source.handshake.segmentBytesOr(segmentBytes), nowNs);
            if (source == sourceSelector.active()) {
                monitor.newFlow();
            }
            monitor.ask(source, 0);
        }
        source.handshake.poll(false, nowNs);
        socket.flush();
    }

    private void onTicket(FeedSource source) {
        if (source.ticket.onTicket(nowNs)) {
            monitor.showPass(source.ticket.givenPass());
            source.session = null;
            monitor.ask(source, 0);
            socket.flush();
        }
    }

    private void onSupply(FeedSource source) {
        if (maySupply(source)) {
            flow.onSupply(source, nowNs);
        }
    }

    private void onExtract(FeedSource source) {
        if (maySupply(source) && flow.extracts != null) {
            flow.onExtract(source, nowNs);
        }
    }

    private void onFilterWanted(FeedSource source) {
        FilterWantedDecoder wanted = new FilterWantedDecoder();
        if (source == sourceSelector.active() && wire.read(wanted)) {
            statusSender.sendFilter(source, wanted.part());
        }
    }

    private void onInvitation(FeedSource source) {
        if (takesInvitations && maySupply(source)) {
            multicast.onInvitation(source, nowNs);
        }
    }

    private boolean maySupply(FeedSource source) {
        return source == sourceSelector.active() && filter.isOfOwnStream(source);
    }

    private void onOffer(FeedSource source) {
        if (!wire.read(offer) || offer.serial() <= source.serial) {
            return;
        }
        int pathBytes = (offer.flags() & Feeds.RELAY) == 0 ? 0 : Feeds.MAX_HOPS * Integer.BYTES;
        History history = wire.restBytes() < pathBytes
                ? null
                : History.read(wire.in(), wire.restOffset() + pathBytes, wire.restBytes() - pathBytes);
        // This thread may have been paused since its poll began.
        long bootNs = bootClock.nanoTime();
        long readNs = clock.nanoTime();
        if (history == null || !source.clock.canDate(offer.echoNs(), bootNs - readNs)) {
            return;
        }
        hasReadUnaskedOffer |= offer.spreadUs() < 0;
        for (int at = 0; at < pathBytes; at += Integer.BYTES) {
            source.relays[at / Integer.BYTES] = wire.in().getInt(wire.restOffset() + at);
        }
        filter.onOffer(source, offer, history, monitor.nowNs);
        if (!source.hasOffered() || source != sourceSelector.active() || offer.flags() != source.flags) {
            monitor.reviewAtOnce();
        }
        source.onOffer(offer, socketEmptyNs, readNs, bootNs);
        source.hasTakenLong |= offer.spreadUs() >= 0 && LongPath.isLong(2 * (watchedUntilNs - offer.echoNs()));
        source.isDownstream = ownRelay != 0 && source.comesThrough(ownRelay);

        if (!source.isOfOtherHistory) {
            // Bytes come with their own dates, so a spare source that was slow to answer need not make them look old.
            flow.recordCommit(offer.knownCommit(), source == sourceSelector.active() ? source.offeredBootNs : bootNs);
            statusSender.keepProofOf(offer);
        }
        if (source == sourceSelector.active() && offer.flow() == flow.id() && flow.isOn()) {
            if (source.has(Feeds.STUCK)) {
                source.onStuck(monitor.needed(), nowNs);
            }
            monitor.judge().onCommit();
            monitor.spreadNs =
                    offer.spreadUs() < 0 ? monitor.spreadNs : TimeUnit.MICROSECONDS.toNanos(offer.spreadUs());
            boolean mayBePaced = statusSender.isStandby || isRelay || (flow.extracts != null && source.hasTakenLong);
            statusSender.leastRoundTripNs = mayBePaced ? source.leastRoundTripNs : 0;
            flow.isFar = LongPath.isLong(statusSender.leastRoundTripNs);
            if (flow.extracts != null) {
                flow.extracts.onOffer(flow.isFar, nowNs);
            }
            flow.window.setRoundTrip(flow.isFar ? Math.max(source.roundTripNs, source.leastRoundTripNs) : 0);
            flow.window.delayNaks(monitor.spreadNs > 0 ? random.nextLong(monitor.spreadNs) : 0);
            flow.onSent(offer.sent(), nowNs);
        }
    }

    private void onFound(FeedSource source) {
        boolean isOfOwnStream = filter.mayTakePlaceFrom(source, nowNs);
        Place.Result result = seekRequest.onFound(wire, isOfOwnStream);
        if (result == Place.Result.FOUND && isOfOwnStream) {
            streamOfPlace = source.streamId;
        }
        if (result == Place.Result.UNAVAILABLE || result == Place.Result.MISSING) {
            if (monitor.diagnose().onDeclined(source, result == Place.Result.MISSING)) {
                seekRequest.end(Place.failure(result, 0));
            }
            monitor.reviewAtOnce();
        }
    }
}
