package io.kestrel.soupbintcp;

import io.kestrel.client.Cluster;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.TurnedAwayException;
import io.kestrel.client.UnsettledOpeningException;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.feeds.Feed;
import io.kestrel.feeds.FeedSource;
import io.kestrel.log.Budget;
import io.kestrel.log.Filter;
import io.kestrel.transport.Address;
import io.kestrel.transport.Key;
import io.kestrel.transport.Rejection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens, checks logins, and gives each session threads and a {@link Kestrel} of its own. */
public final class SoupServer implements AutoCloseable {
    /** Each has threads, and megabytes outside the heap. */
    private static final int MAX_SESSIONS = 100;

    /**
     * A session that replays tiny messages holds about 1 MiB of the heap, and a filtered one the stream's longest batch besides. One that
     * publishes holds its {@link Allowance}. Its descriptors are its connection's, and its client's sockets with what waits on them.
     */
    private static final Budget.Need SESSION = new Budget.Need(5 << 19, 8);

    private static final String NOT_AUTHORIZED = "A";
    private static final String SESSION_NOT_AVAILABLE = "S";
    private static final long ACCEPT_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long WATCH_NS = TimeUnit.SECONDS.toNanos(1);
    /** Time enough for a session to tell its client. */
    private static final long REVOKED_GRACE_NS = TimeUnit.SECONDS.toNanos(10);
    /** Shared memory asks for no key, so it would let a revoked one read on. */
    private static final Kestrel.Options OPTIONS = new Kestrel.Options(Via.UDP, Kestrel.Options.DEFAULTS.timeout());

    private static final Logger LOG = LoggerFactory.getLogger(SoupServer.class);

    private final Supplier<Cluster> latestCluster;
    private final Users users;
    private final Optional<Feed> feedOfBlankSession;
    private final Broadcast broadcast;
    private final LongPredicate isRevoked;
    private final Map<Link, Long> keyIds = new ConcurrentHashMap<>();
    private final ThreadFactory threads;
    private final ServerSocket listener;
    private final Lobby lobby = new Lobby();
    private final LoginLimit limit = new LoginLimit();
    private final Semaphore places = new Semaphore(MAX_SESSIONS);
    private final AtomicLong ended = new AtomicLong();
    private final Set<Link> links = ConcurrentHashMap.newKeySet();

    /**
     * Each session starts from the latest members. The cluster lists one relay, which is this process. Sessions read from that if they can, and otherwise from its nodes.
     *
     * @param feedOfBlankSession if empty, a blank session is the whole stream
     */
    public SoupServer(
            Supplier<Cluster> latestCluster,
            long address,
            Key relayKey,
            Users users,
            Revocations revocations,
            Optional<Feed> feedOfBlankSession) {
        this(
                latestCluster,
                address,
                relayKey,
                users,
                revocations,
                feedOfBlankSession,
                Thread.ofPlatform().name("soup-out").daemon().factory());
    }

    SoupServer(
            Supplier<Cluster> latestCluster,
            long address,
            Key relayKey,
            Users users,
            Revocations revocations,
            Optional<Feed> feedOfBlankSession,
            ThreadFactory threads) {
        this.feedOfBlankSession = feedOfBlankSession;
        this.broadcast = new Broadcast(latestCluster, relayKey, revocations);
        this.threads = threads;
        this.isRevoked = revocations.isRevoked();
        this.latestCluster = latestCluster;
        this.users = users;
        if (!Files.isDirectory(users.folder())) {
            throw new KestrelException("There is no folder " + users.folder() + "; make it, for the users' keys.");
        }
        try {
            listener = new ServerSocket();
            listener.bind(new InetSocketAddress(Address.host(address), Address.port(address)), Lobby.PLACES);
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot serve SoupBinTCP at " + Address.toString(address) + " (" + e.getMessage()
                            + "); stop what uses that port, or choose another.",
                    e);
        }
        Thread.ofPlatform().name("soup-accept").daemon().start(this::acceptAll);
        Thread.ofPlatform().name("soup-watch").daemon().start(this::dropTheHung);
    }

    /** How many clients are logged in. */
    public int sessions() {
        return MAX_SESSIONS - places.availablePermits();
    }

    @Override
    public void close() {
        try {
            listener.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        links.forEach(Link::close);
        broadcast.close();
    }

    private void acceptAll() {
        while (!listener.isClosed()) {
            try {
                Link link = new Link(listener.accept());
                links.add(link);
                lobby.enter(link);
                startServing(link);
            } catch (IOException e) {
                LOG.debug("Cannot accept a connection: {}", e.getMessage());
                LockSupport.parkNanos(ACCEPT_RETRY_NS);
            }
        }
    }

    /** The host may be short of threads for a moment, which must cost only this connection. */
    private void startServing(Link link) {
        try {
            threads.newThread(() -> serve(link)).start();
        } catch (OutOfMemoryError e) {
            LOG.warn("Cannot serve {}: {}", link, e.getMessage());
            lobby.leave(link);
            links.remove(link);
            link.close();
            LockSupport.parkNanos(ACCEPT_RETRY_NS);
        }
    }

    /** Also those whose keys have been revoked, which could otherwise keep their places with heartbeats. */
    private void dropTheHung() {
        Map<Link, Long> revokedSinceNs = new HashMap<>();
        while (!listener.isClosed()) {
            LockSupport.parkNanos(WATCH_NS);
            links.stream().filter(link -> link.isHung(System.nanoTime())).forEach(Link::close);
            revokedSinceNs.keySet().retainAll(keyIds.keySet());
            keyIds.forEach((link, keyId) -> {
                long nowNs = System.nanoTime();
                if (isRevoked.test(keyId)
                        && nowNs - revokedSinceNs.computeIfAbsent(link, _ -> nowNs) > REVOKED_GRACE_NS) {
                    link.close();
                }
            });
        }
    }

    private void serve(Link link) {
        try (link) {
            greet(link);
        } catch (IOException | InterruptedException e) {
            LOG.debug("The connection from {} ended: {}", link, e.toString());
        } catch (KestrelException | UncheckedIOException e) {
            LOG.warn("Cannot serve {}: {}", link, e.getMessage());
        } finally {
            lobby.leave(link);
            links.remove(link);
        }
    }

    private void greet(Link link) throws IOException, InterruptedException {
        Login login;
        try {
            login = Login.receive(link);
        } catch (ProtocolException e) {
            link.send(Link.DEBUG, e.getMessage());
            link.part();
            return;
        }
        Optional<Key> key;
        try {
            key = users.find(login.user());
        } catch (KestrelException | UncheckedIOException e) {
            reject(link, SESSION_NOT_AVAILABLE, "This relay cannot read that user's key; tell its operator.");
            throw e;
        }
        boolean isRight = key.isPresent() && Users.isPassword(key.get(), login.password());
        if (key.isPresent() && !limit.allows(link.address(), login.user(), isRight, System.nanoTime())) {
            reject(link, SESSION_NOT_AVAILABLE, "Too many wrong passwords have come from this address; wait a second.");
        } else if (!isRight) {
            reject(link, NOT_AUTHORIZED, "Wrong user or password.");
        } else if (isRevoked.test(key.get().grant().keyId())) {
            reject(link, NOT_AUTHORIZED, "This key has been revoked; ask the operator for a new one.");
        } else if (!places.tryAcquire()) {
            reject(link, SESSION_NOT_AVAILABLE, "This relay has " + MAX_SESSIONS + " sessions; use another.");
        } else {
            try {
                Optional<String> shortage = Hosts.BUDGET.reserve(SESSION);
                if (shortage.isPresent()) {
                    reject(link, SESSION_NOT_AVAILABLE, "This relay " + shortage.get());
                } else {
                    admit(link, login, key.get());
                }
            } finally {
                places.release();
            }
        }
    }

    private void admit(Link link, Login login, Key key) throws IOException, InterruptedException {
        try {
            lobby.leave(link);
            keyIds.put(link, key.grant().keyId());
            link.admit();
            Optional<Feed> feed = login.session().isEmpty() ? feedOfBlankSession : Feed.parse(login.session());
            if (feed.isPresent()) {
                serveFeed(link, login, key, feed.get());
            } else {
                converse(link, login, key);
            }
        } finally {
            keyIds.remove(link);
            Hosts.BUDGET.release(SESSION);
            reclaim();
        }
    }

    private void serveFeed(Link link, Login login, Key key, Feed feed) throws IOException, InterruptedException {
        if (!key.grant().maySubscribe() || !key.grant().readable().covers(Filter.client(feed.client()))) {
            reject(link, NOT_AUTHORIZED, "This key may not read all of client " + feed.client() + "'s messages.");
            return;
        }
        FeedSource source = new FeedSource(latestCluster.get(), key, OPTIONS.via(), feed, Link.MAX_PAYLOAD_BYTES);
        try (FeedSession session = new FeedSession(link, source, login)) {
            runSession(link, login, session);
        } catch (KestrelException e) {
            reject(link, e);
        }
    }

    private void converse(Link link, Login login, Key key) throws IOException, InterruptedException {
        Cluster cluster = latestCluster.get();
        ReaderName reader = ReaderName.parse(login.session(), cluster.id()).orElse(null);
        // Any word of ten letters may pass for the name of some other key's session.
        PublisherName publisher = PublisherName.parse(login.session())
                .filter(it ->
                        it.kind() == PublisherName.Kind.CLIENT_ID || key.grant().mayPublishAs(it.client()))
                .orElse(null);
        if (reader == null && publisher == null) {
            reject(
                    link,
                    SESSION_NOT_AVAILABLE,
                    "This release knows no session of that name; leave it blank to read, or name a client ID to publish.");
        } else if (reader != null ? !key.grant().maySubscribe() : !key.grant().mayPublishAs(publisher.client())) {
            reject(
                    link,
                    NOT_AUTHORIZED,
                    "This key may not "
                            + (reader != null ? "subscribe." : "publish as client " + publisher.client() + "."));
        } else {
            long number = login.number().orElse(0);
            try (Kestrel kestrel = Kestrel.connect(cluster, key, OPTIONS)) {
                cluster.relays().forEach(kestrel::trustOwnRelay);
                if (reader != null) {
                    try (Reading reading = new Reading(kestrel, reader, login.number(), key.grant(), broadcast)) {
                        runSession(link, login, reading);
                    }
                    return;
                }
                switch (new PublisherLogin(kestrel, publisher, number).run()) {
                    case PublisherLogin.Opened opened -> runSession(link, login, opened.session());
                    case PublisherLogin.Redirected to -> redirect(link, to);
                }
            } catch (UnsettledOpeningException e) {
                // Login Rejected would say that nobody has been fenced.
                link.send(Link.DEBUG, "unknown " + number + ": " + e.getMessage());
                link.part();
            } catch (KestrelException e) {
                reject(link, e);
            }
        }
    }

    private static void runSession(Link link, Login login, Service service) throws IOException, InterruptedException {
        new Conversation(link, service)
                .run()
                .ifPresent(error -> LOG.info("Ended the session of {} at {}: {}", login.user(), link, error));
    }

    /** To a standard client this is a lost connection, after which it logs in with what Login Accepted gave it. */
    private static void redirect(Link link, PublisherLogin.Redirected to) throws IOException {
        link.send(
                Link.DEBUG,
                "again " + to.number()
                        + ": nothing has changed yet; log in again with the name and number that follow.");
        link.sendLoginAccepted(to.name().text(), to.number());
        link.part();
    }

    /** A session's native buffers, megabytes of them, are freed only by a collection that the heap may never need. */
    private void reclaim() {
        if (ended.incrementAndGet() % MAX_SESSIONS == 0) {
            System.gc();
        }
    }

    private static void reject(Link link, KestrelException why) throws IOException {
        boolean revoked = why instanceof TurnedAwayException away && away.rejection() == Rejection.REVOKED;
        reject(link, revoked ? NOT_AUTHORIZED : SESSION_NOT_AVAILABLE, why.getMessage());
    }

    private static void reject(Link link, String code, String reason) throws IOException {
        link.send(Link.DEBUG, reason);
        link.send(Link.LOGIN_REJECTED, code);
        link.part();
    }
}
