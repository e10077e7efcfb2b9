package io.kestrel.transport;

import io.kestrel.transport.wire.ChallengeEncoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.RejectEncoder;
import io.kestrel.transport.wire.VersionsEncoder;
import io.kestrel.transport.wire.WelcomeEncoder;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/**
 * The server's half of the handshake. It keeps nothing until a client has shown both its key and, by returning a
 * cookie, that it receives at its address; and it never sends more than it was sent.
 */
public final class Acceptor {
    private static final long COOKIE_PERIOD_NS = TimeUnit.SECONDS.toNanos(4);

    /** Whether a server has a place for a new session. */
    public enum Vacancy {
        FREE,
        /** A place may be about to come free. The client gets no answer, and so asks again soon. */
        PENDING,
        NONE
    }

    /** The server behind the gate. */
    public interface Sessions {
        /** Null if the grant is welcome here. */
        Rejection screen(Grant grant);

        /** The port on which a new client should go on. */
        int assignPort(Grant grant, int gateway);

        Session find(long id);

        /** Asked before a session with a new ID is built, so that a refusal costs little. It may close another session. */
        default Vacancy makeRoom(Grant grant, int gateway, long nowNs) {
            return Vacancy.FREE;
        }

        /** That session, which has been admitted, now carries that client ID, or {@link Handshake#NO_GATEWAY}. */
        default void onCarrying(long id, int gateway) {}

        /** The epoch that the server leads, if it has no place at any port; otherwise 0. */
        default int fullEpoch() {
            return 0;
        }

        /** Replaces any session with that ID. Returns false if there is no room. */
        boolean admit(Session session, boolean offersSharedMemory, long nowNs);

        /** As {@link #admit}, for a client that claims a relay's tunnel. Without such a tunnel, the session uses UDP. */
        default boolean admitThroughRelay(Session session, long tunnelName, long nowNs) {
            return admit(session, false, nowNs);
        }

        /** Whether the client's end of the pipe is in memory, which it shares with this server or with a relay. */
        boolean sharesMemory(long id);

        /** The size of window with which it shares memory; 0 if it never does. */
        default int windowBytes() {
            return 0;
        }

        /** The size of the segments of the stream that it serves; 0 if it serves none. */
        default int segmentBytes() {
            return 0;
        }

        /** Whether it knows enough of revocations to open a session that it does not have, for a client that shows that pass. */
        default boolean canVouchFor(Grant grant, long pass) {
            return true;
        }

        /** What a client that is let in may later show to another node; 0 if nothing. */
        default long passFor(Grant grant) {
            return 0;
        }

        /** The Hello of that session gave no means of checking its tag. The server may say what it needs. */
        default void refer(long id, long from) {}
    }

    private final long clusterId;
    private final Function<Grant, Secret> proofs;
    private final Secret cookies;
    private final RandomGenerator random;
    private final Wire wire;
    private final Socket socket;
    private final Sessions sessions;
    private final HelloDecoder hello = new HelloDecoder();
    private final VersionsEncoder versions = new VersionsEncoder();
    /** Its tags mean nothing: one made with a claimed grant's secret would hand a stranger a sample. */
    private final SharedKey hintKey;

    /** That of the open Hello. */
    private SharedKey helloKey;

    /** {@code proofs} is asked while the Hello's trailing bytes are next in the wire, and may return null. {@code cookies} is a secret of this process, shared by the gates that hand clients to each other. */
    public Acceptor(
            long clusterId,
            Function<Grant, Secret> proofs,
            Secret cookies,
            RandomGenerator random,
            Wire wire,
            Socket socket,
            Sessions sessions) {
        this.clusterId = clusterId;
        this.proofs = proofs;
        this.cookies = cookies;
        this.random = random;
        this.wire = wire;
        this.socket = socket;
        this.sessions = sessions;
        this.hintKey = new SharedKey(cookies.derive("reject"));
    }

    /** Takes the open datagram. Returns false if it is malformed or forged. */
    public boolean onHello(long from, long nowNs) {
        Grant grant = wire.read(hello)
                ? Grant.decode(
                        hello.keyId(),
                        hello.role(),
                        hello.firstClient(),
                        hello.lastClient(),
                        ReadLimit.decode(hello.firstTopic(), hello.endTopic(), hello.readFlags()),
                        WriteLimit.decode(hello.isWriteLimited(), hello.firstWriteTopic(), hello.lastWriteTopic()))
                : null;
        if (grant == null) {
            return false;
        }
        Secret proof = proofs.apply(grant);
        if (proof == null) {
            sessions.refer(hello.session(), from);
            return true;
        }
        helloKey = new SharedKey(proof);
        if (hello.clusterId() != clusterId || !wire.authenticate(helloKey)) {
            reject(from, hello.clusterId() != clusterId ? Rejection.OTHER_CLUSTER : Rejection.BAD_KEY);
            return false;
        }
        Rejection rejection = sessions.screen(grant);
        long period = Math.floorDiv(nowNs, COOKIE_PERIOD_NS);
        if (rejection != null) {
            reject(from, rejection, helloKey);
        } else if (hello.cookie() == cookie(from, period) || hello.cookie() == cookie(from, period - 1)) {
            welcome(from, grant, proof, nowNs);
        } else {
            boolean claimsTunnelHere = hello.tunnel() != TunnelRegion.UNNAMED && sessions.find(hello.session()) != null;
            wire.begin(new ChallengeEncoder())
                    .session(hello.session())
                    .cookie(cookie(from, period))
                    .attempt(hello.attempt())
                    .port(
                            claimsTunnelHere
                                    ? Address.port(socket.address())
                                    : sessions.assignPort(grant, hello.gateway()))
                    .windowBytes(sessions.windowBytes());
            wire.send(socket, from, helloKey);
        }
        return true;
    }

    /** Takes a datagram that the wire has refused to open. If that is a {@link VersionProbe}, answers it and returns true. */
    public boolean answerProbe(long from, DirectBuffer datagram, int offset, int length) {
        boolean isProbe = VersionProbe.isProbe(datagram, offset, length);
        if (isProbe) {
            wire.begin(versions).nonce(VersionProbe.nonceOf(datagram, offset));
            wire.requireVersion(VersionRange.CURRENT.oldest());
            wire.send(socket, from, hintKey);
        }
        return isProbe;
    }

    private void welcome(long from, Grant grant, Secret proof, long nowNs) {
        Session session = sessions.find(hello.session());
        if (session != null && (!session.grant().equals(grant) || session.attempt() > hello.attempt())) {
            return;
        }
        if (session == null && !sessions.canVouchFor(grant, hello.pass())) {
            reject(from, Rejection.OUT_OF_TOUCH);
            return;
        }
        Vacancy vacancy = session == null ? sessions.makeRoom(grant, hello.gateway(), nowNs) : Vacancy.FREE;
        if (vacancy == Vacancy.NONE) {
            reject(from, Rejection.FULL, helloKey);
        }
        if (vacancy != Vacancy.FREE) {
            return;
        }
        if (session == null || session.attempt() < hello.attempt()) {
            long nonce = random.nextLong();
            Secret secret = Session.secretOf(proof, hello.session(), hello.attempt(), nonce);
            session = new Session(
                    hello.session(),
                    hello.attempt(),
                    nonce,
                    grant,
                    from,
                    wire.agreeOn(hello.datagramBytes()),
                    wire.commonVersion(),
                    SessionKey.ofSession(wire, secret, true));
            boolean isAdmitted = hello.tunnel() == TunnelRegion.UNNAMED
                    ? sessions.admit(session, hello.shared() != 0, nowNs)
                    : sessions.admitThroughRelay(session, hello.tunnel(), nowNs);
            if (!isAdmitted) {
                reject(from, Rejection.FULL, helloKey);
                return;
            }
            sessions.onCarrying(session.id(), hello.gateway());
        }
        wire.begin(new WelcomeEncoder())
                .session(session.id())
                .nonce(session.nonce())
                .attempt(session.attempt())
                .shared(Wire.flag(sessions.sharesMemory(session.id())))
                .datagramBytes(session.datagramBytes())
                .pass(sessions.passFor(grant))
                .segmentBytes(sessions.segmentBytes());
        wire.send(socket, from, helloKey);
    }

    private long cookie(long from, long period) {
        return cookies.derive("cookie", from, period, hello.session(), hello.attempt())
                .firstWord();
    }

    private void reject(long from, Rejection rejection) {
        reject(from, rejection, hintKey);
    }

    private void reject(long from, Rejection rejection, SharedKey key) {
        wire.begin(new RejectEncoder())
                .session(hello.session())
                .reason(rejection.ordinal())
                .attempt(hello.attempt())
                .fullEpoch(rejection == Rejection.FULL ? sessions.fullEpoch() : 0);
        wire.send(socket, from, key);
    }
}
