package io.kestrel.cli;

import static io.kestrel.examples.venue.FixTrader.cancel;
import static io.kestrel.examples.venue.FixTrader.limit;
import static org.assertj.core.api.Assertions.assertThat;
import static quickfix.field.Side.BUY;
import static quickfix.field.Side.SELL;

import io.kestrel.examples.venue.Engine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quickfix.MessageUtils;

/** The FIX gateway's logons, sequence numbers and session hours. ALICE is played over a bare socket, and BOB is a QuickFIX/J initiator. */
class FixSessionIT extends FixVenue {
    private static final String RESET = logon(1) + " 141=Y";

    @BeforeEach
    void freeAlicesSession() {
        alice.trader.session().logout();
        Run.until("ALICE has logged out", () -> !alice.trader.session().isLoggedOn());
    }

    @Test
    void oneBrokersPasswordOpensNoOtherSession() {
        String asBob = RESET.replace("alice-example", "bob-example");

        assertRefused(asBob.replace("49=ALICE", "49=BOB 49=ALICE"), order(2, "a1"), logout(3));
        assertRefused("35=0 34=1 49=BOB 554=bob-example", asBob, order(2, "a2"), logout(3));

        connect().send(logon(3)).await("35=A 34=3");
    }

    @Test
    void passwordIsNotLoggedWhenALogonIsAheadOrMalformed() {
        connect().send(logon(9), logon(10) + " 5x=1", logout(11)).awaitEnd();
        gateway.endInput().succeeds();

        assertThat(gateway.stderr()).contains("MsgSeqNum too high").doesNotContain("alice-example");
    }

    @Test
    void refusedLogonDoesNotCountAnOrderThatNeverCame() {
        connect().send(RESET, logout(2)).awaitEnd();

        assertRefused(logon(4).replace("98=0", "98=99"));

        connect().send(logon(5)).await("35=2 7=3");
    }

    @Test
    void orderThatWasSentMinutesAgoIsEntered() {
        String sent = " 52=" + RawFixConnection.timestamp(Instant.now().minus(Duration.ofMinutes(5))) + " ";

        connect().send(RESET, order(2, "a1").replaceFirst(" ", sent)).await("11=a1 150=0");
    }

    @Test
    void rejectThatWasLostWithItsConnectionIsResent() {
        connect()
                .send(RESET, order(2, "a1").replace("44=100", "44=cheap"), logout(3))
                .awaitEnd();

        RawFixConnection again = connect()
                .send(logon(4), "35=2 34=5 49=ALICE 7=1 16=0", logout(6))
                .awaitEnd();

        assertThat(again.received("35=3 45=2 43=Y")).hasSize(1);
        assertThat(again.received("35=A")).hasSize(1);
        assertThat(again.received("35=5")).hasSize(1);
    }

    @Test
    void malformedRequestsWhoseRejectsAResetHasDiscardedAreReportedUnlessTheyAreMendedFirst() throws IOException {
        restartWith("NonStopSession=Y\nResetOnLogon=Y");
        RawFixConnection first = connect().send(RESET, order(2, "heard").replace("44=100", "44=cheap"));
        first.send(
                        answerTo(first.await("35=1"), 3),
                        order(4, "lost").replace("11=", "1=a 1=a 11=").replace("54=2", "54=?"),
                        "35=H 34=5 49=ALICE 11=lost 55=KES 54=2",
                        order(6, "mended").replace("44=100", "44=cheap"),
                        "35=F 34=7 49=ALICE 11=cancel 55=KES")
                .await("45=7");
        restartGateway();

        RawFixConnection second = connect().send(RESET, order(2, "mended"));
        second.send(answerTo(second.await("35=1"), 3), order(4, "lost").replaceFirst(" ", " 97=Y "), order(5, "heard"))
                .await("11=heard 150=0");

        assertThat(second.received("11=lost")).singleElement().asString().contains("150=8");
        assertThat(second.received("11=mended")).singleElement().asString().contains("150=0");
        assertThat(second.received("35=9 11=cancel 102=99")).hasSize(1);

        second.send(answerTo(second.await("35=1"), 6), logout(7)).awaitEnd();
        RawFixConnection third = connect().send(RESET, order(2, "next"));
        third.send(answerTo(third.await("35=1"), 3), order(4, "last")).await("11=last 150=0");

        assertThat(third.received("11=lost")).isEmpty();
        assertThat(third.received("11=cancel")).isEmpty();
    }

    @Test
    void ordersThatCannotBeParsedAreRejectedAndHoldNothingUp() {
        RawFixConnection first = connect()
                .send(
                        RESET,
                        order(2, "a1") + " 355=note",
                        order(3, "a2") + " 453=x",
                        order(4, "a3") + " 5x=1",
                        order(5, "a4").replaceFirst(" ", " 213=xml "),
                        logout(6))
                .awaitEnd();

        assertThat(List.of("35=3 45=2", "35=3 45=3", "35=3 45=4", "35=3 45=5"))
                .allSatisfy(reject -> assertThat(first.received(reject)).hasSize(1));
        connect().send(logon(7), order(8, "a1")).await("11=a1 150=0");
    }

    @Test
    void messagesWhoseHeadersCannotBeReadAreRejectedAndHoldNothingUp() {
        RawFixConnection first = connect()
                .send(
                        RESET,
                        order(2, "a1").replace("11=", "1128=FIX.4.4 11="),
                        order(3, "a2").replace("35=D ", ""),
                        order(4, "a3").replaceFirst(" ", " 212=x 213=xml "),
                        logout(5))
                .awaitEnd();

        assertThat(first.received("35=3").stream().map(reject -> MessageUtils.getStringField(reject, 45)))
                .containsExactly("2", "3", "4");
        connect().send(logon(6), order(7, "a1")).await("11=a1 150=0");
    }

    @Test
    void reportOfAMalformedOrderNamesNoClOrdIdThatItOnlyQuotes() throws IOException {
        restartWith("NonStopSession=Y\nResetOnLogon=Y");
        connect()
                .send(
                        RESET,
                        order(2, "unnamed").replace("11=", "355=1=a 11=parent 11="),
                        order(3, "child")
                                .replace("11=", "354=13 355=1=a 11=parent 11=")
                                .replace("44=100", "44=cheap"),
                        order(4, "unparsed") + " 453=x",
                        logout(5))
                .awaitEnd();

        RawFixConnection again = connect().send(RESET);
        again.send(answerTo(again.await("35=1"), 2), order(3, "parent"));

        assertThat(again.await("11=parent")).contains("150=0");
        assertThat(again.received("11=child 150=8")).hasSize(1);
        assertThat(again.received("11=unparsed 150=8")).hasSize(1);
    }

    @Test
    void ordersThatNoReportCanNameGetTheirRejectsWhenTheyAreResentAfterAReset() throws IOException {
        restartWith("NonStopSession=Y\nResetOnLogon=Y");
        List<String> unnamed = List.of(
                order(3, "").replace("11= ", ""),
                order(4, "x".repeat(129)),
                order(5, "used").replace("44=100", "44=cheap"));
        RawFixConnection first = connect().send(RESET, order(2, "used"));
        unnamed.forEach(first::send);
        first.await("45=5");
        restartGateway();

        RawFixConnection second = connect().send(RESET, order(2, "next"));
        unnamed.forEach(order -> second.send(order.replaceFirst(" ", " 97=Y ")));
        second.send(order(6, "last")).await("11=last 150=0");

        assertThat(List.of("45=3", "45=4", "45=5"))
                .allSatisfy(reject -> assertThat(second.received(reject)).hasSize(1));
    }

    @Test
    void mendedOrderThatTheGatewayHasForgottenIsNotReportedAsRejected() throws IOException {
        restartWith("NonStopSession=Y\nResetOnLogon=Y");
        connect()
                .send(RESET, order(2, "a1").replace("44=100", "44=cheap"), order(3, "a1"))
                .await("11=a1 150=0");
        killGateway();
        expireAllSoFar(orders);
        Files.delete(venue.resolve("fix-store/client-5.orders"));
        Files.delete(venue.resolve("fix-store/client-6.orders"));
        restartGateway();

        RawFixConnection again = connect().send(RESET, order(2, "a2"));
        again.send(answerTo(again.await("35=1"), 3), order(4, "a3")).await("11=a3 150=0");

        assertThat(again.received("11=a1 150=8")).isEmpty();
    }

    @Test
    void connectionThatIsResetDuringItsLogonLeavesNoOrderInTheBook() throws IOException {
        for (int i = 0; i < 12; i++) {
            RawFixConnection crashing = connect().send(RESET, order(2, "a" + i));
            LockSupport.parkNanos(250_000L * (i + 1));
            crashing.reset();
            Run.until(
                    "a cancel follows ALICE's last order",
                    () -> orders.run("sub", "--from=start", "--to-end", "--client=5")
                            .succeeds()
                            .stdout()
                            .strip()
                            .endsWith("CANCEL_ALL"));
        }
    }

    @Test
    void resetWhileCancellationsAreBeingStoredStopsNoOtherSession() {
        bob.send(limit("b1", BUY, "1", "1")).expect("150=0");
        int count = 1000;
        for (int round = 0; round < 12; round++) {
            RawFixConnection connection = connect().send(RESET);
            assertThat(connection.await("35=A")).contains("\u000134=1\u0001");
            for (int i = 0; i < count; i++) {
                connection.send(order(2 + i, round + "-" + i));
            }
            connection.await("150=0 11=" + round + "-" + (count - 1));
            connection.send(logout(2 + count)).awaitEnd();
            Path stored = venue.resolve("fix-store/FIX.4.4-VENUE-ALICE.body");
            long bytes = stored.toFile().length();
            for (int millis = 0; millis < 1000 && stored.toFile().length() == bytes; millis++) {
                LockSupport.parkNanos(1_000_000);
            }
        }

        bob.send(cancel("b2", "b1", BUY)).expect("11=b2 150=4");
    }

    @Test
    void ordersAreReportedAfterANewFormatOfBothClusters() throws IOException {
        connect().send(RESET, order(2, "a1"), order(3, "a2")).await("11=a2 150=0");
        formatAgain(List.of(orders, results), "5.orders", "5.results", "6.orders", "6.results");

        String report = connect().send(RESET, order(2, "a3")).await("11=a3 150=0");

        assertThat(List.of(17, 37))
                .as("an ExecID and an OrderID that the earlier stream cannot have had")
                .allMatch(tag -> MessageUtils.getStringField(report, tag).matches("\\d+-1"));
    }

    @Test
    @AsInProduction
    void cancellationAtTheCloseIsReportedOnceOnTheNextDay() throws IOException {
        Instant close = Instant.now().plusSeconds(20);
        Instant opening = close.plusSeconds(5);
        restartWith(hours(opening, close));
        RawFixConnection today = connect().send(RESET, order(2, "a1"));
        today.await("11=a1 150=0");
        today.awaitEnd();
        Run.until("the next day", () -> Instant.now().isAfter(opening));

        RawFixConnection tomorrow = connect().send(logon(1), order(2, "a2"));
        tomorrow.await("11=a2 150=0");

        assertThat(tomorrow.received("11=a1 150=4")).singleElement().asString().doesNotContain("97=Y");
    }

    @Test
    @AsInProduction
    void counterpartyThatIgnoresTheLogoutAtTheCloseEntersNoOrderAndIsDisconnected() throws IOException {
        Instant close = Instant.now().plusSeconds(20);
        restartWith(hours(close, close) + "\nLogoutTimeout=5");
        RawFixConnection today = connect().send(RESET, order(2, "a1"));
        today.await("11=a1 150=0");
        today.await("35=5");
        today.send(order(3, "late")).awaitHangUp();

        RawFixConnection tomorrow = connect().send(logon(1), order(2, "a2"));
        tomorrow.await("11=a2 150=0");

        assertThat(today.received("35=5")).hasSizeLessThan(10);
        assertThat(tomorrow.received("11=a1 150=4")).hasSize(1);
        assertThat(tomorrow.received("11=late")).singleElement().asString().contains("150=8", "103=2");
    }

    @Test
    void connectionWhoseLogonIsIgnoredAsADuplicateIsClosed() {
        connect().send(RESET, logout(2)).awaitEnd();

        connect()
                .send(logon(1).replace(" 98=", " 43=Y 122=20270101-00:00:00 98="))
                .awaitHangUp();

        assertThat(connect().send(logon(3)).await("35=A")).contains("108=30");
    }

    @Test
    @AsInProduction
    void gatewayThatStartsOnANewDayRepeatsOnlyWhatWasNeverConfirmedAndFlagsIt() throws IOException {
        restartWith(hoursFrom(Instant.now().minusSeconds(600)));
        RawFixConnection today = connect().send(RESET, order(2, "a1"));
        today.await("11=a1 150=0");
        today.send("35=1 34=3 49=ALICE 112=level").await("35=0 112=level");
        String question = today.received("35=1").stream()
                .map(request -> MessageUtils.getStringField(request, 112))
                .findFirst()
                .orElse("none");
        today.send("35=0 34=4 49=ALICE 112=" + question, order(5, "a2")).await("11=a2 150=0");
        killGateway();
        Instant opening = Instant.now().plusSeconds(1);
        Run.until("the next day", () -> Instant.now().isAfter(opening));
        restartWith(hoursFrom(opening));

        RawFixConnection tomorrow = connect().send(logon(1), order(2, "a3"));
        tomorrow.await("11=a3 150=0");

        assertThat(tomorrow.received("11=a1 150=0")).isEmpty();
        assertThat(tomorrow.received("11=a2 150=0")).hasSize(1).isEqualTo(tomorrow.received("97=Y"));
        assertThat(tomorrow.received("150=4")).hasSize(2);
    }

    @Test
    @AsInProduction
    void initiatorThatLogsOutUnderLoadGetsEachReportOnceThoughEachLogoutResetsTheStore() throws Exception {
        bob.trader.close();
        restartWith("NonStopSession=Y\nResetOnLogout=Y");
        Broker first = new Broker("BOB", "bob-example").awaitLogon();
        int count = 500;
        for (int i = 0; i < count; i++) {
            first.send(limit("b" + i, SELL, "100", "1"));
        }
        first.trader.session().logout();
        Run.until("the logout", () -> !first.trader.session().isLoggedOn());
        first.trader.close();

        Broker second = new Broker("BOB", "bob-example").awaitLogon().send(cancel("last", "none", BUY));

        Run.until(
                "the last answer",
                () -> second.answers.stream().anyMatch(it -> field(it, 11).equals("last")));
        List<String> seen = reports(first).map(report -> field(report, 17)).toList();
        // A host that stalls for a second may miss a confirmation, and the repeat is then flagged.
        long later = reports(second)
                .filter(it -> !(it.getHeader().isSetField(97) && seen.contains(field(it, 17))))
                .count();
        long entered = orders.run("sub", "--from=start", "--to-end")
                .succeeds()
                .stdout()
                .lines()
                .filter(line -> line.contains("SELL"))
                .count();
        assertThat(seen.size() + later).isPositive().isEqualTo(2 * entered);
    }

    @Test
    void orderThatIsResentAfterAResetIsNotTakenForAnEarlierOneWithItsIdAndNumber() {
        connect().send(RESET, order(2, "a1"), logout(3)).awaitEnd();

        RawFixConnection again = connect().send(RESET, resent(order(2, "a1")), order(3, "a2"));
        again.await("11=a2 150=0");

        assertThat(again.received("11=a1 150=8 103=6")).hasSize(1);
    }

    @Test
    void reportedOrderIsNotAskedForAgainEvenWithoutTheCopyOfTheRequests() throws IOException {
        connect().send(RESET, order(2, "a1")).await("11=a1 150=0");
        Path count = venue.resolve("fix-store/FIX.4.4-VENUE-ALICE.targetseqnums");
        Run.until(
                "the order is counted, with no further message",
                () -> Run.read(count).endsWith("3"));
        killGateway();
        Files.delete(venue.resolve("fix-store/client-5.orders"));
        restartGateway();

        assertThat(connect().send(logon(3), logout(4)).awaitEnd().received("35=2"))
                .isEmpty();
    }

    @Test
    void uncountedOrderThatTheGatewayHasForgottenIsNotEnteredAgain() throws IOException {
        connect().send(RESET, order(2, "a1")).await("11=a1 150=0");
        killGateway();
        uncountAlicesOrders();
        expireAllSoFar(orders);
        Files.delete(venue.resolve("fix-store/client-5.orders"));
        Files.delete(venue.resolve("fix-store/client-6.orders"));
        restartGateway();
        restartGateway();

        RawFixConnection again = connect().send(logon(3));
        again.await("35=2 7=2");

        again.send(resent(order(2, "a1")), order(4, "a2")).await("11=a2 150=0");
        assertThat(again.received("11=a1 150=0")).isEmpty();
        assertThat(again.received("11=a1 150=8 103=8")).hasSize(1);
        again.send(resent(order(5, "a3"))).await("11=a3 150=0");
    }

    @Test
    @AsInProduction
    void sessionThatResetsItselfEntersAllThatItReadDuringAnOutage() throws IOException {
        restartWith("NonStopSession=Y\nResetOnLogon=Y");
        RawFixConnection connection = connect().send(RESET);
        connection.await("35=A");
        orders.kill(orders.ids());
        connection.send(order(2, "first"), "35=1 34=3 49=ALICE 112=there");
        int count = 1200;
        for (int i = 0; i < count; i++) {
            connection.send(order(4 + i, "a" + i));
        }
        connection.endOutput().awaitEnd();

        orders.ids().forEach(orders::start);

        RawFixConnection again = connect().send(RESET, order(2, "last"));
        again.await("11=last 150=0");
        assertThat(again.received("150=0").size()).isEqualTo(count + 2);
    }

    @Test
    void reportThatAnOlderGatewayLeftInTheStoreOutlivesTheNextReset() throws IOException {
        connect().send(RESET, order(2, "a1"), logout(3)).awaitEnd();
        Path stored = venue.resolve("fix-store/FIX.4.4-VENUE-ALICE.body");
        Run.until("the cancellation waits in the store", () -> Run.read(stored).contains("150=4"));
        gateway.endInput().succeeds();
        Files.delete(venue.resolve("fix-store/client-5.reports"));
        restartWith("NonStopSession=Y\nResetOnLogon=Y");

        RawFixConnection again = connect().send(RESET, order(2, "a2"));
        again.await("11=a2 150=0");

        assertThat(again.received("11=a1 150=4 97=Y")).hasSize(1);
    }

    @Test
    void resultsThatTheEngineWorksOutAgainAfterAFormatAreNotReportedAgain() throws IOException {
        restartWith("NonStopSession=Y\nResetOnLogon=Y");
        connect().send(RESET, order(2, "a1")).await("11=a1 150=0");
        formatAgain(List.of(results), "5.results", "6.results");

        RawFixConnection again = connect().send(RESET, order(2, "a2"));
        again.await("11=a2 150=0");

        assertThat(again.received("11=a1 150=0")).isEmpty();
        assertThat(gateway.stderr()).containsPattern("is not sent .*11=a1.*reconcile");
    }

    @Test
    void sessionWhoseNumbersWereResetDoubtsResendsTooOnceItsCopyIsGone() throws IOException {
        restartWith("NonStopSession=Y\nResetOnLogout=Y");
        connect().send(RESET, logout(2)).awaitEnd();
        gateway.endInput().succeeds();
        Files.delete(venue.resolve("fix-store/client-5.orders"));
        restartGateway();

        RawFixConnection again = connect().send(RESET, order(2, "a1").replaceFirst(" ", " 97=Y "));

        assertThat(again.await("11=a1")).contains("103=8");
    }

    @Test
    void logonOrSettingThatWouldBreakAPromiseIsRefused() throws IOException {
        assertRefused(RESET.replace("108=30", "108=0"), logout(2));

        restartWith("NonStopSession=Y\nPersistMessages=N");

        assertThat(gateway.exitCode()).isOne();
        assertThat(gateway.stderr()).contains("needs PersistMessages=Y");
    }

    private void formatAgain(List<ProcessCluster> clusters, String... copies) throws IOException {
        killGateway();
        engine.close();
        for (ProcessCluster cluster : clusters) {
            cluster.loseEveryDisk();
            cluster.found();
        }
        for (String copy : copies) {
            Files.delete(venue.resolve("fix-store/client-" + copy));
        }
        start(Engine.class, "new-snapshots");
        restartGateway();
        restartGateway();
    }

    private void assertRefused(String... messages) {
        assertThat(connect().send(messages).awaitEnd().received("35=A")).isEmpty();
    }

    private RawFixConnection connect() {
        return open(new RawFixConnection(port));
    }

    private void restartWith(String schedule) throws IOException {
        writeSettings(schedule);
        restartGateway();
    }

    private static String hoursFrom(Instant opening) {
        return hours(opening, opening.plus(Duration.ofHours(1)));
    }

    private static String hours(Instant opening, Instant close) {
        DateTimeFormatter format = DateTimeFormatter.ofPattern("HH:mm:ss");
        return "StartTime=" + format.format(LocalTime.ofInstant(opening, ZoneOffset.UTC)) + "\nEndTime="
                + format.format(LocalTime.ofInstant(close, ZoneOffset.UTC));
    }

    private static String logon(int number) {
        return "35=A 34=" + number + " 49=ALICE 98=0 108=30 554=alice-example";
    }

    private static String answerTo(String testRequest, int number) {
        return "35=0 34=" + number + " 49=ALICE 112=" + MessageUtils.getStringField(testRequest, 112);
    }

    private static String logout(int number) {
        return "35=5 34=" + number + " 49=ALICE";
    }

    private static String order(int number, String clOrdId) {
        return "35=D 34=" + number + " 49=ALICE 11=" + clOrdId + " 55=KES 54=2 38=1 40=2 44=100 60=20270101-00:00:00";
    }

    private static String resent(String message) {
        return message.replaceFirst(" ", " 43=Y 122=20200101-00:00:00 ");
    }
}
