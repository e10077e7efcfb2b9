package io.kestrel.consensus;

import static io.kestrel.consensus.LogClock.TOLERANCE_NS;
import static io.kestrel.consensus.LogClock.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock's three parts, with one log that every node has, and messages that take a random time. */
class LogClockTest {
    private static final long MS = 1_000_000;
    private static final long SECOND = 1000 * MS;
    private static final long DAY = 86_400 * SECOND;

    private final SplittableRandom random = new SplittableRandom(1);
    private final LoggedTime log = new LoggedTime();
    private List<Member> members;
    private Member leader;
    private LeaderClock running;
    private int epoch;
    private long realNs;
    private long markers;
    private long gaps;

    /** The real time less the reading, for the marker at which that was greatest. */
    private long greatestLagNs = Long.MIN_VALUE;

    /** By how much a difference of readings has at most exceeded the real time between them. */
    private long excessNs;

    private final class Member {
        final int id;
        long bootOffsetNs = random.nextLong(DAY);
        LogClock clock;

        Member(int id) {
            this.id = id;
            start(LogClock.State.NONE);
        }

        void start(LogClock.State saved) {
            clock = new LogClock(() -> realNs + bootOffsetNs, saved, () -> {});
        }

        void reboot() {
            bootOffsetNs = random.nextLong(DAY) - realNs;
            start(clock.state().afterReboot());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void differenceOfReadingsNeverExceedsTheRealTimeThroughElectionsSleepsAndReboots(int size) {
        runAtRandom(size, () -> {});

        assertThat(excessNs).isZero();
        assertThat(gaps).isGreaterThan(100);
        assertThat(log.lastNs()).isGreaterThan(realNs / 4);
    }

    /** The faulty host gains up to 300 ms at each election or reboot in which no other clock can contradict it. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void oneClockThatKeepsLeapingByDaysGainsOnlySeconds(int size) {
        runAtRandom(
                size, () -> members.getFirst().bootOffsetNs += random.nextLong(random.nextBoolean() ? SECOND : DAY));

        assertThat(excessNs).isLessThan(2 * SECOND);
    }

    @Test
    void restartOfEveryProcessLosesNoTimeAndMarksNoGap() {
        found(3);
        long lagNs = realNs - running.readNs();

        realNs += DAY;
        members.forEach(member -> member.start(member.clock.state()));
        elect();

        assertThat(realNs - running.readNs()).isBetween(lagNs, lagNs + 2 * MS);
        assertThat(gaps).as("the founding's").isEqualTo(1);
    }

    @Test
    void rebootOfEveryHostKeepsTheTimeThatWasSeenAndMarksTheRestAsAGap() {
        found(3);
        realNs += DAY;
        beat(3);
        long beforeNs = leader.clock.confirmedNs();

        realNs += DAY;
        members.forEach(Member::reboot);
        elect();

        assertThat(beforeNs).isGreaterThan(DAY);
        assertThat(log.gapNs()).isEqualTo(beforeNs + epoch);
    }

    /** A real leader takes a moment from its election to its first marker. */
    @Test
    void idleTimeOutlastsAnElectionThoughTheLastGapWasMarkedAMomentLate() {
        members = IntStream.range(0, 3).mapToObj(Member::new).toList();
        win(members.subList(0, 2));
        realNs += MS;
        mark();
        beat(20);
        realNs += DAY;
        beat(3);

        elect();

        assertThat(log.lastNs()).isGreaterThan(DAY);
        assertThat(gaps).as("the founding's").isEqualTo(1);
    }

    @Test
    void leaderWhoseOnlyHeartbeatWasADayLateMarksAGap() {
        electNodeThatIsADayBehind();

        assertThat(gaps).isEqualTo(2);
    }

    @Test
    void dayThatOneLeaderHasMissedDoesNotComeBackWithTheNext() {
        Member first = electNodeThatIsADayBehind();

        win(List.of(first, leader));
        mark();

        assertThat(excessNs).isZero();
    }

    @Test
    void leaderThatWakesGivesNoReadingUntilAMajorityHasSleptToo() {
        found(3);

        realNs += DAY;

        assertThat(running.readNs()).isEqualTo(UNKNOWN);
        beat(2);
        assertThat(running.readNs()).isBetween(DAY, realNs);
    }

    @Test
    void leaderWhoseClockDriftsAheadIsHeldToTheMajorityWithoutAGap() {
        found(3);
        long lagNs = realNs - running.readNs();

        for (int i = 0; i < 100_000; i++) {
            leader.bootOffsetNs += MS / 10;
            beat(1);
        }

        assertThat(running.readNs() + lagNs - realNs).isBetween(0L, TOLERANCE_NS + 10 * MS);
        assertThat(running.owesGap()).isFalse();
    }

    @Test
    void noAgeIsProvenForARecordOfALaterEpochOrByAProcessThatHasHeardNoLeader() {
        found(3);
        LogClock clock = leader.clock;
        assertThat(clock.provenAgeNs(epoch, 0)).isPositive();

        leader.start(clock.state());

        assertThat(clock.provenAgeNs(epoch + 1, 0)).isNegative();
        assertThat(leader.clock.provenAgeNs(epoch, 0)).isNegative();
    }

    @Test
    void gapThatIsCutFromTheLogTakesItsTimelineAndReadingsWithIt() {
        log.onMarker(100, 7, 5, true);
        log.onCommit(200);
        log.onMarker(200, 9, 50, true);
        log.onMarker(300, 9, DAY, false);

        log.truncate(200);

        assertThat(List.of(log.timeline(), log.gapNs(), log.gapPosition(), log.lastNs()))
                .containsExactly(7L, 5L, 100L, 49L);
    }

    private void runAtRandom(int size, Runnable fault) {
        found(size);
        for (int step = 0; step < 3_000_000; step++) {
            Member any = members.get(random.nextInt(size));
            switch (random.nextInt(16)) {
                case 0 -> elect();
                case 1 -> realNs += random.nextLong(random.nextBoolean() ? 2 * SECOND : DAY);
                case 2 -> {
                    any.reboot();
                    if (any.id == leader.id) {
                        elect();
                    }
                }
                case 3, 4 -> fault.run();
                case 5, 6, 7 -> mark();
                default -> beat(1);
            }
        }
    }

    @Test
    void leaderThatDiesJustAfterItsGapCostsNoSecondGap() {
        members = IntStream.range(0, 3).mapToObj(Member::new).toList();
        win(members.subList(0, 2));
        mark();
        exchange(members.get(1));
        realNs += 30 * MS;

        win(members.subList(1, 3));
        mark();

        assertThat(gaps).isEqualTo(1);
    }

    @Test
    void voteThatWaitedForTheElectionMakesNothingLookOlderAtItsVoter() {
        found(5);
        leader = members.getFirst();
        Member early = members.get(1);
        VoterClocks votes = new VoterClocks(leader.id, new Membership(5), leader.clock, 30 * MS);
        votes.onVote(early.id, 1, early.clock.view());
        realNs += 90 * MS;
        votes.onVote(2, 1, members.get(2).clock.view());
        running = votes.lead(++epoch, epoch - 1, log, random::nextLong);
        mark();

        exchange(early);

        assertThat(early.clock.maxReadingAt(early.clock.bootNs()) - running.readNs())
                .isBetween(0L, 2 * MS);
    }

    /** A node reboots, and is paused for a day with a heartbeat in its socket. Returns the first leader, which has counted that day. */
    private Member electNodeThatIsADayBehind() {
        found(3);
        Member first = leader;
        Member paused = members.get((first.id + 1) % 3);
        Member third = members.get((first.id + 2) % 3);
        paused.reboot();
        long readingNs = running.readNs();
        long confirmedNs = first.clock.confirmedNs();
        realNs += DAY;
        exchange(third);
        running.review();
        paused.clock.onHeartbeat(epoch, running.timeline(), first.clock.gapNs(), readingNs, confirmedNs, UNKNOWN);
        third.reboot();
        win(List.of(paused, third));
        mark();
        return first;
    }

    private void found(int size) {
        members = IntStream.range(0, size).mapToObj(Member::new).toList();
        elect();
        beat(20);
    }

    private void elect() {
        List<Member> shuffled = new ArrayList<>(members);
        Collections.shuffle(shuffled, random);
        win(shuffled.subList(0, members.size() / 2 + 1));
        mark();
    }

    /** The first of those nodes is elected by the others. */
    private void win(List<Member> majority) {
        leader = majority.getFirst();
        VoterClocks votes = new VoterClocks(leader.id, new Membership(members.size()), leader.clock, 30 * MS);
        for (Member voter : majority.subList(1, majority.size())) {
            LogClock.View view = voter.clock.view();
            travel();
            votes.onVote(voter.id, 1, view);
        }
        running = votes.lead(++epoch, epoch - 1, log, random::nextLong);
    }

    private void mark() {
        long readingNs = running.markerReadingNs();
        if (readingNs != UNKNOWN) {
            assertThat(readingNs).isGreaterThanOrEqualTo(log.lastNs() + (running.owesGap() ? 1 : 0));
            gaps += running.owesGap() ? 1 : 0;
            log.onMarker(++markers, running.timeline(), readingNs, running.owesGap());
            running.onMarker(readingNs);
            greatestLagNs = Math.max(greatestLagNs, realNs - readingNs);
            noteExcess(readingNs);
        }
    }

    /** One datagram in ten is lost, unless there are several rounds. */
    private void beat(int rounds) {
        for (int round = 0; round < rounds; round++) {
            running.review();
            for (Member follower : members) {
                if (follower.id != leader.id && (rounds > 1 || random.nextInt(10) > 0)) {
                    exchange(follower);
                }
            }
        }
    }

    private void exchange(Member follower) {
        long sentBootNs = leader.clock.bootNs();
        long readingNs = running.heartbeatReadingNs();
        travel();
        LogClock clock = follower.clock;
        clock.onHeartbeat(
                epoch,
                running.timeline(),
                leader.clock.gapNs(),
                readingNs,
                leader.clock.confirmedNs(),
                running.maxOffsetNs(follower.id));
        noteExcess(clock.confirmedNs());
        long bootNs = clock.bootNs();
        travel();
        running.onReport(follower.id, bootNs, clock.ownCountNs(bootNs), sentBootNs);
    }

    private void noteExcess(long readingNs) {
        excessNs = Math.max(excessNs, readingNs + greatestLagNs - realNs);
    }

    private void travel() {
        realNs += random.nextLong(MS / 20, MS);
    }
}
