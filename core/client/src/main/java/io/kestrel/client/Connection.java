package io.kestrel.client;

import io.kestrel.client.publish.NodeSession;
import io.kestrel.transport.Answer;
import io.kestrel.transport.CloseGuard;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Open;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Request;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.WriteLimit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/**
 * One socket's worth of publishing: it finds the leader, and resends whatever is unanswered when the leader changes.
 * Nothing happens except in {@link #poll}, and one thread at a time may use it and its publishers.
 *
 * <pre>{@code
 * Connection connection = new Connection(host, network, cluster, key, Connection.Options.DEFAULTS);
 * Publisher orders = connection.publisher(12, listener);
 * while (running) {
 *     offerWhatIsDue(orders);
 *     if (connection.poll() == 0) {
 *         network.await(connection.patienceNs());
 *     }
 * }
 * }</pre>
 */
public final class Connection implements AutoCloseable {
    private static final long SHARED_MEMORY_POLL_NS = TimeUnit.MICROSECONDS.toNanos(50);

    /**
     * @param timeoutNs after this, an unanswered message is reported as unknown
     * @param outboxBytes the most that may be unanswered, however much credit the leader grants; a power of two, at least 128 KiB
     */
    public record Options(Via via, long timeoutNs, int outboxBytes) {
        public static final Options DEFAULTS = new Options(Via.AUTO, TimeUnit.SECONDS.toNanos(5), 4 << 20);
    }

    final CloseGuard guard;
    final RequestTracker requests;
    final AttemptSender attempts;

    private final NanoClock clock;
    private final Socket socket;
    private final MemberSessions members;
    private final PresenceSender presence;
    private final KnownLeader leader = new KnownLeader();
    private final Socket.Listener receiver = this::onDatagram;
    private final int maxPayloadBytes;
    private final Grant grant;
    final WriteLimit writeLimit;

    /** No limit until a leader has told one. */
    int maxNewBytes = Integer.MAX_VALUE;

    /** The present sessions of {@link #members}, at hand for each poll. */
    private NodeSession[] lines = {};

    private boolean haveMembersChanged;
    private boolean hasCommanded;
    private long dueNs = Long.MIN_VALUE;
    private boolean polling;
    private boolean closed;
    private volatile boolean isAbandoned;

    public Connection(Host host, Network network, Cluster cluster, Key key, Options options) {
        this.guard = network.closeGuard(this::release);
        this.clock = host.clock();
        this.socket = network.open(0);
        Wire wire = new Wire(host, cluster.settings().datagramBytes());
        this.maxPayloadBytes = cluster.settings().geometry().maxPayloadBytes();
        this.grant = key.grant();
        this.writeLimit = key.grant().writeLimit();
        this.requests = new RequestTracker(host, key.grant(), options, maxPayloadBytes);
        this.presence = new PresenceSender(wire, socket, requests.publishers.all, leader, clock.nanoTime());
        this.attempts = new AttemptSender(requests, leader, options.timeoutNs());
        this.members = new MemberSessions(host, cluster, key, options.via(), wire, socket);
        followMembers();
    }

    /** Starts to take over a client ID. Any earlier publisher of it, in any process, is fenced; if a later one has it by then, this one is. */
    public Publisher publisher(int client, Publisher.Listener listener) {
        return openFor(client, false, clock.nanoTime(), listener);
    }

    /**
     * Starts to share a client ID with twins that publish the same bytes under the same numbers, so that the stream
     * holds one of each. Twins do not fence each other. The first copy of a number wins, right or wrong: a twin that sends
     * other bytes is told {@link Failure#CONFLICT}, and is shut out for good.
     */
    public Publisher twin(int client, Publisher.Listener listener) {
        return openFor(client, true, clock.nanoTime(), listener);
    }

    /**
     * As {@link Kestrel#resume}: starts to take that publisher's place, and fences nobody else. If the holder is twins, it joins them. Either
     * way it ends unless the client ID is still as that holder says.
     */
    public Publisher resume(Holder holder, Publisher.Listener listener) {
        return open(holder, FenceRequest.succeeding(holder, 0, clock.nanoTime(), Open.Resumer.SUCCESSOR), listener);
    }

    /** For a relay: as {@link #publisher} or {@link #twin}, for a program that began to open at that time by the host's clock. */
    public Publisher openFor(int client, boolean twin, long beganNs, Publisher.Listener listener) {
        return open(client, new SequenceWindow(twin, 0), new FenceRequest(beganNs, 0), listener);
    }

    /**
     * For a relay: as {@link #resume}, for the very program that the holder names. That is no event, and a twin joins whichever twins
     * have the client ID. If an earlier relay has won with the same holder and nonce, this takes that one's place without a fence.
     * So no relay may publish until the program has saved the new holder.
     */
    public Publisher resumeFor(Holder holder, int nonce, Publisher.Listener listener) {
        return open(holder, FenceRequest.ofSameProgram(holder, nonce, clock.nanoTime()), listener);
    }

    /** Asks the leader of that epoch to hand over to a node, or to any if it is negative. Needs an admin key. It has no timeout, and no later leader acts on it. */
    public CompletableFuture<Void> stepDown(int leaderEpoch, int successor) {
        return command(Request.STEP_DOWN, successor, leaderEpoch);
    }

    /**
     * Revokes a key on every node and relay. Needs an admin key. It has no timeout: it is resent until its commit, and may take effect though the connection is closed first. The readers that a relay with that
     * key already has may believe it for 17 s and four election timeouts more, which {@code kestrel key revoke} waits out.
     */
    public CompletableFuture<Void> revoke(long keyId) {
        if (Key.isNodesId(keyId)) {
            throw new KestrelException("The nodes' own key cannot be revoked.");
        }
        return command(Request.REVOKE, Key.isNodesId(grant.keyId()) ? Request.FROM_RESERVE : 0, keyId);
    }

    /** Sends, receives and calls the listeners. Returns 0 if there was nothing to do. If a listener throws, the next poll goes on with the outcome after. */
    public int poll() {
        return poll(clock.nanoTime());
    }

    /** For a thread that polls many connections and has just read the host's clock. */
    public int poll(long atNs) {
        CloseGuard.Entry entry = guard.enter();
        try {
            return entry == CloseGuard.Entry.REFUSED ? 0 : pollGuarded(atNs);
        } finally {
            guard.exit(entry);
        }
    }

    private int pollGuarded(long atNs) {
        if (polling) {
            throw new IllegalStateException("A listener may offer, but not poll; return from it first.");
        }
        polling = true;
        try {
            int work = closed ? 0 : cycle(atNs);
            return requests.credit.endRound(requests.outbox.roomBytes(), atNs) ? work + 1 : work;
        } catch (Throwable thrown) {
            // A listener may have broken off a run of answers, and the next would be taken for the rest of it.
            // One in another language, such as Kotlin, can throw a checked exception.
            attempts.beginAgain(atNs);
            touch();
            throw thrown;
        } finally {
            polling = false;
        }
    }

    private int cycle(long atNs) {
        requests.nowNs = atNs;
        int work = socket.receive(receiver);
        if (work == 0 && atNs < dueNs && !hasWorkInMemory()) {
            return 0;
        }
        for (NodeSession line : lines) {
            work += readAnswers(line);
        }
        if ((haveMembersChanged || members.learnFromProgram()) && !closed) {
            followMembers();
            onPublishersChanged();
        }
        if (leader.hasMetOtherStream) {
            members.onOtherStream();
            requests.endAll(Failure.OTHER_STREAM);
        }
        if (requests.outbox.deadlineNs() <= atNs || requests.outbox.firstWasGivenUp()) {
            endPublishersIfRevoked();
        }
        work += requests.expire();
        if (closed) {
            return work;
        }
        requests.attend();
        work += attempts.send(atNs);
        long nextNs = Math.min(attempts.probeIfOverdue(lines, atNs), requests.deadlineNs());
        for (NodeSession line : lines) {
            if (line.session() != null && line.handshake.isChallenged()) {
                // The next Hello ends the present session, and a report that followed it would be dropped.
                long _ = presence.poll(lines, atNs);
            }
            nextNs = Math.min(nextNs, line.poll(atNs));
        }
        dueNs = Math.min(nextNs, presence.poll(lines, atNs));
        socket.flush();
        return work;
    }

    /** How long the owner may sleep in {@link Network#await}, if it offers nothing meanwhile. */
    public long patienceNs() {
        long atNs = clock.nanoTime();
        long patienceNs = dueNs <= atNs ? 0 : dueNs - atNs;
        return watchesMemory() ? Math.min(patienceNs, SHARED_MEMORY_POLL_NS) : patienceNs;
    }

    /** How the leader is reached at present; {@link Via#AUTO} if none is known. */
    public Via via() {
        return leader.line == null ? Via.AUTO : leader.line.sharesMemory() ? Via.SHM : Via.UDP;
    }

    /** Whether messages go through this host's relay at present, as the setting {@code publish_relay} asks. {@link #via} then says {@link Via#SHM}. */
    public boolean isRelayed() {
        return leader.line != null && leader.line.isRelayed();
    }

    /** What a node has claimed to be wrong with this connection, if any has: a hint for an error message. */
    public Optional<Rejection> rejection() {
        return members.rejection();
    }

    /** Whether this connection has a session with any node, as far as it has noticed. */
    public boolean hasSession() {
        for (NodeSession line : lines) {
            if (!line.handshake.isRunning()) {
                return true;
            }
        }
        return false;
    }

    /** A clause for an error message, if this connection knows of no leader that it can talk to, and some node speaks another wire version. */
    public Optional<String> versionMismatch() {
        boolean hasLeader = leader.line != null && !leader.line.handshake.isRunning();
        return hasLeader ? Optional.empty() : members.versionMismatch();
    }

    /** How much may be unanswered at present, as {@link Request#costBytes} counts. */
    public long creditBytes() {
        return requests.credit.bytes();
    }

    public int maxPayloadBytes() {
        return maxPayloadBytes;
    }

    /**
     * Whatever is unanswered is reported as unknown. If a listener throws, so does this, once all has been reported. Any thread may
     * call this, as a shutdown hook does. It waits up to a second for a poll or offer on another thread, which finishes the closing.
     */
    @Override
    public void close() {
        guard.close();
    }

    /** As {@link #close}, but the stream does not report the gateways as closed, since another connection may resume them. */
    public void abandon() {
        isAbandoned = true;
        close();
    }

    private void release() {
        if (!closed) {
            closed = true;
            try {
                if (!isAbandoned) {
                    presence.sayClosing(lines);
                }
                requests.close();
            } finally {
                for (NodeSession line : lines) {
                    line.close();
                }
                socket.flush();
                socket.close();
            }
        }
    }

    long streamId() {
        return leader.streamId;
    }

    long history() {
        return leader.history;
    }

    /** Null unless this client cannot understand a node, or insists on shared memory and has none with the last node that said it leads. */
    String whyLeaderIsOutOfReach() {
        return leader.whyOutOfReach(lines, requests.nowNs)
                .or(this::versionMismatch)
                .orElse(null);
    }

    private Publisher open(Holder from, FenceRequest opening, Publisher.Listener listener) {
        return open(from.client(), new SequenceWindow(from.isTwins(), from.lastSequenced()), opening, listener);
    }

    Publisher open(int client, SequenceWindow window, FenceRequest opening, Publisher.Listener listener) {
        touch();
        Publisher publisher = new Publisher(this, client, window, opening, listener);
        requests.open(publisher);
        onPublishersChanged();
        return publisher;
    }

    /** Called when a publisher has been added, or has ended. */
    void onPublishersChanged() {
        int gateway = requests.publishers.firstGateway();
        for (NodeSession line : lines) {
            line.carry(
                    gateway == Handshake.NO_GATEWAY && hasCommanded ? Handshake.ONLY_COMMANDS : gateway,
                    clock.nanoTime());
        }
    }

    /** Whether the leader has just said that it has no room for this connection. */
    boolean isRefusedAPlace() {
        return members.isRefusedAPlace(requests.nowNs);
    }

    /** Called while a request is past its timeout. Only a node can say that the key is revoked, and it does so only once that is committed. */
    void endPublishersIfRevoked() {
        if (rejection().orElse(null) == Rejection.REVOKED) {
            requests.endAll(Failure.REVOKED);
        }
    }

    /** Asks the leader for that client's last number in the stream, and changes nothing. The key must allow publishing as that client. It has no timeout. */
    public CompletableFuture<Long> askLastSequenced(int client) {
        return askHolder(client, HolderQuery.LAST_SEQ);
    }

    /** As {@link #askLastSequenced}, for who has that client ID. The outbox must have room for two questions. */
    public CompletableFuture<Holder> askHolder(int client) {
        long askedNs = clock.nanoTime();
        return askHolder(client, HolderQuery.FENCE)
                .thenApply(value -> Holder.of(client, streamId(), history(), value, askedNs))
                .thenCombine(askLastSequenced(client), Holder::withLastSequenced);
    }

    /** Returns the value of the leader's answer to that {@link io.kestrel.transport.HolderQuery}. */
    CompletableFuture<Long> askHolder(int client, long query) {
        touch();
        return requests.commands.ask(Request.ASK_HOLDER, client, query);
    }

    /** Has the leader raise an alert. Messages leave room in the outbox for the first such report. */
    void reportRollback(int client, long lostSeq) {
        if (requests.outbox.hasRoomForControl()) {
            var _ = askHolder(client, HolderQuery.rollbackReport(lostSeq));
        }
    }

    /** Has the next poll send what that publisher owes. */
    void attendTo(Publisher publisher) {
        touch();
        requests.attendTo(publisher);
    }

    void onTimeRequested() {
        touch();
        presence.hurry();
    }

    boolean offer(
            Publisher owner, long seq, boolean overdraws, long topic, DirectBuffer bytes, int offset, int length) {
        boolean isAdded = requests.offer(owner, seq, overdraws, topic, bytes, offset, length);
        if (isAdded) {
            touch();
        }
        return isAdded;
    }

    CompletableFuture<Void> command(int type, int client, long seq) {
        CompletableFuture<Void> done = requests.commands.command(type, client, seq);
        // A node takes no operator's command through a relay, which could have invented it.
        members.renounceRelay();
        hasCommanded = true;
        onPublishersChanged();
        touch();
        return done;
    }

    /** No datagram announces an answer that comes through shared memory. */
    private boolean watchesMemory() {
        return leader.line != null && leader.line.sharesMemory() && !requests.outbox.isEmpty();
    }

    private void followMembers() {
        haveMembersChanged = false;
        lines = members.update();
        leader.forgetUnlessAmong(lines);
    }

    /** Once an answer is overdue, any node's pipe may hold news, since a new leader announces itself in its own. Unsent requests wait for room in the leader's. */
    private boolean hasWorkInMemory() {
        if (!watchesMemory()) {
            return false;
        }
        for (NodeSession line : lines) {
            if ((line == leader.line || attempts.isOverdue())
                    && line.answers() != null
                    && line.answers().readable() > 0) {
                return true;
            }
        }
        return requests.outbox.unsentBytes() > 0;
    }

    private void touch() {
        dueNs = Long.MIN_VALUE;
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        members.onDatagram(buffer, offset, length, leader.epoch, requests.nowNs);
    }

    private int readAnswers(NodeSession line) {
        Pipe pipe = line.answers();
        int count = pipe == null ? 0 : pipe.readable() / Answer.BYTES;
        if (count > 0) {
            line.onHeard(requests.nowNs);
        }
        for (int i = 0; i < count && !closed && line.answers() == pipe; i++) {
            Answer kind = Answer.kind(pipe.in(), pipe.consumed());
            if (kind == Answer.UNKNOWN_MANDATORY) {
                leader.refuseAnswer(line, Answer.code(pipe.in(), pipe.consumed()));
            }
            int answered = Answer.count(pipe.in(), pipe.consumed());
            long value = Answer.value(pipe.in(), pipe.consumed());
            pipe.consume(Answer.BYTES);
            if (kind == Answer.UNKNOWN_OPTIONAL || line.refusedAnswer != null || line.onNotice(kind, answered, value)) {
                continue;
            }
            if (kind == Answer.MEMBERS) {
                haveMembersChanged |= members.onMembersWord(line, value, answered);
            } else if (kind == Answer.MAX_NEW_BYTES) {
                maxNewBytes = (int) value;
            } else if (kind == Answer.LEADING) {
                onLeading(line, (int) value);
            } else if (kind == Answer.HOLDER && line.isAskedForProof) {
                // A majority follows a leader of an earlier epoch, so the nodes were rolled back.
                leader.startOver(lines);
            } else if (pipe == leader.pipe) {
                attempts.onAnswer(kind, answered, value, requests.nowNs);
            }
        }
        return count;
    }

    private void onLeading(NodeSession line, int leaderEpoch) {
        KnownLeader.Change change = leader.onLeading(line, leaderEpoch);
        line.isAskedForProof = false;
        if (change == KnownLeader.Change.EARLIER_LEADER) {
            line.askForProof(leaderEpoch, grant);
            return;
        }
        if (change == KnownLeader.Change.NEW_LEADER) {
            requests.onNewLeader();
            presence.onNewLeader();
        }
        if (change != KnownLeader.Change.NONE) {
            requests.credit.onNewSession(requests.nowNs);
            attempts.beginAgain(requests.nowNs);
        }
    }
}
