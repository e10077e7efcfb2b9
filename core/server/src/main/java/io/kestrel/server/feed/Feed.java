package io.kestrel.server.feed;

import io.kestrel.archive.StreamReader;
import io.kestrel.archive.StrideSource;
import io.kestrel.client.Settings;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Budget;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.StreamId;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.freshness.CommitTimeCache;
import io.kestrel.server.link.LinkScheduler;
import io.kestrel.server.link.MeteredSocket;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.StrideCache;
import io.kestrel.server.runtime.OutdatedClients;
import io.kestrel.server.runtime.ProvenCommit;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.server.runtime.VersionMismatchLog;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Acceptor;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Session;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.TokenBucket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ByeDecoder;
import io.kestrel.transport.wire.DemandDecoder;
import io.kestrel.transport.wire.GroupHeardDecoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.ReaderFilterDecoder;
import io.kestrel.transport.wire.ReceiptDecoder;
import io.kestrel.transport.wire.SeatEncoder;
import io.kestrel.transport.wire.SeatRequestDecoder;
import io.kestrel.transport.wire.SeekDecoder;
import io.kestrel.transport.wire.SupplyEncoder;
import io.kestrel.transport.wire.TicketRequestDecoder;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/**
 * A thread that serves the committed stream over UDP, on a node or a relay. Readers take turns, and each has little but a
 * position, so a slow one holds nobody back. What more it needs comes out of the process's {@link Budget}.
 * Repairs draw on a budget of their own.
 */
public final class Feed extends AbstractWorker {
    /** A turn may draw several answers, so a feed that listened no more than it spoke would drop NAKs when busiest. */
    private static final int RECEIVES_PER_CYCLE = 8;

    private static final long REPAIR_BYTES_PER_SECOND = 128 << 20;
    private static final int BURST_BYTES = 1 << 20;
    static final long SWEEP_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BUDGET_WAIT_NS = TimeUnit.MICROSECONDS.toNanos(500);
    /** The link's bucket holds little, so a feed that waits for it must look often. */
    private static final long LINK_WAIT_NS = TimeUnit.MICROSECONDS.toNanos(50);

    /** Where the feed stands in the cluster. {@code link} is null on a relay, whose link no publisher waits for. Only a relay's first feed {@code tellsNodes} of revocations. {@code multicastGroup} is 0 unless a node multicasts. Only a node has {@code outdatedClients} and a {@code provenCommit}. */
    public record Station(
            Key key,
            MemberDirectory directory,
            boolean tellsNodes,
            FeedGroup feedGroup,
            TermBuffers terms,
            StrideSource strideSource,
            ReplicatedState replicatedState,
            BooleanSupplier leads,
            BooleanSupplier hasMetMajority,
            LinkScheduler link,
            long busyBytesPerSecond,
            long multicastGroup,
            OutdatedClients outdatedClients,
            ProvenCommit provenCommit) {}

    final Wire wire;
    /** The longest datagram that every path is taken to carry. */
    final int usualDatagramBytes;

    /** How much of the stream fills such a datagram. */
    final int supplyBytes;

    final Socket socket;
    final Budget budget;
    final Counters counters;
    final TermBuffers terms;
    final CommitTimeCache commitTimes;
    final StreamReader reader;
    final StrideCache strides;
    final StrideIndexes indexes;
    final LinkScheduler link;

    /** Null unless this feed multicasts. */
    final MulticastSender multicast;

    final TokenBucket repairs;
    final FeedGroup feedGroup;
    final SubscriberSessions subscriberSessions;
    final RevocationGuard revocationGuard;
    final ReaderAuth auth;
    final SeekService seekService;
    final OfferSender offers;
    final FeedMeter meter;
    /** For hints, whose tags mean nothing. */
    final SharedKey hintKey;

    final SupplyEncoder supply = new SupplyEncoder();
    final SeatEncoder seat = new SeatEncoder();

    final NanoClock clock;
    private final NanoClock bootClock;
    private final long behindAfterNs;
    private final Station station;
    private final ArchiveReader archive;
    private final Acceptor acceptor;
    private final VersionMismatchLog mismatches = new VersionMismatchLog();

    private final Socket.Listener receiver = this::onDatagram;
    private final DemandDecoder demand = new DemandDecoder();
    private final SeatRequestDecoder seatRequest = new SeatRequestDecoder();

    /** Null unless this is one of a relay's several feeds. It is set before their threads start. */
    FeedBalancer balancer;

    /** When the present cycle began. */
    long nowNs;

    private long sweepDueNs;

    private long streamId = StreamId.UNKNOWN;

    /** The socket comes bound, so that a port in use is found before anything else is touched. */
    public Feed(
            Host host,
            Settings settings,
            Network network,
            Socket socket,
            Station station,
            ArchiveReader archive,
            Counters counters) {
        super("feed", network);
        this.clock = host.clock();
        this.bootClock = host.bootClock();
        this.behindAfterNs = settings.behindAfterNs();
        this.socket = socket;
        this.budget = host.budget();
        this.station = station;
        this.archive = archive;
        this.counters = counters;
        this.terms = station.terms;
        this.commitTimes = new CommitTimeCache(terms.commitTimes());
        this.nowNs = clock.nanoTime();
        this.sweepDueNs = nowNs;
        this.wire = new Wire(host, settings.replicationDatagramBytes());
        this.usualDatagramBytes = settings.datagramBytes();
        wire.begin(supply);
        this.supplyBytes = wire.roomWithin(usualDatagramBytes);
        this.reader = new StreamReader(terms, station.strideSource, settings.geometry());
        this.strides = new StrideCache(host, archive, network, terms, settings.geometry());
        this.indexes = new StrideIndexes(host.memory(), settings, terms, station.feedGroup.feeds);
        this.repairs = new TokenBucket(REPAIR_BYTES_PER_SECOND, BURST_BYTES, nowNs);
        this.feedGroup = station.feedGroup;
        this.link = station.link;

        this.revocationGuard = new RevocationGuard(SharedStream.leaseNs(settings));
        this.seekService = new SeekService(this, archive);
        this.subscriberSessions = new SubscriberSessions(
                this, station.replicatedState, reader.geometry().segmentBytes());
        Key key = station.key;
        this.multicast = station.multicastGroup != 0 && feedGroup.isFirst(socket.address())
                ? new MulticastSender(this, key, station.multicastGroup, host.random(), nowNs)
                : null;
        this.hintKey = new SharedKey(feedGroup.cookies.derive("reject"));
        this.offers = new OfferSender(this, station, archive, host, behindAfterNs);
        this.meter = new FeedMeter(this, station.busyBytesPerSecond);
        this.auth = isRelay()
                ? new RelayAuth(this, station, network.open(0), host.random().nextLong())
                : new NodeAuth(this, key, station.replicatedState.revokedKeys(), station.outdatedClients);
        this.acceptor = new Acceptor(
                key.clusterId(), auth::proofOf, feedGroup.cookies, host.random(), wire, socket, subscriberSessions);
    }

    /** For any thread: whether it has so many readers that it gathers, and gains nothing by hearing of bytes at once. */
    public boolean gathers() {
        return subscriberSessions.gatherNs() > 0;
    }

    /** To how many readers it was sending at its last sweep. */
    public int readers() {
        return subscriberSessions.readers();
    }

    /** For the thread that publishes the commit position. */
    public void onPublished() {
        if (subscriberSessions.isPrompt()) {
            network.wake();
        }
    }

    @Override
    public int doWork() {
        nowNs = clock.nanoTime();
        revocationGuard.onCycle(terms.isCurrent(nowNs), feedGroup.sourceIsInTouch && terms.isServed(nowNs), nowNs);
        int receives = 1;
        while (socket.receive(receiver) > 0 && receives < RECEIVES_PER_CYCLE) {
            receives++;
        }
        if (balancer != null) {
            balancer.poll();
        }
        seekService.poll(nowNs);
        // In this order, because a stream's ID is set before its first byte is published.
        long commit = terms.commit();
        endSessionsOfEarlierStream();
        int bytes = subscriberSessions.takeTurns(commit, nowNs);
        strides.serve(bytes == 0, nowNs);
        auth.poll(bytes == 0, nowNs);
        socket.flush();
        meter.onCycle(nowNs, bytes);
        if (nowNs >= sweepDueNs) {
            sweep();
        }
        return bytes > 0 ? 1 : 0;
    }

    @Override
    public boolean latencyMatters() {
        return !gathers();
    }

    @Override
    public long patienceNs() {
        if (subscriberSessions.waitsForLink()) {
            return LINK_WAIT_NS;
        }
        if (gathers()) {
            return Math.min(subscriberSessions.gatherNs(), BUDGET_WAIT_NS);
        }
        return seekService.awaitsConfirmation() || subscriberSessions.anyIsWaiting(terms.commit())
                ? BUDGET_WAIT_NS
                : SWEEP_NS;
    }

    /** A relay may turn to a new stream. A reader that then missed an offer would take the new bytes for the old stream's. */
    private void endSessionsOfEarlierStream() {
        long present = terms.streamId();
        if (StreamId.differ(streamId, present)) {
            subscriberSessions.closeAll();
        }
        streamId = present;
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == Wire.MALFORMED) {
            if (acceptor.answerProbe(from, buffer, offset, length)) {
                return;
            }
            mismatches.onRefused(from, buffer, offset, length, nowNs);
        }
        if (balancer == null || !balancer.passOn(type, from, offset, length, nowNs)) {
            dispatch(type, from);
        }
    }

    /** Takes a datagram that came to another feed's socket. */
    void onPassedOn(long from, DirectBuffer buffer, int offset, int length) {
        dispatch(wire.open(buffer, offset, length), from);
    }

    /** Gives up a session, which another feed may then {@link #adopt}. */
    FeedBalancer.Handover release(SubscriberSession reader) {
        subscriberSessions.close(reader);
        return new FeedBalancer.Handover(reader.session, streamId, reader.sender.filter.accepted());
    }

    /** Returns whether it took the session. A session must not outlive its stream, even on its way between two feeds. */
    boolean adopt(FeedBalancer.Handover handover) {
        endSessionsOfEarlierStream();
        boolean isAdmitted =
                handover.streamId() == streamId && subscriberSessions.admit(handover.session(), false, nowNs);
        if (isAdmitted && handover.filter() != null) {
            subscriberSessions.get(handover.session().id()).sender.filter.adopt(handover.filter());
        }
        return isAdmitted;
    }

    private void dispatch(int type, long from) {
        boolean understood = switch (type) {
            case Wire.MALFORMED -> false;
            case HelloDecoder.TEMPLATE_ID -> acceptor.onHello(from, nowNs);
            case TicketRequestDecoder.TEMPLATE_ID, ReceiptDecoder.TEMPLATE_ID -> auth.onRequest(type, from, nowNs);
            default -> onSessionDatagram(type, subscriberSessions.get(wire.session()));
        };
        if (!understood) {
            counters.increment(Counter.MALFORMED_DATAGRAMS);
        }
    }

    private boolean onSessionDatagram(int type, SubscriberSession subscriberSession) {
        if (subscriberSession == null || !wire.authenticate(subscriberSession.session.key())) {
            return wire.isReplay();
        }
        subscriberSession.heardNs = nowNs;
        if (type == DemandDecoder.TEMPLATE_ID && wire.read(demand)) {
            subscriberSession.onDemand(demand, nowNs);
            subscriberSessions.onDemand(subscriberSession);
            offers.onDemand(subscriberSession, demand);
            return true;
        }
        if (type == SeatRequestDecoder.TEMPLATE_ID && wire.read(seatRequest)) {
            subscriberSession.sender.onSeatRequest(seatRequest);
            return true;
        }
        if (type == ReaderFilterDecoder.TEMPLATE_ID) {
            return subscriberSession.sender.filter.onPart();
        }
        if (type == GroupHeardDecoder.TEMPLATE_ID) {
            return subscriberSession.member != null && multicast.onHeard(subscriberSession.member);
        }
        if (type == ByeDecoder.TEMPLATE_ID) {
            subscriberSessions.close(subscriberSession);
            return true;
        }
        return type == SeekDecoder.TEMPLATE_ID
                ? seekService.onSeek(subscriberSession, clock.nanoTime())
                : wire.isFromLaterVersion();
    }

    boolean multicastsTo(Grant reader) {
        return multicast != null && reader.role() == Grant.Role.RELAY && reader.mayReadEverything();
    }

    /** Whether what is sent to that reader is scheduled on the node's link. */
    boolean takesLink(Session session) {
        return link != null && MeteredSocket.leavesHost(socket, session.address());
    }

    /** Whether that position, which must have been published, was committed more than {@code behind_after} ago. */
    boolean isStale(long position) {
        return bootClock.nanoTime() - commitTimes.covering(position).timeNs > behindAfterNs;
    }

    boolean leads() {
        return station.leads.getAsBoolean();
    }

    /** A peer is never offered the cold tier: it needs no copy of it, and must not come to wait for the store. */
    long oldestFor(Session session) {
        return session.grant().role() == Grant.Role.NODE ? reader.oldest() : archive.oldest();
    }

    boolean isRelay() {
        return station.strideSource == StrideSource.NONE;
    }

    private void sweep() {
        sweepDueNs = nowNs + SWEEP_NS;
        meter.sweep(nowNs);
        subscriberSessions.sweep(nowNs);
        if (balancer != null) {
            balancer.sweep(readers(), nowNs);
        }
        if (multicast != null) {
            multicast.sweep();
        }
    }

    /** For any thread: whether a reader has come to this relay's feed with that key, and a node has called it retired. */
    public boolean isRetired(long keyId) {
        return auth.isRetired(keyId);
    }
}
