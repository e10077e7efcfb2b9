package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Wiretap.Datagram;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.From;
import io.kestrel.sim.Counterfeit;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Request;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Session;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ByeDecoder;
import io.kestrel.transport.wire.ByeEncoder;
import io.kestrel.transport.wire.CanvassEncoder;
import io.kestrel.transport.wire.GreetingDecoder;
import io.kestrel.transport.wire.GreetingEncoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.InquiryDecoder;
import io.kestrel.transport.wire.PieceDecoder;
import io.kestrel.transport.wire.RejectEncoder;
import io.kestrel.transport.wire.ReportEncoder;
import io.kestrel.transport.wire.VoteEncoder;
import io.kestrel.transport.wire.WelcomeDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * What an attacker on the path cannot do to real nodes. Where it can, a test ends by sending the genuine datagram the
 * same way, to show that only the forgery was in the way.
 */
@OneAtATime
class ForgeryIT implements Publisher.Listener {
    private static final String DROPPED = "kestrel_malformed_datagrams_total";

    private static ProcessCluster cluster;

    private final Wiretap tap = new Wiretap(cluster.cluster);
    private final Wire wire = new Wire(cluster.cluster.settings().datagramBytes());
    private final List<Long> acknowledged = new ArrayList<>();
    private Connection connection;

    /** Patient, so that a busy machine causes no election that a test would blame on its forgery. */
    @BeforeAll
    static void start() {
        cluster = ProcessCluster.started(3, "election_timeout=2s");
    }

    @AfterEach
    void hangUp() {
        tap.close();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aDatagramWithAnyByteChangedPublishesNothing() {
        Datagram order = intercept(open(1), "an order");

        sendAndSeeDropped(order.alterations());
        assertThat(cluster.replay("--client=1")).isEmpty();

        tap.send(order);
        tap.send(order);
        pollUntil("the acknowledgment", () -> !acknowledged.isEmpty());
        assertThat(cluster.replay("--client=1")).map(Entry::payload).containsExactly("an order");
    }

    @Test
    void replayingAWholeSessionWithItsHandshakePublishesNothing() {
        Datagram order = intercept(open(2), "never sent");
        List<Datagram> recording =
                tap.sent.stream().filter(it -> it.peer() == order.peer()).toList();
        connection.close();
        List<Datagram> byes = ofType(tap.sent, ByeDecoder.TEMPLATE_ID);

        // The cookie is bound to the client's address, so the attacker takes that over.
        try (Socket _ = tap.network.open(tap.address())) {
            ofType(recording, HelloDecoder.TEMPLATE_ID).forEach(tap::send);
            sendAndSeeDropped(ofType(recording, PieceDecoder.TEMPLATE_ID));
            sendAndSeeDropped(
                    byes.stream().filter(it -> it.peer() == order.peer()).toList());
        }

        assertThat(cluster.replay("--client=2")).isEmpty();
    }

    @Test
    void aForgedAnswerAcknowledgesNothing() {
        Publisher publisher = open(3);
        tap.received.clear();
        tap.letsIn = _ -> false;
        offer(publisher, "an order");
        pollUntil(
                "the message is in the stream",
                () -> !cluster.replay("--client=3").isEmpty());
        connection.poll();
        List<Datagram> genuine = List.copyOf(tap.received);

        genuine.forEach(answer -> tap.injected.addAll(answer.alterations()));
        connection.poll();
        assertThat(acknowledged).isEmpty();

        tap.injected.addAll(genuine);
        pollUntil("the acknowledgment", () -> !acknowledged.isEmpty());
    }

    @Test
    void aForgedGoodbyeClosesNoSession() {
        Publisher publisher = open(4);
        Datagram order = intercept(publisher, "still open");
        wire.begin(new ByeEncoder()).session(order.session());

        sendAndSeeDropped(List.of(new Datagram(
                order.peer(),
                Counterfeit.inSession(Counterfeit.draftIn(wire), cluster.key().write(), false, 1000))));

        tap.letsOut = _ -> false;
        tap.send(order);
        pollUntil("the acknowledgment", () -> !acknowledged.isEmpty());
    }

    @Test
    void aForgedRejectionEndsNoSubscription() {
        long silent = Address.withPort(cluster.cluster.feedAddress(0), ProcessCluster.freePorts(1));
        Subscriber.Options options =
                new Subscriber.Options(Via.UDP, List.of(silent, cluster.cluster.feedAddress(cluster.leader())));
        try (Subscriber subscriber =
                new Subscriber(tap.host, tap.network, cluster.cluster, cluster.key(), From.LIVE, options)) {
            Run.until("a subscription", () -> subscriber.poll(_ -> {}) >= 0 && subscriber.isLocated());
            HelloDecoder hello = new HelloDecoder();
            tap.sent.stream()
                    .filter(it -> it.peer() == silent)
                    .findFirst()
                    .orElseThrow()
                    .readWith(hello);
            long session = hello.session();

            for (Rejection fatal : List.of(Rejection.REVOKED, Rejection.BAD_KEY)) {
                wire.begin(new RejectEncoder()).session(session).reason(fatal.ordinal());
                tap.injected.add(seal(silent, Secret.random(tap.host.random())));
                subscriber.poll(_ -> {});

                assertThat(subscriber.rejection()).isEmpty();
            }
        }
    }

    @Test
    void noKeyButTheNodesCanCanvassVoteOrReport() {
        NodeState leader = cluster.leaderState();
        int epoch = leader.epoch() + 100;
        int sender = (leader.node() + 1) % 3;
        long to = cluster.cluster.peerAddress(leader.node());
        long members = cluster.cluster.membersChecksum();
        int segmentBytes = cluster.cluster.settings().segmentBytes();
        Secret root = KeyFile.read(cluster.folder.resolve(KeyFile.NODE)).root();
        Secret outsider = cluster.key().write().derive("peers", cluster.cluster.id(), members, segmentBytes, 0);
        Secret genuine = root.derive("peers", cluster.cluster.id(), members, segmentBytes, 0);
        List<Runnable> drafts = List.of(
                () -> wire.begin(new CanvassEncoder()).sender(sender).epoch(epoch),
                () -> wire.begin(new VoteEncoder()).sender(sender).epoch(epoch),
                () -> wire.begin(new ReportEncoder()).sender(sender).epoch(epoch));
        try (Socket socket = tap.network.open(0)) {
            for (Runnable draft : drafts) {
                long challenge = challengeOf(to, root, socket);
                draft.run();
                sendAndSeeDropped(List.of(sealAsPeer(to, outsider, challenge)));
            }
            assertThat(cluster.leaderState().epoch()).isEqualTo(leader.epoch());

            // The real sender may have echoed the same challenge first.
            cluster.await("a later epoch", answers -> {
                if (answers.nodes()
                        .get(leader.node())
                        .filter(it -> it.epoch() < epoch)
                        .isPresent()) {
                    long challenge = challengeOf(to, root, socket);
                    drafts.getLast().run();
                    tap.send(sealAsPeer(to, genuine, challenge));
                }
                return answers.leader().filter(it -> it.epoch() >= epoch).isPresent();
            });
            cluster.awaitHealthy();
        }
    }

    @Test
    void aStrangerWhoReplaysHandshakesGetsFewerBytesThanItSentAndNoSession() {
        open(5);
        try (StatusClient statusClient = new StatusClient(tap.host, tap.network, cluster.cluster, cluster.key())) {
            statusClient.poll();
        }
        List<Datagram> overheard = new ArrayList<>(ofType(tap.sent, HelloDecoder.TEMPLATE_ID));
        overheard.addAll(ofType(tap.sent, InquiryDecoder.TEMPLATE_ID));
        overheard.add(overheard.getFirst().alterations().getLast());
        overheard.add(new Datagram(
                cluster.cluster.feedAddress(0), overheard.getFirst().bytes()));

        try (Wiretap stranger = new Wiretap(cluster.cluster);
                Socket socket = stranger.network.open(0)) {
            for (Datagram datagram : overheard) {
                stranger.received.clear();
                stranger.send(datagram);
                Run.until("an answer", () -> socket.receive((_, _, _, _) -> {}) > 0);

                assertThat(stranger.received).singleElement().satisfies(answer -> {
                    assertThat(answer.bytes().length).isLessThanOrEqualTo(datagram.bytes().length);
                    assertThat(answer.type()).isNotEqualTo(WelcomeDecoder.TEMPLATE_ID);
                });
            }
        }
    }

    /** The library refuses such requests itself, so this seals a genuine session's datagram again with other contents. */
    @Test
    void theLeaderItselfExpelsAKeyThatPublishesAsAnotherClient() {
        Key key = KeyFile.read(cluster.folder.resolve(KeyFile.NODE)).issue(new Grant(66, Grant.Role.PUBLISH, 6, 6));
        Datagram order = intercept(open(key, 6), "not mine");
        WelcomeDecoder welcome = new WelcomeDecoder();
        ofType(tap.received, WelcomeDecoder.TEMPLATE_ID).stream()
                .filter(it -> it.peer() == order.peer())
                .toList()
                .getLast()
                .readWith(welcome);
        Secret session = Session.secretOf(key.write(), welcome.session(), welcome.attempt(), welcome.nonce());
        byte[] draft = Arrays.copyOf(order.plain(), order.plain().length - Wire.TAG_BYTES);
        int request = Entry.text(draft).indexOf("not mine") - Request.HEADER_BYTES;
        new UnsafeBuffer(draft).putInt(request + Integer.BYTES, 7);

        tap.send(new Datagram(
                order.peer(), Counterfeit.inSession(draft, session, false, Counterfeit.numberOf(order.bytes()))));

        Run.until("the expulsion", () -> cluster.metric("kestrel_sessions_expelled_total") == 1);
        assertThat(cluster.replay("--client=6", "--client=7")).isEmpty();
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        acknowledged.add(seq);
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        assertThat(failure).isEqualTo(Failure.CLOSED);
    }

    private Publisher open(int client) {
        return open(cluster.key(), client);
    }

    private Publisher open(Key key, int client) {
        Connection.Options options = new Connection.Options(Via.UDP, Run.PATIENCE.toNanos(), 1 << 20);
        connection = new Connection(tap.host, tap.network, cluster.cluster, key, options);
        Publisher publisher = connection.publisher(client, this);
        pollUntil("the client ID", () -> publisher.state() == Publisher.State.OPEN);
        return publisher;
    }

    /** Returns the datagram with that message, which never reaches the node. */
    private Datagram intercept(Publisher publisher, String text) {
        tap.letsOut = datagram -> !datagram.carries(text);
        offer(publisher, text);
        pollUntil("the message", () -> tap.sent.stream().anyMatch(it -> it.carries(text)));
        return tap.sent.stream().filter(it -> it.carries(text)).findFirst().orElseThrow();
    }

    private void sendAndSeeDropped(List<Datagram> datagrams) {
        assertThat(datagrams).isNotEmpty();
        double before = cluster.metric(DROPPED);
        datagrams.forEach(tap::send);
        Run.until("the node has dropped them all", () -> cluster.metric(DROPPED) >= before + datagrams.size());
    }

    private void pollUntil(String what, BooleanSupplier condition) {
        Run.until(what, () -> connection.poll() >= 0 && condition.getAsBoolean());
    }

    /** A node answers a greeting from one that is on no list of its own. */
    private long challengeOf(long node, Secret root, Socket socket) {
        tap.received.clear();
        wire.begin(new GreetingEncoder()).members(0).step((byte) 0);
        tap.send(sealAsPeer(node, root.derive("greetings", cluster.cluster.id()), 0));
        Run.until("an answer", () -> socket.receive((_, _, _, _) -> {}) > 0);
        GreetingDecoder answer = new GreetingDecoder();
        byte[] bytes = tap.received.getLast().bytes();
        wire.open(new UnsafeBuffer(bytes), 0, bytes.length);
        assertThat(wire.authenticate(new SharedKey(root.derive("greetings", cluster.cluster.id())))
                        && wire.read(answer))
                .isTrue();
        return answer.challenge();
    }

    private Datagram sealAsPeer(long peer, Secret secret, long challenge) {

        wire.out().putLong(wire.extend(Long.BYTES), challenge);
        return seal(peer, secret);
    }

    private Datagram seal(long peer, Secret secret) {
        return new Datagram(
                peer,
                Counterfeit.underSharedKey(
                        Counterfeit.draftIn(wire), secret, tap.host.random().nextLong(), 0));
    }

    private static void offer(Publisher publisher, String text) {
        UnsafeBuffer bytes = new UnsafeBuffer(text.getBytes(StandardCharsets.US_ASCII));
        assertThat(publisher.offer(bytes, 0, bytes.capacity())).isEqualTo(Publisher.Offer.ACCEPTED);
    }

    private static List<Datagram> ofType(List<Datagram> datagrams, int type) {
        return datagrams.stream().filter(datagram -> datagram.type() == type).toList();
    }
}
