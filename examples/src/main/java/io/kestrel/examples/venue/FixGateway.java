package io.kestrel.examples.venue;

import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Filter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import quickfix.ConfigError;
import quickfix.FieldConvertError;
import quickfix.RuntimeError;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketAcceptor;
import quickfix.mina.message.FIXMessageDecoder;

/**
 * The venue's FIX 4.4 gateway. Each {@link FixSession} is one session of QuickFIX/J, and one client ID. {@link FixOrderEntry} publishes what comes in, and
 * {@link FixReports} answers from the engine's results. See examples/fix.md.
 */
public final class FixGateway {
    static final String SYMBOL = "KES";
    static final String CURRENCY = "USD";

    private static final int SET_GROUP_ID = 02000;
    private static final int GROUP_RIGHTS = 070;
    private static final int OTHERS_RIGHTS = 07;

    /** The work of a thread, whose failure stops the gateway. */
    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final Kestrel orders;
    private final Kestrel results;
    private final Path store;
    private final Set<Integer> clients = new HashSet<>();
    private final Map<SessionID, FixSession> sessions = new ConcurrentHashMap<>();
    private final List<Thread> sessionThreads = new ArrayList<>();

    private FixGateway(Venue venue, Path store) {
        orders = venue.orders().connect("fix");
        results = venue.results().connect("fix");
        this.store = store;
    }

    /** The arguments are the venue's folder and a QuickFIX/J settings file. It runs until its stdin ends. */
    public static void main(String[] args) {
        QueuedStderr.install();
        // The decoder's errors quote its input, which may hold a password.
        System.setProperty("org.slf4j.simpleLogger.log." + FIXMessageDecoder.class.getName(), "off");
        Venue venue = new Venue(Path.of(args[0]));
        Path store = venue.folder().resolve("fix-store");
        try (FileChannel lock = FileChannel.open(
                makePrivate(store).resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new KestrelException("Another gateway is using " + store + "; stop that one first.");
            }
            SessionSettings settings = new SessionSettings(args[1]);
            new FixGateway(venue, store).run(settings);
            System.err.close();
            System.exit(0);
        } catch (IOException | InterruptedException | ConfigError | RuntimeError | KestrelException e) {
            stop(e);
        }
    }

    /**
     * QuickFIX/J gives its files the umask's mode, so the folder keeps other users out. Its group keeps its rights only
     * if the folder has the set-group-ID bit, which no umask gives it.
     */
    private static Path makePrivate(Path folder) throws IOException {
        int mode = (Integer) Files.getAttribute(Files.createDirectories(folder), "unix:mode");
        int forbidden = (mode & SET_GROUP_ID) != 0 ? OTHERS_RIGHTS : OTHERS_RIGHTS | GROUP_RIGHTS;
        return (mode & forbidden) == 0 ? folder : Files.setAttribute(folder, "unix:mode", mode & ~forbidden);
    }

    private void run(SessionSettings settings) throws ConfigError, InterruptedException {
        // The acceptor only listens and decodes. Each session takes its messages and runs its timers on its own thread.
        ThreadedSocketAcceptor acceptor = new ThreadedSocketAcceptor(this::open, settings) {
            @Override
            protected void startSessionTimer() {}
        };
        acceptor.setIoFilterChainBuilder(chain -> chain.addLast("logons", new FixLogonFilter(sessions)));
        acceptor.start();
        System.out.println("accepts FIX sessions");
        var _ = IO.readln();
        sessions.values().forEach(FixSession::stop);
        for (Thread thread : sessionThreads) {
            thread.join();
        }
    }

    private Session open(SessionID id, SessionSettings all) throws ConfigError {
        try {
            FixSettings settings = new FixSettings(id, all);
            int client = settings.client;
            if (!clients.add(client)) {
                throw new ConfigError(
                        "Two sessions have " + FixSettings.CLIENT + "=" + client + "; give each its own.");
            }
            GroupCommitStore messages = new GroupCommitStore(store, id);
            FixOrderEntry entry = openEntry(client, messages);
            FixOutbox outbox = openOutbox(settings, messages);
            FixReports reports = new FixReports(outbox::add);
            StreamCopy outputs = new StreamCopy(results, Filter.topic(client), fileOf(client, "results"), output -> {
                if (output.client() == Engine.CLIENT) {
                    reports.onOutput(output);
                }
            });
            startThread("publisher-" + client, entry.pipeline::run);
            // The client has no orders yet, so this request only shows where the orders' stream ends.
            outbox.keepToStream(
                    outputs.streamId(),
                    outputs::firstPositionFrom,
                    () -> entry.cancelAll().join());
            UnconfirmedRejects rejects = new UnconfirmedRejects(fileOf(client, "rejects"), messages, entry);
            FixSession session = new FixSession(settings, entry, messages, outbox, rejects);
            sessions.put(id, session);
            startThread("requests-" + client, entry::followRequests);
            startThread("reports-" + client, () -> outputs.follow(session::wake));
            sessionThreads.add(startThread("session-" + client, session::run));
            return Session.lookupSession(id);
        } catch (IOException | FieldConvertError e) {
            throw new ConfigError(e);
        }
    }

    private FixOrderEntry openEntry(int client, GroupCommitStore messages) throws IOException {
        Path copy = fileOf(client, "orders");
        Path doubt = fileOf(client, "doubt");
        if (Files.notExists(copy) && hasRunBefore(client, messages)) {
            Files.write(doubt, new byte[0]);
            // Only the copy could tell whether a mended order has since been entered under such a request's ClOrdID.
            Files.deleteIfExists(fileOf(client, "rejects"));
            messages.syncFolder();
        }
        return new FixOrderEntry(orders, client, copy, doubt);
    }

    private FixOutbox openOutbox(FixSettings settings, GroupCommitStore messages) throws IOException {
        Path file = fileOf(settings.client, "reports");
        Optional<ReportMark> saved = ReportMark.read(file);
        if (saved.isPresent()) {
            return new FixOutbox(messages, file, saved.get(), settings.resetsItself);
        }
        // Release 0.2.0 named no stream. Its positions belong to the copy of the results, and mean nothing without it.
        long settled = ReportMark.readBarePosition(fileOf(settings.client, "position"));
        ReportMark first = new ReportMark(ReportMark.NONE, 0, 0, 1, settled, ReportMark.NONE);
        if (Files.notExists(fileOf(settings.client, "results")) && hasRunBefore(settings.client, messages)) {
            first = first.ofNextStream(messages.getNextSenderMsgSeqNum());
        }
        return new FixOutbox(messages, file, first, settings.resetsItself);
    }

    /** The sequence numbers alone do not tell, as a reset puts them back. */
    private boolean hasRunBefore(int client, GroupCommitStore messages) {
        return messages.getNextSenderMsgSeqNum() > 1
                || Files.exists(fileOf(client, "reports"))
                || Files.exists(fileOf(client, "position"));
    }

    private Path fileOf(int client, String kind) {
        return store.resolve("client-" + client + "." + kind);
    }

    private static Thread startThread(String name, Task task) {
        return Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, e) -> stop(e))
                .start(() -> {
                    try {
                        task.run();
                    } catch (IOException | InterruptedException e) {
                        stop(e);
                    }
                });
    }

    /** Dying is always safe, whereas a session that went on might count a message that was never published. */
    private static void stop(Throwable failure) {
        // QuickFIX/J wraps whatever fails while it opens a session, and leaves the message out.
        while (failure instanceof ConfigError && failure.getCause() != null) {
            failure = failure.getCause();
        }
        System.err.println("The FIX gateway stops: " + failure.getMessage());
        System.err.close();
        Runtime.getRuntime().halt(1);
    }
}
