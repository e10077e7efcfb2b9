package io.kestrel.transport;

import io.kestrel.transport.wire.ChallengeDecoder;
import io.kestrel.transport.wire.HelloEncoder;
import io.kestrel.transport.wire.RejectDecoder;
import io.kestrel.transport.wire.WelcomeDecoder;
import java.util.concurrent.TimeUnit;

/** The client's half of the handshake with one server. It can be run again whenever a session falls silent. */
public final class Handshake {
    public static final int NO_GATEWAY = -1;

    /** In place of a gateway: the connection has none, and carries an operator's command. A full lane keeps places for those. */
    public static final int ONLY_COMMANDS = -2;
    /** How often a client asks a leader that has no room. */
    public static final long FULL_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long FIRST_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(160);
    /** A cookie is tried this often, and for twice as long as it took to get, which is at least two round trips. */
    private static final int TRIES_PER_COOKIE = 6;

    private static final long MAX_COOKIE_NS = TimeUnit.SECONDS.toNanos(8);

    public final AnswerTime answerTime = new AnswerTime();

    private final long id;
    private final Key key;
    private final long server;
    private final Wire wire;
    private final Socket socket;
    private final VersionProbe probe;
    private final HelloEncoder hello = new HelloEncoder();
    private final ChallengeDecoder challenge = new ChallengeDecoder();
    private final WelcomeDecoder welcome = new WelcomeDecoder();
    private final RejectDecoder reject = new RejectDecoder();

    private Secret proof;
    private SharedKey helloKey;
    private byte[] ticket = {};
    private long pass;
    private long tunnelName;
    private boolean keepsTarget;
    private boolean running;
    private int attempt;
    private long cookie;
    private long target;
    private int windowBytes;
    private int tries;
    private long startedNs;
    private long cookieEndsNs;
    private long dueNs;
    private Rejection rejection;
    private int gateway = NO_GATEWAY;
    /** The gateway was named after this attempt had begun, so its port was chosen without it. */
    private boolean isGatewayLate;

    private int fullEpoch;

    public Handshake(long id, Key key, Secret proof, long server, Wire wire, Socket socket) {
        this.id = id;
        this.key = key;
        this.proof = proof;
        this.helloKey = new SharedKey(proof);
        this.server = server;
        this.wire = wire;
        this.socket = socket;
        this.probe = new VersionProbe(server, id, socket);
    }

    public long id() {
        return id;
    }

    public int attempt() {
        return attempt;
    }

    /** The address to which the next Hello goes. */
    public long target() {
        return target;
    }

    /** Once challenged: the size of window with which the server would share memory. */
    public int windowBytes() {
        return windowBytes;
    }

    /** Does nothing if it is running already. */
    public void start(long nowNs) {
        if (!running) {
            running = true;
            isGatewayLate = false;
            attempt++;
            cookie = 0;
            target = server;
            keepsTarget = false;
            tries = 0;
            startedNs = nowNs;
            dueNs = nowNs;
        }
    }

    /** As {@link #start}, but it stays with that session's port, so that the new session takes the old one's place. */
    public void replace(Session old, long nowNs) {
        if (!running) {
            start(nowNs);
            target = old.address();
            keepsTarget = true;
        }
    }

    /** Gives the present attempt up, whatever the server has made of it. */
    public void stop() {
        running = false;
    }

    /** From now on each Hello asks for a pipe through that tunnel of a relay, or for none if it is {@link TunnelRegion#UNNAMED}. */
    public void claimTunnel(long name) {
        tunnelName = name;
    }

    public boolean claimsTunnel() {
        return tunnelName != TunnelRegion.UNNAMED;
    }

    /** From now on it proves its key with that secret, and shows that ticket, which may be empty. It must be started again. */
    public void use(Secret newProof, byte[] newTicket) {
        proof = newProof;
        helloKey = new SharedKey(newProof);
        ticket = newTicket;
        running = false;
    }

    /** For a reader: what a node has given it, to show to one that is out of touch. */
    public void showPass(long given) {
        pass = given;
    }

    /** The client ID that each Hello names, or {@link #NO_GATEWAY}. */
    public int gateway() {
        return gateway;
    }

    /** A node that had no room may have that gateway's dead session, so a refusal no longer stands. */
    public void nameGateway(int client, long nowNs) {
        gateway = client;
        if (client != NO_GATEWAY) {
            fullEpoch = 0;
            isGatewayLate = cookie != 0 || tries > 0;
            startedNs = Math.min(startedNs, nowNs);
            dueNs = isGatewayLate ? dueNs : nowNs;
        }
    }

    /** The epoch that the server leads, if its last answer was that it has no room; otherwise 0. */
    public int fullEpoch() {
        return fullEpoch;
    }

    /** The old session has spoken after all. Once a cookie has gone back it is too late: the server replaces it. */
    public void abandon() {
        running &= cookie != 0;
        probe.onUnderstood();
    }

    public boolean isRunning() {
        return running;
    }

    /** Whether the server has answered, and the next Hello will open the session. */
    public boolean isChallenged() {
        return running && cookie != 0;
    }

    public long dueNs() {
        return running ? dueNs : Long.MAX_VALUE;
    }

    /** What the server last claimed to be wrong, or null. Anyone could have sent it, unless it is REVOKED. */
    public Rejection rejection() {
        return rejection;
    }

    /** Tells whether the server is silent because it speaks another version. It must be given the datagrams that the wire refuses. */
    public VersionProbe versionProbe() {
        return probe;
    }

    public void poll(boolean offersSharedMemory, long nowNs) {
        if (nowNs < dueNs()) {
            return;
        }
        if ((cookie != 0 || keepsTarget) && tries >= TRIES_PER_COOKIE && nowNs >= cookieEndsNs) {
            restart(nowNs);
        }
        Grant grant = key.grant();
        wire.begin(hello)
                .clusterId(key.clusterId())
                .session(id)
                .cookie(cookie)
                .keyId(grant.keyId())
                .role(grant.role().ordinal())
                .firstTopic(grant.readLimit().firstTopic())
                .endTopic(grant.readLimit().endTopic())
                .readFlags(grant.readLimit().flags())
                .isWriteLimited(Wire.flag(grant.writeLimit().isLimited()))
                .firstWriteTopic(grant.writeLimit().firstTopic())
                .lastWriteTopic(grant.writeLimit().lastTopic())
                .firstClient(grant.firstClient())
                .lastClient(grant.lastClient())
                .attempt(attempt)
                .shared(Wire.flag(offersSharedMemory))
                .datagramBytes(wire.datagramBytes())
                .gateway(gateway)
                .tunnel(tunnelName)
                .pass(pass);
        wire.out().putBytes(wire.extend(ticket.length), ticket);
        wire.send(socket, target, helloKey);
        probe.onRequest(wire, nowNs);
        answerTime.onAsked(nowNs);
        long backoffNs = Math.min(MAX_RETRY_NS, FIRST_RETRY_NS << Math.min(tries++, TRIES_PER_COOKIE));
        dueNs = nowNs + Math.max(backoffNs, answerTime.gapNs());
    }

    /** Takes the open datagram, and returns the new session if it completes the handshake. */
    public Session onDatagram(int type, long nowNs) {
        if (!running) {
            return null;
        }
        probe.onUnderstood();
        if (type == RejectDecoder.TEMPLATE_ID && wire.read(reject)) {
            Rejection claimed = Rejection.of(reject.reason());
            boolean counts =
                    claimed == Rejection.REVOKED ? wire.authenticate(helloKey) : rejection != Rejection.REVOKED;
            rejection = counts && claimed != null ? claimed : rejection;
            if (claimed == Rejection.FULL && reject.attempt() == attempt && wire.authenticate(helloKey)) {
                onFull(nowNs);
            }
        } else if (type == ChallengeDecoder.TEMPLATE_ID && wire.read(challenge)) {
            if (challenge.attempt() == attempt && wire.authenticate(helloKey)) {
                onChallenge(nowNs);
            }
        } else if (type == WelcomeDecoder.TEMPLATE_ID && wire.read(welcome)) {
            if (welcome.session() == id && welcome.attempt() == attempt && wire.authenticate(helloKey)) {
                answerTime.onAnswered(nowNs);
                running = false;
                rejection = null;
                fullEpoch = 0;
                Secret secret = Session.secretOf(proof, id, attempt, welcome.nonce());
                return new Session(
                        id,
                        attempt,
                        welcome.nonce(),
                        key.grant(),
                        target,
                        wire.agreeOn(welcome.datagramBytes()),
                        wire.commonVersion(),
                        SessionKey.ofSession(wire, secret, false));
            }
        }
        return null;
    }

    /** Just after {@link #onDatagram} has returned a session: whether the server took up the shared memory. */
    public boolean sharesMemory() {
        return welcome.shared() != 0;
    }

    /** Just after {@link #onDatagram} has returned a session: the server's size of segment, or that one if it did not say. */
    public int segmentBytesOr(int own) {
        return welcome.segmentBytes() > 0 ? welcome.segmentBytes() : own;
    }

    /** Just after {@link #onDatagram} has returned a session: the pass that a node gave, or 0. */
    public long givenPass() {
        return ticket.length == 0 ? welcome.pass() : 0;
    }

    /** Only a new challenge can lead to another port, so the next try is a new attempt. */
    private void onFull(long nowNs) {
        fullEpoch = isGatewayLate ? 0 : reject.fullEpoch();
        long pauseNs = fullEpoch == 0 ? MAX_RETRY_NS : FULL_RETRY_NS;
        restart(isGatewayLate ? nowNs : nowNs + pauseNs);
    }

    private void restart(long atNs) {
        running = false;
        start(atNs);
    }

    /**
     * A later challenge only renews the cookie and its time, as after the server has restarted, or if a NAT shows the assigned port another
     * address. Another port could open a second session.
     */
    private void onChallenge(long nowNs) {
        if (cookie == 0) {
            answerTime.onAnswered(nowNs);
            windowBytes = challenge.windowBytes();
            target = keepsTarget ? target : Address.withPort(server, challenge.port() & 0xFFFF);
            tries = 0;
            dueNs = nowNs;
        }
        if (cookie != challenge.cookie()) {
            cookieEndsNs = nowNs + Math.min(MAX_COOKIE_NS, 2 * (nowNs - startedNs));
        }
        cookie = challenge.cookie();
    }

    public static boolean handles(int type) {
        return type == ChallengeDecoder.TEMPLATE_ID
                || type == WelcomeDecoder.TEMPLATE_ID
                || type == RejectDecoder.TEMPLATE_ID;
    }
}
