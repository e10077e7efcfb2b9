package io.kestrel.examples.venue;

import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Filter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultSessionFactory;
import quickfix.FieldConvertError;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.RuntimeError;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketAcceptor;
import quickfix.UnsupportedMessageType;
import quickfix.field.HeartBtInt;
import quickfix.mina.NetworkingOptions;
import quickfix.mina.SessionConnector;

/**
 * The venue's FIX 4.4 gateway. QuickFIX/J runs the sessions, and each session is one client ID. {@link FixOrderEntry} publishes what comes in, and
 * {@link FixReports} answers from the engine's results. See docs/fix.md.
 */
public final class FixGateway extends ApplicationAdapter {
    static final String SYMBOL = "KES";

    private static final String CLIENT_SETTING = "KestrelClient";
    private static final String PASSWORD_SETTING = "LogonPassword";
    private static final int HEARTBEATS_UNTIL_LATE = 2;
    private static final Duration LATENESS_CHECK_GAP = Duration.ofMillis(250);

    private final Kestrel orders;
    private final Kestrel results;
    private final Path store;
    private final Set<Integer> clients = new HashSet<>();
    private final Map<SessionID, FixOrderEntry> entries = new ConcurrentHashMap<>();
    private final Map<SessionID, Duration> heartbeats = new ConcurrentHashMap<>();
    private final FixPasswordFilter passwords = new FixPasswordFilter();

    private FixGateway(Venue venue, Path store) {
        orders = venue.orders().connect("fix");
        results = venue.results().connect("fix");
        this.store = store;
    }

    /** The arguments are the venue's folder and a QuickFIX/J settings file. It runs until its stdin ends. */
    public static void main(String[] args) {
        // QuickFIX/J's log of messages would show the passwords.
        System.setProperty("org.slf4j.simpleLogger.log.quickfixj.msg", "warn");
        Venue venue = new Venue(Path.of(args[0]));
        Path store = venue.folder().resolve("fix-store");
        try (FileChannel lock = FileChannel.open(
                Files.createDirectories(store).resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new KestrelException("Another gateway is using " + store + "; stop that one first.");
            }
            SessionSettings settings = new SessionSettings(args[1]);
            // A report's write is held until its group is committed, so its thread must not wait for it.
            settings.setBool(NetworkingOptions.SETTING_SOCKET_SYNCHRONOUS_WRITES, false);
            FixGateway gateway = new FixGateway(venue, store);
            ThreadedSocketAcceptor acceptor = new ThreadedSocketAcceptor(gateway::open, settings);
            acceptor.setIoFilterChainBuilder(chain -> {
                chain.addLast("passwords", gateway.passwords);
                chain.addLast(
                        "writes",
                        new CommittedWriteFilter(
                                connection -> storeOf((Session) connection.getAttribute(SessionConnector.QF_SESSION))));
            });
            acceptor.start();
            startThread("lateness", gateway::disconnectLateSessions);
            System.out.println("accepts FIX sessions");
            var _ = IO.readln();
            acceptor.stop();
            gateway.entries.values().forEach(entry -> entry.pipeline.latest().join());
            System.exit(0);
        } catch (IOException | ConfigError | RuntimeError | KestrelException e) {
            stop(e);
        }
    }

    @Override
    public void onLogon(SessionID id) {
        entries.get(id).onLogon();
    }

    @Override
    public void onLogout(SessionID id) {
        entries.get(id).onLogout();
    }

    /** The answer to a test request or a logout implies that all earlier orders have been entered. */
    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound {
        entries.get(id).pipeline.latest().join();
        if (message.isSetField(HeartBtInt.FIELD)) {
            heartbeats.put(id, Duration.ofSeconds(message.getInt(HeartBtInt.FIELD)));
        }
    }

    @Override
    public void fromApp(Message message, SessionID id) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        storeOf(Session.lookupSession(id)).countOnlyAfter(entries.get(id).onMessage(message));
    }

    /** Never returns. A disconnection cancels the session's orders, so those that have grown stale in an outage do not stay in the book. */
    private void disconnectLateSessions() {
        while (true) {
            LockSupport.parkNanos(LATENESS_CHECK_GAP.toNanos());
            heartbeats.forEach((id, heartbeat) -> {
                Session session = Session.lookupSession(id);
                if (session != null
                        && session.hasResponder()
                        && heartbeat.isPositive()
                        && storeOf(session).longestWait().dividedBy(heartbeat) >= HEARTBEATS_UNTIL_LATE) {
                    // This can block until the outage ends, and other sessions must not wait for that.
                    startThread("disconnect", () -> disconnect(session));
                }
            });
        }
    }

    private static void disconnect(Session session) {
        try {
            session.disconnect("An order has waited too long for the cluster", true);
        } catch (IOException e) {
            stop(e);
        }
    }

    private Session open(SessionID id, SessionSettings settings) throws ConfigError {
        try {
            int client = settings.getInt(id, CLIENT_SETTING);
            if (!clients.add(client)) {
                throw new ConfigError("Two sessions have " + CLIENT_SETTING + "=" + client + "; give each its own.");
            }
            passwords.add(id, settings.getString(id, PASSWORD_SETTING));
            entries.put(id, new FixOrderEntry(orders, client, fileOf(client, "orders")));
            startThread("publisher-" + client, entries.get(id).pipeline::run);
            startThread("requests-" + client, entries.get(id)::followRequests);
            GroupCommitStore messages = new GroupCommitStore(store, id);
            Session session =
                    new DefaultSessionFactory(this, _ -> messages, new SLF4JLogFactory(settings)).create(id, settings);
            startReports(client, new FixOutbox(session, messages, fileOf(client, "position")));
            return session;
        } catch (IOException | FieldConvertError e) {
            throw new ConfigError(e);
        }
    }

    private void startReports(int client, FixOutbox outbox) throws IOException {
        FixReports reports = new FixReports(outbox::send);
        StreamCopy outputs = new StreamCopy(results, Filter.topic(client), fileOf(client, "results"), output -> {
            if (output.client() == Engine.CLIENT) {
                reports.onOutput(output);
            }
        });
        startThread("reports-" + client, () -> outputs.follow(outbox::flush));
    }

    private Path fileOf(int client, String kind) {
        return store.resolve("client-" + client + "." + kind);
    }

    private static GroupCommitStore storeOf(Session session) {
        return (GroupCommitStore) session.getStore();
    }

    private static void startThread(String name, Runnable task) {
        Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, e) -> stop(e))
                .start(task);
    }

    /** Dying is always safe, whereas a session that went on might count a message that was never published. */
    private static void stop(Throwable failure) {
        // QuickFIX/J wraps whatever fails while it opens a session, and leaves the message out.
        while (failure instanceof ConfigError && failure.getCause() != null) {
            failure = failure.getCause();
        }
        System.err.println("The FIX gateway stops: " + failure.getMessage());
        Runtime.getRuntime().halt(1);
    }
}
