package io.kestrel.cli.monitor;

import io.kestrel.cli.cluster.Operator;
import io.kestrel.client.Cluster;
import io.kestrel.client.Setting;
import io.kestrel.client.status.NodeState;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.ExpiryDelay;
import io.kestrel.transport.VersionRange;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What an operator should do about the nodes' answers. Whatever may lose messages is said to, and is offered last. */
record Advice(Cluster cluster, Operator.Answers answers, History lastLoss) {
    /** The voters that did not answer. */
    List<Integer> awaited() {
        return cluster.memberList().voterIds().stream()
                .filter(id -> answers.of(id).isEmpty())
                .toList();
    }

    /** Nothing is known of such nodes but their version. They may be serving, so no advice that could lose messages may be given. */
    private Optional<String> onVersions() {
        SortedMap<Integer, VersionRange> others = answers.otherVersions();
        if (others.isEmpty()) {
            return Optional.empty();
        }
        String each = others.entrySet().stream()
                .map(other -> "node " + other.getKey() + " speaks " + other.getValue())
                .collect(Collectors.joining(", "));
        return Optional.of("This program speaks " + VersionRange.CURRENT + ", but " + each + "; "
                + others.firstEntry().getValue().remedy() + ".");
    }

    /** Present if nodes refuse each other for their cluster files, which matters even while there is a leader. */
    private Optional<String> onFiles() {
        return onMembers().or(this::onSegment);
    }

    /** A sentence for each two nodes whose settings differ, as they do during a rolling restart. */
    List<String> differences() {
        return answers.nodes().stream()
                .flatMap(Optional::stream)
                .flatMap(state -> cluster.ids().stream()
                        .filter(peer -> !state.differencesWith(peer).isEmpty())
                        .map(peer -> "Nodes %d and %d differ in %s."
                                .formatted(
                                        Math.min(state.node(), peer),
                                        Math.max(state.node(), peer),
                                        Setting.names(state.differencesWith(peer)))))
                .distinct()
                .sorted()
                .toList();
    }

    /** A sentence or two for each thing that needs attention, though the cluster may be serving. */
    List<String> warnings() {
        return Stream.of(onTimestamps(), onExpiryDelay())
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> onTimestamps() {
        return answers.leader()
                .filter(leader -> count(leader, Counter.TIMESTAMPS_UNCERTAIN) > 0)
                .map(_ ->
                        "New timestamps are marked as uncertain, because no majority of the nodes' clocks agrees with them."
                                + " Check the hosts' clocks, and start any node that is down.");
    }

    /** Each node measures the delay by its own wall clock, so the median counts. */
    private Optional<String> onExpiryDelay() {
        List<NodeState> sorted = states().sorted(
                        Comparator.comparingLong(state -> count(state, Counter.EXPIRY_DELAY_SECONDS)))
                .toList();
        return sorted.stream()
                .skip(Math.max(0, sorted.size() - 1) / 2)
                .findFirst()
                .filter(state -> count(state, Counter.EXPIRY_DELAY_SECONDS) > 0)
                .map(state -> ExpiryDelay.advice(
                        Duration.ofSeconds(count(state, Counter.EXPIRY_DELAY_SECONDS)),
                        Duration.ofSeconds(count(state, Counter.EXPIRY_OVERDUE_SECONDS)),
                        Instant.now(),
                        answers.retentionNs()));
    }

    private Optional<String> onSegment() {
        boolean differs = states().flatMap(state -> state.differences().stream())
                .anyMatch(settings -> settings.contains(Setting.SEGMENT));
        return differs
                ? Optional.of("Nodes that differ in `segment` refuse each other. Give every node the size with which"
                        + " the cluster was founded, and restart those whose file changes; their logs name both sizes.")
                : Optional.empty();
    }

    private Optional<String> onMembers() {
        List<Integer> others = those(state -> state.members() != cluster.membersChecksum());
        return others.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "The cluster file of " + names(others) + " lists other members than this one, and nodes whose"
                                + " lists differ refuse each other. Give every node and client the same list, with as many members as"
                                + " at first, and restart those whose file changes.");
    }

    /** What the operator should know although there is a leader. */
    Optional<String> withLeader() {
        return onColdCheck()
                .or(this::onVersions)
                .or(this::onFiles)
                .or(this::onVouching)
                .or(this::onClaim);
    }

    private Optional<String> onClaim() {
        return answers.leader()
                .filter(leader -> count(leader, Counter.COLD_STORE_AWAITS_CLAIM) > 0)
                .map(_ -> "The cold store waits for `kestrel claim-store`; the leader's log says why.");
    }

    private Optional<String> onColdCheck() {
        return answers.leader()
                .filter(leader -> count(leader, Counter.AWAITING_COLD_CHECK) > 0)
                .map(leader -> count(leader, Counter.COLD_STORE_AWAITS_CLAIM) > 0
                        ? "It takes no messages, as the cold store may belong to a later history; the leader's log says how to settle that."
                        : "It takes no messages until the cold tier answers, as only that can show whether the disks are old"
                                + " copies. Mend the store. Or, if you are sure that no folder was restored, restart one node with"
                                + " `kestrel node --skip-cold-check`; if you are wrong, positions will be used again.");
    }

    private Optional<String> onVouching() {
        List<Integer> vouched = those(state -> count(state, Counter.VOUCHED_UNCONFIRMED) > 0);
        return vouched.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "The disk of " + names(vouched)
                                + " was vouched for, or admitted on the word of one that was, and not every other node has"
                                + " recorded that. If a disk that was vouched for is a copy, keep the host with the original down until this warning has gone.");
    }

    /** Service needs a majority in good standing; or every node, and a majority of disks that are not known to be lost. */
    String withoutLeader() {
        return onVersions()
                        .or(this::onFiles)
                        .or(this::onCopying)
                        .or(this::onLoss)
                        .orElseGet(this::onWaiting)
                + onStandbys();
    }

    /** A new history commits nothing until a majority has copied the log on which it was founded. */
    private Optional<String> onCopying() {
        long latest = states().mapToLong(NodeState::history).max().orElse(0);
        List<Integer> joined = those(state -> state.history() == latest);
        List<Integer> copying = those(state -> state.history() == latest && state.durable() < latest);
        List<Integer> elected = those(state -> state.history() == latest && state.role() == NodeState.Role.LEADER);
        if (!copying.isEmpty() && !elected.isEmpty() && joined.size() >= majority()) {
            return Optional.of("Node " + elected.getFirst()
                    + " has been elected, and serves once a majority has copied what survived the accepted loss."
                    + " Leave every node running, and wait for " + names(copying) + ".");
        }
        long copiedEnd = states().filter(state -> state.history() == latest)
                .mapToLong(NodeState::durable)
                .max()
                .orElse(0);
        List<Integer> longer = those(state -> state.durable() > copiedEnd);
        if (!copying.equals(joined) || longer.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("A loss was accepted, but " + names(copying)
                + " copied only a part of what survived it, and less than is on "
                + names(longer)
                + ". Start the nodes that are down if you can. Otherwise stop every node, keep aside the folder of "
                + names(copying) + ", and accept the loss again with an empty one there.");
    }

    private String onStandbys() {
        List<Integer> standbys = cluster.memberList().standbyIds().stream()
                .filter(id -> answers.of(id).isPresent())
                .toList();
        return standbys.isEmpty() || states().count() >= majority()
                ? ""
                : " If the voters' site is gone for good, the standbys (" + names(standbys)
                        + ") can take over with `kestrel node " + lossFlag()
                        + " --voters`; whatever they had not yet copied is then lost.";
    }

    private Optional<String> onLoss() {
        List<Integer> restored = those(state -> state.disk() == DiskState.RESTORED);
        boolean historyIsGone = awaited().isEmpty() && states().allMatch(state -> state.durable() < state.history());
        long latest = states().mapToLong(NodeState::history).max().orElse(0);
        List<Integer> leftOut = those(state -> state.history() != latest && state.durable() > 0);
        if (!leftOut.isEmpty()) {
            return Optional.of("A loss was accepted without " + names(leftOut)
                    + ", and no history has a majority. Start the nodes"
                    + " that are down if you can. Otherwise keep aside the folder of " + names(leftOut)
                    + ", start it on an empty one,"
                    + " and give a node `" + lossFlag() + "`; whatever only that folder holds is then lost.");
        }
        if (leavesMajority(lost().size()) && !leavesMajority(lost().size() + copied().size())) {
            return Optional.of(
                    "The data folder of " + names(copied()) + " is a copy, which may be an old one, and too few"
                            + " originals are left to show that nothing is missing, so nothing starts by itself. If each was"
                            + " copied after its node last ran, restart those nodes once with `kestrel node --moved`: nothing is then"
                            + " lost, and positions go on as they were. If any is an older backup, put back the latest folders if"
                            + " you can. Otherwise " + acceptLoss());
        }
        if (!leavesMajority(lost().size())) {
            return Optional.of("The disks of " + names(lost()) + " are empty or old, and they are "
                    + (lost().size() < majority() ? "half of the voters" : "a majority") + ", so acknowledged"
                    + " messages may be missing and nothing starts by itself. Put back their own folders if you can."
                    + (states().allMatch(state -> state.epoch() == 0)
                            ? " If this is a new cluster, stop the nodes and `kestrel format` a new folder for each."
                            : "")
                    + " Otherwise " + acceptLoss());
        }
        long longest = states().mapToLong(NodeState::durable).max().orElse(0);
        List<Integer> cutOff = those(state -> state.durable() + count(state, Counter.CUT_OFF_BYTES) > longest);
        if (!cutOff.isEmpty()) {
            return Optional.of(
                    "The log of " + names(cutOff) + " is damaged near its end, and no node that answers has the"
                            + " acknowledged messages beyond that. Restart what is down, on its own data folder, or put back a sound"
                            + " copy of the file that the node's log names. Otherwise " + acceptLoss());
        }
        if (!restored.isEmpty() || historyIsGone) {
            return Optional.of(
                    "The stream is known to go on beyond the copies that could lead, so nothing starts by itself."
                            + " Put back the current folders if you can. Otherwise " + acceptLoss());
        }
        return Optional.empty();
    }

    private String acceptLoss() {
        return "start every node that you have, one of them with `kestrel node " + lossFlag()
                + "`; whatever only the lost disks held is then lost for good.";
    }

    /** It names the history even if every member answers, as the node also waits for those that only its log lists. */
    private String lossFlag() {
        long ofFolders = answers.nodes().stream()
                .flatMap(Optional::stream)
                .mapToLong(NodeState::history)
                .max()
                .orElse(0);
        long history = StartMode.historyToName(ofFolders, lastLoss);
        return history == 0 ? "--accept-loss" : "--accept-loss=" + history;
    }

    private String onWaiting() {
        int missing = majority() - answers.inGoodStanding().size();
        List<Integer> awaited = awaited();
        if (!awaited.isEmpty()
                && states().findAny().isPresent()
                && states().allMatch(state -> state.durable() < state.history())) {
            return "The cluster waits for " + names(awaited) + ": no node that is up has yet copied what survived the"
                    + " accepted loss, so none can lead. Restart what is down on its own data folder, and do not empty that.";
        }
        if (missing > 0 && awaited.isEmpty() && states().anyMatch(state -> count(state, Counter.VOTERS_LEAVING) > 0)) {
            return "The election also needs the voter that was being removed, as its removal is not known to be committed."
                    + " Start that node again, on an empty folder if its own is lost." + onTrust(missing);
        }
        if (missing <= 0 || awaited.isEmpty()) {
            return (missing <= 0 ? "A majority is in good standing, so an" : "Every node is up, so a unanimous")
                    + " election should end soon; if it does not, check that the nodes can reach each other.";
        }
        String waits = "The cluster waits for " + names(awaited) + ": it needs " + missing
                + " more in good standing, or every node. ";
        if (leavesMajority(lost().size() + copied().size() + awaited.size())) {
            return waits + "Restart what is down, on an empty folder if its own is lost." + onTrust(missing);
        }
        if (lost().isEmpty()) {
            return waits + "Restart what is down, each on its own data folder." + onTrust(missing);
        }
        return waits + "The disk of " + names(lost()) + " is empty or old, so what is down may hold the only copy of"
                + " acknowledged messages: restart it on its own data folder, and do not empty that. If it is gone, "
                + acceptLoss();
    }

    /** Only a disk against which nothing is known can be vouched for, and a copy only by an operator who knows that it is one. */
    private String onTrust(int missing) {
        List<Integer> unproven = those(state -> state.role() == NodeState.Role.RECOVERING
                && (state.disk() == DiskState.INTACT || state.disk() == DiskState.COPIED));
        return unproven.size() < missing
                ? ""
                : " If a host cannot come back, and you are sure that the disk of " + names(unproven)
                        + " is as it last wrote"
                        + " it, restart that with `kestrel node --trust-disk`; if you are wrong, sequenced messages may be lost."
                        + (copied().isEmpty()
                                ? ""
                                : " The data folder of " + names(copied())
                                        + " is a copy, so it would need `--moved` too.");
    }

    private List<Integer> lost() {
        boolean hasStream = states().anyMatch(state -> state.durable() > 0);
        return those(state -> !state.disk().isCredible(hasStream) && state.disk() != DiskState.COPIED);
    }

    private List<Integer> copied() {
        return those(state -> state.disk() == DiskState.COPIED);
    }

    private static long count(NodeState state, Counter counter) {
        return state.counters().getOrDefault(counter, 0L);
    }

    /** The rule of a unanimous election: the disks that remain credible must be a majority. With an even number, half is too few. */
    private boolean leavesMajority(int doubtedDisks) {
        return cluster.memberList().voterIds().size() - doubtedDisks >= majority();
    }

    private int majority() {
        return new Membership(cluster.memberList()).majoritySize();
    }

    private List<Integer> those(Predicate<NodeState> condition) {
        return states().filter(condition).map(NodeState::node).toList();
    }

    /** Of the voters. */
    private Stream<NodeState> states() {
        return answers.nodes().stream()
                .flatMap(Optional::stream)
                .filter(state -> cluster.memberList().isVoter(state.node()));
    }

    private static String names(List<Integer> ids) {
        return (ids.size() == 1 ? "node " : "nodes ")
                + ids.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
