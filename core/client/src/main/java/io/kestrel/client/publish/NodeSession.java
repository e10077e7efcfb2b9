package io.kestrel.client.publish;

import io.kestrel.client.Cluster;
import io.kestrel.client.Via;
import io.kestrel.log.MemberList;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.PresencePace;
import io.kestrel.transport.Request;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Session;
import io.kestrel.transport.SessionKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.TextWords;
import io.kestrel.transport.UdpPipe;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.CarryingEncoder;
import io.kestrel.transport.wire.PieceDecoder;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A connection's session with one node, kept open whoever leads, so that a fail-over needs no handshake. Requests and
 * answers go through shared memory if both ends can map it; signs of life always go over UDP.
 */
public final class NodeSession {
    private static final long KEEP_ALIVE_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PROBE_GAP_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int PROBES_PER_SILENCE = 4;
    private static final long SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final int MIN_WINDOW_BYTES = 1 << 10;
    private static final int MAX_WINDOW_BYTES = 256 << 20;
    /** How long the Hello waits for its offer of shared memory to arrive, and how often it looks. */
    private static final long ARRIVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long ARRIVAL_LOOK_NS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long OFFER_GAP_NS = TimeUnit.SECONDS.toNanos(1);
    /** Nothing acknowledges a change of gateway, so it is told this many times. If all are lost, a successor only waits longer. */
    private static final int GATEWAY_NOTICES = 3;

    private static final long NOT_WAITING = Long.MAX_VALUE;

    /** The ID of the node. */
    public final int node;

    public final Handshake handshake;

    /** The ID of the history in which the node leads, if it has said so in this session. */
    public long history;
    /** The stream in which the node leads, if it has said so. */
    public long streamId;
    /** Null unless the node has sent, in this session, a mandatory answer that this client does not know. Then it says which. */
    public String refusedAnswer;

    /** Whether the node has been asked, in this session, to prove that it leads. */
    public boolean isAskedForProof;

    /** By the node's {@code gateway_timeout} if it has told that, and otherwise by this client's. */
    public long presenceGapNs;

    private final long presenceAddress;
    private final Host host;
    private final Memory memory;
    private final Wire wire;
    private final Socket socket;
    private final Via via;
    private final Secret proof;
    private final Ring out;
    private final Ring in;

    /** Null unless the cluster file names a relay to publish through. */
    private final RelayRoute route;

    private final LongArrayList memberWords = new LongArrayList();
    private final LongArrayList folderWords = new LongArrayList();

    /** The folder that the node has named, if this client insists on shared memory. Its own comes first, as a container may see the same files at another path. */
    private Memory nodesMemory;

    private Session session;
    /** Null until this session has reported to the presence port. */
    private SessionKey presenceKey;

    private UdpPipe udp;
    private Pipe pipe;
    private Memory.Region region;
    private Memory.Offer offered;
    private long offeredNs;
    /** Why the last offer could not be made, or null. */
    private String offerFailure;
    /** For {@link Via#SHM}, when to offer again after an offer has failed, or has not been taken up. */
    private long offerAgainNs = NOT_WAITING;
    /** For {@link Via#SHM}, when to look for an inbox again, after none was found. */
    private long lookAgainNs = NOT_WAITING;

    private int offeredAttempt;
    private int offeredWindowBytes;
    private long awayUntilNs = Long.MIN_VALUE;
    private int noticesOwed;
    private long noticeDueNs;
    private long probedNs;
    private long doubtedStreamId = StreamId.UNKNOWN;
    private long silentSinceNs = NOT_WAITING;
    /** Null until a session has needed a wide window. Later sessions use it again. */
    private Ring wideOut;

    public NodeSession(Host host, Cluster cluster, int node, Key key, Via via, Wire wire, Socket socket) {
        this(host, cluster, node, 0, key, via, wire, socket);
    }

    private NodeSession(Host host, Cluster cluster, int node, int lane, Key key, Via via, Wire wire, Socket socket) {
        this.node = node;
        this.presenceAddress = cluster.presenceAddress(node);
        this.host = host;
        this.memory = host.memory();
        this.nodesMemory = memory;
        this.wire = wire;
        this.socket = socket;
        this.via = via;
        this.proof = key.write();
        this.presenceGapNs = PresencePace.gapNs(cluster.settings().gatewayTimeoutNs());
        int windowBytes = cluster.settings().sessionWindowBytes();
        UnsafeBuffer rings = memory.allocateForSession(windowBytes + Answer.ringBytes(windowBytes));
        this.out = new Ring(new UnsafeBuffer(rings, 0, windowBytes));
        this.in = new Ring(new UnsafeBuffer(rings, windowBytes, Answer.ringBytes(windowBytes)));
        this.handshake = new Handshake(
                host.random().nextLong(), key, key.write(), cluster.laneAddress(node, lane), wire, socket);
        boolean mayUseRelay = via == Via.AUTO
                && key.grant().mayPublish()
                && !cluster.settings().publishRelay().isEmpty();
        this.route = mayUseRelay ? new RelayRoute(host, cluster, node, handshake) : null;
        handshake.start(host.clock().nanoTime());
    }

    /** A forwarding relay's session with one lane, always over UDP. */
    public static NodeSession ofRelay(
            Host host, Cluster cluster, int node, int lane, Key key, Wire wire, Socket socket) {
        return new NodeSession(host, cluster, node, lane, key, Via.UDP, wire, socket);
    }

    /** Null until there is a session that may carry requests. A new session has a new pipe. */
    public Pipe pipe() {
        return route != null && route.isRenouncedButInUse() ? null : pipe;
    }

    /** From now on, no request goes through this host's relay. */
    public void renounceRelay() {
        if (route != null) {
            route.renounce();
        }
    }

    /** Null until there is one. */
    public Session session() {
        return session;
    }

    /** Encrypts the datagram that has been begun, and sends it to the node's presence port. There must be a session. */
    public void sendToPresencePort() {
        presenceKey = presenceKey == null ? session.key().forPresence(wire, false) : presenceKey;
        wire.send(socket, presenceAddress, presenceKey);
    }

    /** Where the node's answers come. If that is not the {@link #pipe}, it only shows whether the node leads. */
    public Pipe answers() {
        return pipe != null || session == null ? pipe : udp;
    }

    /** Null unless the node is in touch, and only the want of shared memory keeps this client from it. */
    public String whyNoPipe(long nowNs) {
        if (session == null
                || pipe != null
                || (silentSinceNs != NOT_WAITING && nowNs - silentSinceNs >= KEEP_ALIVE_NS)) {
            return null;
        }
        if (offerFailure != null) {
            return offerFailure;
        }
        return lookAgainNs == NOT_WAITING
                ? "it has not taken up this client's offer"
                : "it is on another host, or its shared_memory folder is out of this client's sight, is missing, or is not shared with this user's group";
    }

    /** Takes that answer if it only describes the node, and returns whether it did. */
    public boolean onNotice(Answer kind, int count, long value) {
        switch (kind) {
            case HISTORY -> history = value;
            case STREAM -> streamId = value;
            case GATEWAY_TIMEOUT -> presenceGapNs = PresencePace.gapNs(value);
            case SHARED_MEMORY -> onFolderWord(value, count);
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Takes an {@link Answer#MEMBERS}. Returns the list if that was its last word, and otherwise null. */
    public MemberList onMembersWord(long word, int wordsLeft) {
        memberWords.addLong(word);
        if (wordsLeft > 0) {
            return null;
        }
        MemberList list = MemberList.fromWords(memberWords.toLongArray());
        memberWords.clear();
        return list;
    }

    /** Whether the pipe is in memory that is shared with the node, or with this host's relay. */
    public boolean sharesMemory() {
        return region != null || isRelayed();
    }

    public boolean isRelayed() {
        return route != null && route.isInUse();
    }

    /** Tells the node a client ID of this connection, so that if it dies, that gateway's next connection can have its place. */
    public void carry(int gateway, long nowNs) {
        if (gateway != handshake.gateway()) {
            noticesOwed = session != null || handshake.isChallenged() ? GATEWAY_NOTICES : 0;
            noticeDueNs = Long.MIN_VALUE;
            handshake.nameGateway(gateway, nowNs);
        }
    }

    /**
     * Whether the node has named its {@link #streamId} in a session that began after that was first doubted. If not, its word may have
     * waited for long in a buffer, so this session is closed, and the next one asks anew.
     */
    public boolean confirmStream() {
        if (doubtedStreamId == streamId) {
            return true;
        }
        doubtedStreamId = streamId;
        close();
        return false;
    }

    /** Asks a question that the node answers only once a majority has confirmed that it leads that epoch. */
    public void askForProof(int epoch, Grant grant) {
        if (grant.mayPublishAs(grant.firstClient()) && pipe.writable() >= 2 * Request.HEADER_BYTES) {
            Request.putHeader(pipe.out(), pipe.written(), Request.BEGIN, epoch, 0, 0, 0);
            pipe.write(Request.HEADER_BYTES);
            Request.putHeader(pipe.out(), pipe.written(), Request.ASK_HOLDER, grant.firstClient(), 0, 0, 0);
            pipe.write(Request.HEADER_BYTES);
            isAskedForProof = true;
        }
    }

    /** Until then it neither holds a place at the node nor asks for one. */
    void stayAwayUntil(long untilNs) {
        awayUntilNs = untilNs;
    }

    /** Takes the open datagram, which names this session. */
    public void onDatagram(int type, long nowNs) {
        if (Handshake.handles(type)) {
            Session opened = handshake.onDatagram(type, nowNs);
            if (opened != null) {
                adopt(opened, nowNs);
            }
        } else if (type == PieceDecoder.TEMPLATE_ID && session != null && wire.authenticate(session.key())) {
            if (udp.onPiece(nowNs)) {
                if (udp.isOutTooNarrow()) {
                    wideOut = wideOut == null ? new Ring(memory.allocate(UdpPipe.WIDE_WINDOW_BYTES)) : wideOut;
                    udp.widenOut(wideOut);
                }
                if (udp.wasAnswerToProbe()) {
                    handshake.answerTime.onAnswered(nowNs);
                }
                onHeard(nowNs);
            }
        }
    }

    /** Any answer shows that the node has this session, whichever way it has come. */
    public void onHeard(long nowNs) {
        silentSinceNs = NOT_WAITING;
        if (nowNs < offerAgainNs && (route == null || !route.isSwitching())) {
            handshake.abandon();
        }
    }

    /** Probes unless it has just done so. The longer the node has been silent, or takes to answer, the more rarely. */
    public void probe(long gapNs, long nowNs) {
        // The relay repairs a tunnel's losses. Were its gateways to probe too, thousands would do so at each stall of
        // the leader.
        if (isRelayed() && silentSinceNs == NOT_WAITING && nowNs - probedNs < KEEP_ALIVE_NS) {
            return;
        }
        if (session != null && nowNs - probedNs >= probeGapNs(gapNs, nowNs)) {
            handshake.answerTime.onAsked(nowNs);
            udp.probe();
            probedNs = nowNs;
            silentSinceNs = Math.min(silentSinceNs, nowNs);
        }
    }

    /** Sends what is due, and returns when to call again at the latest. */
    public long poll(long nowNs) {
        if (nowNs < awayUntilNs) {
            // An offer of shared memory stands, as the node may be taking it up at this moment.
            if (session != null) {
                close();
            }
            return awayUntilNs;
        }
        if (nowNs >= lookAgainNs) {
            lookAgainNs = nowNs + OFFER_GAP_NS;
            String inbox = Cluster.inboxName(host.current(session.address()));
            offerAgainNs = memory.hasInbox(inbox) || (nodesMemory != memory && nodesMemory.hasInbox(inbox))
                    ? nowNs
                    : offerAgainNs;
        }
        boolean isSilent = silentSinceNs != NOT_WAITING;
        boolean seemsLost = isSilent && nowNs - silentSinceNs >= handshake.answerTime.patienceNs(SILENCE_NS);
        if (session == null || seemsLost || nowNs >= offerAgainNs) {
            handshake.start(nowNs);
        }
        long routeDueNs = route == null || session == null ? Long.MAX_VALUE : route.poll(session, nowNs);
        long handshakeDueNs = Math.min(routeDueNs, shakeHands(nowNs));
        if (session == null) {
            return handshakeDueNs;
        }
        if (noticesOwed > 0 && nowNs >= noticeDueNs) {
            noticesOwed--;
            noticeDueNs = nowNs + KEEP_ALIVE_NS;
            wire.begin(new CarryingEncoder()).session(session.id()).gateway(handshake.gateway());
            session.send(wire, socket);
        }
        // Only a probe reveals that a new leader's announcement was lost, so probes keep the pace of presence.
        long gapNs = isSilent && !seemsLost ? PROBE_GAP_NS : presenceGapNs;
        probe(gapNs, nowNs);
        if (pipe != null && pipe != udp) {
            pipe.flush(nowNs);
        }
        udp.flush(nowNs);
        long nextProbeNs = probedNs + probeGapNs(probedNs == nowNs ? PROBE_GAP_NS : gapNs, nowNs);
        return Math.min(Math.min(handshakeDueNs, udp.dueNs()), nextProbeNs);
    }

    public void close() {
        if (session != null) {
            session.sayBye(wire, socket);
        }
        withdrawOffer();
        dropRegion();
        if (route != null) {
            route.close();
        }
        lookAgainNs = NOT_WAITING;
        session = null;
        pipe = null;
    }

    /** The next look for the node's inbox goes there. */
    private void onFolderWord(long word, int wordsLeft) {
        folderWords.addLong(word);
        if (wordsLeft == 0) {
            nodesMemory = via == Via.SHM ? memory.under(TextWords.toText(folderWords.toLongArray())) : memory;
            folderWords.clear();
        }
    }

    /** Exponential backoff: the gap doubles at first, and then is a part of the silence. It never exceeds a keep-alive's. */
    private long probeGapNs(long wantedNs, long nowNs) {
        long silenceNs = silentSinceNs == NOT_WAITING ? 0 : nowNs - silentSinceNs;
        long backoffNs = Math.max(Math.min(PROBE_GAP_NS, silenceNs), silenceNs / PROBES_PER_SILENCE);
        return Math.max(wantedNs, Math.min(presenceGapNs, Math.max(backoffNs, handshake.answerTime.gapNs())));
    }

    /** Returns when to call again. */
    private long shakeHands(long nowNs) {
        if (nowNs >= handshake.dueNs()) {
            boolean offers = handshake.isChallenged() && !handshake.claimsTunnel() && offerRegion(nowNs);
            if (offers && nowNs - offeredNs < ARRIVAL_NS && !offered.hasArrived()) {
                return nowNs + ARRIVAL_LOOK_NS;
            }
            handshake.poll(offers, nowNs);
        }
        return handshake.dueNs();
    }

    private void adopt(Session opened, long nowNs) {
        dropRegion();
        session = opened;
        presenceKey = null;
        history = 0;
        refusedAnswer = null;
        isAskedForProof = false;
        memberWords.clear();
        folderWords.clear();
        udp = new UdpPipe(opened, wire, socket, out, in, true);
        pipe = via == Via.SHM ? null : udp;
        if (handshake.sharesMemory() && offered != null && offeredAttempt == opened.attempt()) {
            region = offered;
            offered = null;
            pipe = MemoryPipe.asking(region.buffer(), offeredWindowBytes);
        }
        Pipe relayed = route == null ? null : route.onSession(nowNs);
        pipe = relayed == null ? pipe : relayed;
        offerAgainNs = pipe == null && (offered != null || offerFailure != null) ? nowNs + OFFER_GAP_NS : NOT_WAITING;
        lookAgainNs = pipe == null && offerAgainNs == NOT_WAITING ? nowNs + OFFER_GAP_NS : NOT_WAITING;
        withdrawOffer();
        silentSinceNs = NOT_WAITING;
        probedNs = nowNs;
    }

    /** A node is on this host if its lane's inbox is. Whatever keeps memory from being shared leaves UDP. */
    private boolean offerRegion(long nowNs) {
        if (via != Via.UDP && offeredAttempt != handshake.attempt()) {
            withdrawOffer();
            offeredAttempt = handshake.attempt();
            offeredNs = nowNs;
            offerFailure = null;
            offeredWindowBytes = handshake.windowBytes();
            if (Integer.bitCount(offeredWindowBytes) != 1
                    || offeredWindowBytes < MIN_WINDOW_BYTES
                    || offeredWindowBytes > MAX_WINDOW_BYTES) {
                return false;
            }
            String inbox = Cluster.inboxName(host.current(handshake.target()));
            String name = Session.regionName(proof, handshake.id(), offeredAttempt);
            int bytes = MemoryPipe.regionBytes(offeredWindowBytes, Answer.ringBytes(offeredWindowBytes));
            try {
                offered = memory.offer(inbox, name, bytes);
                if (offered == null && nodesMemory != memory) {
                    offered = nodesMemory.offer(inbox, name, bytes);
                }
            } catch (UncheckedIOException e) {
                offerFailure = e.getMessage();
                return false;
            }
        }
        return offered != null;
    }

    private void withdrawOffer() {
        if (offered != null) {
            offered.close();
            offered = null;
        }
    }

    private void dropRegion() {
        if (region != null) {
            region.close();
            region = null;
        }
    }
}
