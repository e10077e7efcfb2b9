package io.kestrel.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Deadline;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Output;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberChange.Verdict;
import io.kestrel.log.MemberList;
import io.kestrel.server.audit.RemovalCheck;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin for the verbs that change the members. It sees one change through, and says why if the leader will not make it. */
final class MemberChangeOptions {
    private static final Duration ROUND = Duration.ofSeconds(1);

    /** Asking again would not help. The other verdicts may pass, as nodes return or catch up. */
    private static final Set<Verdict> FINAL =
            EnumSet.of(Verdict.INVALID, Verdict.NO_ROOM, Verdict.TOO_FEW_VOTERS, Verdict.TOO_MANY_VOTERS);

    @Mixin
    ClientOptions client;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            defaultValue = "30s",
            description = "Time in which a standby is being copied to does not count. Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Mixin
    Output output;

    /** @param success says what has been done to the member with an ID, given the list that came of it */
    void make(MemberChange change, BiFunction<Integer, MemberList, String> success) {
        Operator operator = client.operator();
        NodeState _ = operator.requireLeader(timeout);
        if (change.kind() == MemberChange.Kind.ADD
                && !change.isDoneIn(operator.cluster().memberList())) {
            ClusterFile.checkNewMember(operator.cluster(), Endpoint.parse(change.endpoint()));
        }
        awaitCommit(operator, change);
        MemberList list = operator.cluster().memberList();
        try {
            ClusterFile.writeAdded(client.file(), list);
        } catch (KestrelException e) {
            Errors.say("The change is made, but the cluster file does not list it under `added`. " + e.getMessage());
        }
        List<Integer> voters = list.voterIds();
        ObjectNode json = Output.object().put("id", change.subjectIn(list));
        String warning = voters.size() % 2 == 0
                ? " An even number survives no more failures than one fewer, so promote or remove another."
                : "";
        output.print(success.apply(change.subjectIn(list), list) + " The voters are " + voters + "." + warning, json);
    }

    /** A removal that is done already, or that the leader will refuse, is left to {@link #make}. */
    void requireOthersToHoldAllOf(int id) {
        Operator operator = client.operator();
        NodeState _ = operator.requireLeader(timeout);
        Cluster cluster = operator.cluster();
        MemberList list = cluster.memberList();
        if (client.key().grant().mayAdminister()
                && list.contains(id)
                && MemberChange.remove(id).objectionIn(list, MemberList.SLOTS).isEmpty()) {
            RemovalCheck.requireOthersToHoldAll(Hosts.of(cluster), cluster, client.key(), id, timeout.toNanos());
        }
    }

    private void awaitCommit(Operator operator, MemberChange change) {
        Deadline deadline = new Deadline(timeout);
        long copied = 0;
        Predicate<Verdict> endsRound = verdict -> FINAL.contains(verdict) || verdict == Verdict.IS_LEADER;
        while (true) {
            Verdict verdict = operator.change(change, endsRound, ROUND).orElse(null);
            if (verdict == null) {
                return;
            }
            if (FINAL.contains(verdict) || deadline.hasPassed()) {
                throw new KestrelException(refusal(verdict, change.id()));
            }
            if (verdict == Verdict.IS_LEADER) {
                handOver(operator, change.id());
            }
            NodeState standby = verdict != Verdict.NOT_LEVEL
                    ? null
                    : operator.survey(some -> some.of(change.id()).isPresent(), ROUND)
                            .of(change.id())
                            .orElse(null);
            if (standby != null && standby.durable() > copied) {
                copied = standby.durable();
                deadline = new Deadline(timeout);
                Errors.say(String.format(
                        Locale.ROOT,
                        "Waiting for node %d, which is %.1f MB behind.",
                        change.id(),
                        standby.behindBytes() / 1e6));
            }
        }
    }

    private void handOver(Operator operator, int leaving) {
        NodeState leader = operator.requireLeader(timeout);
        if (leader.node() == leaving) {
            operator.command(connection -> connection.stepDown(leader.epoch(), -1), timeout);
        }
    }

    private static String refusal(Verdict verdict, int id) {
        return switch (verdict) {
            case NONE, APPENDED ->
                "No majority confirmed the change in time, though it may yet take effect; check `kestrel status`, then run this again.";
            case INVALID -> "The cluster has no such member, or it votes already; see `kestrel member list`.";
            case NO_ROOM ->
                "The list of members is full, as it holds 8 nodes (fewer with over 6 lanes) and about 350 characters of addresses; remove one first.";
            case TOO_FEW_VOTERS ->
                "A cluster needs 3 voters; add and promote another node before you remove node " + id + ".";
            case TOO_MANY_VOTERS -> "A cluster has at most 6 voters; remove one before you promote node " + id + ".";
            case IS_LEADER ->
                "Node " + id
                        + " leads, and could not hand over; check with `kestrel status` that the other voters are level.";
            case NOT_LEVEL ->
                "Node " + id
                        + " is not catching up; check that it runs and that `kestrel status` shows its lag falling, then run this again.";
            case NO_MAJORITY ->
                "Too many of the voters that this would leave are down or behind; start those, or remove them first.";
            case UNCONFIRMED_DISK ->
                "A voter's disk was vouched for, and not every other voter has recorded that; start them all, then run this again.";
        };
    }
}
