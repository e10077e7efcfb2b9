package io.kestrel.server.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.Counters;
import io.kestrel.server.Account;
import io.kestrel.server.Context;
import io.kestrel.transport.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three nodes that are short of room exchange accounts. At first node 0 leads, and node 1 uploads. */
class UploadLeaseTest {
    private static final Settings SETTINGS = Settings.defaults(8);
    private static final long SEGMENT = SETTINGS.segmentBytes();

    private final class Member {
        final int id;
        final PeerArchives peers;
        final UploadLease lease;
        long agreedEnd = 40 * SEGMENT;
        long storedEnd;
        boolean isPaused;

        Member(int id) {
            Host host = new Host(() -> nowNs, () -> nowNs, null, null, null);
            Cluster cluster = new Cluster(1, List.of(1L << 16, 2L << 16, 3L << 16), List.of(), SETTINGS);
            Context node = new Context(host, cluster, null, id, new Counters());
            this.id = id;
            this.peers = new PeerArchives(node);
            this.lease = new UploadLease(node, peers, () -> roomIsShort, () -> isUploading);
        }

        void review() {
            lease.review(leader == id, agreedEnd, storedEnd);
        }

        Account account() {
            return new Account(
                    id,
                    leader == id,
                    lease.isFit(),
                    true,
                    0,
                    0,
                    agreedEnd,
                    0,
                    storedEnd,
                    lease.number(),
                    0,
                    0,
                    0,
                    List.of(),
                    0,
                    0,
                    0,
                    0,
                    null);
        }
    }

    private long nowNs;
    private int leader;
    private boolean roomIsShort = true;
    private boolean isUploading = true;
    private final List<Member> members =
            IntStream.range(0, 3).mapToObj(Member::new).toList();

    @BeforeEach
    void settle() {
        pass(10);
        assertThat(uploaders()).containsExactly(1);
    }

    @Test
    void leaseOutlivesEveryChangeOfLeader() {
        for (int next : List.of(1, 2, 0)) {
            leader = next;
            pass(100);
            assertThat(uploaders()).containsExactly(1);
        }
    }

    @Test
    void leaderPassesTheLeaseOnOnceRoomIsAmpleAndItsUploadsHaveEnded() {
        leader = 1;
        roomIsShort = false;
        pass(100);
        assertThat(uploaders()).isEmpty();

        isUploading = false;
        pass(10);
        assertThat(uploaders()).containsExactly(0);
    }

    @Test
    void holderThatWasPausedGivesWayToItsSuccessor() {
        members.get(1).isPaused = true;
        pass(30);
        assertThat(uploaders()).containsExactly(1, 2);

        members.get(1).isPaused = false;
        pass(2);
        assertThat(uploaders()).containsExactly(2);
    }

    @Test
    void nodeThatWakesHavingHeardNobodyDoesNotTakeTheLease() {
        Member waking = members.get(2);
        waking.isPaused = true;
        pass(100);

        waking.review();
        assertThat(uploaders()).containsExactly(1);
        waking.isPaused = false;
        pass(100);
        assertThat(uploaders()).containsExactly(1);
    }

    @Test
    void holderWhoseUploadFailsLosesTheLeaseForGood() {
        members.get(1).lease.onUpload(false);
        pass(10);
        assertThat(uploaders()).containsExactly(2);

        pass(400);
        assertThat(members.get(1).lease.isFit()).isTrue();
        assertThat(uploaders()).containsExactly(2);
    }

    @Test
    void allTryWhileTheStoreFailsThemAllAndTheFirstToSucceedGoesOn() {
        members.forEach(member -> member.lease.onUpload(false));
        pass(3);
        assertThat(uploaders()).containsExactly(0, 1, 2);

        members.get(2).lease.onUpload(true);
        pass(2);
        assertThat(uploaders()).containsExactly(2);
    }

    @Test
    void holderKeepsTheLeaseWhileItIsSlowAndLosesItOnceItHangs() {
        pass(900);
        members.get(1).storedEnd += SEGMENT;
        pass(900);
        assertThat(uploaders()).containsExactly(1);

        pass(120);
        assertThat(uploaders()).containsExactly(2);
    }

    @Test
    void otherFollowerTriesOnceWhenAShortageHasHalvedThePace() {
        flow(30, 4);
        assertThat(uploaders()).containsExactly(1);

        flow(25, 1);
        assertThat(uploaders()).containsExactly(2);

        flow(100, 1);
        assertThat(uploaders()).containsExactly(2);
    }

    @Test
    void leaderRelievesTheOnlyFollowerAndDoesNotHandBackAtOnce() {
        members.get(2).isPaused = true;
        flow(30, 4);

        flow(25, 1);
        assertThat(members.get(0).lease.mayUpload()).isTrue();

        roomIsShort = false;
        isUploading = false;
        flow(60, 4);
        assertThat(uploaders()).containsExactly(0);
    }

    @Test
    void streamThatSlowsWhileRoomIsAmpleMovesNoLease() {
        roomIsShort = false;
        flow(30, 4);

        flow(100, 1);
        assertThat(uploaders()).containsExactly(1);
    }

    @Test
    void holderThatLacksTheStreamKeepsTheLeaseOnlyWhileItHasSomethingToUpload() {
        members.get(1).agreedEnd -= SEGMENT;
        pass(100);
        assertThat(uploaders()).containsExactly(1);

        members.get(1).storedEnd = members.get(1).agreedEnd;
        pass(20);
        assertThat(uploaders()).containsExactly(2);
    }

    private void flow(int seconds, int segmentsPerSecond) {
        for (int i = 0; i < seconds; i++) {
            for (Member member : members) {
                member.agreedEnd += segmentsPerSecond * SEGMENT;
                member.storedEnd += segmentsPerSecond * SEGMENT;
            }
            pass(33);
        }
    }

    private void pass(int timeouts) {
        List<Member> awake = members.stream().filter(member -> !member.isPaused).toList();
        for (int i = 0; i < timeouts; i++) {
            nowNs += SETTINGS.electionTimeoutNs();
            for (Member member : awake) {
                awake.stream().filter(peer -> peer != member).forEach(peer -> member.peers.onAccount(peer.account()));
                member.review();
            }
        }
    }

    private List<Integer> uploaders() {
        return members.stream()
                .filter(member -> member.lease.mayUpload())
                .map(member -> member.id)
                .toList();
    }
}
