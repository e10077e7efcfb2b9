package io.kestrel.examples.venue;

import io.kestrel.examples.venue.FixConnection.Arrival;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.mina.core.session.IoSession;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DoNotSend;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.RejectLogon;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginString;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Password;
import quickfix.field.TestReqID;

/**
 * Drives one QuickFIX/J session from one thread: its connections, messages, timers and reports.
 *
 * <p>QuickFIX/J's own acceptor does these on several threads, where a disconnection can overtake a logon, and a reset can overtake a report. Here they
 * have one order. The thread never waits for a cluster: a message that cannot be taken yet stays uncounted in its connection's queue.
 */
final class FixSession extends ApplicationAdapter implements Responder {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration CONFIRMATION_PATIENCE = Duration.ofSeconds(1);
    private static final int HEARTBEATS_UNTIL_LATE = 2;
    private static final int MAX_CYCLE_MESSAGES = 1000;

    private final FixSettings settings;
    private final FixOrderEntry entry;
    private final GroupCommitStore store;
    private final FixOutbox outbox;
    private final UnconfirmedRejects rejects;
    private final Session session;
    private final FixHeartbeats heartbeats;
    private final Queue<FixConnection> newConnections = new ConcurrentLinkedQueue<>();
    private final Semaphore wakeUps = new Semaphore(0);
    private volatile boolean isStopping;

    /** Null while the counterparty is away. */
    private FixConnection connection;

    /** Whether the present connection's orders have been cancelled, because the gateway has sent its Logout. */
    private boolean hasClosed;

    /** Whether QuickFIX/J has handed over any message while it was given the present one. */
    private boolean mayHaveActed;

    FixSession(
            FixSettings settings,
            FixOrderEntry entry,
            GroupCommitStore store,
            FixOutbox outbox,
            UnconfirmedRejects rejects)
            throws ConfigError {
        this.settings = settings;
        this.entry = entry;
        this.store = store;
        this.outbox = outbox;
        this.rejects = rejects;
        session = settings.newSession(this, store);
        heartbeats = new FixHeartbeats(session, settings.timeoutMultiplier);
    }

    /** Any thread: whether that is a sound Logon for this very session, with its password. */
    boolean admits(IoSession socket, String text) {
        try {
            Message logon = MessageUtils.parse(session, text);
            return typeOf(logon).equals(MsgType.LOGON)
                    && MessageUtils.getReverseSessionID(logon).equals(settings.id)
                    && logon.getOptionalString(Password.FIELD)
                            .filter(settings::hasPassword)
                            .isPresent()
                    && settings.listensAt(socket.getLocalAddress())
                    && session.isAllowedForSession(((InetSocketAddress) socket.getRemoteAddress()).getAddress());
        } catch (InvalidMessage _) {
            return false;
        }
    }

    /** Any thread: takes a connection that it {@link #admits}. */
    void onConnection(FixConnection admitted) {
        newConnections.add(admitted);
        wake();
    }

    /** For the socket's thread. A Heartbeat is looked at at once, as a Logout ahead of it may be waiting for it. */
    void onText(FixConnection from, String text) {
        if (MessageUtils.isHeartbeat(text)) {
            outbox.onHeartbeat(MessageUtils.getStringField(text, TestReqID.FIELD));
        }
        from.add(text);
        wake();
    }

    /** Any thread: there may be something to do. */
    void wake() {
        wakeUps.release();
    }

    /** Any thread: logs the counterparty out, after which {@link #run} returns. */
    void stop() {
        isStopping = true;
        session.logout();
        wake();
    }

    /** Returns once it has been stopped and all its requests are in the stream. */
    void run() throws IOException, InterruptedException {
        store.groupThisThreadsMessages();
        while (!isStopping || session.isLoggedOn()) {
            var _ = wakeUps.tryAcquire(TICK.toNanos(), TimeUnit.NANOSECONDS);
            wakeUps.drainPermits();
            takeMessages(MAX_CYCLE_MESSAGES);
            session.next();
            closeIfLoggingOut();
            heartbeats.poll();
            dropConnectionIfOver();
            takeNewConnection();
            if (mayReport()) {
                rejects.ask(session);
            }
            if (outbox.handOver(session, mayReport())) {
                wake();
            }
            rejects.save();
            store.commit();
        }
        entry.pipeline.latest().join();
    }

    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound, RejectLogon {
        mayHaveActed = true;
        if (typeOf(message).equals(MsgType.LOGON)) {
            int seconds = message.getInt(HeartBtInt.FIELD);
            if (seconds < 1) {
                throw new RejectLogon("HeartBtInt must be at least 1, so that a dead connection is noticed");
            }
            heartbeats.onLogon(Duration.ofSeconds(seconds));
        } else if (typeOf(message).equals(MsgType.HEARTBEAT)) {
            message.getOptionalString(TestReqID.FIELD).ifPresent(rejects::onHeartbeat);
        }
    }

    @Override
    public void fromApp(Message message, SessionID id) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        mayHaveActed = true;
        CompletableFuture<?> sequenced =
                entry.onMessage(message, store.run(), session.sentLogout() || !session.isSessionTime());
        store.countOnlyAfter(sequenced);
        var _ = sequenced.thenRun(this::wake);
    }

    /** Of the session messages, a resend includes only the Rejects. Each is the one answer that its order gets. */
    @Override
    public void toApp(Message message, SessionID id) throws DoNotSend {
        if (message.isAdmin() && !typeOf(message).equals(MsgType.REJECT)) {
            throw new DoNotSend();
        }
        rejects.onSent(message);
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
        rejects.onSent(message);
    }

    @Override
    public boolean send(String text) {
        IoSession socket = connection.socket;
        heartbeats.onSent();
        whenCommitted(() -> socket.write(text));
        return true;
    }

    @Override
    public void disconnect() {
        whenCommitted(connection::end);
    }

    @Override
    public String getRemoteAddress() {
        return String.valueOf(connection.socket.getRemoteAddress());
    }

    private void takeMessages(int limit) throws IOException {
        for (int i = 0; i < limit; i++) {
            Arrival next = session.hasResponder() ? connection.arrivals.peek() : null;
            if (next == null || !mayTake(next)) {
                return;
            }
            take(connection.arrivals.remove().text());
            if (session.hasResponder() && !session.isLoggedOn()) {
                // QuickFIX/J drops some Logons without a word, and no timer runs for a connection that is not logged
                // on.
                session.disconnect("The connection's Logon was not accepted", true);
            }
        }
        wake();
    }

    /**
     * The answer to a logon, a test request or a logout implies that all earlier orders have been entered. But a session that resets itself cannot ask
     * again for what its connection leaves behind, so there no order waits, nor a test request ahead of one. {@link #HEARTBEATS_UNTIL_LATE} bounds that backlog.
     */
    private boolean mayTake(Arrival message) {
        boolean isLevel = entry.pipeline.latest().isDone();
        return switch (typeOf(message)) {
            case MsgType.LOGON -> isLevel;
            case MsgType.TEST_REQUEST -> isLevel || settings.resetsItself;
            case MsgType.LOGOUT ->
                isLevel
                        && (outbox.isConfirmed()
                                || System.nanoTime() - message.timeNs() > CONFIRMATION_PATIENCE.toNanos());
            default -> store.hasRoomForAnOrder() || settings.resetsItself;
        };
    }

    private void take(String text) throws IOException {
        try {
            passOrReject(text);
        } catch (InvalidMessage e) {
            // The next message shows the gap, and this one is then asked for again.
            session.getLog().onErrorEvent("Ignored a garbled message: " + e.getMessage());
        } catch (Exception e) {
            // Whatever one counterparty's message causes ends only its connection. A failed store stops the gateway at
            // the next commit.
            session.disconnect("A message could not be handled: " + e, true);
        }
    }

    /**
     * A message with a right CheckSum is what its sender meant, so a resend would bring the same fault, and every later message would wait behind it for
     * good. It is therefore rejected, however QuickFIX/J fails at it, unless it may have been acted on.
     */
    private void passOrReject(String text) throws Exception {
        mayHaveActed = false;
        try {
            Message message = MessageUtils.parse(session, text);
            if (message.getException() != null && !message.getHeader().isSetField(MsgSeqNum.FIELD)) {
                // The parser has stopped short of the number.
                throw message.getException();
            }
            pass(message, text);
        } catch (InvalidMessage | FieldNotFound | RuntimeException e) {
            if (!mayHaveActed && FixText.hasRightChecksum(text)) {
                session.getLog().onErrorEvent("Cannot parse a message: " + e);
                pass(new UnparsableMessage(text), text);
            } else if (e instanceof InvalidMessage garbled
                    && session.isRejectGarbledMessage()
                    && garbled.getFixMessage() != null) {
                pass(garbled.getFixMessage(), text);
            } else {
                throw e;
            }
        }
    }

    private void pass(Message message, String text) throws Exception {
        Message.Header header = message.getHeader();
        if (header.isSetField(MsgSeqNum.FIELD)
                && settings.id.getBeginString().equals(MessageUtils.getStringField(text, BeginString.FIELD))) {
            store.noteArrival(header.getInt(MsgSeqNum.FIELD));
            rejects.onArrival(header.getInt(MsgSeqNum.FIELD), text);
        }
        heartbeats.onReceived();
        session.next(message);
        if (typeOf(message).equals(MsgType.LOGON) || typeOf(message).equals(MsgType.RESEND_REQUEST)) {
            outbox.askAgain();
            rejects.askAgain();
        }
    }

    /** The orders end when the gateway sends its Logout, as at the close, and not when the counterparty chooses to answer it. */
    private void closeIfLoggingOut() {
        if (!hasClosed && session.hasResponder() && session.sentLogout()) {
            hasClosed = true;
            heartbeats.onFirstLogout();
            var _ = entry.cancelAll().thenRun(this::wake);
        }
    }

    /** Every connection ends here, after the last message that was taken from it, so its orders are always cancelled. */
    private void dropConnectionIfOver() throws IOException {
        if (session.hasResponder()) {
            int maxWrites = session.getMaxScheduledWriteRequests();
            if (connection.socket.isClosing()) {
                endConnection("The connection has closed", false);
            } else if (session.isLoggedOn()
                    && store.longestWait().dividedBy(heartbeats.interval()) >= HEARTBEATS_UNTIL_LATE) {
                endConnection("An order has waited too long for the cluster", true);
            } else if (maxWrites > 0 && connection.socket.getScheduledWriteMessages() >= maxWrites) {
                endConnection("The counterparty reads too slowly", true);
            } else {
                connection.readOnIfEmpty();
            }
        }
        if (connection != null && !session.hasResponder()) {
            connection = null;
            hasClosed = false;
            store.forgetArrivals();
            var _ = entry.cancelAll().thenRun(this::wake);
        }
    }

    private void endConnection(String reason, boolean isError) throws IOException {
        takeMessages(connection.arrivals.size());
        session.disconnect(reason, isError);
    }

    private void takeNewConnection() throws IOException {
        FixConnection next = newConnections.poll();
        if (next == null) {
            return;
        }
        dropConnectionIfOver();
        if (connection == null) {
            connection = next;
            session.setResponder(this);
        } else {
            session.getLog().onErrorEvent("Refused a second connection, from " + next.socket.getRemoteAddress());
            next.end();
        }
        wake();
    }

    /** Whether the counterparty is there to read a report, and to confirm it. */
    private boolean mayReport() {
        if (!session.isLoggedOn() || session.sentLogout() || !session.hasResponder()) {
            return false;
        }
        Arrival next = connection.arrivals.peek();
        return next == null || !typeOf(next).equals(MsgType.LOGOUT);
    }

    private void whenCommitted(Runnable action) {
        try {
            store.whenCommitted(action);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private static String typeOf(Message message) {
        return message.getHeader().getOptionalString(MsgType.FIELD).orElse("");
    }

    private static String typeOf(Arrival message) {
        return String.valueOf(MessageUtils.getStringField(message.text(), MsgType.FIELD));
    }
}
