package io.kestrel.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.client.Cluster;
import io.kestrel.client.Setting;
import io.kestrel.client.Settings;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.transport.Address;
import io.kestrel.transport.VersionRange;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StatusTest {
    private static final Cluster CLUSTER = new Cluster(
            1, List.of(Address.of(1, 100), Address.of(2, 100), Address.of(3, 100)), List.of(), Settings.defaults(2));

    @Test
    void aRecoveringNodesNumbersAreNotTheClusters() {
        NodeState recovering = state(1, NodeState.Role.RECOVERING, 9, 9000, 0, 0);
        NodeState candidate = state(0, NodeState.Role.CANDIDATE, 2, 500, 0, 0);

        JsonNode alone = status(null, null, recovering, null).json();
        JsonNode withAnother = status(null, candidate, recovering, null).json();

        assertThat(List.of(alone.get("epoch"), alone.get("commit"))).allMatch(JsonNode::isNull);
        assertThat(withAnother.toString()).startsWith("{\"leader\":null,\"epoch\":2,\"commit\":500,");
    }

    @Test
    void voterThatHasLongLackedSomethingCommittedHasARemark() {
        NodeState leader = differing(List.of(), List.of(), List.of());
        Operator.Answers answers = new Operator.Answers(
                List.of(Optional.of(leader), Optional.empty(), Optional.empty()),
                Optional.of(leader),
                new TreeMap<>(),
                MemberList.ofFounders(3),
                Map.of(0, Duration.ofSeconds(10)),
                false);

        assertThat(new Status(CLUSTER, answers, History.ORIGINAL).text()).contains("committed 10s ago");
    }

    @Test
    void aLeaderThatNoMajorityConfirmsIsNotTheClusters() {
        Status status = status(null, state(0, NodeState.Role.LEADER, 2, 500, 0, 0), null, null);

        assertThat(status.json().get("leader").isNull()).isTrue();
        assertThat(status.text()).contains("waits for nodes 1, 2", "1 more").doesNotContain("--trust-disk");
    }

    @Test
    void aNodeThatIsCutOffFromTheLeaderIsPointedOut() {
        NodeState leader = state(0, NodeState.Role.LEADER, 2, 30_000_000, 0, 0);
        NodeState cutOff = state(1, NodeState.Role.CANDIDATE, 2, 500, 0, 0);

        assertThat(status(leader, leader, cutOff, null).text()).containsOnlyOnce("does not hear the leader");
    }

    @Test
    void aNodeThatCatchesUpShowsHowFarAndHowLong() {
        NodeState leader = state(0, NodeState.Role.LEADER, 2, 30_000_000, 0, 0);
        NodeState behind = state(1, NodeState.Role.RECOVERING, 2, 5_000_000, 25_000_000, 2_500_000_000L);

        Status status = status(leader, leader, behind, null);

        assertThat(status.text()).contains("25.0 MB behind, about 3s left");
        assertThat(status.json().at("/nodes/1/catch_up_ms").asLong()).isEqualTo(2500);
    }

    @Test
    void nodesWhoseSettingsDifferAreNamedAndOnlySegmentCallsForAction() {
        NodeState leader = differing(List.of(), List.of(Setting.MTU, Setting.RETENTION), List.of());
        NodeState refusing = differing(List.of(), List.of(), List.of(Setting.SEGMENT));

        Status rolling = status(leader, leader, null, null);
        Status wrong = status(refusing, refusing, null, null);

        assertThat(rolling.text()).contains("Nodes 0 and 1 differ in mtu, retention.");
        assertThat(rolling.json().has("advice")).isFalse();
        assertThat(wrong.json().at("/differences/0").asText()).isEqualTo("Nodes 0 and 2 differ in segment.");
        assertThat(wrong.json().get("advice").asText()).contains("`segment` refuse each other");
    }

    private static NodeState differing(List<Setting> first, List<Setting> second, List<Setting> third) {
        return state(0, NodeState.Role.LEADER, 2, 500, 0, 0, List.of(first, second, third));
    }

    @Test
    void aDiskThatWasVouchedForIsWarnedOfUntilItsNumberIsSaved() {
        NodeState leader = state(0, NodeState.Role.LEADER, 2, 500, 0, 0);
        NodeState vouched = state(1, NodeState.Role.FOLLOWER, 2, 500, 0, 0);
        assertThat(status(leader, leader, vouched, null).json().has("advice")).isFalse();

        vouched.counters().put(Counter.VOUCHED_UNCONFIRMED, 1L);

        assertThat(status(leader, leader, vouched, null).text()).contains("node 1 was vouched for");
    }

    @Test
    void aLogThatIsCutOffBeyondEveryOtherIsNotOfferedForTrust() {
        NodeState damaged = state(0, NodeState.Role.RECOVERING, 2, 500, 0, 0);
        NodeState behind = state(1, NodeState.Role.RECOVERING, 2, 600, 0, 0);
        damaged.counters().put(Counter.CUT_OFF_BYTES, 400L);

        assertThat(status(null, damaged, behind, null).text())
                .contains("node 0 is damaged")
                .doesNotContain("--trust-disk");
    }

    @Test
    void aFollowerThatIsFarBehindAndNotGainingIsShownAndIsNotReady() {
        NodeState leader = state(0, NodeState.Role.LEADER, 2, 300_000_000, 0, 0);
        NodeState losing = follower(200_000_000, 0);

        assertThat(status(leader, leader, losing, null).text()).contains("catching up: 200.0 MB behind, not gaining");
        assertThat(losing.isReady(CLUSTER.settings())).isFalse();
        assertThat(follower(1000, 0).isReady(CLUSTER.settings())).isTrue();
    }

    @Test
    void nodesThatHaveYetToCopyWhatSurvivedALossWaitForTheOneThatHasIt() {
        Status status = status(null, null, follower(0, 1L << 50), follower(0, 1L << 50));

        assertThat(status.text()).contains("waits for node 0", "do not empty").doesNotContain("should end soon");
    }

    @Test
    void adviceToAcceptASecondLossWithoutANodeNamesThePresentHistory() {
        NodeState[] nodes = new NodeState[3];
        for (int id : List.of(1, 2)) {
            nodes[id] = new NodeState(
                    id,
                    NodeState.Role.RECOVERING,
                    2,
                    -1,
                    0,
                    0,
                    0,
                    0,
                    0,
                    false,
                    DiskState.LOST,
                    CLUSTER.membersChecksum(),
                    0,
                    77,
                    List.of(),
                    Map.of());
        }

        assertThat(status(null, nodes).text()).contains("--accept-loss=77");
    }

    /** A standby, or a member that only a restored log names, may be absent though every voter answers. */
    @Test
    void adviceNamesTheHistoryThoughEveryVoterAnswers() {
        NodeState[] nodes = new NodeState[3];
        Arrays.setAll(nodes, id -> recovering(id, DiskState.LOST, 77));

        assertThat(status(null, nodes).text()).contains("--accept-loss=77");
    }

    @Test
    void nodesOfAnotherVersionAreNamedAndNotTakenForLost() {
        VersionRange six = new VersionRange(6, 6);
        NodeState upgraded = state(0, NodeState.Role.RECOVERING, 2, 0, 0, 0);
        Status status = new Status(
                CLUSTER,
                new Operator.Answers(
                        List.of(Optional.of(upgraded), Optional.empty(), Optional.empty()),
                        Optional.empty(),
                        new TreeMap<>(Map.of(1, six, 2, six))),
                History.ORIGINAL);

        assertThat(status.text())
                .contains("node 1 speaks wire version 6")
                .doesNotContain("no leader", "Restart", "--accept-loss");
        assertThat(status.json().at("/nodes/2/other_wire_version").asInt()).isEqualTo(6);
    }

    @Test
    void halfOfTheDisksLostOrCopiedIsTooManyForAnElection() {
        assertThat(adviceToFourVoters(DiskState.LOST)).contains("--accept-loss").doesNotContain("should end soon");
        assertThat(adviceToFourVoters(DiskState.COPIED)).contains("--moved");
        assertThat(adviceToFourVoters(null)).contains("each on its own data folder");
    }

    /** Two have intact disks. The others have that one, or are down if it is null. */
    private static String adviceToFourVoters(DiskState ofTwo) {
        MemberList four = CLUSTER.memberList().with(new MemberList.Member(3, true, "10.0.0.4:100"));
        List<Optional<NodeState>> nodes = four.ids().stream()
                .map(id ->
                        Optional.ofNullable(id < 2 ? DiskState.INTACT : ofTwo).map(disk -> recovering(id, disk, 0)))
                .toList();
        Operator.Answers answers =
                new Operator.Answers(nodes, Optional.empty(), new TreeMap<>(), four, Map.of(), false);
        return new Advice(CLUSTER.with(four, Address::parse), answers, History.ORIGINAL).withoutLeader();
    }

    @Test
    void adviceToExpireGoesByTheLongestRetentionThatAMajorityOfNodesTell() {
        NodeState leader = state(0, NodeState.Role.LEADER, 2, 500, 0, 0);
        NodeState follower = state(1, NodeState.Role.FOLLOWER, 2, 500, 0, 0);
        for (NodeState node : List.of(leader, follower)) {
            node.counters().put(Counter.EXPIRY_DELAY_SECONDS, 7200L);
            node.counters().put(Counter.EXPIRY_OVERDUE_SECONDS, 3600L);
        }
        Duration longest = Duration.ofDays(900);
        leader.counters().put(Counter.RETENTION_NS, longest.toNanos() / 2);
        assertThat(status(leader, leader, follower, null).text())
                .contains("Expiry is")
                .doesNotContain("--before");

        follower.counters().put(Counter.RETENTION_NS, longest.toNanos());

        String time = status(leader, leader, follower, null).text().replaceFirst("(?s).*--before (\\S+)`.*", "$1");
        assertThat(Instant.parse(time)).isCloseTo(Instant.now().minus(longest), within(1, ChronoUnit.HOURS));
    }

    private static NodeState recovering(int id, DiskState disk, long history) {
        return new NodeState(
                id,
                NodeState.Role.RECOVERING,
                2,
                -1,
                0,
                0,
                0,
                0,
                0,
                false,
                disk,
                CLUSTER.membersChecksum(),
                0,
                history,
                List.of(),
                Map.of());
    }

    @Test
    void electionThatNeedsARemovedVoterIsNotSaidToEndSoon() {
        NodeState[] nodes = new NodeState[3];
        Arrays.setAll(nodes, id -> state(id, NodeState.Role.RECOVERING, 2, 100, 0, 0));
        nodes[1].counters().put(Counter.VOTERS_LEAVING, 1L);

        assertThat(status(null, nodes).headline())
                .contains("the voter that was being removed", "--trust-disk")
                .doesNotContain("Every node is up");
    }

    @Test
    void leaderWhoseLogIsStillBeingCopiedIsNotBlamedOnAnElection() {
        NodeState leader = holding(0, NodeState.Role.LEADER, 9000, 9100);

        Status status = status(null, leader, holding(1, NodeState.Role.FOLLOWER, 9000, 100), null);

        assertThat(status.headline()).contains("Node 0 has been elected").doesNotContain("election should end");
    }

    @Test
    void backupThatIsRestoredAgainIsKeptAndTheUnfinishedCopiesOfItAreGivenUp() {
        Status status = status(
                null,
                holding(0, NodeState.Role.RECOVERING, 0, 500),
                holding(1, NodeState.Role.FOLLOWER, 9000, 100),
                holding(2, NodeState.Role.FOLLOWER, 9000, 200));

        assertThat(status.headline())
                .contains("keep aside the folder of nodes 1, 2")
                .doesNotContain("folder of node 0");
    }

    private static NodeState holding(int id, NodeState.Role role, long history, long durable) {
        return new NodeState(
                id,
                role,
                2,
                -1,
                durable,
                durable,
                0,
                0,
                0,
                false,
                DiskState.INTACT,
                CLUSTER.membersChecksum(),
                0,
                history,
                List.of(),
                Map.of());
    }

    private static NodeState follower(long behindBytes, long history) {
        return new NodeState(
                1,
                NodeState.Role.FOLLOWER,
                2,
                0,
                0,
                0,
                0,
                behindBytes,
                0,
                false,
                DiskState.INTACT,
                CLUSTER.membersChecksum(),
                0,
                history,
                List.of(),
                Map.of());
    }

    private static Status status(NodeState confirmed, NodeState... nodes) {
        List<Optional<NodeState>> answers =
                Arrays.stream(nodes).map(Optional::ofNullable).toList();
        return new Status(CLUSTER, new Operator.Answers(answers, Optional.ofNullable(confirmed)), History.ORIGINAL);
    }

    private static NodeState state(int id, NodeState.Role role, int epoch, long commit, long behindBytes, long leftNs) {
        return state(id, role, epoch, commit, behindBytes, leftNs, List.of());
    }

    private static NodeState state(
            int id,
            NodeState.Role role,
            int epoch,
            long commit,
            long behindBytes,
            long leftNs,
            List<List<Setting>> differences) {
        return new NodeState(
                id,
                role,
                epoch,
                -1,
                commit,
                commit,
                0,
                behindBytes,
                leftNs,
                false,
                DiskState.INTACT,
                CLUSTER.membersChecksum(),
                0,
                0,
                differences,
                new EnumMap<>(Counter.class));
    }
}
