package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private static final int MAX_SIZE = 8;

    @Test
    void aSetIsAMajorityExactlyIfItOutnumbersTheRest() {
        for (int size = 1; size <= MAX_SIZE; size++) {
            Membership members = new Membership(size);
            for (int bits = 0; bits < 1 << size; bits++) {
                int set = bits;
                int count = Integer.bitCount(set);
                assertThat(members.hasMajorityIn(set)).isEqualTo(count > size - count);
                assertThat(members.hasMajorityThat(node -> (set >> node & 1) != 0))
                        .isEqualTo(count > size - count);
                assertThat(members.allVoters(node -> (set >> node & 1) != 0)).isEqualTo(count == size);
            }
        }
    }

    @Test
    void nodesThatAreNoMembersDoNotCount() {
        Membership members = new Membership(3);

        assertThat(members.hasMajorityIn(Membership.setOf(0) | Membership.setOf(3)))
                .isFalse();
        assertThat(members.isVoter(3)).isFalse();
        assertThat(members.isVoter(Ballot.NOBODY)).isFalse();
    }

    @Test
    void theMajoritysValuesAreRightForEvenSizesAndTies() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 1000; round++) {
            int size = 1 + round % MAX_SIZE;
            long[] values = random.longs(size, -4, 4).toArray();
            long[] sorted = Arrays.stream(values).sorted().toArray();

            assertThat(new Membership(size).majorityAtLeast(values)).isEqualTo(sorted[(size - 1) / 2]);
            assertThat(new Membership(size).majorityAtMost(values)).isEqualTo(sorted[size / 2]);
        }
    }

    @Test
    void twoClocksOfFourThatAreAheadDoNotMoveTheStamps() {
        long trueNs = TimeUnit.DAYS.toNanos(1);
        long aheadNs = TimeUnit.DAYS.toNanos(2);
        MajorityClock clock = new MajorityClock(0, new Membership(4), () -> aheadNs, () -> 0, () -> 0);
        clock.onPeerTime(1, aheadNs, 0);
        clock.onPeerTime(2, trueNs, 0);
        clock.onPeerTime(3, trueNs, 0);

        clock.compare(0);

        assertThat(clock.nanoTime()).isEqualTo(trueNs + MajorityClock.TOLERANCE_NS);
    }
}
