package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.client.Connection;
import io.kestrel.client.Delivery;
import io.kestrel.client.Failure;
import io.kestrel.client.Gateway;
import io.kestrel.client.Holder;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.From;
import io.kestrel.soupbintcp.Users;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A relay's SoupBinTCP, as outside clients see it. The tests share a cluster; each has client IDs of its own. */
@OneAtATime
@AsInProduction
class SoupBinTcpIT {
    private static final Map<String, String> PASSWORDS = new HashMap<>();

    private static ProcessCluster cluster;
    private static Path users;
    private static int port;
    private static Run relay;

    @BeforeAll
    static void start() throws IOException {
        cluster = ProcessCluster.started(3);
        users = Files.createDirectory(cluster.folder.resolve("users"));
        port = ProcessCluster.freePorts(2);
        startRelay();
        addUser("gw", "--role=publish", "--client=1-9");
        addUser("feed", "--role=subscribe");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void sessionsGoOnAcrossAFailOverAndResumeAfterTheRelayDies() throws IOException {
        List<String> read = new ArrayList<>();
        List<List<Long>> acknowledged = new ArrayList<>();
        int leader = cluster.leader();
        String session;
        long first;
        try (SoupClient reader = logInAtNext("feed");
                SoupClient writer = logIn("gw", "1", 0)) {
            session = reader.session;
            first = reader.first;
            publish(writer, 1, 500);
            cluster.kill(List.of(leader));
            publish(writer, 501, 1000);
            assertThat(writer.await(1000).received).hasSize(1000);
            assertThat(reader.await(1000).received).hasSize(1000);
            publish(writer, 1001, 1500);
            relay.close();
            acknowledged.addAll(writer.awaitEnd().acknowledgments().subList(0, 900));
            read.addAll(reader.awaitEnd().texts());
        } finally {
            cluster.start(leader);
        }

        startRelay();
        try (SoupClient reader = logIn("feed", session, first + read.size());
                SoupClient writer = logInTwice("gw", "1", 901)) {
            publish(writer, 901, 2000);
            writer.logOut();
            acknowledged.addAll(writer.awaitEnd().acknowledgments());
            read.addAll(reader.await(2000 - read.size()).texts());
        }

        List<Entry> stream = cluster.replay("--client=1");
        assertThat(read)
                .isEqualTo(LongStream.rangeClosed(1, 2000)
                        .mapToObj(seq -> "order " + seq)
                        .toList())
                .isEqualTo(stream.stream().map(Entry::payload).toList());
        assertThat(acknowledged)
                .isEqualTo(stream.stream()
                        .map(entry -> List.of(entry.seq(), entry.position()))
                        .toList());
        cluster.awaitHealthy();
    }

    @Test
    void aMessageThatIsTooLargeEndsTheSessionByNameAndTheReaderCanGoOnAfterIt() throws IOException {
        String largest = "x".repeat(65_534);
        try (SoupClient reader = logInAtNext("feed")) {
            cluster.pub(largest + "\n", "--client=20").failsWith(1, "at most 65526 bytes");
            publishAsOutputs(20, largest, largest + "x", "after");
            long oversize = reader.first + 1;

            assertThat(reader.awaitEnd().texts()).containsExactly(largest);
            try (Run python = python("subscribe.py", "feed", oversize);
                    SoupClient resumed = logIn("feed", reader.session, oversize + 1)) {
                assertThat(python.exitCode()).isOne();
                assertThat(python.stdout()).isEmpty();
                assertThat(python.stderr())
                        .startsWith("oversize " + oversize + ": this message has 65535 bytes")
                        .contains("log in again at number " + (oversize + 1));
                assertThat(resumed.await(1).texts()).containsExactly("after");
            }
        }
    }

    /** Only a service's outputs may still be too long for a packet. */
    private static void publishAsOutputs(int client, String... texts) {
        List<Long> sequenced = new ArrayList<>();
        Publisher.Listener listener = new Publisher.Listener() {
            @Override
            public void onSequenced(long seq, long position, boolean duplicate) {
                sequenced.add(seq);
            }

            @Override
            public void onFailed(long seq, Failure failure) {
                throw new AssertionError(failure.reason());
            }
        };
        Host host = Hosts.of(cluster.cluster);
        Connection.Options options = new Connection.Options(Via.UDP, Run.PATIENCE.toNanos(), 1 << 20);
        try (Network network = host.networks().get();
                Connection connection = new Connection(host, network, cluster.cluster, cluster.key(), options)) {
            Publisher twin = connection.twin(client, listener);
            twin.carryOutputs();
            for (String text : texts) {
                UnsafeBuffer bytes = new UnsafeBuffer(text.getBytes(StandardCharsets.US_ASCII));
                Run.until(
                        "it is accepted",
                        () -> connection.poll() >= 0
                                && twin.offer(bytes, 0, bytes.capacity()) == Publisher.Offer.ACCEPTED);
            }
            Run.until("all are sequenced", () -> connection.poll() >= 0 && sequenced.size() == texts.length);
        }
    }

    @Test
    void userWithALimitedKeyGetsAnEmptyPacketForEachMessageOfOthers() throws IOException {
        addUser("broker", "--role=subscribe", "--topic=7");
        List<String> expected = List.of("", "", "own", "", "");
        long first;
        try (SoupClient reader = logInAtNext("broker")) {
            first = reader.first;
            cluster.pub("a\nb\n", "--client=70", "--topic=8").succeeds();
            cluster.pub("own\n", "--client=70", "--topic=7").succeeds();
            cluster.pub("c\nd\n", "--client=70").succeeds();
            assertThat(reader.await(5).texts()).isEqualTo(expected);
        }
        try (SoupClient again = logIn("broker", "", first + 1);
                SoupClient all = logIn("feed", "", first)) {
            assertThat(again.await(4).texts()).isEqualTo(expected.subList(1, 5));
            assertThat(all.await(5).texts()).containsExactly("a", "b", "own", "c", "d");
        }
    }

    @Test
    void liveSessionsShareOneReaderAndEachKeepsItsOwnLimitAndRevocation() throws IOException {
        addUser("desk", "--role=subscribe", "--topic=72");
        addUser("fired", "--role=subscribe");
        try (SoupClient whole = logInAtNext("feed");
                SoupClient desk = logIn("desk", "", whole.first);
                SoupClient fired = logIn("fired", "", whole.first);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Gateway gateway = kestrel.gateway(72);
            List<String> sent = new ArrayList<>();
            Run.until("no session has a subscription of its own", () -> {
                sent.add("order " + sent.size());
                gateway.withTopic(72 + sent.size() % 2).publish(sent.getLast().getBytes(StandardCharsets.US_ASCII));
                List.of(whole, desk, fired).forEach(reader -> reader.await(sent.size()));
                return ProcessCluster.metricAt("127.0.0.1:" + port, "kestrel_subscribers") == 0 && sent.size() >= 10;
            });

            cluster.run("key", "revoke", users.resolve("fired.key")).succeeds();
            gateway.publish("later".getBytes(StandardCharsets.US_ASCII));

            assertThat(fired.awaitEnd().texts()).isEqualTo(sent);
            assertThat(whole.await(sent.size() + 1).texts())
                    .startsWith(sent.toArray(String[]::new))
                    .endsWith("later");
            assertThat(desk.await(sent.size() + 1).texts())
                    .isEqualTo(IntStream.rangeClosed(0, sent.size())
                            .mapToObj(i -> i < sent.size() && i % 2 == 1 ? sent.get(i) : "")
                            .toList());
        }
    }

    @Test
    void thePythonReaderSaysNothingOfMessagesThatItsKeyMayNotRead() throws IOException {
        addUser("copy", "--role=subscribe", "--topic=17");
        try (SoupClient next = logInAtNext("copy");
                Run python = python("subscribe.py", "copy", next.first)) {
            cluster.pub("other\n", "--client=171").succeeds();
            cluster.pub("own\n", "--client=171", "--topic=17").succeeds();
            Run.until("its own message", () -> python.stdout().contains("own"));

            assertThat(python.stderr()).doesNotContain("None");
        }
    }

    /** A login at number 0 counts them. */
    @Test
    void countingTheMessagesKeepsNone() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (Kestrel kestrel = cluster.connect(Via.UDP)) {
            Gateway gateway = kestrel.gateway(41);
            int strideBytes = cluster.cluster.settings().geometry().strideBytes();
            long[] allocatedBytes = new long[2];
            for (int round = 0; round < allocatedBytes.length; round++) {
                // First just past a stride's start, and then near its end.
                long from = round == 0 ? 0 : strideBytes * 7L / 8;
                long offset = -1;
                while (offset < from || offset >= from + strideBytes / 16) {
                    IntStream.range(0, 200).forEach(_ -> {
                        var _ = gateway.publishAsync(new byte[8]);
                    });
                    offset = ((Outcome.Sequenced) gateway.publish(new byte[8])).position() % strideBytes;
                }
                kestrel.messageCount();
                long before = threads.getCurrentThreadAllocatedBytes();
                kestrel.messageCount();
                allocatedBytes[round] = threads.getCurrentThreadAllocatedBytes() - before;
            }

            assertThat(allocatedBytes[1] - allocatedBytes[0]).isLessThan(strideBytes);
        }
    }

    @Test
    void aLoginDoesOnlyWhatItsKeyAllows() throws IOException {
        Files.copy(cluster.folder.resolve(KeyFile.NODE), users.resolve("node.key"));
        PASSWORDS.put("node", Users.password(KeyFile.read(users.resolve("node.key"))));

        assertThat(rejection("feed", PASSWORDS.get("gw"), "", 1)).isEqualTo('A');
        assertThat(rejection("nobody", "", "", 1)).isEqualTo('A');
        assertThat(rejection("node", PASSWORDS.get("node"), "", 1)).isEqualTo('A');
        assertThat(rejection("gw", PASSWORDS.get("gw"), "", 1)).isEqualTo('A');
        assertThat(rejection("gw", PASSWORDS.get("gw"), "10", 1)).isEqualTo('A');
        assertThat(rejection("feed", PASSWORDS.get("feed"), "10", 1)).isEqualTo('A');
        assertThat(rejection("feed", PASSWORDS.get("feed"), "KOTHER", 1)).isEqualTo('S');
        assertThat(rejection("feed", PASSWORDS.get("feed"), "", 1L << 40)).isEqualTo('S');
        assertThat(rejection("gw", PASSWORDS.get("gw"), "9", 2)).isEqualTo('S');
        try (SoupClient reader = logInAtNext("feed")) {
            reader.publish(1, "from a reader");
            assertThat(reader.awaitEnd().received).isEmpty();
        }
        assertThat(cluster.replay("--client=9", "--client=10")).isEmpty();
    }

    @Test
    void aPublisherMaySendALargeBatchBeforeItReadsAnyAnswer() throws IOException {
        addUser("batch", "--role=publish", "--client=50");
        int messages = 60_000;
        int packetBytes = 200;
        ByteBuffer batch = ByteBuffer.allocate(messages * (2 + packetBytes));
        for (long seq = 1; seq <= messages; seq++) {
            batch.putShort((short) packetBytes).put((byte) 'U').putLong(seq).put(new byte[packetBytes - 9]);
        }
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
            socket.setSoTimeout((int) Run.PATIENCE.toMillis());
            DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            socket.getOutputStream().write(loginRequest("batch", "50"));

            socket.getOutputStream().write(batch.array());

            for (long seq = 1; seq <= messages; ) {
                ByteBuffer packet = ByteBuffer.wrap(in.readNBytes(in.readUnsignedShort()));
                if (packet.get() == 'S') {
                    assertThat(packet.getLong()).isEqualTo(seq++);
                }
            }
        }
    }

    @Test
    void aReaderGetsWhatItsRelayHoldsLongAfterTheNodesHaveStopped() throws IOException, InterruptedException {
        int messages = 300;
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(16 << 10);
            socket.setSoTimeout((int) Run.PATIENCE.toMillis());
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port + 1));
            DataInputStream in = new DataInputStream(socket.getInputStream());
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            out.writeUTF("L" + String.format(Locale.ROOT, "%-6s%-10s%30s", "feed", PASSWORDS.get("feed"), ""));
            assertThat(nextPacket(in)).startsWith("A");
            long first = cluster.publish(42, ("x".repeat(5_000) + "\n").repeat(messages));
            out.writeUTF("R");
            cluster.replay("--via=udp", "--client=0", "--relay=127.0.0.1:" + port);
            signalNodes("STOP");
            try {
                // Longer than a ticket lasts.
                for (int second = 0; second < 18; second++) {
                    out.writeUTF("R");
                    Thread.sleep(1000);
                }

                for (int got = 0, heartbeats = 0; got < messages; ) {
                    String packet = nextPacket(in);
                    got += packet.startsWith("S") ? 1 : 0;
                    heartbeats += packet.startsWith("H") ? 1 : 0;
                    assertThat(heartbeats)
                            .as("heartbeats after %d messages from %d", got, first)
                            .isLessThan(60);
                    out.writeUTF("R");
                }
            } finally {
                signalNodes("CONT");
            }
        }
        cluster.awaitHealthy();
    }

    @Test
    void guessesAtAPasswordAreLimited() throws IOException {
        addUser("target", "--role=subscribe");
        StringBuilder codes = new StringBuilder();
        for (int guess = 0; guess < 1000 && codes.indexOf("S") < 0; guess++) {
            codes.append(rejection("target", "guess" + guess, "", 1));
        }

        assertThat(codes).startsWith("A".repeat(10)).endsWith("S");
        try (SoupClient other = logInAtNext("feed")) {
            assertThat(other.session).isNotNull();
        }
    }

    @Test
    void aPublisherWhoseMessagesGoUnansweredCostsTheRelayLittleHeap() throws IOException, InterruptedException {
        int messages = 400;
        int packetBytes = 50_000;
        try (Socket socket = new Socket()) {
            socket.setSendBufferSize(64 << 10);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port + 1));
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            DataInputStream in = new DataInputStream(socket.getInputStream());
            out.write(loginRequest("gw", "8"));
            assertThat(nextPacket(in)).startsWith("A");
            // Messages are kept in arrays of bytes.
            long idleBytes = relay.liveHeapBytes("[B");
            signalNodes("STOP");
            try {
                Thread.ofPlatform().daemon().start(() -> {
                    try {
                        for (long seq = 1; seq <= messages; seq++) {
                            out.write(ByteBuffer.allocate(2 + packetBytes)
                                    .putShort((short) packetBytes)
                                    .put((byte) 'U')
                                    .putLong(seq)
                                    .array());
                        }
                    } catch (IOException _) {
                        // The test is over.
                    }
                });
                // Nothing shows that the relay has taken all that it will.
                Thread.sleep(1000);

                assertThat(relay.liveHeapBytes("[B") - idleBytes).isLessThan(1200 << 10);
            } finally {
                signalNodes("CONT");
            }
        }
        cluster.awaitHealthy();
        // The unanswered messages may still get in. A new publisher fences them, so that none appears during the next
        // test.
        cluster.publish(8, "fence\n");
    }

    @Test
    void aPythonExampleWhoseOutputFailsStopsInsteadOfLoggingInAgain() throws IOException {
        File full = new File("/dev/full");
        try (Run writer = pythonInto(full, "publish.py", "gw", 7);
                Run reader = pythonInto(full, "subscribe.py", "feed", 1)) {
            writer.type("one\n").endInput();

            for (Run script : List.of(writer, reader)) {
                assertThat(script.exitCode()).isOne();
                assertThat(script.stderr()).contains("Cannot write the output").doesNotContain("Retrying", "resuming");
            }
        }
    }

    @Test
    void aNumberOutOfTurnOrReusedWithOtherBytesEndsTheSession() throws IOException {
        try (SoupClient writer = logIn("gw", "2", 0)) {
            writer.publish(1, "one");
            writer.publish(3, "three");
            assertThat(writer.awaitEnd().received).hasSize(1);
        }
        try (SoupClient writer = logInTwice("gw", "2", 1)) {
            writer.publish(1, "another");
            assertThat(writer.awaitEnd().received).isEmpty();
        }
        assertThat(cluster.replay("--client=2")).map(Entry::payload).containsExactly("one");
    }

    @Test
    void aLoginThatIsRejectedOrWasGivenUpFencesNobody() throws IOException, InterruptedException {
        relay.signal("STOP");
        try (Socket abandoned = new Socket(InetAddress.getLoopbackAddress(), port + 1);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            abandoned.getOutputStream().write(loginRequest("gw", "4"));
            abandoned.shutdownOutput();
            Gateway live = kestrel.gateway(4);
            assertThat(live.publish(new byte[1])).isInstanceOf(Outcome.Sequenced.class);
            relay.signal("CONT");
            abandoned.getInputStream().readAllBytes();
            assertThat(live.publish(new byte[1])).isInstanceOf(Outcome.Sequenced.class);

            assertThat(rejection("gw", PASSWORDS.get("gw"), "4", 100)).isEqualTo('S');

            assertThat(live.publish(new byte[1])).isInstanceOf(Outcome.Sequenced.class);
        } finally {
            relay.signal("CONT");
        }
    }

    @Test
    void aLoginThatWasHeldUpOnItsWayFencesNoLaterSession() throws IOException {
        addUser("held", "--role=publish", "--client=77");
        logIn("held", "77", 0).close();
        // The client ID, the offer that it draws, and then the name of each session.
        List<String> names = new ArrayList<>(List.of("77"));
        try (SoupClient offered = logIn("held", "77", 0)) {
            names.add(offered.session);
        }
        for (long seq = 1; seq <= 3; seq++) {
            try (Socket early = new Socket(InetAddress.getLoopbackAddress(), port + 1);
                    SoupClient live = logIn("held", names.getLast(), seq)) {
                assertThat(sendLateLogin(early, "held", names.getLast())).containsAnyOf("+again", "+fenced");
                for (String name : names) {
                    try (Socket late = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
                        assertThat(sendLateLogin(late, "held", name)).containsAnyOf("+again", "+fenced");
                    }
                }

                publish(live, seq, seq);
                assertThat(live.await(1).received).hasSize(1);
                names.add(live.session);
            }
        }
        assertThat(cluster.replay("--client=77")).map(Entry::payload).containsExactly("order 1", "order 2", "order 3");
    }

    @Test
    void aClientWhoseLoginAcceptedWasLostGoesOnWithItsEarlierName() throws IOException {
        addUser("deaf", "--role=publish", "--client=2000000000");
        String name;
        try (SoupClient first = logIn("deaf", "2000000000", 0)) {
            name = first.session;
        }
        // Unlike a client that has its Login Accepted, this one sends no heartbeat.
        try (Socket deaf = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
            deaf.getOutputStream().write(loginRequest("deaf", name));
            assertThat(nextPacket(new DataInputStream(deaf.getInputStream()))).startsWith("A");
        }
        try (Kestrel kestrel = cluster.connect(Via.UDP)) {
            Run.until(
                    "that session has ended",
                    () -> kestrel.tenure(2_000_000_000).hasDeparted());
        }

        try (SoupClient again = logInTwice("deaf", name, 1)) {
            publish(again, 1, 1);
            assertThat(again.await(1).received).hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"84, message", "85, heartbeat", "86, nothing"})
    void aClientThatWakesGetsNoNameOfASuccessorThatHasBeenHeardOrIsStillConnected(String client, String sent)
            throws IOException {
        String user = "hung" + client;
        addUser(user, "--role=publish", "--client=" + client);
        String name;
        try (SoupClient first = logIn(user, client, 0)) {
            name = first.session;
        }
        String newer;
        try (Socket successor = new Socket(InetAddress.getLoopbackAddress(), port + 1);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            successor.getOutputStream().write(loginRequest(user, name));
            newer = nextPacket(new DataInputStream(successor.getInputStream())).substring(1, 11);
            if (sent.equals("nothing")) {
                try (SoupClient stale = logIn(user, name, 1)) {
                    assertThat(stale.session).isEqualTo(name);
                }
            }
            successor
                    .getOutputStream()
                    .write(
                            sent.equals("message")
                                    ? new byte[] {0, 10, 'U', 0, 0, 0, 0, 0, 0, 0, 1, 'x'}
                                    : new byte[] {0, 1, 'R'});
            Run.until(
                    "it is confirmed",
                    () -> kestrel.holder(Integer.parseInt(client)).generation() == 3);
        }

        assertThat(rejection(user, PASSWORDS.get(user), name, 1)).isEqualTo('S');
        try (SoupClient back = logIn(user, newer, 0)) {
            publish(back, back.first, back.first);
            assertThat(back.await(1).received).hasSize(1);
        }
    }

    @Test
    void ofLoginsThatRaceWithOneNameExactlyOneOpens() throws IOException {
        addUser("racer", "--role=publish", "--client=80");
        try (Kestrel kestrel = cluster.connect(Via.UDP);
                SoupClient first = logIn("racer", "80", 0)) {
            List<Socket> racers = new ArrayList<>();
            for (int i = 0; i < 12; i++) {
                racers.add(new Socket(InetAddress.getLoopbackAddress(), port + 1));
            }
            for (Socket racer : racers) {
                racer.getOutputStream().write(loginRequest("racer", first.session));
            }
            List<String> answers = new ArrayList<>();
            for (Socket racer : racers) {
                try (racer) {
                    answers.add(nextPacket(new DataInputStream(racer.getInputStream())));
                }
            }

            assertThat(answers)
                    .filteredOn(answer -> !answer.startsWith("+again"))
                    .singleElement()
                    .asString()
                    .startsWith("A");
            assertThat(kestrel.holder(80).generation()).isEqualTo(2);
        }
    }

    @Test
    void aStandbyThatAsksForTheNextNumberGetsTheOneAtItsTakeOver() throws IOException {
        addUser("next", "--role=publish", "--client=81");
        try (SoupClient primary = logIn("next", "81", 0);
                SoupClient offered = logIn("next", "81", 0).awaitEnd()) {
            publish(primary, 1, 2);
            assertThat(primary.await(2).received).hasSize(2);

            try (SoupClient standby = logIn("next", offered.session, offered.first)) {
                assertThat(standby.first).isEqualTo(3);
                publish(primary, 3, 3);
                assertThat(primary.awaitEnd().received).hasSize(2);
            }
        }
    }

    @Test
    void aLateLoginByNameIsToldThatAStandbyHadTakenOverBeforeItsConnection() throws IOException {
        addUser("tardy", "--role=publish", "--client=183");
        String name;
        try (SoupClient first = logIn("tardy", "183", 0)) {
            name = first.session;
        }
        logInTwice("tardy", "183", 0).close();
        try (Socket late = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
            late.getOutputStream().write(loginRequest("tardy", name));

            assertThat(nextPacket(new DataInputStream(late.getInputStream()))).startsWith("+fenced");
        }
    }

    @Test
    void aLoginThatWaitedAtAPausedRelayFencesNoLaterPublisher() throws Exception {
        addUser("paused", "--role=publish", "--client=79");
        try (Socket held = new Socket();
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Gateway standby;
            relay.signal("STOP");
            try {
                held.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port + 1));
                held.getOutputStream().write(loginRequest("paused", "79"));
                standby = kestrel.gateway(79);
                assertThat(standby.lastSequenced()).isZero();
            } finally {
                relay.signal("CONT");
            }
            assertThat(nextPacket(new DataInputStream(held.getInputStream()))).startsWith("+again");
            assertThat(standby.publish(new byte[1])).isInstanceOf(Outcome.Sequenced.class);
        }
    }

    /** The gateway stands for a login at a relay that was cut off from the nodes. */
    @Test
    void aLoginOnASpareConnectionIsNotFencedByAnOpeningThatBeganBeforeIt() throws IOException {
        addUser("spare", "--role=publish", "--client=78");
        try (Socket spare = new Socket(InetAddress.getLoopbackAddress(), port + 1);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Holder before = kestrel.holder(78);
            spare.getOutputStream().write(loginRequest("spare", "78"));
            assertThat(nextPacket(new DataInputStream(spare.getInputStream()))).startsWith("A");

            assertThat(kestrel.takeOver(before, 0).publish(new byte[1])).isInstanceOf(Outcome.Refused.class);
            assertThat(kestrel.holder(78).generation()).isOne();
        }
    }

    @Test
    void aReaderStartsAtTheNewestMessageWithNumberZeroAndAfterItWithABlankNumber() throws IOException {
        cluster.pub("older\nnewest\n", "--client=21").succeeds();
        try (SoupClient zero = logIn("feed", "", 0);
                Socket blank = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
            new DataOutputStream(blank.getOutputStream())
                    .writeUTF("L%-6s%-10s%30s".formatted("feed", PASSWORDS.get("feed"), ""));

            assertThat(nextPacket(new DataInputStream(blank.getInputStream()))).endsWith(" " + (zero.first + 1));
            assertThat(zero.await(1).texts()).startsWith("newest");
        }
    }

    @Test
    void aTimedSessionPrefixesEachMessageWithItsTimeAlsoAfterALoginByName() throws IOException {
        cluster.pub("stamped\n", "--client=22").succeeds();
        try (SoupClient timed = logIn("feed", "TIMED", 0);
                SoupClient again = logIn("feed", timed.session, timed.first);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Delivery message = kestrel.subscribe(From.number(timed.first))
                    .next(Run.PATIENCE)
                    .orElseThrow();
            byte[] expected = ByteBuffer.allocate(Long.BYTES + message.bytes().length)
                    .putLong(message.timeNs())
                    .put(message.bytes())
                    .array();
            cluster.pub("x".repeat(65_526) + "\n", "--client=22").succeeds();
            publishAsOutputs(22, "x".repeat(65_527));

            assertThat(timed.awaitEnd().received).map(packet -> packet.length).containsExactly(expected.length, 65_534);
            assertThat(List.of(
                            timed.received.getFirst(), again.await(1).received.getFirst()))
                    .containsOnly(expected);
        }
    }

    @Test
    void thePythonPublisherTakesOverFromAnEarlierOneWithoutAComplaint() {
        addUser("py", "--role=publish", "--client=82");
        for (int seq = 1; seq <= 2; seq++) {
            try (Run writer = python("publish.py", "py", 82)) {
                writer.type("order\n").endInput();

                assertThat(writer.succeeds().stdout()).startsWith(seq + " ");
                assertThat(writer.stderr()).isEmpty();
            }
        }
    }

    @Test
    void aUserWhoseKeyFileIsDamagedIsRejectedAndNotJustDropped() throws IOException {
        Files.writeString(users.resolve("torn.key"), "role = ");

        assertThat(rejection("torn", "any", "", 0)).isEqualTo('S');
    }

    @Test
    void aNumberOfNineteenDigitsIsStillANumber() throws IOException {
        assertThat(rejection("feed", "wrong", "", Long.MAX_VALUE)).isEqualTo('A');
    }

    @Test
    void aLoginAtAnExpiredNumberIsToldTheOldestThatIsKept() throws IOException {
        try (ProcessCluster small = ProcessCluster.started(3, Archives.SMALL_DISK, "expire_by_size=true")) {
            Path key = Files.createDirectory(small.folder.resolve("users")).resolve("late.key");
            small.run("key", "add", "--role=subscribe", "--out", key).succeeds();
            PASSWORDS.put(
                    "late",
                    small.run("key", "password", key).succeeds().stdout().strip());
            int first = ProcessCluster.freePorts(2);
            small.run("relay", "--json", "--listen=127.0.0.1:" + first, "--soup=127.0.0.1:" + (first + 1))
                    .awaitJson(1);
            Archives.publish(small, 1, 14);

            Run.until("a rejection that names the number of the oldest message", () -> {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), first + 1)) {
                    socket.getOutputStream().write(loginRequest("late", ""));
                    String answer = nextPacket(new DataInputStream(socket.getInputStream()));
                    // Until expiry has caught up, it may overtake this replay.
                    Run replay = small.run("sub", "--json", "--from=start", "--to-end");
                    return replay.exitCode() == 0
                            && answer.startsWith("+Message 1 has expired")
                            && answer.endsWith("kept is number "
                                    + Entry.all(replay).getFirst().seq() + ".");
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    @Test
    void aLoginUnderTheAcceptedNameResumesItsPublisherAndFencesNoSuccessor() throws IOException {
        String name;
        try (SoupClient first = logIn("gw", "6", 0)) {
            name = first.session;
        }
        try (SoupClient again = logIn("gw", name, 1);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            again.publish(1, "one");
            assertThat(again.await(1).received).hasSize(1);
            assertThat(again.session).isNotEqualTo(name);
            Gateway standby = kestrel.gateway(6);
            assertThat(standby.lastSequenced()).isOne();

            assertThat(rejection("gw", PASSWORDS.get("gw"), name, 2)).isEqualTo('S');
            assertThat(rejection("gw", PASSWORDS.get("gw"), again.session, 2)).isEqualTo('S');

            assertThat(standby.publish(new byte[1])).isInstanceOf(Outcome.Sequenced.class);
        }
    }

    @Test
    void aClientThatReadsSlowlyAfterItsLogoutGetsEveryAnswer() throws IOException, InterruptedException {
        int messages = 2000;
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(1024);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port + 1));
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            out.write(loginRequest("gw", "5"));
            for (long seq = 1; seq <= messages; seq++) {
                out.write(ByteBuffer.allocate(12)
                        .putShort((short) 10)
                        .put((byte) 'U')
                        .putLong(seq)
                        .array());
            }
            out.write(new byte[] {0, 1, 'O'});
            Run.until("all are in", () -> cluster.replay("--client=5").size() == messages);
            // The slowness is the point: it outlasts the 2 s after which the relay used to close.
            for (int beat = 0; beat < 6; beat++) {
                Thread.sleep(500);
                out.write(new byte[] {0, 1, 'R'});
            }

            assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(messages * (3 + 2 * Long.BYTES));
        }
    }

    @Test
    void revokingAKeyEndsItsSessionsAndRefusesItsLogins() throws IOException {
        addUser("leaked", "--role=admin", "--client=30");
        try (SoupClient reader = logInAtNext("leaked");
                SoupClient writer = logIn("leaked", "30", 0)) {
            writer.publish(1, "before");
            writer.await(1);

            cluster.run("key", "revoke", users.resolve("leaked.key")).succeeds();

            reader.awaitEnd();
            writer.publish(2, "after");
            assertThat(writer.awaitEnd().received).hasSize(1);
        }
        assertThat(rejection("leaked", PASSWORDS.get("leaked"), "", 1)).isEqualTo('A');
        assertThat(rejection("leaked", PASSWORDS.get("leaked"), "30", 0)).isEqualTo('A');
        assertThat(cluster.replay("--client=30")).map(Entry::payload).containsExactly("before");
    }

    @Test
    void aRevokedKeyCannotKeepItsPlaceWithHeartbeats() throws IOException {
        addUser("idle", "--role=publish", "--client=31");
        try (SoupClient writer = logIn("idle", "31", 0)) {
            assertThat(writer.session).isNotNull();

            cluster.run("key", "revoke", users.resolve("idle.key")).succeeds();

            writer.awaitEnd();
        }
    }

    @Test
    void aReaderThatStallsHoldsNobodyBackAndMissesNothing() throws IOException {
        List<String> lines =
                IntStream.range(0, 1000).mapToObj(i -> i + "x".repeat(20_000)).toList();
        try (SoupClient stalled = logInAtNext("feed");
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Gateway gateway = kestrel.gateway(40);
            List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
            for (String line : lines) {
                outcomes.add(gateway.publishAsync(line.getBytes(StandardCharsets.US_ASCII)));
                stalled.keepAlive();
            }

            assertThat(outcomes).map(CompletableFuture::join).hasOnlyElementsOfType(Outcome.Sequenced.class);
            assertThat(stalled.await(lines.size()).texts().equals(lines)).isTrue();
        }
    }

    @Test
    void aReaderThatStallsIsToldThatItFellBehind() throws IOException {
        try (Socket reader = new Socket(InetAddress.getLoopbackAddress(), port + 1);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            reader.setSoTimeout((int) Run.PATIENCE.toMillis());
            DataInputStream in = new DataInputStream(reader.getInputStream());
            DataOutputStream out = new DataOutputStream(reader.getOutputStream());
            out.writeUTF("L" + String.format(Locale.ROOT, "%-6s%-10s%30s", "feed", PASSWORDS.get("feed"), ""));
            assertThat(nextPacket(in)).startsWith("A");
            Gateway gateway = kestrel.gateway(41);
            Subscription witness = kestrel.subscribe(From.LIVE);
            gateway.publish(new byte[1]);
            while (!nextPacket(in).startsWith("S")) {
                out.writeUTF("R");
            }
            // Far more than the sockets' buffers hold.
            for (int i = 0; i < 500; i++) {
                gateway.publish(new byte[50_000]);
                out.writeUTF("R");
            }
            for (int i = 0; i < 500; i++) {
                assertThat(witness.next(Run.PATIENCE)).isPresent();
            }
            Run.until("even the last is stale", () -> witness.lag().toSeconds() >= 2);

            List<String> notices = new ArrayList<>();
            for (int messages = 0; messages < 500; ) {
                String packet = nextPacket(in);
                messages += packet.startsWith("S") ? 1 : 0;
                if (packet.startsWith("+")) {
                    notices.add(packet);
                }
            }
            assertThat(notices).anyMatch(notice -> notice.startsWith("+Fell behind"));
        }
    }

    @Test
    void strangersThatSayNothingAreFewAtATimeAndLockNobodyOut() throws IOException {
        List<Socket> strangers = new ArrayList<>();
        try {
            for (int i = 0; i < 300; i++) {
                strangers.add(new Socket(InetAddress.getLoopbackAddress(), port + 1));
            }
            try (SoupClient reader = logInAtNext("feed")) {
                assertThat(reader.session).isNotNull();
            }
            Path threads = Path.of("/proc/" + relay.process.pid() + "/task");
            assertThat(threads.toFile().list()).hasSizeLessThan(150);
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void thePythonExamplesPublishAndReadAcrossARestartOfTheRelay() throws IOException {
        long first;
        try (SoupClient reader = logInAtNext("feed")) {
            first = reader.first;
        }
        try (Run reader = python("subscribe.py", "feed", first);
                Run writer = python("publish.py", "gw", 3)) {
            writer.type("one\ntwo\n");
            Run.until("two messages", () -> reader.stdout().contains("two"));
            relay.close();
            writer.type("three\n").endInput();
            startRelay();
            writer.succeeds();
            Run.until("the third message", () -> reader.stdout().endsWith("three\n"));

            assertThat(reader.stdout().lines())
                    .containsExactly(first + " one", first + 1 + " two", first + 2 + " three");
            assertThat(writer.stdout().lines().toList())
                    .hasSize(3)
                    .isEqualTo(cluster.replay("--client=3").stream()
                            .map(entry -> entry.seq() + " " + entry.position())
                            .toList());
        }
    }

    /** A reset would end the resending of a Login Rejected that was lost. */
    @Test
    void aRejectedLoginIsNotResetForWhatItsClientSendsMeanwhile() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
            socket.setSendBufferSize(16 << 10);
            socket.getOutputStream().write(loginRequest("nobody", "1"));
            DataInputStream in = new DataInputStream(socket.getInputStream());
            assertThat(List.of(nextPacket(in), nextPacket(in))).last().isEqualTo("JA");
            assertThat(in.read()).isNegative();

            socket.getOutputStream().write("\0\1R".repeat(200_000).getBytes(StandardCharsets.US_ASCII));
        }
    }

    @Test
    void thePythonPublisherSaysThatALineIsTooLong() {
        try (Run writer = python("publish.py", "gw", 9)) {
            writer.type("x".repeat(65_527) + "\n").endInput();

            assertThat(writer.exitCode()).isOne();
            assertThat(writer.stderr()).startsWith("A line has 65527 bytes");
        }
    }

    private static void startRelay() {
        relay = cluster.run(
                "relay",
                "--json",
                "--listen=127.0.0.1:" + port,
                "--soup=127.0.0.1:" + (port + 1),
                "--soup-users",
                users);
        relay.awaitJson(1);
    }

    private static void addUser(String name, String... flags) {
        Path key = users.resolve(name + ".key");
        cluster.run("key", "add", "--out", key, flags).succeeds();
        PASSWORDS.put(
                name, cluster.run("key", "password", key).succeeds().stdout().strip());
    }

    private static SoupClient logIn(String user, String session, long next) throws IOException {
        return new SoupClient(port + 1, user, PASSWORDS.get(user), session, next);
    }

    /** As a standard client does whose first connection is closed after Login Accepted. */
    private static SoupClient logInTwice(String user, String session, long next) throws IOException {
        try (SoupClient first = logIn(user, session, next).awaitEnd()) {
            return logIn(user, first.session, first.first);
        }
    }

    /** Nassau cannot leave the number blank. */
    private static SoupClient logInAtNext(String user) throws IOException {
        try (Kestrel kestrel = cluster.connect(Via.UDP)) {
            return logIn(user, "", kestrel.messageCount() + 1);
        }
    }

    /** Sends a login whose client has given it up, with a message behind it and no close. Returns all that the relay answers. */
    private static String sendLateLogin(Socket held, String user, String session) throws IOException {
        held.setSoTimeout((int) Run.PATIENCE.toMillis());
        held.getOutputStream().write(loginRequest(user, session));
        held.getOutputStream().write(new byte[] {0, 10, 'U', 0, 0, 0, 0, 0, 0, 0, 1, 'x'});
        return new String(held.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }

    private static String nextPacket(DataInputStream in) throws IOException {
        return new String(in.readNBytes(in.readUnsignedShort()), StandardCharsets.ISO_8859_1);
    }

    private static byte[] loginRequest(String user, String session) {
        return String.format(Locale.ROOT, "\0%cL%-6s%-10s%10s%20d", 47, user, PASSWORDS.get(user), session, 1)
                .getBytes(StandardCharsets.US_ASCII);
    }

    private static char rejection(String user, String password, String session, long next) throws IOException {
        try (SoupClient client = new SoupClient(port + 1, user, password, session, next)) {
            return client.rejection;
        }
    }

    private static void publish(SoupClient writer, long first, long last) throws IOException {
        for (long seq = first; seq <= last; seq++) {
            writer.publish(seq, "order " + seq);
        }
    }

    private static void signalNodes(String signal) throws IOException, InterruptedException {
        for (int id : cluster.ids()) {
            cluster.node(id).signal(signal);
        }
    }

    private static Run pythonInto(File output, String script, String user, long argument) {
        return python(
                user,
                "sh",
                "-c",
                "exec python3 %s 127.0.0.1:%d %s %d >%s".formatted(script, port + 1, user, argument, output));
    }

    private static Run python(String script, String user, long argument) {
        return python(user, "python3", script, "127.0.0.1:" + (port + 1), user, "" + argument);
    }

    private static Run python(String user, String... command) {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(Path.of("../examples/python").toFile());
        builder.environment().put("KESTREL_PASSWORD", PASSWORDS.get(user));
        return new Run(cluster.folder, builder);
    }
}
