package io.kestrel.client.feed;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.log.Chain;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Place;
import io.kestrel.log.Ring;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Address;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.LongPath;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Session;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ExtractDecoder;
import io.kestrel.transport.wire.FoundDecoder;
import io.kestrel.transport.wire.GroupInvitationDecoder;
import io.kestrel.transport.wire.LoanDecoder;
import io.kestrel.transport.wire.MembersDecoder;
import io.kestrel.transport.wire.OfferDecoder;
import io.kestrel.transport.wire.ReferralDecoder;
import io.kestrel.transport.wire.SupplyDecoder;
import io.kestrel.transport.wire.TicketDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/**
 * Pulls the committed stream over UDP from the fittest of several feeds, into a ring. Subscribers, relays, and nodes
 * that catch up or repair all read through this. When its source fails, or a fitter one appears, it moves at the same
 * position. The bytes are authentic but not yet verified: that is for the owner's {@link Chain}.
 */
public final class Upstream implements AutoCloseable {
    private static final long ASK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long NEVER = Long.MAX_VALUE;

    private final NanoClock clock;
    private final NanoClock bootClock;
    private final RandomGenerator random;
    private final StallDetector stallDetector;
    private final boolean keepsCopy;
    private final boolean isRelay;
    private final int segmentBytes;
    private final Network network;
    private final Socket socket;
    private final Wire wire;
    private final SourceSelector sourceSelector;
    private final LongFunction<FeedSource> sourceOpener;
    private final StreamFilter filter;
    private final FlowReceiver flow;
    private final MulticastReceiver multicast;
    private final StatusSender statusSender;
    private final SeekRequest seekRequest = new SeekRequest();
    private final Socket.Listener receiver = this::onDatagram;
    private final OfferDecoder offer = new OfferDecoder();

    /** Null unless it may read shared memory. */
    private final SharedReplayReader replayReader;

    private long streamOfPlace = StreamId.UNKNOWN;

    private long nowNs;
    private long dueNs = Long.MIN_VALUE;
    private long reviewDueNs = Long.MIN_VALUE;
    private long startedNs;
    private long socketEmptyNs;

    private long spreadNs;
    private int ownRelay;
    private long pass;

    /** Null unless the sources follow the members. */
    private MemberSources memberSources;

    /** Tries the addresses in order of preference. With {@code wantsRelay}, it keeps looking for one, and goes back to the first. */
    public Upstream(Host host, Network network, Settings settings, Key key, List<Long> addresses, boolean wantsRelay) {
        this(host, network, settings, key, addresses, wantsRelay, false, null);
    }

    /** With a {@code replayReader}, replays are lent through shared memory whenever the source is on this host. */
    public Upstream(
            Host host,
            Network network,
            Settings settings,
            Key key,
            List<Long> addresses,
            boolean wantsRelay,
            boolean needsFirst,
            SharedReplayReader replayReader) {
        this.random = new SplittableRandom(host.random().nextLong());
        this.clock = host.clock();
        this.bootClock = host.bootClock();
        this.segmentBytes = settings.segmentBytes();
        this.stallDetector = new StallDetector(random);
        this.keepsCopy = key.grant().keepsCopy();
        this.isRelay = key.grant().role() == Grant.Role.RELAY;
        this.network = network;
        this.socket = network.open(0);
        this.wire = new Wire(settings.datagramBytes());
        this.sourceOpener = to -> new FeedSource(to, host.random().nextLong(), key, wire, socket);
        FeedSource[] sources = addresses.stream().map(sourceOpener::apply).toArray(FeedSource[]::new);
        this.sourceSelector = new SourceSelector(
                sources, wantsRelay, needsFirst, key.grant().role() != Grant.Role.NODE, new LagDetector(random));
        this.replayReader = replayReader;
        this.filter = new StreamFilter(sourceSelector);
        this.flow = new FlowReceiver(wire, replayReader);
        this.multicast = new MulticastReceiver(network, wire, socket, key, flow);
        this.statusSender = new StatusSender(wire, socket, flow.window, filter, replayReader);
    }

    /** The latest history in which any source has had something committed. */
    public History latestHistory() {
        return filter.latestHistory();
    }

    /** From the next {@link #seek} or {@link #follow} on, only sources of the history with that ID are used. At first it is the original. */
    public void keepTo(long history) {
        if (history != filter.historyId()) {
            filter.keepToHistory(history);
            flow.commitTimes.clear();
        }
    }

    /** From now on, no source of another {@link StreamId} is used. Another stream's histories are forgotten. */
    public void keepToStream(long id) {
        filter.keepToStream(id);
    }

    /** The stream of the source that found the {@link #place}. */
    public long streamOfPlace() {
        return streamOfPlace;
    }

    /** The stream of the last source to answer that has a leader, if that is not the one that this keeps to; otherwise unknown. */
    public long otherStream() {
        return filter.otherStream();
    }

    /** Whether a node that is in touch with a leader has lately answered with another history than the one that this keeps to. */
    public boolean hearsOfOtherHistory() {
        return Arrays.stream(sourceSelector.sources)
                .anyMatch(source -> source.isOfOtherHistory
                        && source.has(Feeds.CURRENT)
                        && nowNs - source.heardNs < 2 * SourceSelector.GAP_NS);
    }

    /** Always goes back to the first follower in the order of preference, so that all relays share one node's multicast. */
    public void keepToFirstFollower() {
        sourceSelector.keepsOrder = true;
    }

    /** From now on it learns of the cluster's members from its sources, tells that directory, and may read from any member. */
    public void followMembers(MemberDirectory directory) {
        memberSources = new MemberSources(directory, sourceSelector, sourceOpener, random);
        updateSources();
    }

    /** Tells the sources that this node has no vote, so that they do not hurry its copy at the log's expense. */
    public void markAsStandby() {
        statusSender.isStandby = true;
    }

    /** Tells the sources where this relay listens, so that an operator can find its readers. */
    public void markAsRelayAt(long listenAddress) {
        statusSender.relayAddress = Address.of(Address.ip(listenAddress), Address.port(listenAddress));
    }

    /** For a relay: uses no source whose stream comes through the relay with that ID, which is not 0. */
    public void avoidRelay(int id) {
        ownRelay = id;
    }

    /** The ID of a relay that the stream comes through, counted from the source; 0 if there is none. */
    public int relayAt(int hop) {
        return sourceSelector.active().isDownstream ? 0 : sourceSelector.active().relays[hop];
    }

    /** Whether this is a standby or a relay whose source is at the end of a {@link LongPath}. */
    public boolean isFarFromSource() {
        return LongPath.isLong(statusSender.leastRoundTripNs);
    }

    /** The address of the present source. */
    public long sourceAddress() {
        return sourceSelector.active().address;
    }

    /** A node's word that this reader has been let in, with which a node that is out of touch lets it in too; 0 until it has one. */
    public long pass() {
        return pass;
    }

    /** A ticket for the source with that address never expires. */
    public void trustRelay(long address) {
        for (FeedSource source : sourceSelector.sources) {
            source.ticket.isTrusted = source.address == address;
        }
    }

    /** Does nothing if that is 0. */
    public void showPass(long given) {
        if (given != 0) {
            pass = given;
            for (FeedSource source : sourceSelector.sources) {
                source.handshake.showPass(given);
            }
        }
    }

    /** Before the first {@link #follow}: the sources send only what passes that filter, and the ring holds zeros in the place of the rest. */
    public void askOnlyFor(Filter wanted) {
        statusSender.readerFilter = wanted;
    }

    /** Null unless it {@linkplain #askOnlyFor has a filter}. */
    public ExtractReceiver extracts() {
        return statusSender.readerFilter == null ? null : flow.extracts;
    }

    /** Stops any flow and looks for a place, which {@link #place} then returns. */
    public void seek(From from, long atNs) {
        flow.stop();
        restart(atNs);
        statusSender.readPosition = -1;
        seekRequest.start(from);
    }

    public Place place() {
        return seekRequest.place();
    }

    /** Starts to fill the ring from that position, as far as each {@link #poll} allows. */
    public void follow(Ring into, long position, long atNs) {
        flow.start(into, position);
        restart(atNs);
    }

    /** From now on the present source is told how far the owner has handled the stream, even if no bytes are asked for. */
    public void setReadPosition(long position) {
        statusSender.readPosition = position;
    }

    public boolean reportsPosition() {
        return statusSender.readPosition >= 0;
    }

    /** Stops, and tells the sources to forget this reader. */
    public void stop() {
        flow.stop();
        statusSender.readPosition = -1;
        seekRequest.stop();
        for (FeedSource source : sourceSelector.sources) {
            source.leave(wire, socket);
        }
        socket.flush();
    }

    /**
     * Whether the owner must {@link #distrust} the batch at that position, of which its chain has given that verdict. A commit
     * is the end of a batch, so a batch that reaches past the source's commit has a damaged length. On a quiet stream the
     * bytes that would let its checksum fail never come.
     */
    public boolean isBroken(Chain.Link link, long position) {
        FeedSource source = sourceSelector.active();
        boolean isAllThere = position < source.commit && source.commit <= received() && !source.isOfOtherHistory;
        return link == Chain.Link.BROKEN || (link == Chain.Link.INCOMPLETE && isAllThere);
    }

    /** What the present source sent did not verify: starts again from there, elsewhere if possible. */
    public void distrust(long position, long atNs) {
        sourceSelector.active().shun(atNs);
        follow(flow.ring(), position, atNs);
    }

    /** What the present source supplies is too little: tries another, even the leader, and stays with the faster. */
    public void seekFasterSource(long bytesPerSecond) {
        judge().onTooSlow(bytesPerSecond);
    }

    /** The present source supplies enough, whatever it did before. */
    public void keepSource() {
        sourceSelector.active().slowBytesPerSecond = -1;
    }

    /** The ring holds everything from the start of the flow to here. */
    public long received() {
        return flow.window.received();
    }

    /** Whether the source had to take that position from its archive. */
    public boolean cameFromArchive(long position) {
        return flow.cameFromArchive(position);
    }

    /** The source's commit position, as of a moment ago. */
    public long commit() {
        return sourceSelector.active().commit;
    }

    /** When what has been received was committed, by this host's boot clock, and how far the stream is known to go. */
    public CommitTimes commitTimes() {
        return flow.commitTimes;
    }

    /** When the source was last asked how far the stream goes, of the times that it has answered. */
    public long endAskedNs() {
        return sourceSelector.active().offerAskedNs;
    }

    /** Whether the source is answering and in touch with a leader. */
    public boolean isCurrent() {
        return isServed() && sourceSelector.active().has(Feeds.CURRENT);
    }

    /** Whether the source is answering, and is current or a relay whose own sources lead to one that is. */
    public boolean isInTouch() {
        return isServed() && sourceSelector.active().has(Feeds.CURRENT | Feeds.IN_TOUCH);
    }

    /**
     * Until when a relay that reaches {@link #commit} is current, by this host's clock, and never for longer than a whole lease
     * after the offer. It is allowed the wait for the next offer, or a few hops would use up a short lease. A path that is too
     * long to show a ring gets no allowance, so that a lease cannot go round for ever.
     */
    public long currentUntilNs(long leaseNs) {
        FeedSource source = sourceSelector.active();
        long allowanceNs = source.relays[Feeds.MAX_HOPS - 1] == 0 ? 2 * (ASK_GAP_NS + spreadNs) : 0;
        return source.offeredNs + Math.min(leaseNs, source.currentForNs + allowanceNs);
    }

    /** All that the cluster had committed before this time, by this host's clock, is before {@link #commit}. */
    public long confirmedNs() {
        return sourceSelector.active().confirmedNs;
    }

    /** Whether the source is answering, and has what is needed or may yet get it. */
    public boolean isServed() {
        return judge().fitness().compareTo(FeedSource.Fitness.STALE) >= 0;
    }

    /** If the position needed has long been gone from every node that got past it: the oldest kept. Otherwise -1. That does not say why. */
    public long goneBefore() {
        return judge().goneBefore();
    }

    /** Whether the position needed has long been too old for the relays that answer, and no node does. */
    public boolean isOutOfReach() {
        return judge().isOutOfReach();
    }

    /** If the position needed is gone, and a node has it on record as expired: where what has expired ends. Otherwise -1. */
    public long expiredBefore() {
        return judge().expiredBefore();
    }

    /** Whether the position needed has not expired, but has long been neither in the cold tier nor on a node that answers. */
    public boolean isMissing() {
        return judge().isMissing();
    }

    /** Whether some sources answer and claim the position needed, and each of them has said that it cannot read it. */
    public boolean isUnreadable() {
        return judge().isUnreadable();
    }

    /** Small segments have small strides, and a reader can follow only its own. The source may be the one that is wrong, so only a node with a leader counts. */
    public void requireSameStrides() {
        FeedSource active = sourceSelector.active();
        boolean isNode = active != null && active.hasOffered() && !active.has(Feeds.RELAY) && active.has(Feeds.CURRENT);
        if (isNode && Geometry.strideBytesOf(active.segmentBytes) != Geometry.strideBytesOf(segmentBytes)) {
            throw new KestrelException("The nodes have segments of " + active.segmentBytes
                    + " bytes, and this reader's cluster file says " + segmentBytes
                    + "; give it the nodes' setting of segment.");
        }
    }

    /** What a source has claimed to be wrong with this reader, if any has: a hint for an error message. */
    public Optional<Rejection> rejection() {
        return judge().rejection();
    }

    /** A clause for an error message, if no source serves this reader and one speaks another wire version. */
    public Optional<String> versionMismatch() {
        return isServed() ? Optional.empty() : sourceSelector.versionMismatch();
    }

    /** The ring is free up to {@code newLimit}, which never goes back within a flow. */
    public int poll(long newLimit, long atNs) {
        nowNs = atNs;
        boolean moved = newLimit != flow.limit;
        flow.limit = newLimit;
        long before = received();
        int datagrams = socket.receive(receiver) + multicast.poll(atNs);
        statusSender.isInGroup = multicast.hears(atNs);
        statusSender.onLook(datagrams == 0, atNs - network.sleptNs());
        if (datagrams == 0) {
            socketEmptyNs = atNs;
            sourceSelector.lag.onIdle(flow.limit - before, atNs);
        } else if (received() > before) {
            sourceSelector.active().onProgress();
        }
        if (isWanted() && (datagrams > 0 || moved || atNs >= dueNs)) {
            if (atNs >= reviewDueNs) {
                review();
            }
            FeedSource active = sourceSelector.active();
            boolean flows = flow.isOn() && active.session != null;
            dueNs = Math.min(
                    reviewDueNs, flows ? statusSender.report(active, flow.id(), flow.limit, spreadNs, nowNs) : NEVER);
            socket.flush();
        }
        return received() > before ? datagrams : 0;
    }

    /** When to poll again if no datagram comes. */
    public long dueNs() {
        return isWanted() ? dueNs : NEVER;
    }

    @Override
    public void close() {
        stop();
        multicast.close();
        socket.close();
        if (replayReader != null) {
            replayReader.close();
        }
    }

    private void restart(long atNs) {
        seekRequest.stop();
        startedNs = atNs;
        sourceSelector.restart();
        nowNs = atNs;
        newFlow();
    }

    private void newFlow() {
        flow.renew();
        stallDetector.restart();
        statusSender.onNewFlow();
        sourceSelector.active().askSoon(nowNs);
        reviewDueNs = Long.MIN_VALUE;
        dueNs = Long.MIN_VALUE;
    }

    private boolean isWanted() {
        return flow.isOn() || seekRequest.isOn() || reportsPosition();
    }

    private long needed() {
        return flow.isOn() ? received() : seekRequest.needed();
    }

    private SourceSelector judge() {
        return sourceSelector.at(needed(), spreadNs, nowNs);
    }

    /** Keeps in touch with the present source, and with the others while that one is less than ideal. */
    private void review() {
        updateSources();
        FeedSource left = sourceSelector.active();
        boolean isOwed = !flow.isOn() ? seekRequest.isOn() : left.holds(received()) && flow.limit > received();
        if (stallDetector.isStalled(isOwed && judge().fitness() != FeedSource.Fitness.SILENT, received(), nowNs)) {
            left.onStalled(nowNs);
        }
        judge().choose();
        if (sourceSelector.active() != left) {
            newFlow();
            ask(left, 0);
        }
        if (seekRequest.isOn() && expiredBefore() >= 0) {
            seekRequest.end(Place.failure(Place.Result.EXPIRED, expiredBefore()));
        } else if (seekRequest.isOn() && isMissing()) {
            seekRequest.end(Place.failure(Place.Result.MISSING, 0));
        }
        long gapNs = ASK_GAP_NS + spreadNs;
        // While bytes keep coming, they show that the source lives and reveal any loss, so a busy one is asked less.
        // A relay asks all the same, as only an offer renews its lease.
        long activeGapNs =
                flow.isOn() && !keepsCopy && nowNs - flow.suppliedNs() < gapNs ? gapNs + 4 * spreadNs : gapNs;
        for (FeedSource source : sourceSelector.sources) {
            long ownGapNs = source == sourceSelector.active()
                    ? activeGapNs
                    : sourceSelector.gapNs(source, gapNs, nowNs - startedNs < ASK_GAP_NS);
            if (ownGapNs >= 0) {
                ask(source, ownGapNs);
            }
        }
        reviewDueNs = nowNs + gapNs / 2;
    }

    private void updateSources() {
        if (memberSources != null) {
            statusSender.membersVersion = memberSources.update();
            showPass(pass);
        }
    }

    private void ask(FeedSource source, long gapNs) {
        if (!source.beginAsking(gapNs, nowNs)) {
            return;
        }
        if (source == sourceSelector.active() && flow.isOn()) {
            statusSender.send(source, flow.id(), flow.limit, true, nowNs);
        } else {
            statusSender.sendWithoutFlow(source, source == sourceSelector.active(), flow.id(), nowNs);
        }
        if (source == sourceSelector.active() && seekRequest.isOn()) {
            seekRequest.send(source.session, filter.historyId(), wire, socket);
        }
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == Wire.MALFORMED) {
            sourceSelector.onRefused(buffer, offset, length);
            return;
        }
        FeedSource source = sourceSelector.find(wire.session());
        if (source == null) {
            return;
        }
        source.checkTicket(nowNs);
        if (Handshake.handles(type)) {
            onHandshake(source, type);
        } else if (type == ReferralDecoder.TEMPLATE_ID) {
            source.ticket.onReferral(nowNs);
            socket.flush();
        } else if (type == TicketDecoder.TEMPLATE_ID) {
            onTicket(source);
        } else if (source.session != null && flow.isAuthentic(type, offset, source.session.seal())) {
            switch (type) {
                case SupplyDecoder.TEMPLATE_ID -> onSupply(source);
                case LoanDecoder.TEMPLATE_ID -> onLoan(source);
                case ExtractDecoder.TEMPLATE_ID -> onExtract(source);
                case OfferDecoder.TEMPLATE_ID -> onOffer(source);
                case GroupInvitationDecoder.TEMPLATE_ID -> onInvitation(source);
                case MembersDecoder.TEMPLATE_ID -> {
                    if (memberSources != null && filter.isOfOwnStream(source)) {
                        memberSources.onMembers(wire);
                    }
                }
                case FoundDecoder.TEMPLATE_ID -> onFound(source);
                default -> {}
            }
        }
    }

    private void onHandshake(FeedSource source, int type) {
        Session opened = source.handshake.onDatagram(type, nowNs);
        if (opened != null) {
            showPass(source.handshake.givenPass());
            source.onSession(opened, source.handshake.segmentBytesOr(segmentBytes), nowNs);
            if (source == sourceSelector.active()) {
                newFlow();
            }
            ask(source, 0);
        }
        source.handshake.poll(false, nowNs);
        socket.flush();
    }

    private void onTicket(FeedSource source) {
        if (source.ticket.onTicket(nowNs)) {
            showPass(source.ticket.givenPass());
            source.session = null;
            ask(source, 0);
            socket.flush();
        }
    }

    private void onSupply(FeedSource source) {
        if (maySupply(source)) {
            flow.onSupply(source, nowNs);
        }
    }

    private void onExtract(FeedSource source) {
        if (maySupply(source) && statusSender.readerFilter != null) {
            flow.onExtract(source, nowNs);
        }
    }

    private void onInvitation(FeedSource source) {
        if (maySupply(source)) {
            multicast.onInvitation(source, nowNs);
        }
    }

    private void onLoan(FeedSource source) {
        if (maySupply(source) && !flow.onLoan(source, nowNs)) {
            newFlow();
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
        if (history == null) {
            return;
        }
        for (int at = 0; at < pathBytes; at += Integer.BYTES) {
            source.relays[at / Integer.BYTES] = wire.in().getInt(wire.restOffset() + at);
        }
        filter.onOffer(source, offer, history);
        if (!source.hasOffered() || source != sourceSelector.active() || offer.flags() != source.flags) {
            reviewDueNs = Long.MIN_VALUE;
        }
        // This thread may have been paused since its poll began, and the source's clock would then seem to be ahead.
        source.onOffer(offer, socketEmptyNs, clock.nanoTime(), bootClock.nanoTime());
        source.isDownstream = ownRelay != 0 && source.comesThrough(ownRelay);

        if (!source.isOfOtherHistory) {
            flow.recordCommit(source, offer.knownCommit(), offer.bootTimeNs());
        }
        if (source == sourceSelector.active() && offer.flow() == flow.id() && flow.isOn()) {
            if (source.has(Feeds.STUCK)) {
                source.onStuck(needed(), nowNs);
            }
            judge().onCommit();
            spreadNs = TimeUnit.MICROSECONDS.toNanos(offer.spreadUs());
            statusSender.leastRoundTripNs = statusSender.isStandby || isRelay ? source.leastRoundTripNs : 0;
            flow.window.setRoundTrip(isFarFromSource() ? Math.max(source.roundTripNs, source.leastRoundTripNs) : 0);
            flow.window.delayNaks(spreadNs > 0 ? random.nextLong(spreadNs) : 0);
            flow.window.onSent(Math.min(offer.sent(), flow.limit), nowNs);
        }
    }

    private void onFound(FeedSource source) {
        boolean isOfOwnStream = filter.mayTakePlaceFrom(source, nowNs);
        Place.Result result = seekRequest.onFound(wire, isOfOwnStream);
        if (result == Place.Result.FOUND && isOfOwnStream) {
            streamOfPlace = source.streamId;
        }
        if (result == Place.Result.UNAVAILABLE || result == Place.Result.MISSING) {
            if (judge().onDeclined(source, result == Place.Result.MISSING)) {
                seekRequest.end(Place.failure(result, 0));
            }
            reviewDueNs = Long.MIN_VALUE;
        }
    }
}
