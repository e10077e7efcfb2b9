package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.log.Ring;
import io.kestrel.transport.wire.ByeEncoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.WelcomeEncoder;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A real gate and a real handshake, with every datagram passing through the test's hands. */
class AcceptorTest {
    private static final long ADDRESS = Address.of(1, 1000);
    private static final long SECOND_NS = 1_000_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Key nodeKey = Key.found(42, random);
    private final Key key = nodeKey.issue(new Grant(7, Grant.Role.PUBLISH, 10, 19));
    private final Wire wire = new Wire(1472);
    private final Link toServer = new Link(1);
    private final Link toClient = new Link(1);
    private final Table table = new Table();
    private final Acceptor acceptor = new Acceptor(
            42, grant -> Key.proof(nodeKey.root(), grant), Secret.random(random), random, wire, toClient, table);
    private Handshake handshake = start(key);

    @Test
    void keepsNothingUntilTheCookieComesBackAndThenBothEndsShareASeal() {
        byte[] second = helloWithCookie();
        assertThat(table.sessions).isEmpty();

        Session session = toClient(toGate(second, ADDRESS, 0));

        assertThat(table.find(5).grant()).isEqualTo(key.grant());
        assertThat(accepts(table.find(5), session)).isTrue();
    }

    @Test
    void cookieIsWorthlessFromAnotherAddressOrAfterItsTime() {
        byte[] second = helloWithCookie();

        toGate(second, ADDRESS + 1, 0);
        toGate(second, ADDRESS, 8 * SECOND_NS);

        assertThat(table.sessions).isEmpty();
    }

    /** As behind a NAT that gives each destination port its own source port. */
    @Test
    void farClientGetsInAtItsFirstAttemptThoughItIsChallengedAgainAtAnotherAddress() {
        for (int roundTripMs = 1; roundTripMs <= 1000; roundTripMs += 9) {
            table.sessions.clear();
            handshake = start(key);
            Map<Integer, byte[]> answersByMs = new HashMap<>();
            for (int ms = 0; ms < 10_000 && handshake.isRunning(); ms++) {
                long nowNs = ms * SECOND_NS / 1000;
                byte[] answer = answersByMs.remove(ms);
                if (answer != null) {
                    handshake.onDatagram(wire.open(new UnsafeBuffer(answer), 0, answer.length), nowNs);
                }
                if (nowNs >= handshake.dueNs()) {
                    handshake.poll(false, nowNs);
                    long from = handshake.isChallenged() ? ADDRESS + 1 : ADDRESS;
                    answersByMs.put(ms + roundTripMs, toGate(toServer.last, from, nowNs));
                }
            }

            assertThat(handshake.attempt()).as("attempts at %d ms", roundTripMs).isOne();
            assertThat(handshake.isRunning()).isFalse();
        }
    }

    @Test
    void helloWithAnyBitChangedOpensNothing() {
        byte[] second = helloWithCookie();
        for (int bit = 0; bit < second.length * Byte.SIZE; bit++) {
            byte[] forged = second.clone();
            forged[bit / 8] ^= (byte) (1 << bit % 8);
            toGate(forged, ADDRESS, 0);
        }

        assertThat(table.sessions).isEmpty();
    }

    @Test
    void keyCannotWidenItsOwnGrant() {
        handshake = start(new Key(42, new Grant(7, Grant.Role.PUBLISH, 0, 19), key.write(), null));

        toClient(toGate(hello(), ADDRESS, 0));

        assertThat(handshake.rejection()).isEqualTo(Rejection.BAD_KEY);
        assertThat(handshake.isChallenged()).isFalse();
    }

    @Test
    void ticketGivesARelayASecretThatIsWorthlessElsewhere() {
        Key relay = nodeKey.issue(new Grant(8, Grant.Role.RELAY, 0, 0));
        Key otherRelay = nodeKey.issue(new Grant(10, Grant.Role.RELAY, 0, 0));
        Key subscriber = nodeKey.issue(new Grant(9, Grant.Role.SUBSCRIBE, 0, 0));
        byte[] ticket = subscriber.ticketFor(relay);

        assertThat(relay.root()).isNull();
        assertThat(relay.openTicket(subscriber.grant(), ticket).toHex())
                .isEqualTo(subscriber.readAt(relay.grant()).toHex())
                .isNotIn(
                        subscriber.readAt(otherRelay.grant()).toHex(),
                        subscriber.read().toHex(),
                        nodeKey.read().toHex());
        assertThat(otherRelay.openTicket(subscriber.grant(), ticket)).isNull();
        assertThat(relay.openTicket(nodeKey.grant(), ticket)).isNull();
    }

    @Test
    void revokedKeyIsToldSoAndGetsNoCookie() {
        table.rejection = Rejection.REVOKED;

        toClient(toGate(hello(), ADDRESS, 0));

        assertThat(handshake.rejection()).isEqualTo(Rejection.REVOKED);
        assertThat(handshake.isChallenged()).isFalse();
    }

    @Test
    void replayedHelloDoesNotDisturbTheSessionOrItsSuccessor() {
        byte[] second = helloWithCookie();
        toClient(toGate(second, ADDRESS, 0));
        Session first = table.find(5);
        toGate(second, ADDRESS, 0);
        assertThat(table.find(5)).isSameAs(first);

        handshake.start(0);
        Session successor = toClient(toGate(helloWithCookie(), ADDRESS, 0));
        toGate(second, ADDRESS, 0);

        assertThat(accepts(table.find(5), successor)).isTrue();
        assertThat(accepts(table.find(5), first)).isFalse();
    }

    @Test
    void sessionReopenedByAReplayDoesNotAcceptTheOldDatagrams() {
        byte[] second = helloWithCookie();
        Session closed = toClient(toGate(second, ADDRESS, 0));
        table.sessions.clear();

        toGate(second, ADDRESS, 0);

        assertThat(accepts(table.find(5), closed)).isFalse();
    }

    /** A second key from the same secret would use the first one's nonces again. */
    @Test
    void repeatedWelcomeGivesTheClientNoSecondSession() {
        byte[] welcome = toGate(helloWithCookie(), ADDRESS, 0);
        assertThat(toClient(welcome)).isNotNull();

        assertThat(toClient(welcome)).isNull();
        handshake.start(0);
        assertThat(toClient(welcome)).isNull();
    }

    @Test
    void recordedWelcomeOfAnotherSessionOpensNothing() {
        byte[] welcome = toGate(helloWithCookie(), ADDRESS, 0);
        handshake = new Handshake(6, key, key.write(), Address.of(2, 7002), wire, toServer);
        handshake.start(0);

        assertThat(toClient(welcome)).isNull();
    }

    @Test
    void clientIgnoresAForgedWelcomeAndOneOfAnEarlierAttempt() {
        byte[] welcome = toGate(helloWithCookie(), ADDRESS, 0);
        byte[] forged = welcome.clone();
        forged[Wire.HEADER_BYTES + WelcomeEncoder.nonceEncodingOffset()] ^= 1;

        assertThat(toClient(forged)).isNull();
        assertThat(toClient(welcome)).isNotNull();
        handshake.start(0);
        assertThat(toClient(welcome)).isNull();
    }

    @Test
    void helloThatOpensNoSessionLeavesLittleGarbage() {
        byte[] first = hello();

        assertThat(bytesAllocatedBy(() -> deliver(first, ADDRESS, 0))).isLessThan(3000);
    }

    @Test
    void refusalForLackOfRoomBuildsNoSession() {
        byte[] second = helloWithCookie();
        table.isFull = true;

        assertThat(bytesAllocatedBy(() -> deliver(second, ADDRESS, 0))).isLessThan(3000);
        assertThat(toClient(toClient.last)).isNull();
        assertThat(handshake.rejection()).isEqualTo(Rejection.FULL);
    }

    @Test
    void onlyASealedRefusalOfThePresentAttemptIsBelieved() {
        table.isFull = true;
        byte[] refusal = toGate(helloWithCookie(), ADDRESS, 0);
        byte[] forged = refusal.clone();
        forged[forged.length - 1] ^= 1;

        toClient(forged);
        assertThat(handshake.fullEpoch()).isZero();
        toClient(refusal);
        assertThat(handshake.fullEpoch()).isEqualTo(Table.EPOCH);
        toClient(refusal);
        assertThat(handshake.attempt()).isEqualTo(2);
    }

    @Test
    void pipeOfANewSessionIsSmall() {
        Session session = toClient(toGate(helloWithCookie(), ADDRESS, 0));
        Ring ring = new Ring(new UnsafeBuffer(new byte[1024]));
        UdpPipe[] kept = new UdpPipe[1];

        assertThat(bytesAllocatedBy(() -> kept[0] = new UdpPipe(session, wire, toClient, ring, ring, false)))
                .isLessThan(1800);
    }

    /** The mean of many runs, after as many that load and link the classes. */
    private static long bytesAllocatedBy(Runnable action) {
        int runs = 200;
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        for (int i = 0; i < runs; i++) {
            action.run();
        }
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < runs; i++) {
            action.run();
        }
        return (threads.getCurrentThreadAllocatedBytes() - before) / runs;
    }

    private Handshake start(Key used) {
        Handshake started = new Handshake(5, used, used.write(), Address.of(2, 7002), wire, toServer);
        started.start(0);
        return started;
    }

    private byte[] hello() {
        handshake.poll(false, 0);
        return toServer.last;
    }

    private byte[] helloWithCookie() {
        toClient(toGate(hello(), ADDRESS, 0));
        return hello();
    }

    /** Returns the answer. Every test thereby checks that the gate sends no more than it was sent. */
    private byte[] toGate(byte[] datagram, long from, long nowNs) {
        long before = toClient.sentBytes;
        deliver(datagram, from, nowNs);
        assertThat(toClient.sentBytes - before).isLessThanOrEqualTo(datagram.length);
        return toClient.last;
    }

    private void deliver(byte[] datagram, long from, long nowNs) {
        if (wire.open(new UnsafeBuffer(datagram), 0, datagram.length) == HelloDecoder.TEMPLATE_ID) {
            acceptor.onHello(from, nowNs);
        }
    }

    private Session toClient(byte[] datagram) {
        return handshake.onDatagram(wire.open(new UnsafeBuffer(datagram), 0, datagram.length), 0);
    }

    private boolean accepts(Session receiver, Session sender) {
        wire.begin(new ByeEncoder()).session(sender.id());
        sender.send(wire, toServer);
        wire.open(new UnsafeBuffer(toServer.last), 0, toServer.last.length);
        return wire.authenticate(receiver.key());
    }

    private static final class Table implements Acceptor.Sessions {
        static final int EPOCH = 3;

        final Map<Long, Session> sessions = new HashMap<>();
        Rejection rejection;
        boolean isFull;

        @Override
        public Acceptor.Vacancy makeRoom(Grant grant, int gateway, long nowNs) {
            return isFull ? Acceptor.Vacancy.NONE : Acceptor.Vacancy.FREE;
        }

        @Override
        public int fullEpoch() {
            return EPOCH;
        }

        @Override
        public Rejection screen(Grant grant) {
            return rejection;
        }

        @Override
        public int assignPort(Grant grant, int gateway) {
            return 7002;
        }

        @Override
        public Session find(long id) {
            return sessions.get(id);
        }

        @Override
        public boolean admit(Session session, boolean offersSharedMemory, long nowNs) {
            sessions.put(session.id(), session);
            return true;
        }

        @Override
        public boolean sharesMemory(long id) {
            return false;
        }
    }
}
