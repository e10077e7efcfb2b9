package io.kestrel.server.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.Counters;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.retention.LogPrefix;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        long objectReadNs;
        boolean isPaused;
        /** How long one upload takes on this node's path. */
        long uploadMs = 1000;
        /** How many it can make at once without slowing them. */
        int streams = SETTINGS.cold().streams();

        long trialEndsNs = Long.MAX_VALUE;

        Member(int id) {
            this(id, SETTINGS);
        }

        Member(int id, Settings settings) {
            Host host = new Host(() -> nowNs, () -> nowNs, null, null, null);
            Cluster cluster = new Cluster(1, List.of(1L << 16, 2L << 16, 3L << 16), List.of(), settings);
            NodeContext node = new NodeContext(host, cluster, null, id, new Counters());
            this.id = id;
            this.peers = new PeerArchives(node);
            this.lease = new UploadLease(node, peers, () -> roomIsShort, () -> isUploading);
        }

        void review() {
            lease.review(leader == id, agreedEnd, storedEnd, objectReadNs);
        }

        ArchiveStatus status() {
            return new ArchiveStatus(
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
                    ExpiryOrder.NONE,
                    0,
                    ArchiveStatus.ExpiryClaims.NONE,
                    0,
                    0,
                    0,
                    0,
                    null,
                    0,
                    ArchiveStatus.Span.NONE,
                    objectReadNs,
                    0,
                    0,
                    ArchiveStatus.Confirmation.NONE,
                    0,
                    LogPrefix.NONE);
        }
    }

    private long nowNs;
    private int leader;
    private double uploaded;
    private boolean roomIsShort = true;
    private boolean isUploading = true;
    private List<Member> members = IntStream.range(0, 3).mapToObj(Member::new).toList();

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
    void leaderThatPassedTheLeaseOnUploadsAgainIfRoomRunsShortBeforeItIsClaimed() {
        leader = 1;
        roomIsShort = false;
        isUploading = false;
        // The successor is first in line, and only later turns out to lack the stream.
        members.get(0).agreedEnd -= SEGMENT;
        pass(2);
        assertThat(uploaders()).isEmpty();

        roomIsShort = true;
        for (int tick = 0; tick < 8; tick++) {
            pass(1);
            assertThat(uploaders()).contains(1);
        }
        pass(10);
        assertThat(uploaders()).containsExactly(2);
    }

    @Test
    void nextHolderUploadsBeforeItHasClaimedTheLeaseWhileRoomIsShort() {
        members = IntStream.range(0, 3).mapToObj(Member::new).toList();
        members.forEach(member -> member.storedEnd = -1);
        pass(30);
        assertThat(uploaders()).as("during the roll call").isEmpty();

        members.forEach(member -> member.storedEnd = 0);
        pass(2);

        assertThat(uploaders()).containsExactly(1);
        assertThat(members).allMatch(member -> member.lease.number() == 0);
    }

    @Test
    void leaderKeepsTheLeaseUntilAFollowerReadsQuicklyAndThenPassesItToThatOne() {
        members.get(0).objectReadNs = TimeUnit.SECONDS.toNanos(10);
        members.get(2).objectReadNs = TimeUnit.SECONDS.toNanos(10);
        leader = 1;
        roomIsShort = false;
        isUploading = false;
        pass(100);
        assertThat(uploaders()).containsExactly(1);

        members.get(2).objectReadNs = TimeUnit.SECONDS.toNanos(1);
        pass(10);
        assertThat(uploaders()).containsExactly(2);
    }

    @Test
    void vacantLeaseGoesToASlowReaderIfNoFitNodeIsQuicker() {
        members.get(0).objectReadNs = TimeUnit.SECONDS.toNanos(8);
        members.get(2).objectReadNs = TimeUnit.SECONDS.toNanos(10);

        members.get(1).lease.onUpload(false);
        pass(10);

        assertThat(uploaders()).containsExactly(2);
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
    void longElectionTimeoutDoesNotLetAHungHolderKeepTheLease() {
        Settings slow = SETTINGS.toBuilder()
                .electionTimeoutNs(10 * SETTINGS.electionTimeoutNs())
                .build();
        members = IntStream.range(0, 3).mapToObj(id -> new Member(id, slow)).toList();
        pass(100);
        assertThat(uploaders()).containsExactly(1);

        pass(1100);

        assertThat(uploaders()).containsExactly(2);
    }

    @Test
    void shortElectionTimeoutDoesNotMakeASlowUploadCountAsHung() {
        Settings quick = SETTINGS.toBuilder()
                .electionTimeoutNs(SETTINGS.electionTimeoutNs() / 6)
                .build();
        members = IntStream.range(0, 3).mapToObj(id -> new Member(id, quick)).toList();
        pass(30);
        List<Integer> first = uploaders();

        pass(300);

        assertThat(uploaders()).hasSize(1).isEqualTo(first);
    }

    @Test
    void followerWithAQuickerPathTakesTheLeaseAndKeepsIt() {
        assertThat(flow(30)).containsExactly(1);

        members.get(1).uploadMs = 6000;

        assertThat(flow(60)).containsExactly(1, 2);
        assertThat(flow(1000)).containsExactly(2);
    }

    @Test
    void leaseStaysWhereItIsWhenTheStoreBecomesSlowForAll() {
        flow(30);

        members.forEach(member -> member.uploadMs = 4000);

        assertThat(flow(1000)).containsExactly(1);
    }

    @Test
    void leaseReturnsFromASlowFollowerOnceAPassingSlowdownIsOver() {
        members.get(0).uploadMs = 60_000;
        members.get(2).uploadMs = 6000;
        members.get(1).uploadMs = 60_000;
        assertThat(flow(60)).containsExactly(1, 2);
        flow(60);

        members.get(1).uploadMs = 100;

        assertThat(flow(100)).containsExactly(2, 1);
    }

    @Test
    void slowHolderIsRelievedThoughEveryUploadIsSlow() {
        members.forEach(member -> member.uploadMs = 24_000);
        members.get(1).uploadMs = 200_000;
        flow(1000);

        assertThat(flow(1000)).containsAnyOf(0, 2).hasSize(1);
    }

    @Test
    void leaseStaysWhereItIsAmongHostsWhoseOwnLinksAreFull() {
        members.forEach(member -> member.streams = 1);

        assertThat(flow(2000)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderRelievesSlowFollowersAndDoesNotHandBackAtOnce(boolean oneIsDown) {
        members.get(2).isPaused = oneIsDown;
        members.get(1).uploadMs = 20_000;
        members.get(2).uploadMs = 20_000;

        flow(25);
        assertThat(uploaders()).containsExactly(0);

        roomIsShort = false;
        isUploading = false;
        flow(60);
        assertThat(uploaders()).containsExactly(0);
    }

    @Test
    void streamThatSlowsWhileRoomIsAmpleMovesNoLease() {
        roomIsShort = false;
        flow(30);

        members.get(1).uploadMs = 6000;

        assertThat(flow(100)).containsExactly(1);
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

    @Test
    void vacantLeaseDoesNotGoToANodeThatLacksTheStream() {
        members.forEach(member -> member.storedEnd = -1);
        members.get(1).agreedEnd -= SEGMENT;
        pass(30);

        members.forEach(member -> member.storedEnd = 0);
        pass(10);

        assertThat(uploaders()).containsExactly(2);
    }

    /** The stream goes at the holder's pace. Returns the holders, in order. */
    private List<Integer> flow(int seconds) {
        List<Integer> holders = new ArrayList<>();
        for (long endNs = nowNs + seconds * 1_000_000_000L; nowNs < endNs; pass(1)) {
            Member holder = members.stream()
                    .max(Comparator.comparingLong(member -> member.lease.number()))
                    .orElseThrow();
            if (holders.isEmpty() || holders.getLast() != holder.id) {
                holders.add(holder.id);
            }
            uploaded += holder.streams * SETTINGS.electionTimeoutNs() / (1e6 * holder.uploadMs);
            for (Member member : members) {
                member.agreedEnd += ((long) uploaded) * SEGMENT;
                member.storedEnd += ((long) uploaded) * SEGMENT;
                if (nowNs >= member.trialEndsNs) {
                    member.lease.onTrial(member.uploadMs * 1_000_000);
                    member.trialEndsNs = Long.MAX_VALUE;
                } else if (member.lease.wantsTrial()) {
                    member.trialEndsNs = Math.min(member.trialEndsNs, nowNs + member.uploadMs * 1_000_000);
                }
            }
            uploaded %= 1;
        }
        return holders;
    }

    private void pass(int timeouts) {
        List<Member> awake = members.stream().filter(member -> !member.isPaused).toList();
        for (int i = 0; i < timeouts; i++) {
            nowNs += SETTINGS.electionTimeoutNs();
            for (Member member : awake) {
                awake.stream().filter(peer -> peer != member).forEach(peer -> member.peers.onAccount(peer.status(), 0));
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
