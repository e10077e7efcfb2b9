package io.kestrel.client;

import io.kestrel.log.From;
import io.kestrel.log.Place;
import io.kestrel.log.Ring;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Host;
import io.kestrel.transport.Inflow;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Session;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandEncoder;
import io.kestrel.transport.wire.FoundDecoder;
import io.kestrel.transport.wire.LoanDecoder;
import io.kestrel.transport.wire.OfferDecoder;
import io.kestrel.transport.wire.SeekEncoder;
import io.kestrel.transport.wire.SupplyDecoder;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/**
 * Pulls the committed stream over UDP from the fittest of several feeds, into a ring. Subscribers, relays, and nodes
 * that catch up or repair all read through this. When its source fails, or a fitter one appears, it moves at the same
 * position. The bytes are authentic but not yet verified: that is for the owner's {@link Chain}.
 */
public final class Upstream implements AutoCloseable {
    private static final long MIN_STATUS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long ASK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long SHUN_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int STATUS_BYTES = 64 << 10;
    private static final long NEVER = Long.MAX_VALUE;

    private final RandomGenerator random;
    private final Socket socket;
    private final Wire wire;
    private final Scout scout;
    private final Inflow inflow = new Inflow();
    private final Socket.Listener receiver = this::onDatagram;
    private final DemandEncoder demand = new DemandEncoder();
    private final SupplyDecoder supply = new SupplyDecoder();
    private final LoanDecoder loan = new LoanDecoder();
    private final OfferDecoder offer = new OfferDecoder();

    /** Null unless it may read shared memory. */
    private Borrower borrower;

    private long nowNs;
    private long dueNs = Long.MIN_VALUE;
    private long reviewDueNs = Long.MIN_VALUE;
    private long startedNs;

    private long spreadNs;
    private int flow;
    private Ring ring;
    private long limit;
    private long toldReceived;
    private long toldLimit;
    private long toldNs;
    private long archiveEnd;
    private long suppliedNs;
    private From seeking;
    private Place place;

    /** Tries the addresses in order of preference. With {@code wantsRelay}, it keeps looking for one, and goes back to the first. */
    public Upstream(Host host, Network network, Settings settings, Key key, List<Long> addresses, boolean wantsRelay) {
        this.random = new SplittableRandom(host.random().nextLong());
        this.socket = network.open(0);
        this.wire = new Wire(settings.datagramBytes());
        Source[] sources = addresses.stream()
                .map(to -> new Source(to, new Handshake(host.random().nextLong(), key, key.read(), to, wire, socket)))
                .toArray(Source[]::new);
        this.scout = new Scout(sources, wantsRelay);
    }

    /** Has replays lent through shared memory, whenever the source is on this host. */
    Upstream borrowing(Borrower with) {
        borrower = with;
        return this;
    }

    /** Stops any flow and looks for a place, which {@link #place} then returns. */
    public void seek(From from, long atNs) {
        restart(null, atNs);
        seeking = from;
        place = null;
    }

    public Place place() {
        return place;
    }

    /** Starts to fill the ring from that position, as far as each {@link #poll} allows. */
    public void follow(Ring into, long position, long atNs) {
        inflow.restartAt(position);
        limit = position;
        archiveEnd = 0;
        restart(into, atNs);
    }

    /** Stops, and tells the sources to forget this reader. */
    public void stop() {
        ring = null;
        seeking = null;
        for (Source source : scout.sources) {
            source.leave(wire, socket);
        }
        socket.flush();
    }

    /** What the present source sent did not verify: starts again from there, elsewhere if possible. */
    public void distrust(long position, long atNs) {
        scout.active().shunnedUntilNs = atNs + SHUN_NS;
        follow(ring, position, atNs);
    }

    /** The ring holds everything from the start of the flow to here. */
    public long received() {
        return inflow.received();
    }

    /** Whether the source had to take that position from its archive. */
    public boolean cameFromArchive(long position) {
        return position < archiveEnd;
    }

    /** The source's commit position, as of a moment ago. */
    public long commit() {
        return scout.active().commit;
    }

    /** Whether the source is answering and in touch with a leader. */
    public boolean isCurrent() {
        return isServed() && scout.active().has(Feeds.CURRENT);
    }

    /** Whether the source is answering, and has what is needed or may yet get it. */
    public boolean isServed() {
        return judge().fitness().compareTo(Source.Fitness.STALE) >= 0;
    }

    /** If the position needed has long been gone from every node that got past it: the oldest kept. Otherwise -1. */
    public long expiredBefore() {
        return judge().expiredBefore();
    }

    /** What a source has claimed to be wrong with this reader, if any has: a hint for an error message. */
    public Optional<Rejection> rejection() {
        return scout.rejection();
    }

    /** The ring is free up to {@code newLimit}, which never goes back within a flow. */
    public int poll(long newLimit, long atNs) {
        nowNs = atNs;
        boolean moved = newLimit != limit;
        limit = newLimit;
        long before = inflow.received();
        int datagrams = socket.receive(receiver);
        if ((ring != null || seeking != null) && (datagrams > 0 || moved || atNs >= dueNs)) {
            if (atNs >= reviewDueNs) {
                review();
            }
            dueNs = Math.min(reviewDueNs, ring != null && scout.active().session != null ? report() : NEVER);
            socket.flush();
        }
        return inflow.received() > before ? datagrams : 0;
    }

    /** When to poll again if no datagram comes. */
    public long dueNs() {
        return ring != null || seeking != null ? dueNs : NEVER;
    }

    @Override
    public void close() {
        stop();
        socket.close();
        if (borrower != null) {
            borrower.close();
        }
    }

    private void restart(Ring into, long atNs) {
        ring = into;
        seeking = null;
        startedNs = atNs;
        scout.restart();
        nowNs = atNs;
        newFlow();
    }

    private void newFlow() {
        flow++;
        inflow.restartAt(inflow.received());
        toldLimit = -1;
        scout.active().askedNs = nowNs - Scout.GAP_NS;
        reviewDueNs = Long.MIN_VALUE;
        dueNs = Long.MIN_VALUE;
    }

    private long needed() {
        if (ring != null) {
            return inflow.received();
        }
        return seeking != null && seeking.kind() == From.Kind.POSITION ? seeking.value() : -1;
    }

    private Scout judge() {
        return scout.at(needed(), spreadNs, nowNs);
    }

    /** Keeps in touch with the present source, and with the others while that one is less than ideal. */
    private void review() {
        Source left = scout.active();
        judge().choose();
        if (scout.active() != left) {
            newFlow();
            ask(left, 0);
        }
        if (seeking != null && expiredBefore() >= 0) {
            place = Place.failure(Place.Result.EXPIRED, expiredBefore());
            seeking = null;
        }
        long gapNs = ASK_GAP_NS + spreadNs;
        // While bytes keep coming, they show that the source lives and reveal any loss, so a busy one is asked less.
        long activeGapNs = ring != null && nowNs - suppliedNs < gapNs ? gapNs + 4 * spreadNs : gapNs;
        for (Source source : scout.sources) {
            long ownGapNs =
                    source == scout.active() ? activeGapNs : scout.gapNs(source, gapNs, nowNs - startedNs < ASK_GAP_NS);
            if (ownGapNs >= 0) {
                ask(source, ownGapNs);
            }
        }
        reviewDueNs = nowNs + gapNs / 2;
    }

    private void ask(Source source, long gapNs) {
        if (source.session == null || source.isSilentFor(2 * Scout.SILENCE_NS, nowNs)) {
            source.handshake.start(nowNs);
            source.handshake.poll(false, nowNs);
        }
        if (source.session == null || nowNs - source.askedNs < gapNs) {
            return;
        }
        source.askedNs = nowNs;
        source.askedSinceNs = Math.min(source.askedSinceNs, nowNs);
        sendDemand(source, true);
        if (source == scout.active() && seeking != null) {
            wire.begin(new SeekEncoder())
                    .session(source.session.id())
                    .value(seeking.value())
                    .request(flow)
                    .kind(seeking.kind().ordinal());
            source.session.send(wire, socket);
        }
    }

    /** Tells the source of progress and gaps when it is time, and returns when that is next. */
    private long report() {
        long news = Math.max(inflow.received() - toldReceived, limit - toldLimit);
        // A node times the answers of those that trail, and would take a late one for a queue on its link.
        boolean trails = commit() - inflow.received() >= STATUS_BYTES;
        long statusDueNs = news > 0 ? toldNs + MIN_STATUS_GAP_NS + (trails ? 0 : 2 * spreadNs) : NEVER;
        if (news >= STATUS_BYTES || toldLimit < 0 || nowNs >= Math.min(statusDueNs, inflow.nakDueNs())) {
            sendDemand(scout.active(), false);
            statusDueNs = NEVER;
        }
        return Math.min(statusDueNs, inflow.nakDueNs());
    }

    private void sendDemand(Source source, boolean wantsOffer) {
        boolean flows = source == scout.active() && ring != null;
        wire.begin(demand)
                .session(source.session.id())
                .received(flows ? inflow.received() : -1)
                .window(flows ? (int) Math.max(0, limit - inflow.received()) : 0)
                .flow(flow)
                .wantsOffer(Wire.flag(wantsOffer))
                .borrows(Wire.flag(flows && borrower != null && borrower.borrowsFrom(source, nowNs)));
        if (flows) {
            inflow.writeGaps(wire, nowNs);
            toldReceived = inflow.received();
            toldLimit = limit;
            toldNs = nowNs;
        }
        source.session.send(wire, socket);
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        Source source = type == Wire.MALFORMED ? null : scout.find(wire.session());
        if (source != null && Handshake.handles(type)) {
            onHandshake(source, type);
        } else if (source != null && source.session != null && wire.bears(source.session.seal())) {
            switch (type) {
                case SupplyDecoder.TEMPLATE_ID -> onSupply(source);
                case LoanDecoder.TEMPLATE_ID -> onLoan(source);
                case OfferDecoder.TEMPLATE_ID -> onOffer(source);
                case FoundDecoder.TEMPLATE_ID -> onFound(source);
                default -> {}
            }
        }
    }

    private void onHandshake(Source source, int type) {
        Session opened = source.handshake.onDatagram(type, nowNs);
        if (opened != null) {
            source.session = opened;
            source.serial = 0;
            source.askedSinceNs = NEVER;
            if (source == scout.active()) {
                newFlow();
            }
            source.askedNs = nowNs - Scout.GAP_NS;
            ask(source, 0);
        }
        source.handshake.poll(false, nowNs);
        socket.flush();
    }

    private void onSupply(Source source) {
        if (source == scout.active() && ring != null && wire.read(supply) && supply.flow() == flow) {
            int bytes = wire.restBytes();
            if (inflow.accept(supply.position(), wire.in(), wire.restOffset(), bytes, ring, limit, nowNs)) {
                onSupplied(source, supply.fromArchive() != 0 ? supply.position() + bytes : 0);
            }
        }
    }

    private void onLoan(Source source) {
        if (source == scout.active() && ring != null && borrower != null && wire.read(loan) && loan.flow() == flow) {
            long sound = inflow.received();
            if (borrower.take(loan, inflow, ring, limit, nowNs)) {
                onSupplied(source, loan.position() + loan.length());
            } else {
                inflow.restartAt(sound);
                newFlow();
            }
        }
    }

    private void onSupplied(Source source, long archivedEnd) {
        source.askedSinceNs = NEVER;
        suppliedNs = nowNs;
        archiveEnd = Math.max(archiveEnd, archivedEnd);
    }

    private void onOffer(Source source) {
        if (!wire.read(offer) || offer.serial() <= source.serial) {
            return;
        }
        if (source.serial == 0 || source != scout.active() || offer.flags() != source.flags) {
            reviewDueNs = Long.MIN_VALUE;
        }
        source.onOffer(offer, nowNs);
        if (source == scout.active() && offer.flow() == flow && ring != null) {
            if (source.has(Feeds.STUCK)) {
                onStuck(source);
            }
            spreadNs = TimeUnit.MICROSECONDS.toNanos(offer.spreadUs());
            inflow.delayNaks(spreadNs > 0 ? random.nextLong(spreadNs) : 0);
            inflow.onSent(Math.min(offer.sent(), limit), nowNs);
        }
    }

    private void onStuck(Source source) {
        source.shunnedUntilNs = nowNs + SHUN_NS;
        source.stuckAt = needed();
    }

    private void onFound(Source source) {
        FoundDecoder found = new FoundDecoder();
        if (source != scout.active() || seeking == null || !wire.read(found) || found.request() != flow) {
            return;
        }
        Place.Result[] results = Place.Result.values();
        boolean known = found.result() >= 0 && found.result() < results.length;
        Place.Result result = known ? results[found.result()] : Place.Result.UNAVAILABLE;
        boolean othersMayKnow = result == Place.Result.EXPIRED && seeking.kind() == From.Kind.POSITION;
        if (result == Place.Result.UNAVAILABLE) {
            onStuck(source);
            reviewDueNs = Long.MIN_VALUE;
        } else if (!othersMayKnow) {
            place = new Place(result, found.batch(), found.position());
            seeking = null;
        }
    }
}
