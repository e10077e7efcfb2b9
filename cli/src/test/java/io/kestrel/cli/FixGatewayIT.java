package io.kestrel.cli;

import static io.kestrel.examples.venue.FixTrader.cancel;
import static io.kestrel.examples.venue.FixTrader.limit;
import static org.assertj.core.api.Assertions.assertThat;
import static quickfix.field.Side.BUY;
import static quickfix.field.Side.SELL;

import io.kestrel.examples.venue.FixGateway;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import quickfix.ConfigError;
import quickfix.Message;
import quickfix.field.SendingTime;
import quickfix.fix44.Logon;

/** Real QuickFIX/J initiators trade through the example's gateway, engine and two clusters, which are all processes. */
class FixGatewayIT extends FixVenue {
    @Test
    void ordersAreFilledCancelledAndAuctionedAndBadOnesAreRejected() {
        alice.send(limit("a 1#é", SELL, "100.10", "10")).expect("35=8 150=0 39=0 151=10 44=100.10");
        bob.send(limit("b1", BUY, "101", "4.0")).expect("150=0", "11=b1 150=F 39=2 31=100.10 32=4 14=4 151=0 6=100.10");
        alice.expect("150=F 39=1 32=4 14=4 151=6");
        bob.send(cancel("b2", "a 1#é", SELL)).expect("35=9 11=b2 102=1");
        alice.send(cancel("a2", "a 1#é", SELL)).expect("11=a2 150=4 39=4 14=4 151=0");
        bob.send(cancel("b3", "b1", BUY)).expect("35=9 41=b1 102=0 39=2");
        bob.send(cancel("b3", "b1", BUY)).expect("35=9 102=6");

        bob.send(limit("b1", BUY, "101", "4")).expect("11=b1 150=8 103=6");
        for (String price : List.of("0", "-1", "1.001", "10000.01", "99999999999999999999")) {
            bob.send(limit("p" + price, BUY, price, "1")).expect("150=8 39=8 103=99");
        }
        for (String quantity : List.of("0", "-5", "1.5", "4294967297")) {
            bob.send(limit("q" + quantity, BUY, "1", quantity)).expect("150=8 103=13");
        }
        bob.send(orderWith(55, "OTHER")).expect("150=8 103=1 55=OTHER");
        bob.send(orderWith(40, "1")).expect("150=8 103=11");
        bob.send(orderWith(59, "3")).expect("150=8 103=11");
        bob.send(orderWith(54, "5")).expect("150=8 103=11");
        Map.of(99, "5", 15, "JPY", 168, "20300101-00:00:00", 423, "1")
                .forEach((tag, value) -> bob.send(orderWith(tag, value)).expect("150=8 103=11"));
        bob.send(orderWith(44, "cheap")).expect("35=3 371=44");
        bob.send(orderWith(11, "x".repeat(70_000))).expect("35=3 371=11");
        Message replace = orderWith(41, "b1");
        replace.getHeader().setString(35, "G");
        bob.send(replace).expect("35=j 380=3");

        orders.publish(4, "AUCTION 600000\n");
        alice.send(limit("a3", SELL, "98", "5")).expect("11=a3 150=0");
        bob.send(limit("b4", BUY, "102", "5")).expect("11=b4 150=0");
        orders.publish(4, "AUCTION 1\n");
        alice.expect("11=a3 150=F 39=2 31=100.00");
        bob.expect("11=b4 150=F 39=2 31=100.00");
    }

    @Test
    void ordersAreCancelledWhenTheirSessionDropsOrTheGatewayDies() throws IOException {
        alice.send(limit("a1", SELL, "100", "10")).expect("150=0");
        bob.send(limit("b1", BUY, "90", "7")).expect("150=0");

        alice.trader.session().disconnect("the line drops", false);
        alice.expect("11=a1 150=4 151=0");
        bob.send(limit("b2", BUY, "100", "1")).expect("11=b2 150=0");

        killGateway();
        Run reader = results.run("sub", "--from=start", "--topic=6");
        Run.until("the engine cancels both", () -> reader.stdout().split("CANCELLED", -1).length == 3);
        gateway = start(FixGateway.class, "fix.cfg");
        bob.expect("11=b1 150=4 14=0", "11=b2 150=4 14=0");
    }

    @Test
    void gatewayThatDiedBeforeCountingAnOrderOrNotingItsReportRepeatsNeither() throws IOException {
        alice.send(limit("a1", SELL, "100", "10")).expect("11=a1 150=0");
        killGateway();
        uncountAlicesOrders();
        Files.delete(venue.resolve("fix-store/client-5.reports"));

        gateway = start(FixGateway.class, "fix.cfg");

        alice.expect("11=a1 150=4");
        alice.send(limit("a2", SELL, "100", "1")).expect("11=a2 150=0");
        alice.send(limit("a1", SELL, "100", "1")).expect("11=a1 150=8 103=6");
    }

    @Test
    void powerLossThatLeavesSeveralOrdersUncountedRepeatsNone() throws IOException {
        alice.send(limit("a1", SELL, "100", "10")).expect("11=a1 150=0");
        alice.send(limit("a1", SELL, "100", "1")).expect("11=a1 150=8 103=6");
        killGateway();
        uncountAlicesOrders();

        gateway = start(FixGateway.class, "fix.cfg");

        alice.send(limit("a2", SELL, "100", "1")).expect("11=a1 150=4", "11=a2 150=0");
    }

    @Test
    void restartAfterAResetOfSequenceNumbersRepeatsNoReport() throws ConfigError {
        alice.send(limit("a1", SELL, "0", "10")).expect("11=a1 150=8");
        // A report is confirmed by the answer to the TestRequest that follows it. Until then a reset must repeat it.
        int report = Integer.parseInt(
                alice.answers.getLast().getHeader().getOptionalString(34).orElseThrow());
        Run.until("she has answered", () -> alice.trader.session().getExpectedTargetNum() > report + 1);
        alice.trader.close();
        Broker again = new Broker("ALICE", "alice-example").awaitLogon();

        killGateway();
        gateway = start(FixGateway.class, "fix.cfg");

        again.send(limit("a2", SELL, "100", "1")).expect("11=a2 150=0");
    }

    @Test
    void logonWithAWrongPasswordIsRefusedAndCannotResetTheSession() throws IOException {
        alice.send(limit("a1", SELL, "100", "10")).expect("150=0");
        alice.trader.session().logout();
        Path stored = venue.resolve("fix-store/FIX.4.4-VENUE-ALICE.body");
        Run.until("the cancellation waits in the store", () -> Run.read(stored).contains("150=4"));

        Message logon = new Logon();
        Map.of(49, "ALICE", 56, "VENUE", 34, "1").forEach(logon.getHeader()::setString);
        logon.getHeader().setField(new SendingTime());
        Map.of(98, "0", 108, "30", 141, "Y", 554, "mistyped").forEach(logon::setString);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout((int) Run.PATIENCE.toMillis());
            socket.getOutputStream().write(logon.toString().getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().readAllBytes()).isEmpty();
            Run.until("the log says why", () -> gateway.stderr().contains("password is wrong"));
        }

        alice.trader.session().logon();
        alice.expect("11=a1 150=4");
    }

    @Test
    @AsInProduction
    void nothingIsLostOrDoubledWhenBothLeadersAndTheGatewayDieUnderLoad() {
        int each = 250;
        List<Integer> ordersLeader = List.of(orders.leader());
        List<Integer> resultsLeader = List.of(results.leader());
        List<Runnable> faults = List.of(
                () -> orders.kill(ordersLeader),
                this::restartGateway,
                () -> results.kill(resultsLeader),
                this::restartGateway);
        int sent = 0;
        for (Runnable fault : faults) {
            for (int i = 0; i < each; i++, sent++) {
                alice.send(limit("o" + sent, SELL, "100", "3"));
                bob.send(limit("o" + sent, BUY, "100", "2"));
            }
            String early = "o" + (sent - each + 10);
            Run.until(
                    early,
                    () -> bob.answers.stream()
                            .anyMatch(answer -> field(answer, 11).equals(early)));
            fault.run();
        }
        for (Broker broker : List.of(alice, bob)) {
            broker.send(cancel("last", "none", BUY));
            Run.until(
                    "the last answer",
                    () -> broker.answers.stream()
                            .anyMatch(answer -> field(answer, 11).equals("last")));
        }
        restartGateway();

        int total = sent;
        for (Broker broker : List.of(alice, bob)) {
            Run.until(
                    "every order has ended",
                    () -> reports(broker).filter(it -> number(it, 151) == 0).count() >= total);
            assertThat(reports(broker).map(report -> field(report, 17))).doesNotHaveDuplicates();
            Map<String, List<Message>> byOrder =
                    reports(broker).collect(Collectors.groupingBy(report -> field(report, 11)));
            assertThat(byOrder).hasSize(total).allSatisfy((_, life) -> {
                assertThat(life.stream().map(report -> field(report, 39)).collect(Collectors.joining()))
                        .matches("01*[24]");
                assertThat(traded(life.stream())).isEqualTo(number(life.getLast(), 14));
            });
        }
        assertThat(traded(reports(alice))).isPositive().isEqualTo(traded(reports(bob)));
        assertThat(orders.run("sub", "--from=start", "--to-end")
                        .succeeds()
                        .stdout()
                        .lines())
                .filteredOn(line -> line.contains("BUY") || line.contains("SELL"))
                .hasSize(2 * total);
    }

    @Test
    @AsInProduction
    void orderWaitsOutTheLossOfAMajorityAndIsThenEnteredOnce() {
        int leader = orders.leader();
        List<Integer> followers =
                orders.ids().stream().filter(id -> id != leader).toList();
        orders.kill(followers);
        alice.send(limit("a1", SELL, "100", "10"));
        // Once this later message has timed out, so has the gateway's.
        assertThat(orders.pub("late\n", "--client", 7).exitCode()).isOne();

        followers.forEach(orders::start);

        alice.send(cancel("a2", "a1", SELL)).expect("11=a1 150=0", "11=a2 150=4");
    }

    @Test
    @AsInProduction
    void ordersThatWaitForAMajorityWhenTheGatewayDiesAreEnteredOnceAfterItsRestart() {
        orders.kill(orders.ids());
        alice.send(limit("a1", SELL, "100", "10")).send(limit("a2", SELL, "100", "10"));
        // This reject shows that the gateway has taken both orders, and has synced its store since.
        alice.send(orderWith(44, "cheap")).expect("35=3");
        killGateway();

        orders.ids().forEach(orders::start);
        orders.leader();
        gateway = start(FixGateway.class, "fix.cfg");

        alice.send(limit("a3", SELL, "100", "10"));
        Run.until("three reports", () -> reports(alice).count() >= 3);
        assertThat(reports(alice).map(report -> field(report, 11))).containsExactly("a1", "a2", "a3");
    }

    @Test
    void gatewaySaysWhyItCanNeitherReadNorPublish() {
        results.kill(results.ids());
        orders.kill(orders.ids());

        alice.send(limit("a1", BUY, "1", "1"));

        Run.until(
                "the reason for the results",
                () -> gateway.stderr().contains("client-5.results is held up: Waiting for a source"));
        Run.until("the reason for the order", () -> gateway.stderr().contains("client 5 is held up: no majority"));
    }

    @Test
    void secondGatewayOnTheSameFolderStopsAndLeavesTheFirstAlone() {
        alice.send(limit("a1", SELL, "100", "10")).expect("150=0");

        Run second = start(FixGateway.class, "fix.cfg");

        assertThat(second.exitCode()).isOne();
        assertThat(second.stderr()).contains("Another gateway");
        alice.send(cancel("a2", "a1", SELL)).expect("11=a2 150=4");
    }

    @Test
    void anotherProgramsNotesUnderASessionsClientIdDoNotStopTheGateway() {
        killGateway();
        orders.publish(5, "SELL 100 1 #by hand\nCANCEL 1 #\nNOTHING #1 %zz b c d NONE\n");

        gateway = start(FixGateway.class, "fix.cfg");

        assertThat(gateway.stderr()).doesNotContain("stops");
        alice.send(limit("a1", SELL, "100", "10")).expect("11=a1 150=0");
    }

    @Test
    void restartAfterAnOrdersHistoryHasExpiredStillReportsItsEndAndKnowsItsId() {
        alice.send(limit("a1", SELL, "100", "10")).expect("11=a1 150=0");
        bob.send(limit("b1", BUY, "100", "4")).expect("150=0", "150=F");
        alice.expect("150=F");
        expireAllSoFar(orders);
        expireAllSoFar(results);

        restartGateway();

        alice.send(limit("a1", SELL, "100", "1")).expect("11=a1 150=4 14=4", "11=a1 150=8 103=6");
    }

    @Test
    void gatewayRefusesToStartIfReportsExpiredWhileItWasDown() {
        alice.send(limit("a1", SELL, "100", "10")).expect("11=a1 150=0");
        killGateway();
        expireAllSoFar(results);

        gateway = start(FixGateway.class, "fix.cfg");

        assertThat(gateway.stderr()).contains("expired", "reconcile");
        assertThat(gateway.exitCode()).isOne();
    }

    @Test
    @AsInProduction
    void outageLongerThanTheHeartbeatEntersEachOrderOnceAndLeavesAnIdleSessionAlone() throws IOException {
        for (Broker broker : List.of(alice, bob)) {
            broker.send(limit("first", SELL, "100", "1")).expect("150=0");
            broker.trader.session().setHeartBeatInterval(2);
            broker.trader.session().disconnect("to log on with the new interval", false);
            broker.expect("150=4");
        }
        bob.send(limit("b1", BUY, "90", "1")).expect("11=b1 150=0");
        int leader = orders.leader();
        List<Integer> followers =
                orders.ids().stream().filter(id -> id != leader).toList();
        orders.kill(followers);
        alice.send(limit("a1", SELL, "100", "10")).send(limit("a2", SELL, "100", "10"));
        assertThat(orders.pub("late\n", "--client=7", "--timeout=15s").exitCode())
                .isOne();
        assertThat(alice.trader.session().isLoggedOn()).isFalse();

        followers.forEach(orders::start);

        alice.send(cancel("last", "none", SELL));
        Run.until(
                "the last answer",
                () -> alice.answers.stream().anyMatch(it -> field(it, 11).equals("last")));
        assertThat(reports(alice).filter(it -> !field(it, 150).equals("4")).map(it -> field(it, 11)))
                .containsExactly("first", "a1", "a2");
        bob.send(cancel("b2", "b1", BUY)).expect("11=b2 150=4");
    }

    @Test
    void restartMendsCopiesThatAPowerLossHasTorn() throws IOException {
        alice.send(limit("a1", SELL, "100", "10"))
                .send(limit("a2", SELL, "100", "10"))
                .expect("150=0", "150=0");
        killGateway();
        for (String kind : List.of("orders", "results")) {
            Path copy = venue.resolve("fix-store/client-5." + kind);
            byte[] bytes = Files.readAllBytes(copy);
            Arrays.fill(bytes, bytes.length / 2, 3 * bytes.length / 4, (byte) 0);
            Files.write(copy, bytes);
        }

        gateway = start(FixGateway.class, "fix.cfg");

        alice.send(limit("a2", SELL, "100", "1")).expect("11=a1 150=4", "11=a2 150=4", "11=a2 150=8 103=6");
    }

    @Test
    void orderThatArrivesInSeveralReadsIsNotDecodedAgainWithTheNext() {
        Message order = limit("a1", SELL, "100", "10");
        order.setString(58, "x".repeat(100_000));

        alice.send(order).expect("11=a1 150=0");

        alice.send(cancel("a2", "a1", SELL)).expect("11=a2 150=4");
    }

    @Test
    void gatewayWhoseStoreTakesHalfAReportStopsAndSendsItOnceAfterARestart() throws Exception {
        alice.send(limit("a1", SELL, "0", "10")).expect("11=a1 150=8");
        long limitBytes = Files.size(venue.resolve("fix-store/FIX.4.4-VENUE-ALICE.body")) + 100;
        new Run(venue, new ProcessBuilder("prlimit", "--pid=" + gateway.process.pid(), "--fsize=" + limitBytes))
                .succeeds();

        alice.send(limit("a2", SELL, "100", "10"));

        assertThat(gateway.exitCode()).isOne();
        gateway = start(FixGateway.class, "fix.cfg");
        alice.send(limit("a3", SELL, "100", "10")).expect("11=a2 150=0", "11=a2 150=4", "11=a3 150=0");
    }
}
