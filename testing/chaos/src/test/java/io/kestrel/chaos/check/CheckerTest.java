package io.kestrel.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** One honest record, and for each rule a small change to it that the checker must notice. */
class CheckerTest {
    /** Client 7 is steady. Client 8's first publisher is fenced by its second. Times are in nanoseconds. */
    private static final String HONEST = """
            trial Began 0 0 1000 false false
            trial Demand 25 90 start
            trial Outage 100 200 down
            trial Confirmed 25 26 0 1 200
            trial Confirmed 300 301 1 2 600
            trial Stored 400 0 0 77
            trial Stored 400 1 0 77
            trial Ended 500
            gateway Opening 1 0 7 STEADY
            gateway Opened 2 0 0
            gateway Opening 1 1 8 PASSING
            gateway Opened 2 1 0
            gateway Offered 10 0 1 701
            gateway Acked 20 0 1 100 false
            gateway Offered 30 0 2 702
            gateway Acked 40 0 2 200 false
            gateway Offered 41 0 1 701
            gateway Acked 42 0 1 100 true
            gateway Offered 43 0 1 999
            gateway Failed 44 0 1 CONFLICT
            gateway Offered 45 1 1 801
            gateway Acked 50 1 1 300 false
            gateway Opening 60 2 8 PASSING
            gateway Opened 61 2 1
            gateway Offered 62 1 2 802
            gateway Failed 63 1 2 FENCED
            gateway Offered 64 2 2 812
            gateway Acked 70 2 2 400 false
            gateway Offered 110 0 3 703
            gateway Failed 150 0 3 TIMED_OUT
            gateway Offered 220 0 4 704
            gateway Failed 230 0 4 FULL
            gateway Closed 240 0 0
            live Subscribed 21 LIVE 0 any
            live Located 22
            live Delivered 39 2 200 300 7 2 2000 702
            live Lapped 45
            live FellBehind 46
            live Delivered 51 3 300 400 8 1 3000 801
            live CaughtUp 52
            live Left 53 400 0 -
            replay Subscribed 310 START 0 any
            replay Delivered 311 1 100 200 7 1 1000 701
            replay Delivered 312 2 200 300 7 2 2000 702
            replay Delivered 313 3 300 400 8 1 3000 801
            replay Delivered 314 4 400 500 8 2 4000 812
            replay Delivered 315 5 500 600 7 3 5000 703
            replay Left 316 600 600 -
            """;

    private static final String TWIN_TOLD_DUPLICATE =
            HONEST.replace("STEADY", "TWIN").replace("200 false", "200 true");
    private static final String SAME_LEADER = "trial Confirmed 80 81 0 1 500\n";

    @TempDir
    Path folder;

    static Stream<Arguments> doctoredRecords() {
        return Stream.of(
                arguments("an acknowledged message is at its position", "Acked 70 2 2 400", "Acked 70 2 2 408"),
                arguments(
                        "an acknowledged message is at its position", "Failed 230 0 4 FULL", "Acked 230 0 4 600 false"),
                arguments(
                        "an acknowledged message is at its position", "Failed 63 1 2 FENCED", "Acked 63 1 2 400 false"),
                arguments("a publisher's last number is in the stream", "Opened 61 2 1", "Opened 61 2 3"),
                arguments("nothing is put before what was sequenced", "Offered 10 0 1", "Offered 49 0 1"),
                arguments("an epoch has one leader", "Confirmed 300 301 1 2", "Confirmed 300 301 1 1"),
                arguments("a confirmed leader has all that was sequenced", "301 1 2 600", "301 1 2 400"),
                arguments("subscribers agree", "312 2 200 300 7 2 2000 702", "312 2 200 300 7 2 2000 666"),
                arguments("subscribers agree", "312 2 200 300", "312 2 208 300"),
                arguments("no gap, duplicate or reordering", "replay Delivered 312 .*\n", ""),
                arguments("no gap, duplicate or reordering", "replay Delivered 312 .*\n", "$0$0"),
                arguments("no gap, duplicate or reordering", "(replay Delivered 312 .*\n)(.*\n)", "$2$1"),
                arguments("the stream has no hole", "replay Delivered 314 .*\n", ""),
                arguments("positions rise", "315 5 500", "315 5 408"),
                arguments("time never goes back", "7 3 5000", "7 3 3999"),
                arguments("only what was sent is delivered", "5000 703", "5000 666"),
                arguments("only what was sent is delivered", "600 7 3 5000", "600 9 1 5000"),
                arguments("a subscriber starts where it asked to", "replay Delivered 311 .*\n", ""),
                arguments("a subscriber starts where it asked to", "live Delivered 39 .*\n", ""),
                arguments("a subscriber starts where it asked to", "21 LIVE 0", "21 POSITION 100"),
                arguments("a subscriber starts where it asked to", "21 LIVE 0", "21 TIME 2001"),
                arguments("a subscriber starts where it asked to", "21 LIVE 0", "21 NUMBER 1"),
                arguments("a subscriber reaches the end", "316 600 600", "316 600 700"),
                arguments("a subscriber gets all that it passes", "Left 53 400", "Left 53 500"),
                arguments("a place in the stream can be read", "Left 53 400 0 -", "Left 53 400 0 expired"),
                arguments("a number is sequenced once", "7 3 5000 703", "7 2 5000 702"),
                arguments("a client's messages keep their order", "7 3 5000 703", "7 4 5000 704"),
                arguments("a duplicate is called one", "100 true", "100 false"),
                arguments("a duplicate is called one", "200 false", "200 true"),
                arguments("a conflict is with other bytes", "43 0 1 999", "43 0 1 701"),
                arguments("only what was sequenced expires", "Acked 42 0 1 100 true", "Failed 42 0 1 EXPIRED"),
                arguments("a publisher learns its last number", "Opened 61 2 1", "Opened 61 2 0"),
                arguments("a fenced publisher gets nothing more in", "4000 812", "4000 802"),
                arguments("only a newer publisher fences", "Acked 70 2 2 400 false", "Failed 70 2 2 FENCED"),
                arguments("a subscriber that falls behind is told", "live (FellBehind|CaughtUp) .*\n", ""),
                arguments("only a subscriber that fell behind catches up", "live (Lapped|FellBehind) .*\n", ""),
                arguments(
                        "a subscriber is told before it gets a stale message",
                        "live Lapped 45\n(.*\n)(.*\n)",
                        "live Overdue 45\n$2$1"),
                arguments("a subscriber is told once each time that it falls behind", "live FellBehind 46\n", "$0$0"),
                arguments("a refused message is absent", "TIMED_OUT", "FULL"),
                arguments("the answer is prompt", "Failed 150", "Failed 4000000000"),
                arguments("every offer is answered", "gateway Failed 230 .*\n", ""),
                arguments("an offer has one answer, in its turn", "gateway Acked 40 .*\n", "$0$0"),
                arguments(
                        "nothing is sequenced without a majority",
                        "Failed 150 0 3 TIMED_OUT",
                        "Acked 150 0 3 500 false"),
                arguments("nothing is sequenced without a majority", "Delivered 315", "Delivered 199"),
                arguments("a majority serves every publisher", "Demand 25 90", "Demand 200 290"),
                arguments("the run does some work, and ends", "trial Ended .*\n", ""),
                arguments("no leader is confirmed without a majority", "Confirmed 300 301", "Confirmed 150 151"),
                arguments("the disks agree in the end", "1 0 77", "1 0 78"),
                arguments("seen during the run", "trial Ended", "trial Breach 1 6 crashed\ntrial Ended"));
    }

    @Test
    void anHonestRecordBreaksNoPromise() throws IOException {
        Verdict verdict = check(HONEST);

        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.counts()).containsEntry("messages in the stream", 5L).containsEntry("deliveries", 7L);
    }

    @ParameterizedTest(name = "{0}: {1}")
    @MethodSource("doctoredRecords")
    void aDoctoredRecordBreaksItsRule(String rule, String pattern, String replacement) throws IOException {
        assertThat(check(HONEST.replaceAll(pattern, replacement)).violations())
                .extracting(Verdict.Violation::rule)
                .contains(rule);
    }

    @Test
    void aRunThatExpiresExcusesAnExpiredRetryButNotAMissingOne() throws IOException {
        String expired = HONEST.replace("1000 false false", "1000 true false")
                .replace("Acked 42 0 1 100 true", "Failed 42 0 1 EXPIRED");

        assertThat(check(expired).violations()).isEmpty();
        assertThat(check(expired.replace("EXPIRED", "MISSING")).violations())
                .extracting(Verdict.Violation::rule)
                .containsExactly("what has not expired is found");
    }

    @ParameterizedTest
    @CsvSource({
        "Acked 42 0 1 100 true, Failed 42 0 1 EXPIRED",
        "Left 53 400 0 -, Left 53 400 0 expired",
        "replay Delivered 311 .*\\n.*\\n, ''"
    })
    void onlyWhatIsBeyondTheBudgetOrTheRetentionMayBeCalledExpired(String honest, String told) throws IOException {
        String record = HONEST.replace("1000 false false", "1000 true false").replaceFirst(honest, told)
                + "other Subscribed 1 NUMBER 1 any\nother Delivered 311 1 100 200 7 1 1000 701\n";

        assertThat(check(record + "trial Keeps 0 1000 9000000000\n").violations())
                .extracting(Verdict.Violation::rule)
                .containsExactly("only what is due expires");
        assertThat(check("trial Keeps 0 100 9000000000\n").violations()).isEmpty();
        assertThat(check("trial Keeps 0 1000 1\n").violations()).isEmpty();
    }

    @Test
    void aTwinMayCallItsOwnMessageADuplicateIfTheLeaderMayHaveChanged() throws IOException {
        assertThat(check(TWIN_TOLD_DUPLICATE).violations()).isEmpty();
    }

    @Test
    void aTwinMayCallItsOwnMessageADuplicateAfterANewSession() throws IOException {
        assertThat(check(TWIN_TOLD_DUPLICATE + SAME_LEADER + "gateway Welcomed 35 0\n")
                        .violations())
                .isEmpty();
    }

    @Test
    void aTwinMayNotCallItsOwnMessageADuplicateOtherwise() throws IOException {
        assertThat(check(TWIN_TOLD_DUPLICATE + SAME_LEADER + "gateway Welcomed 29 0\n")
                        .violations())
                .extracting(Verdict.Violation::rule)
                .containsExactly("a duplicate is called one");
    }

    @Test
    void twinsMayNotBothBeToldDuplicateUnderOneLeader() throws IOException {
        String other = "other Opening 1 0 7 TWIN\nother Offered 31 0 2 702\nother Acked 40 0 2 200 true\n";

        assertThat(check(TWIN_TOLD_DUPLICATE + SAME_LEADER + other).violations())
                .extracting(Verdict.Violation::rule)
                .containsOnly("a duplicate is called one");
    }

    @Test
    void serviceOutputMustBeTheOneThatWasDue() throws IOException {
        String record = HONEST.replace(
                "replay Left 316 600 600", "replay Delivered 316 6 600 700 900 1 6000 55\nreplay Left 317 700 700");

        assertThat(check(record + "audit OutputDue 320 900 1 56\n").violations())
                .extracting(Verdict.Violation::rule)
                .containsExactly("a service's output is the one that was due");
    }

    @Test
    void aTwinMustStillCallADuplicateOne() throws IOException {
        assertThat(check(HONEST.replace("STEADY", "TWIN").replace("100 true", "100 false"))
                        .violations())
                .extracting(Verdict.Violation::rule)
                .containsExactly("a duplicate is called one");
    }

    @Test
    void whatIsWrittenIsReadBackWithoutATornLastLine() throws IOException {
        List<Event> written = List.of(new Event.Failed(1, 2, 3, Failure.FENCED), new Event.Left(4, 5, 6, ""));
        try (Diary diary = new Diary(folder, "killed")) {
            written.forEach(diary::write);
        }
        Path file = Diary.filesIn(folder).getFirst();
        Files.writeString(file, "Offered\t7\t2\t4\t12", StandardOpenOption.APPEND);

        List<Event> read = new ArrayList<>();
        Diary.read(file, read::add);

        assertThat(read).isEqualTo(written);
    }

    private Verdict check(String record) throws IOException {
        for (String line : record.lines().toList()) {
            String[] fileAndEvent = line.split(" ", 2);
            Files.writeString(
                    folder.resolve(fileAndEvent[0] + ".events"),
                    fileAndEvent[1].replaceAll("-$", "").replace(' ', '\t') + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        }
        return Checker.check(folder);
    }
}
