package io.kestrel.moldudp64;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Via;
import io.kestrel.feeds.Feed;
import io.kestrel.feeds.FeedReader;
import io.kestrel.feeds.FeedSource;
import io.kestrel.feeds.SessionEndedException;
import io.kestrel.transport.Address;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.os.UdpNetwork;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One MoldUDP64 line and its request server, on a thread of their own. They are a subscriber, so they slow no publisher.
 *
 * <p>A server sends one history only, and once that has ended says so until it is restarted. Numbers are used again in the next, and some
 * stock receivers never look at the session's name, so they would take that history's numbers for this one's.
 */
public final class MoldServer implements AutoCloseable {
    public static final int MIN_MTU = 576;
    public static final int MAX_MTU = 9000;

    private static final int IP_AND_UDP_BYTES = 28;
    private static final int RING_BYTES = 64 << 20;
    /** The feed's own sockets, if it has any, cannot wake this thread. */
    private static final long MAX_NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long OVER_BUDGET_NAP_NS = TimeUnit.MICROSECONDS.toNanos(50);
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(200);
    /** Well within the time for which {@code kestrel key revoke} waits after it has revoked a relay's key. */
    private static final long UNVOUCHED_NS = TimeUnit.SECONDS.toNanos(5);

    /** A line that starts waits so long for its {@link LookBack}. A later result still counts. */
    private static final long LOOK_BACK_PATIENCE_MS = 2000;

    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(MoldServer.class);

    /**
     * @param destination a multicast group or one host
     * @param requests where requests are taken. The line is sent from the same IP address, and so multicast from its interface.
     */
    public record Options(Feed feed, long destination, long requests, List<Subnet> allowed, int mtu) {}

    private final Supplier<Cluster> latestCluster;
    private final BooleanSupplier isRelayCurrent;
    private final Key key;
    private final Options options;
    private final int packetBytes;
    private final Network network = new UdpNetwork();
    private final Socket requestSocket;
    /** Its own, so that replies which wait for a dead host cannot fill its buffer. */
    private final Socket lineSocket;

    private final UnsafeBuffer ringMemory = new UnsafeBuffer(ByteBuffer.allocateDirect(RING_BYTES));
    private final Counts counts = new Counts();
    private final ExecutorService archiveThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("mold-backfill").daemon().factory());
    private final Thread thread = Thread.ofPlatform().name("mold-line").daemon().unstarted(this::run);

    /** The latest that another thread has found before the line's start. */
    private final AtomicReference<LookBack.Unsendable> earlierEnd = new AtomicReference<>();

    private Thread lookBack;
    /** The name of the feed's first session, which stands for the history. */
    private String session;

    private Line line;
    private RequestServer requests;
    private String lastTrouble;
    private long vouchedNs;
    private volatile boolean isSending;
    private volatile boolean isClosed;

    /** Returns at once: the cluster need not be up yet. The line starts at the feed's next message. */
    public MoldServer(Supplier<Cluster> latestCluster, BooleanSupplier isRelayCurrent, Key key, Options options) {
        this.latestCluster = latestCluster;
        this.isRelayCurrent = isRelayCurrent;
        this.key = key;
        this.options = options;
        this.packetBytes = options.mtu - IP_AND_UDP_BYTES;
        try {
            requestSocket = network.open(options.requests);
            lineSocket = network.open(Address.withPort(options.requests, 0));
            warnIfNoRoute();
        } catch (UncheckedIOException e) {
            network.close();
            throw new KestrelException(
                    "Cannot take MoldUDP64 requests at " + Address.toString(options.requests) + " ("
                            + e.getCause().getMessage() + "); choose a free port at one of this host's addresses.",
                    e);
        }
        thread.start();
    }

    /** Whether the line is open, its session has not ended, and its source is in touch with a leader. */
    public boolean isSending() {
        return isSending;
    }

    public long count(MoldCounter counter) {
        return counts.get(counter);
    }

    /** Sends no End of Session, since another relay may go on with it. */
    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
        try {
            boolean _ = thread.join(CLOSE_PATIENCE);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** A socket drops what it cannot send, without a word. */
    private void warnIfNoRoute() {
        boolean hasInterface = Address.isMulticast(options.destination) && Address.isResolved(options.requests);
        if (!hasInterface && network.routeMtu(options.destination) == 0) {
            LOG.warn(
                    "This host has no route to {}, so nobody gets the MoldUDP64 line.",
                    Address.host(options.destination));
        }
    }

    private void run() {
        try (network) {
            while (!isClosed && (line == null || !line.hasEnded())) {
                follow();
            }
            while (!isClosed) {
                serve(0, true, MAX_NAP_NS);
            }
        } catch (RuntimeException e) {
            LOG.error("The MoldUDP64 line has failed; restart this relay.", e);
        } finally {
            isSending = false;
            archiveThread.shutdownNow();
            stopLookingBack();
        }
    }

    /** After a failure that is only this reader's, the line starts again at the feed's end, and receivers ask for what they lack. */
    private void follow() {
        try (FeedReader reader = source(Via.AUTO).openAtNext()) {
            if (session != null && !session.equals(reader.session())) {
                end("the cluster has accepted a loss, or has been formatted again.");
                return;
            }
            begin(reader);
            while (!isClosed) {
                requireRelayInTouch(reader);
                int work = reader.poll(line);
                if (isSending == reader.lacksSource()) {
                    isSending = !reader.lacksSource();
                }
                serve(work, !reader.lacksSource(), work > 0 ? 0 : reader.patienceNs());
            }
        } catch (SessionEndedException e) {
            end(e.getMessage());
        } catch (KestrelException | UncheckedIOException e) {
            isSending = false;
            if (!isClosed && !e.getMessage().equals(lastTrouble)) {
                lastTrouble = e.getMessage();
                LOG.warn("The MoldUDP64 line is silent, and keeps trying: {}", lastTrouble);
            }
            LockSupport.parkNanos(RETRY_NS);
        }
    }

    /**
     * A reader that its relay no longer serves turns to a node's shared memory, where nothing checks the key. The relay's key may have been
     * revoked or retired, so the line then starts again, which needs a node that accepts that key.
     */
    private void requireRelayInTouch(FeedReader reader) {
        long nowNs = System.nanoTime();
        if (isRelayCurrent.getAsBoolean() || reader.lacksSource()) {
            vouchedNs = nowNs;
        } else if (nowNs - vouchedNs > UNVOUCHED_NS) {
            throw new KestrelException("its relay is out of touch with a leader; read the relay's own warnings.");
        }
    }

    private void begin(FeedReader reader) {
        String name = reader.session();
        long start = sessionStart(reader);
        long nowNs = System.nanoTime();
        Sessions sessions = new Sessions(name);
        session = name;
        lastTrouble = null;
        vouchedNs = nowNs;
        line = new Line(
                new PacketRing(ringMemory, packetBytes, sessions.name(start), reader.nextNumber()),
                sessions,
                start,
                lineSocket,
                options.destination,
                nowNs);
        Backfill.Loader loader = (first, end) -> CompletableFuture.supplyAsync(
                () -> new ChunkReader(name, packetBytes, first, this::onEarlierEnd).read(source(Via.UDP), end),
                archiveThread);
        requests = new RequestServer(line, requestSocket, options.allowed, new Backfill(loader, counts), counts, nowNs);
        LOG.info(
                "Sending client {}'s feed to {} as MoldUDP64 session {}, from number {}.",
                options.feed.client(),
                Address.toString(options.destination),
                line.session(),
                reader.nextNumber());
    }

    /** Another line may have ended a session while this one did not run, and both must go on under one name. */
    private long sessionStart(FeedReader reader) {
        stopLookingBack();
        FeedSource source = source(Via.UDP);
        source.requireSession(reader.session());
        long oldest = line == null ? 1 : line.start();
        long next = reader.nextNumber();
        lookBack = Thread.ofPlatform()
                .name("mold-look-back")
                .daemon()
                .start(() -> new LookBack(source).search(oldest, next).ifPresent(this::onEarlierEnd));
        try {
            lookBack.join(LOOK_BACK_PATIENCE_MS);
        } catch (InterruptedException e) {
            throw new KestrelException("The relay is stopping.", e);
        }
        LookBack.Unsendable found = earlierEnd.get();
        if (found == null || found.number() < oldest || found.number() >= next) {
            return oldest;
        }
        LOG.warn("An earlier MoldUDP64 session has ended: {}", found.why());
        return found.number() + 1;
    }

    private void stopLookingBack() {
        if (lookBack != null) {
            lookBack.interrupt();
        }
    }

    /** For any thread. */
    private void onEarlierEnd(LookBack.Unsendable found) {
        earlierEnd.updateAndGet(known -> known == null || found.number() > known.number() ? found : known);
    }

    private void end(String why) {
        isSending = false;
        line.endSession(System.nanoTime());
        LOG.error(
                "MoldUDP64 session {} has ended, and the line sends no more until this relay is restarted: {}",
                line.session(),
                why);
    }

    private void serve(int feedWork, boolean isCurrent, long patienceNs) {
        long nowNs = System.nanoTime();
        line.endCycle(isCurrent, nowNs);
        LookBack.Unsendable found = earlierEnd.get();
        if (found != null) {
            line.onEarlierEnd(found.number(), found.why());
        }
        if (requests.poll(nowNs) + feedWork > 0) {
            return;
        }
        if (requests.isOverBudget()) {
            LockSupport.parkNanos(OVER_BUDGET_NAP_NS);
        } else {
            network.await(Math.min(patienceNs, MAX_NAP_NS));
        }
    }

    private FeedSource source(Via via) {
        return new FeedSource(latestCluster.get(), key, via, options.feed, Packet.MAX_MESSAGE_BYTES);
    }
}
