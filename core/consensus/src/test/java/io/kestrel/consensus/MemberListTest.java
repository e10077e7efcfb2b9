package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.DiskState;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberList;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberListTest {
    private static final MemberList FIVE = MemberList.ofFounders(5);

    @Test
    void listReadsBackWholeOrNotAtAll() {
        MemberList list = MemberChange.add("far.example:7000")
                .applyTo(FIVE, MemberList.SLOTS)
                .nextVersionIn(0);
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[list.bytes()]);
        list.write(buffer, 0);

        assertThat(MemberList.fromWords(list.toWords())).isEqualTo(list);
        assertThat(IntStream.range(0, list.bytes()).mapToObj(bytes -> MemberList.read(buffer, 0, bytes)))
                .containsOnlyNulls();
    }

    @Test
    void newMemberSkipsTheIdsWhoseSlotsAreTaken() {
        MemberList list = FIVE.with(new MemberList.Member(7, false, "a:1")).without(2);

        assertThat(list.freeId(MemberList.SLOTS)).isEqualTo(10);
        assertThat(FIVE.freeId(5)).isEqualTo(-1);
    }

    @Test
    void unanimousElectionNeedsARemovedVoterUntilItsRemovalIsCommitted() {
        Membership members = new Membership(FIVE);
        members.set(FIVE.without(4), FIVE, true);
        Tally tally = new Tally(0, members);
        IntStream.of(1, 2, 3)
                .forEach(voter -> tally.add(new Vote(
                        voter, 1, 1, false, 1, 1, VoteRequest.Round.VOTE, true, CrashVector.NONE, DiskState.INTACT)));
        assertThat(tally.isUnanimous(DiskState.INTACT, true)).isFalse();

        members.set(FIVE.without(4), FIVE.without(4), true);
        assertThat(tally.isUnanimous(DiskState.INTACT, true)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "4, 1", "5, 1", "6, 2"})
    void changeNeedsAllButSoManyOfTheNextVotersToBeReady(int voters, int mostUnready) {
        MemberList next = MemberList.ofFounders(voters);

        assertThat(Quorum.areEnoughReady(next, node -> node >= mostUnready)).isTrue();
        assertThat(Quorum.areEnoughReady(next, node -> node > mostUnready)).isFalse();
    }
}
